// Ways for a loan to end that once took too long.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Loan : public Stage {
 protected:
  bool home_within(Duration limit) {
    return world.await([&] { return copy(vms[0], source).is(Standing::kResident); }, limit, 10ms);
  }

  const Names vms = make_guests(1);
};

TEST_F(Loan, ADestinationInDoubtThatLosesOneStreamTellsTheSourceAtOnce) {
  int& etcd_cuts = world.etcd.trouble(destination.name()).cuts;
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);
  ++etcd_cuts;
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));

  Circuit& circuit = *world.network.circuit_of(move->id);
  ++circuit.cuts_of_stream(circuit.streams() - 1);
  EXPECT_TRUE(home_within(5s));
  --etcd_cuts;
}

TEST_F(Loan, PulsesThatWereLongOnTheWayAreNoSignOfLife) {
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  held = [](const Crossing& crossing) { return !crossing.forward; };
  world.scheduler.sleep(600ms);
  ++destination.agent().process().freezes;
  world.scheduler.sleep(2200ms);

  release();
  EXPECT_TRUE(home_within(5s - 2200ms));
  world.scheduler.thaw(destination.agent().process());
}

}  // namespace
}  // namespace caravan::sim

// What can happen between the leave to commit and the release of the source.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Commit : public Stage {
 protected:
  bool await_commit() {
    return world.await([&] { return !move->committed.empty(); }, 2s, 10us);
  }
  int& etcd_cuts(const Machine& machine) { return world.etcd.trouble(machine.name()).cuts; }

  const Names vms = make_guests(2);
};

TEST_F(Commit, ADestinationThatComesBackEmptyHoldsNothingWhileItWaitsForEtcd) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  destination.crash();
  destination.restart();
  // It loses etcd as soon as it has taken up the migration, if that is anything to see.
  world.scheduler.sleep(2ms);
  world.await([&] { return destination.agent().hypervisor().has_tenants(); }, 100ms, 10us);
  ++etcd_cuts(destination);

  world.scheduler.sleep(10s);
  EXPECT_EQ(Deadlines::find_leftovers(destination), "");
  --etcd_cuts(destination);
}

}  // namespace
}  // namespace caravan::sim

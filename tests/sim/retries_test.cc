// A round that is aborted for want of a lease need not end its migration.

#include <gtest/gtest-spi.h>

#include "migration/protocol/timing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Retries : public Stage {
 protected:
  // Returns with the leave on the wire, where it stays until `release`.
  void start_and_hold_leave() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
  }

  const Names vms = make_guests(2);
};

TEST_F(Retries, ARoundThatACutAbortsIsTriedAgain) {
  options.set_commit_each(true);
  start_and_hold_leave();
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  world.scheduler.sleep(5s);
  cut_link(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_TRUE(read(vms[0], 0));
}

// The source grants leases again, and runs guests whose leave the destination takes to stand.
TEST_F(Retries, ARoundThatIsAbortedBehindTheDestinationsBackRunsThereNoMore) {
  options.set_commit_each(true);
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  cut_link(0);
  world.scheduler.sleep(1s);
  EXPECT_FALSE(copy(vms[0], destination).may_execute());
  EXPECT_TRUE(copy(vms[0], destination).is(Standing::kInDoubt));

  --etcd_cuts(destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_TRUE(read(vms[0], 0));
}

TEST_F(Retries, RoundsThatAreAbortedOneAfterAnotherAreNoProgress) {
  options.set_commit_each(true);
  Time late_until{};
  uint32_t round = 0;
  held = [&](const Crossing& crossing) {
    if (!crossing.header.has_leave()) return false;
    if (const uint32_t its = crossing.header.leave().round(); std::exchange(round, its) != its)
      late_until = world.scheduler.now() + 2 * kShortestLease;
    return world.scheduler.now() < late_until;
  };
  start(vms, Options::POSTCOPY);
  EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 2 * caravan::kPatience, 10ms));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("no nearer"));
  EXPECT_GT(round, 10);
}

// It is expected to fail: see journal/bug-aborted-rounds.md.
TEST_F(Retries, AWholeGroupThatACutAbortsIsTriedAgain) {
  start_and_hold_leave();
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 1s));
  world.scheduler.sleep(2s);
  cut_link(0);
  const api::Migration::State end = finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(end, api::Migration::COMMITTED), "COMMITTED");
}

}  // namespace
}  // namespace caravan::sim

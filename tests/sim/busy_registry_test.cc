// A registry that is busy, or is electing a leader, costs a migration time and nothing else.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class BusyRegistry : public Stage {
 protected:
  const Names vms = make_guests(2, 0.5);
};

TEST_F(BusyRegistry, HoldsUpNoCommit) {
  for (const Machine& machine : world.machines) ++world.etcd.trouble(machine.name()).busy;
  world.scheduler.sleep(2 * kAliveInterval);
  start(vms, Options::PRECOPY);
  EXPECT_TRUE(await_commit());
  for (const Machine& machine : world.machines) --world.etcd.trouble(machine.name()).busy;
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

class Election : public BusyRegistry {
 protected:
  // From the source's second call on, which opens the migration.
  void hold_for(const Machine& machine) {
    start(vms, Options::PRECOPY);
    ++etcd_cuts(machine);
    world.scheduler.sleep(3s);
    --etcd_cuts(machine);
  }
};

TEST_F(Election, ThatTheDestinationMeetsRefusesNoMigration) {
  hold_for(destination);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(Election, ThatTheSourceMeetsRefusesNoMigration) {
  hold_for(source);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

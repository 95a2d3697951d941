// A fault that strikes a guest's process on the destination after its last sign of life.

#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using LateFault = Stage;

// Expected to fail: journal/open.md has it.
TEST_F(LateFault, AProcessThatIsStoppedWhileTheListIsOnItsWayIsNotCommitted) {
  const Names vms = make_guests(2);
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 5s, 1us));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  const bool committed = finish() == api::Migration::COMMITTED;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(committed), "committed");
  world.scheduler.thaw(stopped);
  EXPECT_TRUE(write(vms[0], 1));
}

}  // namespace
}  // namespace caravan::sim

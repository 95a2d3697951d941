// What `vm pause` says of a guest that does not stop.

#include "agent/host/vms.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using Pause = Stage;

TEST_F(Pause, FailsAndPausesNothingIfAProcessIsFrozenInAStep) {
  const Names vms = make_guests(2);
  Copy& frozen = copy(vms[0], source);
  ++frozen.process().freezes;
  ASSERT_TRUE(frozen.control().gate.try_enter());
  api::Names both;
  both.mutable_names()->Assign(vms.begin(), vms.end());
  const auto pause_both = [&] {
    return source.call([&](Agent& agent) { return set_paused(agent.host(), both, true); });
  };

  EXPECT_THAT(message_of(pause_both()), testing::HasSubstr(vms[0] + " does not stop"));
  for (const std::string& vm : vms) EXPECT_FALSE(copy(vm, source).metadata().paused);
  EXPECT_TRUE(write(vms[1], 0));

  EXPECT_FALSE(frozen.control().gate.leave_and_ring());
  world.scheduler.thaw(frozen.process());
  EXPECT_TRUE(write(vms[0], 0));
}

}  // namespace
}  // namespace caravan::sim

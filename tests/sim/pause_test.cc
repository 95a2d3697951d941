// What `vm pause` says of a guest that does not stop, and how its order is undone.

#include "agent/vms/vms.h"
#include "base/testing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using Pause = Stage;

TEST_F(Pause, FailsAndPausesNothingIfAProcessIsFrozenInAStep) {
  const Names vms = make_guests(2);
  Copy& frozen = copy(vms[0], source);
  ++frozen.process().freezes;
  ASSERT_TRUE(frozen.control().gate.try_enter());
  api::VmOrder both;
  both.mutable_names()->Assign(vms.begin(), vms.end());
  const auto pause_both = [&] {
    return source.call([&](Agent& agent) { return PauseOrders().give(agent.host(), both, true); });
  };

  EXPECT_THAT(message_of(pause_both()), testing::HasSubstr(vms[0] + " does not stop"));
  for (const std::string& vm : vms) EXPECT_FALSE(copy(vm, source).metadata().paused);
  EXPECT_TRUE(write(vms[1], 0));

  EXPECT_FALSE(frozen.control().gate.leave_and_ring());
  world.scheduler.thaw(frozen.process());
  EXPECT_TRUE(write(vms[0], 0));
}

TEST_F(Pause, LeavesNoGuestStoppedIfItsAgentStandsStillMeanwhile) {
  const Names vms = make_guests(2);
  for (const std::string& vm : vms) ASSERT_TRUE(read(vm, 0));
  Copy& frozen = copy(vms[1], source);
  ++frozen.process().freezes;
  ASSERT_TRUE(frozen.control().gate.try_enter());
  api::VmOrder both;
  both.mutable_names()->Assign(vms.begin(), vms.end());
  std::optional<Status> answer;
  world.scheduler.spawn([&] {
    answer =
        source.call([&](Agent& agent) { return PauseOrders().give(agent.host(), both, true); });
  });
  AWAIT(copy(vms[0], source).control().gate.stopped());
  ++source.agent().process().freezes;
  EXPECT_TRUE(client(vms[0]).read(0, 5100ms));

  static_cast<void>(frozen.control().gate.leave_and_ring());
  world.scheduler.thaw(frozen.process());
  world.scheduler.thaw(source.agent().process());
  AWAIT(answer.has_value());
  EXPECT_THAT(*answer, FailsWith(Code::kAborted, "has run on"));
  for (const std::string& vm : vms) EXPECT_TRUE(write(vm, 0));
}

TEST_F(Pause, IsUndoneAsIfItHadNeverBeenOrdered) {
  const std::string vm = make_guests(1)[0];
  PauseOrders orders;
  const auto order = [&](uint64_t id) {
    api::VmOrder order;
    order.add_names(vm);
    order.set_id(id);
    return order;
  };
  const auto give = [&](uint64_t id, bool paused) {
    must(source.call([&](Agent& agent) { return orders.give(agent.host(), order(id), paused); }));
  };
  const auto undo = [&](uint64_t id) {
    return source.call([&](Agent& agent) { return orders.undo(agent.host(), order(id)); });
  };
  const auto paused = [&]() -> bool { return copy(vm, source).metadata().paused; };

  give(1, true);
  give(2, true);
  must(undo(1));
  EXPECT_TRUE(paused());
  must(undo(2));
  EXPECT_FALSE(paused());

  give(3, true);
  give(4, false);
  must(undo(4));
  EXPECT_TRUE(paused());
  give(5, false);
  give(0, false);
  must(undo(5));
  EXPECT_FALSE(paused());
  EXPECT_THAT(undo(5), FailsWith(Code::kNotFound, vm));
}

}  // namespace
}  // namespace caravan::sim

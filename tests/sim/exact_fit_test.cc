// A group that never grows fits a destination that has exactly its footprint, whatever is pinned.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class ExactFit : public Stage {
 protected:
  static constexpr uint32_t kPage = 3;

  void SetUp() override {
    for (uint32_t page = 0; page < kClientPages; ++page) ASSERT_TRUE(write(vm, page));
  }

  // Stops a kind of thread before its next copy or hash that has the page's frame pinned.
  void hold_while_pinned(const std::string& kind) {
    snug.holds_thread = [=, this](std::string_view thread, Gap) {
      if (thread != kind || count(Kind::kReady) == 0) return false;
      FrameStore& store = snug.agent().hypervisor().store();
      const FramesLocked locked(store);
      paused |= store.pinned(frame(vm, snug, kPage));
      return paused;
    };
  }

  const std::string vm = make_guests(1)[0];
  Machine& snug = world.add_machine(image.pages);
};

TEST_F(ExactFit, APageGoesStaleWhileItIsLanding) {
  hold_while_pinned("bulk-in");
  start({vm}, Options::PRECOPY, &snug);
  AWAIT(paused);
  ASSERT_TRUE(write(vm, kPage));
  AWAIT(count(Kind::kStale) > 0);
  world.scheduler.sleep(50ms);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

TEST_F(ExactFit, ALentGuestWritesAPageWhileItIsBeingAudited) {
  hold_while_pinned("work");
  start({vm}, Options::PRECOPY, &snug);
  AWAIT(paused && copy(vm, snug).may_execute());
  EXPECT_FALSE(client(vm).write(kPage, 50ms));
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

}  // namespace
}  // namespace caravan::sim

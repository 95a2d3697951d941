// Many lent guests that want one frame, and faults that race the background copy.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

// The guests are on loan, and the background copy is stuck behind its first message.
class Storm : public Stage {
 protected:
  static constexpr uint32_t kInFlight = 0;
  static constexpr uint32_t kUnsent = 15;

  void SetUp() override {
    held = bulk_frames;
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kRunning) > 0 && count(share(kInFlight)) == 1 &&
          source.copies([](const Copy& copy) { return copy.is(Standing::kResident); }).empty());
    ASSERT_EQ(count(share(kUnsent)), 0);
  }

  // Has every guest fault on the page, and leaves them waiting.
  void storm(uint32_t page) {
    for (const std::string& vm : vms) {
      world.scheduler.spawn([=, this] { answers += read(vm, page) ? 1 : 0; });
    }
    AWAIT(std::ranges::all_of(vms, [&](const std::string& vm) {
      return copy(vm, destination).control().client_faults.count > 0;
    }));
    world.scheduler.sleep(10ms);
  }

  const Names vms = make_guests(40);
  size_t answers = 0;
};

TEST_F(Storm, AllWhoWaitForAFrameCauseOneRequestOneTransferAndOneFrame) {
  held = every(Kind::kFrames);
  storm(kUnsent);
  held = bulk_frames;
  AWAIT(answers == vms.size());

  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(move->ending->faults(), vms.size());
  EXPECT_EQ(move->ending->fault_requests(), 1U);
  EXPECT_EQ(count(share(kUnsent)), 1) << "the background copy sent it again";
  EXPECT_EQ(destination.agent().hypervisor().store().used(), image.pages);
}

TEST_F(Storm, FaultsOnAFrameThatIsInFlightCauseNoTransfer) {
  storm(kInFlight);
  EXPECT_EQ(answers, 0U);
  release();
  AWAIT(answers == vms.size());

  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(count(share(kInFlight)), 1);
}

TEST_F(Storm, AGuestThatWritesAnAbsentFrameLeavesItIntactForTheRest) {
  const FrameId shared = frame(vms[0], destination, kUnsent);
  ASSERT_TRUE(write(vms[0], kUnsent));
  EXPECT_NE(frame(vms[0], destination, kUnsent), shared);

  EXPECT_TRUE(read(vms[1], kUnsent));
  EXPECT_EQ(frame(vms[1], destination, kUnsent), shared);
  EXPECT_EQ(count(Kind::kFetch), 1);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

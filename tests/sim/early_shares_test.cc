// On a fast link, shares and pages land while the destination is still building its page tables.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class EarlyShares : public Stage {
 protected:
  // Every share lands, while the second guest's map is held on a stream of its own.
  void SetUp() override {
    world.network.bulk_streams = 2;
    bandwidth_bits_per_s = 1'000'000'000;
    held = [](const Crossing& crossing) { return crossing.header.map().guest() == 1; };
    start(vms, Options::PRECOPY);
    AWAIT(count(share(image.pages - 1)) == 1);
    world.scheduler.sleep(50ms);
    ASSERT_NE(frame(vms[0], destination, 0), kZeroFrame);
    ASSERT_TRUE(landed(vms[0], image.pages - 1));
    ASSERT_EQ(frame(vms[1], destination, 0), kZeroFrame);
  }

  const Names vms = make_guests(2);
};

TEST_F(EarlyShares, ATableThatComesLaterMapsTheFramesThatHaveLanded) {
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(frame(vms[0], destination, 0), frame(vms[1], destination, 0));
  EXPECT_EQ(count(share(0)), 1);
}

TEST_F(EarlyShares, EverySharerWritesAfterTheShareHasLanded) {
  ASSERT_TRUE(drop_template(source, image.name).ok());
  for (const std::string& vm : vms) ASSERT_TRUE(write(vm, 0));
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_NE(frame(vms[0], destination, 0), frame(vms[1], destination, 0));
}

TEST_F(EarlyShares, AnAbortFreesThemAndLeavesNothingUnauditedToLink) {
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  AWAIT(destination.agent().hypervisor().store().used() == 0);

  start(vms, Options::PRECOPY);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(move->ending->linked_bytes(), 0);
}

class EarlyPages : public Stage {
 protected:
  void start_with_a_late_map(Options::Mode mode, uint64_t bits_per_s = 1'000'000'000) {
    world.network.bulk_streams = 2;
    bandwidth_bits_per_s = bits_per_s;
    held = [](const Crossing& crossing) { return crossing.header.map().guest() == 1; };
    start(vms, mode);
    AWAIT(count(Kind::kMap) == 2);
    world.scheduler.sleep(300ms);
  }
  int messages_with_pages_of(uint32_t guest) const {
    return count([&](const Crossing& crossing) {
      return std::ranges::count(crossing.header.frames().private_pages(), guest,
                                &wire::Pages::guest) > 0;
    });
  }

  const Names vms = make_guests(2, 0.5);
};

TEST_F(EarlyPages, AGuestsOwnFollowItsTableAndGoAgainIfTheyAreWritten) {
  start_with_a_late_map(Options::PRECOPY);
  for (uint32_t page = 0; page < image.pages; ++page) {
    EXPECT_TRUE(landed(vms[0], page)) << page;
  }
  for (uint32_t page = 0; page < kClientPages; ++page) ASSERT_TRUE(write(vms[0], page));
  EXPECT_GT(messages_with_pages_of(0), 0);
  EXPECT_EQ(messages_with_pages_of(1), 0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(EarlyPages, NoneIsSentForATableThatWasLostWithALink) {
  start_with_a_late_map(Options::PRECOPY);
  world.network.circuit_of(move->id)->reset();
  AWAIT(count(Kind::kMap) == 3);
  world.scheduler.sleep(300ms);
  EXPECT_EQ(messages_with_pages_of(1), 0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(EarlyPages, PostcopySendsOnlyShares) {
  start_with_a_late_map(Options::POSTCOPY);
  EXPECT_GT(count(Kind::kFrames), 0);
  EXPECT_EQ(messages_with_pages_of(0), 0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(EarlyPages, ASlowLinkCarriesOnlyTheMaps) {
  start_with_a_late_map(Options::PRECOPY, 100'000'000);
  EXPECT_EQ(count(Kind::kFrames), 0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

// On a fast link, shares land while the destination is still building its page tables.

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

}  // namespace
}  // namespace caravan::sim

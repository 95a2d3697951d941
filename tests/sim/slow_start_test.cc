// A path that is slow from the start of a migration gets the long leases of a long one.

#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class SlowStart : public Stage {
 protected:
  // The path recovers just after the first grant, and the guest is lent under that.
  void SetUp() override {
    Wire& back = world.network.wire(destination.name(), source.name());
    const Duration latency = std::exchange(back.latency, 550ms);
    held = every(Kind::kMap);
    start(vms, Options::POSTCOPY);
    ASSERT_TRUE(world.await([&] { return count(Kind::kMap) == 1; }, 5s));
    back.latency = 50ms;
    world.scheduler.sleep(700ms);
    held = bulk_frames;
    AWAIT(count(Kind::kGrant) == 1);
    back.latency = latency;
    AWAIT(count(Kind::kRunning) == 1);
  }

  void cut_after(Duration time) {
    world.scheduler.sleep(time);
    ASSERT_LT(world.network.circuit_of(move->id)->round_trip(), 5ms);
    ASSERT_TRUE(copy(vms[0], source).is(Standing::kLent));
    cut_link(1);
  }

  const Names vms = make_guests(1);
};

TEST_F(SlowStart, AGuestIsHomeWithinASecondOfACutThatFollowsIt) {
  cut_after(100ms);
  EXPECT_TRUE(live_on(source, vms, 1s));
}

// The source has yet to hear that the destination has given the long lease up.
TEST_F(SlowStart, KnownDefectAndOfOneThatComesJustAsThePathRecovers) {
  violation_expected = true;
  cut_after(0ms);
  const bool in_time = live_on(source, vms, 1s);
  ASSERT_TRUE(live_on(source, vms, kLeaseWait - 1s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

}  // namespace
}  // namespace caravan::sim

// Defects of journal/open.md. Each test fails only at the check that shows its defect.

#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class KnownDefect : public Stage {};

TEST_F(KnownDefect, AnOldAddressRedirectsAfterNineMinutesInDoubt) {
  const Names vms = make_guests(1);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cut_link(1);
  world.scheduler.sleep(9min);
  --etcd_cuts(destination);
  ASSERT_TRUE(live_on(destination, vms, 10s));
  --etcd_cuts(source);
  cut_link(0);
  ASSERT_EQ(finish(), Migration::COMMITTED);

  Client asker = client(vms[0]);
  asker.read(1, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(asker.redirects(), 1), "redirects");
}

TEST_F(KnownDefect, AGuestIsHomeWithinASecondOfACutThatFollowsASlowStart) {
  const Names vms = make_guests(1);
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
  world.scheduler.sleep(100ms);
  ASSERT_LT(world.network.circuit_of(move->id)->round_trip(), 5ms);
  ASSERT_TRUE(copy(vms[0], source).is(Standing::kLent));

  violation_expected = true;
  cut_link(1);
  const bool in_time = live_on(source, vms, 1s);
  ASSERT_TRUE(live_on(source, vms, kLeaseWait - 1s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

}  // namespace
}  // namespace caravan::sim

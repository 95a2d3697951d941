// Defects of journal/open.md. Each test expects its one check to fail.

#include <gtest/gtest-spi.h>

#include "sim/formats.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using KnownDefects = Stage;

TEST_F(KnownDefects, AGuestThatDiesWhileTheListIsOnItsWayDoesNotPartItsGroup) {
  const Names vms = make_guests(2);
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 2s, 1us));
  world.kill(copy(vms[0], destination));
  finish();
  ASSERT_TRUE(live_on(source, {vms[0]}, 5s));
  const bool together = live_on(source, vms, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(together), "together");
}

TEST_F(KnownDefects, AnOfferThatIsLongOnItsWayDoesNotLoseTheLink) {
  const Names vms = make_guests(100);
  Wire& wire = world.network.wire(source.name(), destination.name());
  wire.queues = true;
  wire.bits_per_s = 20'000;  // The offer needs some 16 s.
  start(vms, Options::PRECOPY);
  const bool answered = world.await([&] { return count(Kind::kReady) > 0; }, 1min, 10ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answered), "answered");
  finish();
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("nothing was heard"));
}

}  // namespace
}  // namespace caravan::sim

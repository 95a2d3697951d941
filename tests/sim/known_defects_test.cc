// Defects of journal/open.md. Each test expects its one check to fail.

#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using KnownDefects = Stage;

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

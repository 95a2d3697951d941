// A path that carries little, but carries it, does not lose its link.

#include "migration/protocol/timing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class NarrowPaths : public Stage {
 protected:
  void narrow(const Machine& from, const Machine& to) {
    Wire& wire = world.network.wire(from.name(), to.name());
    wire.queues = true;
    wire.bits_per_s = 20'000;
  }

  void widen(const Machine& from, const Machine& to) {
    world.network.set_rate(world.network.wire(from.name(), to.name()), 100e6);
  }
};

TEST_F(NarrowPaths, AnOfferThatIsLongOnItsWayDoesNotLoseTheLink) {
  const Names vms = make_guests(100);
  narrow(source, destination);  // The offer needs some 16 s.
  start(vms, Options::PRECOPY);
  EXPECT_TRUE(world.await([&] { return count(Kind::kReady) > 0; }, 1min, 10ms));
  widen(source, destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_EQ(count(Kind::kResumed), 0);
}

TEST_F(NarrowPaths, ButACutInTheMiddleOfItDoes) {
  const Names vms = make_guests(100);
  narrow(source, destination);
  start(vms, Options::PRECOPY);
  world.scheduler.sleep(2 * kSilenceLimit);
  ASSERT_NE(report().state(), api::Migration::SUSPENDED);
  world.network.wire(source.name(), destination.name()).largest_packet = 0;
  EXPECT_TRUE(world.await([&] { return report().state() == api::Migration::SUSPENDED; },
                          kSilenceLimit + 100ms, 10ms));
  world.network.wire(source.name(), destination.name()).largest_packet = SIZE_MAX;
  widen(source, destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

TEST_F(NarrowPaths, HeartbeatsAloneDoNotFillTheWayBack) {
  const Names vms = make_guests(2);
  narrow(destination, source);
  start(vms, Options::PRECOPY);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_EQ(count(Kind::kResumed), 0);
}

}  // namespace
}  // namespace caravan::sim

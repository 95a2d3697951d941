// What is said of a guest grows with its size, even if it has hardly any pages to send.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using LargeGuests = Stage;

TEST_F(LargeGuests, NoCheckpointWaitsForAllOfTheDigests) {
  image = {"vast", 1 << 17, 7, 0.9999};
  const Names vms = make_guests(1);
  held = every(Kind::kDigests);
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(world.await([&] { return count(Kind::kDigests) > 0; }, 30s));

  // The checkpoint of this write is due while the first digests are on the wire.
  world.scheduler.spawn([&] {
    world.scheduler.sleep(20ms);
    held = [](const Crossing& crossing) {
      return crossing.header.has_digests() && !crossing.header.digests().more();
    };
  });
  EXPECT_TRUE(client(vms[0]).write(0, kWithinLease));
  EXPECT_EQ(count(Kind::kLeave), 0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

}  // namespace
}  // namespace caravan::sim

// Endings of the commit that once destroyed guests.

#include "migration/protocol/timing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Loss : public Stage {
 protected:
  // Returns as the commit wins, with etcd away from the moment that the destination knows of it.
  void start_and_lose_etcd_before_the_list() {
    start(vms, Options::POSTCOPY);
    ASSERT_TRUE(await_commit());
    ASSERT_TRUE(world.await([&] { return copy(vms[0], destination).metadata().committed.load(); },
                            1s, 1us));
    cut_etcd(1);
    world.scheduler.sleep(10ms);
    ASSERT_FALSE(list_in(world.etcd, move->id));
  }

  const Names vms = make_guests(3);
};

TEST_F(Loss, AGuestThatDiesWhileTheListIsOnItsWayRunsOnTheSource) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 2s, 1us));
  world.kill(copy(vms[0], destination));
  EXPECT_TRUE(live_on(source, {vms[0]}, 5s));
  EXPECT_NE(finish(), api::Migration::COMMITTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::Not(testing::Contains(vms[0])));
}

TEST_F(Loss, ADestinationThatLacksOneGuestKeepsTheOthersThoughItsSourceCrashesLater) {
  start_and_lose_etcd_before_the_list();
  world.kill(copy(vms[0], destination));
  world.scheduler.sleep(5s);
  source.crash();
  world.scheduler.sleep(5s);
  cut_etcd(0);
  EXPECT_TRUE(live_on(destination, {vms[1], vms[2]}, 5s));
  source.restart();
}

TEST_F(Loss, ADestinationThatStandsStillDoesNotTakeItsGuestsForDead) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  source.crash();
  for (const std::string& vm : vms) ++copy(vm, destination).process().freezes;
  AWAIT(copy(vms[0], destination).metadata().committed.load());
  ++destination.agent().process().freezes;
  world.scheduler.sleep(kStuckLimit + 1s);
  world.scheduler.thaw(destination.agent().process());
  world.scheduler.sleep(20ms);
  for (const std::string& vm : vms) world.scheduler.thaw(copy(vm, destination).process());
  EXPECT_TRUE(live_on(destination, vms, 5s));
  source.restart();
}

}  // namespace
}  // namespace caravan::sim

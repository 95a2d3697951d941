// What a migration that cannot get on costs the VMs, and what it says of that.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using testing::HasSubstr;

class Hindered : public Stage {
 protected:
  bool ends_within(Duration limit) {
    return world.await([&] { return move->ending.has_value(); }, limit, 10ms);
  }
};

TEST_F(Hindered, GuestsAreNotSlowedWhileItWaitsForEtcd) {
  image.pages = 400;
  ASSERT_TRUE(create_template(source, image).ok());
  const WorkloadSpec busy{
      .set = "busy", .private_fraction = 0.9, .writes_per_s = 600, .reads_per_s = 0, .zipf = 0};
  const Names vms = create_set(source, image, busy, 1).value();
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);
  ++etcd_cuts(source);
  ASSERT_TRUE(world.await([&] { return report().waits_for() == Migration::ETCD; }, 1min, 10ms));
  world.scheduler.sleep(5s);

  const uint64_t steps = copy(vms[0], source).control().steps;
  world.scheduler.sleep(5s);
  EXPECT_GT(copy(vms[0], source).control().steps - steps, 5 * 500);
  --etcd_cuts(source);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(Hindered, APausedMigrationKeepsNoFrameFromAResident) {
  const Names vms = make_guests(1, 0.5);
  const std::string stays = make_guests(1).front();
  held = bulk_frames;
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);
  ASSERT_TRUE(
      source.call([&](Agent& agent) { return agent.migrations().pause(move->id, "me").status(); })
          .ok());
  release();
  const FrameStore& store = source.agent().hypervisor().store();
  ASSERT_TRUE(create_template(source, {"ballast", store.available()}).ok());
  ASSERT_GT(store.reserved(), 0);

  EXPECT_TRUE(write(stays, 0));
  ASSERT_TRUE(cancel(*move).ok());
}

TEST_F(Hindered, NorDoesOneThatHasWaitedForAWordWithoutALink) {
  const Names vms = make_guests(2, 0.5);
  const std::string stays = make_guests(1).front();
  const auto second_digests = [](const Crossing& crossing) {
    return crossing.header.digests().guest() == 1;
  };
  options.set_commit_each(true);
  held = second_digests;
  start(vms, Options::POSTCOPY);
  const std::string round = round_id(move->id, 1);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, round).has_value(); }, 5s, 1us));
  ++destination.agent().process().freezes;
  world.scheduler.sleep(kSilenceLimit + 1s);
  world.scheduler.thaw(destination.agent().process());
  ASSERT_TRUE(world.await([&] { return count(second_digests) == 2; }, 10s));
  ASSERT_TRUE(
      source.call([&](Agent& agent) { return agent.migrations().pause(move->id, "me").status(); })
          .ok());
  release();
  const FrameStore& store = source.agent().hypervisor().store();
  ASSERT_TRUE(create_template(source, {"ballast", store.available()}).ok());
  ASSERT_GT(store.reserved(), 0);

  EXPECT_TRUE(write(stays, 0));
  ASSERT_TRUE(cancel(*move).ok());
}

TEST_F(Hindered, ADestinationWithoutEtcdIsNamedAndTheLinkIsNot) {
  start(make_guests(1), Options::POSTCOPY);
  AWAIT(count(Kind::kReady) == 1);
  ++etcd_cuts(destination);
  ASSERT_TRUE(ends_within(2min));
  EXPECT_THAT(move->ending->reason(), HasSubstr("etcd"));
  EXPECT_THAT(move->ending->reason(), testing::Not(HasSubstr("link")));
  --etcd_cuts(destination);
}

TEST_F(Hindered, ANewAgentWithoutEtcdResumesAGuestThatHadNoLeave) {
  const Names vms = make_guests(1, 0.5);
  ASSERT_TRUE(write(vms[0], 1));
  held = every(Kind::kDigests);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  ASSERT_TRUE(write(vms[0], 1));
  cut_etcd(1);
  source.kill_agent();
  source.restart();
  EXPECT_TRUE(live_on(source, vms, 2s));
  EXPECT_TRUE(read(vms[0], 1));
  cut_etcd(0);
  EXPECT_EQ(finish(), Migration::ABORTED);
}

TEST_F(Hindered, ButNotOneThatHadLeave) {
  const Names vms = make_guests(1, 0.5);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(source);
  source.kill_agent();
  source.restart();
  EXPECT_FALSE(live_on(source, vms, 10s));
  --etcd_cuts(source);
  finish();
}

TEST_F(Hindered, AGuestThatHasComeHomeIsNotNotedAsLentWithoutLeave) {
  const Names vms = make_guests(1, 0.5);
  held = every(Kind::kDigests);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_TRUE(live_on(source, vms, 2s));
  EXPECT_FALSE(copy(vms[0], source).metadata().before_leave);
}

TEST_F(Hindered, AReasonQuotesTheRoundTripThatTheLinkHasNow) {
  held = bulk_frames;
  start(make_guests(1, 0.5), Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);
  world.scheduler.sleep(1s);
  world.network.wire(source.name(), destination.name()).latency = 900ms;
  release();
  ASSERT_TRUE(ends_within(2min));
  EXPECT_THAT(move->ending->reason(), testing::ContainsRegex("round trip of 9[0-9][0-9]"));
}

TEST_F(Hindered, ADestinationThatCannotListItsArrivalsSaysThatItIsInDoubt) {
  start(make_guests(1), Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  source.kill_agent();
  // The answer to its commit is on its way.
  AWAIT(copy(move->members[0].life->spec.name, destination).metadata().committed.load());
  ++etcd_cuts(destination);
  world.scheduler.sleep(10s);
  ASSERT_TRUE(copy(move->members[0].life->spec.name, destination).is(Standing::kInDoubt));
  EXPECT_TRUE(destination.agent().migrations().history().latest.at(0).in_doubt());
  --etcd_cuts(destination);
  source.restart();
}

}  // namespace
}  // namespace caravan::sim

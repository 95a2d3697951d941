// etcd is restored under agents that run on. The seeds do that at random moments.

#include "agent/vms/quarantine.h"
#include "registry/recovery/generation.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class Restore : public Stage {
 protected:
  Restore() { world.restores.take_snapshot(); }

  bool recovers() {
    return world.await([&] { return check_nobody_awaited(world.etcd.store(), "").ok(); }, 15s,
                       10ms);
  }
  bool is_set_aside(Machine& machine) {
    const auto found = machine.agent().hypervisor().find(vm);
    return found && is_quarantined(*found);
  }
  std::string owner() { return world.etcd.truth().vm(vm).value().host(); }

  const std::string vm = make_guests(1, 0.5).front();
};

TEST_F(Restore, CallsOffAPausedMigrationAndTheVmCanMoveAgain) {
  start({vm}, Options::PRECOPY);
  AWAIT(count(Kind::kAccept) > 0);
  const auto pause_it = [&](Agent& agent) {
    return agent.migrations().pause(move->id, "me").status();
  };
  ASSERT_TRUE(source.call(pause_it).ok());
  world.restores.restore_latest();
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("forgotten"));
  ASSERT_TRUE(recovers());
  start({vm}, Options::PRECOPY);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(Restore, InACommitLeavesBothCopiesStoppedAndEitherCanBeRevived) {
  start({vm}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  cut_link(1);
  world.restores.restore_latest();
  ASSERT_TRUE(recovers());
  EXPECT_TRUE(is_set_aside(source) && is_set_aside(destination));
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->quarantined_vms(), testing::ElementsAre(vm));
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("forgotten"));
  cut_link(0);
  EXPECT_TRUE(revive(destination, vm).ok());
  EXPECT_TRUE(discard(source, vm).ok());
  world.scheduler.sleep(2s);
  const Migration recorded = world.etcd.truth().migration(move->id).value().record.status();
  EXPECT_THAT(recorded.quarantined_vms(), testing::IsEmpty());
  EXPECT_THAT(recorded.resolved_vms(), testing::ElementsAre(vm));
}

TEST_F(Restore, JustAfterATakeoverIsUnconfirmedUntilTheDestinationReportsTheVm) {
  start({vm}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  cut_link(1);
  ++etcd_cuts(source);
  AWAIT(copy(vm, destination).is(Standing::kResident));
  ++etcd_cuts(destination);
  world.restores.restore_latest();
  --etcd_cuts(source);
  ASSERT_TRUE(await_operator());
  world.scheduler.sleep(10s);
  EXPECT_EQ(report().state(), Migration::UNCONFIRMED);
  --etcd_cuts(destination);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::ElementsAre(vm));
  EXPECT_THAT(move->ending->quarantined_vms(), testing::ElementsAre(vm));
  cut_link(0);
  EXPECT_TRUE(discard(source, vm).ok());
}

TEST_F(Restore, InALaterRoundLeavesTheVmsThatHadMovedInTheReport) {
  const Names vms = {vm, make_guests(1, 1).front()};
  options.set_commit_each(true);
  held = [](const Crossing& crossing) { return crossing.header.leave().round() == 2; };
  start(vms, Options::RELAY);
  AWAIT(count(Kind::kLeave) == 2);
  cut_link(1);
  world.restores.restore_latest();
  ASSERT_EQ(finish(), Migration::ABORTED);
  cut_link(0);
  const auto moved = [&](const std::string& each) {
    return copy(each, destination).is(Standing::kResident);
  };
  ASSERT_EQ(std::ranges::count_if(vms, moved), 1);
  EXPECT_THAT(move->ending->committed_vms(),
              testing::ElementsAre(*std::ranges::find_if(vms, moved)));
}

TEST_F(Restore, OfACommitThatHadBeenForgottenDoesNotStopTheVmThatRanOnAtHome) {
  start({vm}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  AWAIT(world.etcd.truth().migration(move->id).value().arrivals.has_value());
  cut_etcd(1);  // The destination never hears that it has listed the VM.
  world.scheduler.sleep(100ms);
  const Snapshot listed = world.etcd.read_all();
  const Names hosts = {source.name(), destination.name()};
  world.etcd.restore({}, hosts);
  --etcd_cuts(destination);
  ASSERT_TRUE(live_on(source, {vm}, 15s));
  --etcd_cuts(source);
  ASSERT_TRUE(recovers());

  world.etcd.restore(listed, hosts);
  ASSERT_TRUE(world.await([&] { return owner() == source.name(); }, 15s, 10ms));
  EXPECT_FALSE(is_set_aside(source));
}

TEST_F(Restore, LetsHostsThatHaveSpokenDrainWhileAThirdIsAwaited) {
  Machine& away = world.add_machine(kRoomy);
  away.kill_agent();
  world.restores.restore_latest();
  world.scheduler.sleep(5s);
  start({vm}, Options::POSTCOPY);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_THAT(read_recovery(world.etcd.store())->awaited, testing::ElementsAre(away.name()));
  away.restart();
}

TEST_F(Restore, ToBeforeAForcedRevivalStopsTheCopyThatWasPassedOverThoughThatSpeaksFirst) {
  start({vm}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  source.kill_agent();
  ASSERT_TRUE(live_on(destination, {vm}, 10s));
  etcd_cuts(destination) = 1;
  world.scheduler.sleep(100ms);
  world.restores.restore_latest();
  source.restart();
  ASSERT_TRUE(world.await([&] { return source.healthy() && is_set_aside(source); }, 5s, 10ms));
  violation_expected = true;  // The operator has it run twice.
  ASSERT_TRUE(revive(source, vm).ok());

  etcd_cuts(source) = 1;
  world.scheduler.sleep(100ms);
  world.restores.restore_latest();
  etcd_cuts(destination) = 0;
  ASSERT_TRUE(world.await([&] { return owner() == destination.name(); }, 15s, 10ms));
  etcd_cuts(source) = 0;
  ASSERT_TRUE(world.await([&] { return owner() == source.name(); }, 15s, 10ms));
  EXPECT_TRUE(world.await([&] { return is_set_aside(destination); }, 2 * kAliveInterval, 10ms));
  EXPECT_TRUE(copy(vm, source).is(Standing::kResident));
  EXPECT_TRUE(copy(vm, destination).alive());
}

}  // namespace
}  // namespace caravan::sim

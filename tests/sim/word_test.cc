// What becomes of a spare copy when the other host's word is late, or never comes.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

class Words : public Stage {
 protected:
  // Returns as the list is written, before either host has heard.
  bool await_list() {
    return world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 5s, 1us);
  }

  // Returns once the host has taken its guests over. It stands still before it can say so.
  void freeze_before_the_word(Machine& host) {
    Process& agent = host.agent().process();
    host.on_unlock = [&] {
      if (move->committed.empty() || !copy(vms[0], host).is(Standing::kResident)) return;
      agent.freezes = 1;
      world.scheduler.sleep(0s);
    };
    ASSERT_TRUE(world.await([&] { return agent.freezes > 0; }, 5s));
    host.on_unlock = nullptr;
    ASSERT_EQ(count(Kind::kWord), 0);
  }

  void start_and_freeze_before_the_word() {
    start(vms, Options::POSTCOPY);
    freeze_before_the_word(destination);
  }

  // Returns as the source writes its list. The destination has stood still since it won, and wakes.
  void start_and_have_the_group_taken_back() {
    start(vms, Options::POSTCOPY);
    ASSERT_TRUE(write(vms[0], 0));
    ASSERT_TRUE(await_commit());
    ++destination.agent().process().freezes;
    ASSERT_TRUE(await_list());
    world.scheduler.thaw(destination.agent().process());
  }

  bool quarantined_on(Machine& machine) {
    return std::ranges::all_of(vms, [&](const std::string& vm) {
      return copy(vm, machine).alive() && copy(vm, machine).metadata().quarantined;
    });
  }

  const Names vms = make_guests(2);
};

TEST_F(Words, AGuestThatDiesWhileTheWordWaitsIsLeftOutOfItAndQuarantined) {
  start_and_freeze_before_the_word();
  world.kill(copy(vms[0], destination));
  world.scheduler.thaw(destination.agent().process());
  finish();
  EXPECT_THAT(move->ending->quarantined_vms(), ElementsAre(vms[0]));
  EXPECT_TRUE(copy(vms[0], source).is(Standing::kLent));
  EXPECT_FALSE(copy(vms[1], source).is(Standing::kLent));
}

TEST_F(Words, ACopyThatAnOperatorHasDealtWithIsNotSaidToBeInQuarantine) {
  start_and_freeze_before_the_word();
  destination.crash();
  destination.restart();
  finish();
  ASSERT_TRUE(revive(source, vms[0]).ok());
  AWAIT(report().quarantined_vms_size() == 1);
  ASSERT_TRUE(discard(source, vms[1]).ok());
  AWAIT(report().quarantined_vms().empty());
  EXPECT_THAT(report().resolved_vms(), ElementsAre(vms[0], vms[1]));
}

TEST_F(Words, AGuestThatIsDeletedBeforeAnyWordIsNotSaidToBeConfirmed) {
  start_and_freeze_before_the_word();
  destination.crash();
  remove_by_force(world, vms[0]);
  ASSERT_TRUE(world.await([&] { return !copy(vms[0], source).is(Standing::kLent); }, 10s));
  world.scheduler.sleep(1s);
  EXPECT_EQ(report().state(), api::Migration::UNCONFIRMED);
  EXPECT_THAT(report().committed_vms(), IsEmpty());
  destination.restart();
  finish();
}

TEST_F(Words, AMigrationWhoseVmsAreAllDeletedBeforeAnyWordIsAborted) {
  start_and_freeze_before_the_word();
  destination.crash();
  for (const std::string& vm : vms) remove_by_force(world, vm);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->committed_vms(), IsEmpty());
  destination.restart();
}

TEST_F(Words, ANewAgentWaitsForNoWordOnVmsThatAreDeleted) {
  start_and_freeze_before_the_word();
  destination.crash();
  source.kill_agent();
  source.restart();
  world.scheduler.sleep(5s);
  for (const std::string& vm : vms) remove_by_force(world, vm);
  ASSERT_TRUE(world.await([&] { return !world.etcd.truth().migration(move->id)->open; }, 10s));
  EXPECT_EQ(report().state(), api::Migration::ABORTED);
  destination.restart();
}

TEST_F(Words, ANewAgentKeepsToTheEndThatTheLastOneReported) {
  start_and_freeze_before_the_word();
  destination.crash();
  world.scheduler.sleep(10s);
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_TRUE(await_operator());
  ASSERT_TRUE(discard(source, vms[0]).ok());
  source.kill_agent();
  source.restart();
  world.scheduler.sleep(5s);
  EXPECT_TRUE(awaits_operator(report()));
  EXPECT_THAT(report().quarantined_vms(), ElementsAre(vms[1]));
  ASSERT_TRUE(revive(source, vms[1]).ok());
  remove_by_force(world, vms[0]);
  EXPECT_TRUE(world.await([&] { return !world.etcd.truth().migration(move->id)->open; }, 10s));
  EXPECT_EQ(report().state(), api::Migration::ABORTED);
  EXPECT_THAT(report().committed_vms(), IsEmpty());
  destination.restart();
}

TEST_F(Words, ACancelEndsTheWaitOfAnEmptySourceOnlyOnceTheVmsAreDeleted) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  source.crash();
  destination.crash();
  source.restart();
  world.scheduler.sleep(10s);
  ASSERT_TRUE(cancel(*move).ok());
  world.scheduler.sleep(10s);
  EXPECT_FALSE(world.etcd.truth().migration(move->id)->outcome);
  for (const std::string& vm : vms) remove_by_force(world, vm);
  EXPECT_TRUE(world.await([&] { return !world.etcd.truth().migration(move->id)->open; }, 10s));
  destination.restart();
}

TEST_F(Words, ANewAgentDoesNotRefuseWhatTheLastOneMayHaveRun) {
  start_and_freeze_before_the_word();
  destination.crash();
  destination.restart();
  finish();
  EXPECT_THAT(move->ending->quarantined_vms(), UnorderedElementsAreArray(vms));
}

TEST_F(Words, ADestinationKeepsAGuestThatTheSourcesWordLeavesOut) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  ++etcd_cuts(destination);
  held = every(Kind::kRenew);  // So that the guests come home the moment that they are taken back.
  freeze_before_the_word(source);
  world.kill(copy(vms[0], source));
  release();
  world.scheduler.thaw(source.agent().process());
  AWAIT(count(Kind::kWord) > 0 && count(Kind::kAbort) > 0);
  world.scheduler.sleep(100ms);

  --etcd_cuts(destination);
  ASSERT_TRUE(world.await([&] { return !copy(vms[1], destination).alive(); }, 5s));
  EXPECT_TRUE(copy(vms[0], destination).alive());
}

TEST_F(Words, TheSourceKeepsItsCopiesUntilTheWordComesInEtcd) {
  start_and_freeze_before_the_word();
  cut_link(1);
  world.scheduler.sleep(1min);
  EXPECT_EQ(report().state(), api::Migration::UNCONFIRMED);

  world.scheduler.thaw(destination.agent().process());
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_THAT(move->ending->quarantined_vms(), IsEmpty());
  cut_link(0);
}

TEST_F(Words, ALateWordEndsTheQuarantineThatACancelBegan) {
  start_and_freeze_before_the_word();
  world.scheduler.sleep(10s);
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_TRUE(await_operator());
  EXPECT_THAT(report().quarantined_vms(), UnorderedElementsAreArray(vms));

  world.scheduler.thaw(destination.agent().process());
  AWAIT(source.agent().hypervisor().vms().empty());
  AWAIT(report().quarantined_vms().empty());
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_THAT(move->ending->quarantined_vms(), IsEmpty());
}

TEST_F(Words, AnOldAddressRedirectsForAMinuteAfterItsQuarantineHasEnded) {
  start_and_freeze_before_the_word();
  world.scheduler.sleep(10s);
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_TRUE(await_operator());
  const Copy& old = copy(vms[0], source);
  world.scheduler.thaw(destination.agent().process());
  AWAIT(source.agent().hypervisor().vms().empty());
  world.scheduler.sleep(1min);
  ASSERT_EQ(source.copies(&Copy::alive).size(), vms.size());
  EXPECT_NE(old.control().moved_to, 0U);
}

TEST_F(Words, ADestinationKeepsItsCopiesIfTheSourceDiesAsItTakesThemBack) {
  start_and_have_the_group_taken_back();
  source.crash();
  world.scheduler.sleep(1min);
  EXPECT_TRUE(quarantined_on(destination));
  source.restart();
  world.scheduler.sleep(1min);
  EXPECT_TRUE(quarantined_on(destination));

  for (const std::string& vm : vms) ASSERT_TRUE(revive(destination, vm).ok());
  EXPECT_TRUE(live_on(destination, vms, 1s));
}

// etcd then shows the guest neither where the commit put it nor taken back, like one that is gone.
TEST_F(Words, ARevivalWhoseAnswerIsLostKeepsTheCopy) {
  start_and_have_the_group_taken_back();
  source.crash();
  AWAIT(quarantined_on(destination));
  const Life& life = world.oracle.lives().at(vms[0]);
  const uint64_t epoch = life.record->epoch();
  const auto inform_the_oracle = world.etcd.on_change;
  world.etcd.on_change = [&](const Etcd::Caller& caller) {
    inform_the_oracle(caller);
    if (life.record->epoch() != epoch) cut_etcd(1);
  };
  ASSERT_FALSE(revive(destination, vms[0]).ok());
  ASSERT_NE(life.record->epoch(), epoch);
  world.etcd.on_change = inform_the_oracle;
  cut_etcd(0);
  world.scheduler.sleep(10s);
  ASSERT_TRUE(copy(vms[0], destination).is(Standing::kResident));
  ASSERT_TRUE(copy(vms[1], destination).metadata().quarantined);

  ASSERT_TRUE(revive(destination, vms[1]).ok());
  EXPECT_TRUE(live_on(destination, vms, 1s));
  source.restart();
}

TEST_F(Words, AWordOverTheLinkEndsAQuarantine) {
  held = every(Kind::kWord);
  start_and_have_the_group_taken_back();
  ++etcd_cuts(source);  // Or its word may be there before the destination has read the list.
  AWAIT(quarantined_on(destination));
  ++etcd_cuts(destination);
  --etcd_cuts(source);
  release();
  ASSERT_TRUE(world.await([&] { return count(every(Kind::kWord)) == 2; }, 10s));
  AWAIT(destination.copies(&Copy::alive).empty());
  cut_etcd(0);
}

TEST_F(Words, ANewAgentGivesTheWordOnARoundBeforeTheLast) {
  options.set_commit_each(true);
  destination.on_unlock = [&] {
    if (!destination.copies([](const Copy& copy) { return copy.is(Standing::kResident); }).empty())
      etcd_cuts(destination) = 1;
  };
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 2);
  ASSERT_FALSE(word_in(world.etcd, round_id(move->id, 1), destination));
  destination.on_unlock = nullptr;
  source.kill_agent();
  destination.kill_agent();
  cut_etcd(0);
  destination.restart();
  AWAIT(word_in(world.etcd, round_id(move->id, 1), destination).has_value());
  source.restart();
}

TEST_F(Words, ACopyThatDiesInQuarantineNeedsNoOperator) {
  start_and_have_the_group_taken_back();
  source.crash();
  AWAIT(quarantined_on(destination));
  for (const std::string& vm : vms) world.kill(copy(vm, destination));
  AWAIT(destination.agent().hypervisor().vms().empty());
  source.restart();
}

TEST_F(Words, ALateWordEndsAQuarantineOnTheDestinationAcrossARestart) {
  start_and_have_the_group_taken_back();
  source.kill_agent();
  world.scheduler.sleep(20s);
  EXPECT_TRUE(quarantined_on(destination));
  destination.kill_agent();
  destination.restart();
  world.scheduler.sleep(5s);
  EXPECT_TRUE(quarantined_on(destination));

  source.restart();
  EXPECT_TRUE(live_on(source, vms, 5s));
  AWAIT(destination.copies(&Copy::alive).empty());
}

}  // namespace
}  // namespace caravan::sim

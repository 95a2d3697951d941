#include "registry/recovery/stamps.h"

#include <gtest/gtest-spi.h>

#include "base/random.h"
#include "registry/calls/calls_testing.h"
#include "registry/records/keys.h"
#include "registry/recovery/roll_call.h"

namespace caravan {
namespace {

using records::Generation;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Three hosts that have spoken, in a fleet whose store can be put back.
class Stamps : public CallsFixture {
 protected:
  Stamps() {
    restart_member();
    for (const char* name : {"a", "b", "c"}) speak(name);
    sync_all();
  }

  void restart_member() { must(open_generation(*store_, {data_id_, secret_, mix(++starts_)})); }
  Snapshot save() { return must(store_->read({KeyRange::under("/")})); }
  void put_back(const Snapshot& saved) {
    store_ = std::make_shared<UnrulyStore>(std::make_shared<MemoryStore>());
    Transaction all;
    for (const auto& [key, entry] : saved.entries) {
      if (entry.lease == LeaseId::kNone) all.writes.push_back({key, entry.value});
    }
    must(store_->transact(all));
    write_until(raw(saved.revision));
  }
  void roll_back(const Snapshot& saved) {
    put_back(saved);
    restart_member();
  }
  void restore(const Snapshot& saved) {
    ++data_id_;
    // Two generations that know nothing of each other are ordered by the clock.
    while (unix_ms() <= recovery().generation.began_unix_ms()) continue;
    roll_back(saved);
  }
  void write_until(int64_t revision) {
    while (raw(save().revision) < revision) must(store_->transact({.writes = {{"/filler", ""}}}));
  }

  Recovery recovery() { return must(read_recovery(*store_)); }
  void speak(const std::string& host) { must(note_spoken(*store_, recovery().id(), host)); }
  void sync_all() {
    for (HostRegistry& agent : agents_) must(agent.sync());
  }
  // Unlike a Sync, this can never count as the host's word.
  static void call(HostRegistry& agent) { must(agent.open_ids()); }
  void rejoin_as(const std::string& host, const records::Memo& memo) {
    calls::Request request;
    request.set_host(host);
    *request.mutable_rejoin()->mutable_memo() = memo;
    EXPECT_EQ(must(deliver(request)).code(), 0);
  }

  std::string secret_ = "secret";
  uint64_t data_id_ = 1;
  uint64_t starts_ = 0;
};

TEST_F(Stamps, ProveALossToMembersThatHaveGoneBackToAnEarlierKey) {
  const Snapshot saved = save();
  const std::string earlier = std::exchange(secret_, "later");
  restart_member();
  sync_all();
  secret_ = earlier;
  roll_back(saved);
  call(a_);
  EXPECT_EQ(recovery().generation.cause(), Generation::ROLLED_BACK);
}

TEST_F(Stamps, ProveALossToMembersWhoseDisksAreFromBeforeTheUpgrade) {
  Snapshot released = save();
  std::erase_if(released.entries, [](const auto& each) {
    return each.first.starts_with(keys::generation()) || each.first == keys::run();
  });
  restore(released);
  ASSERT_EQ(recovery().generation.cause(), Generation::UPGRADED);
  call(a_);
  const Generation begun = recovery().generation;
  EXPECT_EQ(begun.cause(), Generation::ROLLED_BACK);
  call(b_);
  EXPECT_EQ(recovery().generation.id(), begun.id());
}

TEST_F(Stamps, NeitherARestartNorAStaleReadBeginsAGeneration) {
  const GenerationId first = recovery().id();
  restart_member();
  call(a_);
  restart_member();
  store_->go_stale();
  must(c_.cordon("ada"));
  for (HostRegistry& agent : agents_) call(agent);
  EXPECT_EQ(recovery().id(), first);
  EXPECT_THAT(recovery().awaited, IsEmpty());
}

TEST_F(Stamps, AStaleReadAfterARestoreEndsNoAgentThatStartedSinceTheSnapshot) {
  const Snapshot saved = save();
  HostRegistry& later = start("a");
  const Revision seen = save().revision;
  put_back(saved);
  write_until(raw(seen));
  store_->go_stale();
  ++data_id_;
  restart_member();
  EXPECT_NE(later.sync().status().code(), Code::kAborted);
}

TEST_F(Stamps, ANewFleetAwaitsNobody) {
  restore({});
  call(start("x"));
  EXPECT_EQ(recovery().generation.cause(), Generation::NEW);
  EXPECT_THAT(recovery().awaited, IsEmpty());
  EXPECT_FALSE(save().has(keys::forgotten_hook("x")));
}

TEST_F(Stamps, OneHostLeadsAnEmptyRegistryToAllTheOthers) {
  std::map<std::string, HostRegistry*> fleet = {{"a", &a_}, {"b", &b_}, {"c", &c_}};
  for (int i = 0; i < 60; ++i) {
    const std::string name = fmt::format("h{}{}", i / 2, i % 2 == 0 ? "" : "-b");
    fleet[name] = &start(name);
    speak(name);
  }
  sync_all();
  restore({});
  repeats_ = true;
  for (std::vector<std::string> next = {"h7"}; !next.empty(); next = recovery().awaited) {
    call(*fleet.extract(next.back()).mapped());
    speak(next.back());
  }
  EXPECT_THAT(fleet, IsEmpty());
}

TEST_F(Stamps, AnAgentReplacesTheRecordOfAnEarlierOneThatHadItsNumber) {
  const std::string key = keys::host_record("a");
  Snapshot saved = save();
  const std::string own = saved.value_of(key);
  records::Host earlier;
  ASSERT_TRUE(earlier.ParseFromString(own));
  earlier.set_version("0.1.0");
  saved.entries[key].value = earlier.SerializeAsString();
  restore(saved);
  call(a_);
  EXPECT_EQ(save().value_of(key), own);
}

TEST_F(Stamps, AnAgentKeepsItsIncarnationUnlessItHasLostItsName) {
  const Snapshot saved = save();
  start("a");
  HostRegistry& third = start("a");
  HostRegistry& second = start("b");
  restore(saved);
  call(agents_[3]);  // It has been replaced, but the registry has forgotten that.
  for (const char* name : {"a", "b", "c"}) speak(name);
  must(third.add_vms(group_on({"a"}, 1)));
  EXPECT_EQ(must(third.host("a")).record.incarnation(), 3);
  EXPECT_THAT(agents_[3].add_vms(group_on({"a"}, 1, "x")), FailsWith(Code::kAborted, "taken"));

  must(Registry(store_).sign_off({"b", 1}));  // As when the members have missed it.
  must(start("b", "192.0.2.9:7400").add_vms(group_on({"b"}, 1, "y")));
  EXPECT_THAT(second.add_vms(group_on({"b"}, 1, "z")), FailsWith(Code::kAborted, "taken"));
  EXPECT_EQ(second.sync().status().code(), Code::kAborted);
}

TEST_F(Stamps, AHostDeletesNoVmThatItLacksWhileAnotherIsAwaited) {
  const auto vms = group_on({"a"}, 1, "x");
  must(a_.add_vms(vms));
  restore(save());
  call(a_);
  for (const char* name : {"a", "c"}) speak(name);
  EXPECT_THAT(a_.tombstone_unless_moved(vms),
              FailsWith(Code::kFailedPrecondition, "cannot delete"));
  speak("b");
  EXPECT_TRUE(must(a_.tombstone_unless_moved(vms)));
}

TEST_F(Stamps, AConsentToADeletionDoesNotOutlastARestore) {
  const auto vms = group_on({"a"}, 1, "x");
  must(a_.add_vms(vms));
  const Snapshot saved = save();
  restore(saved);
  EXPECT_FALSE(must(Registry(store_).tombstone_unless_moving(vms, {"a"}, saved.revision,
                                                             {same_generation(saved)})));
}

TEST_F(Stamps, ANewAgentBringsBackOnlyItsOwnHostsRegistration) {
  const Snapshot saved = save();
  const records::Memo memo = start("a").membership().memo();
  restore(saved);
  rejoin_as("c", memo);
  EXPECT_EQ(must(Registry(store_).host("a")).record.incarnation(), 1);
  rejoin_as("a", memo);
  EXPECT_EQ(must(Registry(store_).host("a")).record.incarnation(), 2);
}

TEST_F(Stamps, AnOldDiskCommitsNothingThoughItsRevisionHasCaughtUp) {
  open_migration();
  must(a_.record_leave("m-1", 0));
  const Snapshot saved = save();
  const calls::Request late =
      hold_back([&] { return b_.settle_doubt("m-1", Outcome::kCommit).status(); });
  EXPECT_EQ(must(a_.settle_doubt("m-1", Outcome::kAbort)), Outcome::kAbort);
  call(a_);
  roll_back(saved);
  write_until(raw(saved.revision) + 100);

  call(a_);
  EXPECT_EQ(recovery().generation.cause(), Generation::ROLLED_BACK);
  EXPECT_THAT(recovery().awaited, ElementsAre("a", "b", "c"));
  EXPECT_TRUE(must(deliver(late)).must_rejoin());
  EXPECT_THAT(b_.settle_doubt("m-1", Outcome::kCommit), FailsWith(Code::kDataLoss, "forgotten"));
}

TEST_F(Stamps, ALateRequestOfAnotherGenerationWritesNothing) {
  const Snapshot saved = save();
  const calls::Request late = hold_back([&] { return a_.add_vms(group_on({"a"}, 1)); });
  restore(saved);
  must(deliver(late));
  EXPECT_FALSE(save().has(keys::vm("vm0")));
}

TEST_F(Stamps, DataThatComesBackAfterTheHostsHaveBeenElsewhereIsOld) {
  const Snapshot saved = save();
  restore({});
  call(a_);
  --data_id_;
  roll_back(saved);
  call(a_);
  EXPECT_THAT(recovery().awaited, ElementsAre("a", "b", "c"));
}

TEST_F(Stamps, AHostThatLiesOrWasAwayBeginsNothing) {
  const Snapshot saved = save();
  must(a_.cordon("ada"));
  call(a_);
  records::Memo memo = a_.membership().memo();
  roll_back(saved);
  call(a_);
  const GenerationId second = recovery().id();
  speak("a");
  speak("b");
  must(give_up_host(*store_, "c"));

  call(c_);
  memo.add_neighbours("made-up");
  rejoin_as("a", memo);
  must(Registry(store_).register_host(host_at("unstamped", "192.0.2.9:7400")));
  rejoin_as("unstamped", memo);
  memo.mutable_stamp()->set_began_unix_ms(INT64_MAX);
  rejoin_as("a", memo);
  *memo.mutable_stamp() = a_.membership().memo().stamp();
  memo.mutable_stamp()->set_revision(INT64_MAX);
  rejoin_as("a", memo);
  EXPECT_EQ(recovery().id(), second);
  EXPECT_THAT(recovery().awaited, IsEmpty());
}

TEST_F(Stamps, AMemoWithAForgedStampHasOnlyItsOwnHostAwaited) {
  records::Memo memo = a_.membership().memo();
  memo.add_neighbours("made-up");
  memo.mutable_stamp()->set_revision(memo.stamp().revision() + 1);
  restore(save());
  rejoin_as("a", memo);
  rejoin_as("unknown", memo);
  EXPECT_THAT(recovery().awaited, ElementsAre("a", "b", "c", "unknown"));
}

TEST_F(Stamps, AMemoCountsIfItsStampMayBeOfAKeyThatTheMembersHaveLost) {
  const Snapshot with_first_key = save();
  Snapshot of_first_release = with_first_key;
  std::erase_if(of_first_release.entries, [](const auto& each) {
    return each.first.starts_with(keys::generation()) || each.first == keys::run();
  });
  of_first_release.entries[keys::restored()];
  start("d");
  speak("d");
  for (const char* const later : {"second", "third"}) {
    secret_ = later;
    restart_member();
    sync_all();
  }
  const records::Memo memo = a_.membership().memo();
  secret_ = "fourth";
  for (const Snapshot& saved : {Snapshot(), with_first_key, of_first_release}) {
    restore(saved);
    rejoin_as("a", memo);
    EXPECT_THAT(recovery().awaited, ElementsAre("a", "b", "c", "d"));
  }
}

TEST_F(Stamps, AHookMayRunWhereAHostSaysSoOrHasLostItsMemo) {
  const Snapshot saved = save();
  a_.membership().note_hook("r-1", true);
  restore(saved);
  call(a_);
  call(start("b"));
  call(c_);
  EXPECT_EQ(save().value_of(keys::forgotten_hook("a")), "r-1");
  EXPECT_EQ(save().value_of(keys::held("a")), "r-1");
  EXPECT_EQ(save().value_of(keys::forgotten_hook("b")), keys::kAnyRoll);
  EXPECT_FALSE(save().has(keys::forgotten_hook("c")));
}

TEST_F(Stamps, AnAgentThatStartedOnAnEmptyRegistryOutlivesARestore) {
  HostRegistry& earlier = start("a");
  const Snapshot saved = save();
  restore({});
  HostRegistry& latest = start("a");
  must(latest.sync());
  restore(saved);
  must(latest.sync());
  EXPECT_EQ(earlier.sync().status().code(), Code::kAborted);
  must(latest.sync());
}

// Defects of journal/open.md. Each test fails only at the check that shows its defect.
using KnownDefect = Stamps;

TEST_F(KnownDefect, MembersWithEmptyDisksAwaitAHostThatMissedTheRollCall) {
  restore({});
  RollCall(*store_).begin();
  const bool awaits = !recovery().awaited.empty() || !check_confirmed(*store_, "tell").ok();
  call(a_);
  ASSERT_THAT(recovery().awaited, ElementsAre("a", "b", "c"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(awaits), "awaits");
}

TEST_F(KnownDefect, ImagesFromBeforeTwoChangesOfTheMembersKeyDoNotPassForCurrent) {
  const Snapshot saved = save();
  const std::string earliest = secret_;
  for (const char* const later : {"second", "third"}) {
    secret_ = later;
    restart_member();
    sync_all();
  }
  secret_ = earliest;
  roll_back(saved);
  call(a_);
  const bool noticed = recovery().generation.cause() == Generation::ROLLED_BACK;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(noticed), "noticed");
}

TEST_F(KnownDefect, AHostThatLiesAsItRejoinsHasNoMadeUpHostAwaited) {
  records::Memo memo = a_.membership().memo();
  memo.add_neighbours("made-up");
  restore(save());
  rejoin_as("a", memo);
  const std::vector<std::string> awaited = recovery().awaited;
  ASSERT_THAT(awaited, ::testing::IsSupersetOf({"a", "b", "c"}));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(awaited, ElementsAre("a", "b", "c")), "made-up");
}

TEST_F(KnownDefect, ASilentHostThatJoinedAfterTheSnapshotIsAwaited) {
  const Snapshot saved = save();
  HostRegistry& late = start("d");
  speak("d");
  must(late.add_vms(group_on({"d"}, 1)));
  restore(saved);
  for (HostRegistry* const agent : {&a_, &b_, &c_}) call(*agent);
  const std::vector<std::string> awaited = recovery().awaited;
  ASSERT_THAT(awaited, ::testing::IsSupersetOf({"a", "b", "c"}));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(awaited, ::testing::Contains("d")), "awaited");
}

}  // namespace
}  // namespace caravan

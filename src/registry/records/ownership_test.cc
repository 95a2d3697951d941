#include <latch>
#include <thread>

#include "base/batches.h"
#include "base/ids.h"
#include "base/per_guest.h"
#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class OwnershipTest : public RegistryFixture {
 protected:
  OwnershipTest() { must(registry_.add_vms(a_, vms_)); }

  void commit(const Incarnation& source, const records::Migration& move,
              const Incarnation& destination) {
    must(registry_.open_migration(source, move));
    ASSERT_EQ(decide(destination, Outcome::kCommit, move.status().id()), Outcome::kCommit);
  }

  Outcome decide(const Incarnation& self, Outcome proposal, const std::string& id = "m1") {
    return must(registry_.decide(self, id, proposal));
  }

  // Where a VM is, as "host@epoch" or "nowhere", once every way of asking has agreed.
  std::string place_of(const std::string& name) {
    const auto place_in = [&](const std::vector<records::Vm>& vms) {
      std::string place;
      for (const records::Vm& vm : vms) {
        if (vm.name() == name) place += fmt::format("{}@{}", vm.host(), vm.epoch());
      }
      return place;
    };
    const Result<records::Vm> vm = registry_.vm(name);
    const std::string place = absl::IsNotFound(vm.status()) ? "" : place_in({must(vm)});
    std::string by_host;
    for (const char* host : {"a", "b", "c"}) by_host += place_in(must(registry_.vms_on(host)));
    EXPECT_EQ(by_host, place);
    EXPECT_EQ(place_in(must(registry_.vms())), place);
    return place.empty() ? "nowhere" : place;
  }

  std::vector<records::Vm> vms_ = group_on(a_, 3);
  records::Migration to_b_ = move_of({vms_[0], vms_[1]}, "m1", b_);
};
ON_BOTH_STORES(OwnershipTest);

TEST_P(OwnershipTest, AListOfManyPagesHasEachVmOnceWithItsTrueOwner) {
  for (int i = 0; i < 17; ++i)
    must(registry_.add_vms(c_, group_on(c_, 1000, fmt::format("many{}-", i), 2)));
  commit(a_, to_b_, b_);
  const std::vector<records::Vm> all = must(registry_.vms());
  ASSERT_THAT(all, SizeIs(17'003));
  EXPECT_EQ(std::ranges::adjacent_find(all, std::greater_equal(), &records::Vm::name), all.end());
  EXPECT_EQ(std::ranges::count(all, "b", &records::Vm::host), 2);
}

TEST_P(OwnershipTest, AddsAllOrNone) {
  must(registry_.add_vms(a_, vms_));
  EXPECT_THAT(registry_.add_vms(b_, group_on(b_, 1000, "vm", 2)),
              FailsWith(Code::kAlreadyExists, "a VM named 'vm0' already exists, on host 'a'"));

  const auto many = group_on(b_, 1000, "new", 2);
  auto rival = group_on(c_, 1, "new77", 3);
  unruly_->before_next_write([&] { must(registry_.add_vms(c_, rival)); });
  EXPECT_THAT(registry_.add_vms(b_, many), FailsWith(Code::kAlreadyExists, "'new770'"));
  EXPECT_THAT(must(registry_.vms_on("b")), IsEmpty());
  EXPECT_THAT(must(registry_.vms()), SizeIs(4));
}

TEST_P(OwnershipTest, RefusesBadGroups) {
  const auto bad = [](const char* why) { return FailsWith(Code::kInvalidArgument, why); };
  EXPECT_THAT(registry_.add_vms(a_, group_on(a_, 1001, "x")), bad("at most 1000"));
  EXPECT_THAT(registry_.add_vms(a_, group_on(a_, 1, "x/")), bad("not a valid VM name"));
  EXPECT_THAT(registry_.add_vms(a_, {{vms_[0], vms_[0]}}), bad("named twice"));
  EXPECT_THAT(registry_.open_migration(a_, move_of(vms_, "m1", a_)), bad("to another"));
}

TEST_P(OwnershipTest, AnAdditionThatWasUndoneStaysUndone) {
  const auto late = group_on(a_, 1, "late");
  for (const bool lands_during_removal : {false, true}) {
    unruly_->delay_next_write();
    EXPECT_FALSE(registry_.add_vms(a_, late).ok());
    if (lands_during_removal) unruly_->before_next_write([&] { unruly_->deliver(); });
    must(registry_.remove_vms(late));
    unruly_->deliver();
    EXPECT_EQ(place_of("late0"), "nowhere");
  }
}

TEST_P(OwnershipTest, TheCommitAloneMovesTheGroup) {
  unruly_->repeats = true;
  must(registry_.open_migration(a_, to_b_));
  EXPECT_THAT(registry_.transfer_ownership(to_b_), FailsWith(Code::kFailedPrecondition, "m1"));
  EXPECT_EQ(place_of("vm0"), "a@0");

  EXPECT_EQ(decide(b_, Outcome::kCommit), Outcome::kCommit);
  EXPECT_EQ(decide(a_, Outcome::kAbort), Outcome::kCommit);
  for (int transfers = 0; transfers < 3; ++transfers) {
    EXPECT_EQ(place_of("vm0") + place_of("vm1") + place_of("vm2"), "b@1b@1a@0");
    must(registry_.transfer_ownership(to_b_));
  }
}

TEST_P(OwnershipTest, ATransferGoesByTheRecordThatCommitted) {
  commit(a_, to_b_, b_);
  must(registry_.transfer_ownership(move_of({vms_[1], vms_[2]}, "m1", b_)));
  EXPECT_EQ(place_of("vm0") + place_of("vm1") + place_of("vm2"), "b@1b@1a@0");
}

TEST_P(OwnershipTest, ACommitInFlightLosesToAnAbort) {
  must(registry_.open_migration(a_, to_b_));
  unruly_->delay_next_write();
  EXPECT_FALSE(registry_.decide(b_, "m1", Outcome::kCommit).ok());
  EXPECT_EQ(decide(a_, Outcome::kAbort), Outcome::kAbort);
  unruly_->deliver();
  EXPECT_EQ(decide(b_, Outcome::kCommit), Outcome::kAbort);
  EXPECT_EQ(place_of("vm0"), "a@0");
}

TEST_P(OwnershipTest, OnlyTheDestinationsLatestIncarnationCommits) {
  start("b");
  for (const Incarnation& proposer : {a_, b_, c_}) {
    const std::string id = "by-" + proposer.host;
    must(registry_.open_migration(a_, move_of(vms_, id, b_)));
    EXPECT_EQ(decide(proposer, Outcome::kCommit, id), Outcome::kAbort);
  }
  EXPECT_EQ(place_of("vm0"), "a@0");
}

TEST_P(OwnershipTest, AMigrationWithNoRecordStaysAborted) {
  unruly_->delay_next_write();
  EXPECT_FALSE(registry_.open_migration(a_, to_b_).ok());
  EXPECT_EQ(decide(b_, Outcome::kCommit), Outcome::kAbort);
  unruly_->deliver();
  EXPECT_EQ(decide(b_, Outcome::kCommit), Outcome::kAbort);
  EXPECT_THAT(must(registry_.open_migrations_of("a")), IsEmpty());
  EXPECT_THAT(must(registry_.migrations()), IsEmpty());
}

TEST_P(OwnershipTest, RacingProposalsSeeOneOutcome) {
  Registry registry(store_);
  for (int round = 0; round < 20; ++round) {
    const auto vms = group_on(a_, 1, fmt::format("r{}-", round));
    const std::string& id = vms[0].name();
    must(registry.add_vms(a_, vms));
    must(registry.open_migration(a_, move_of(vms, id, b_)));
    std::latch ready(2);
    Result<Outcome> at_source;
    std::jthread source([&] {
      ready.arrive_and_wait();
      at_source = registry.decide(a_, id, Outcome::kAbort);
    });
    ready.arrive_and_wait();
    const Outcome outcome = must(registry.decide(b_, id, Outcome::kCommit));
    source.join();
    EXPECT_EQ(must(at_source), outcome);
    EXPECT_EQ(place_of(id), outcome == Outcome::kCommit ? "b@1" : "a@0");
  }
}

TEST_P(OwnershipTest, OnlyTheOwnerOpensAMigration) {
  commit(a_, to_b_, b_);
  EXPECT_THAT(registry_.open_migration(a_, move_of(vms_, "m2", c_)),
              FailsWith(Code::kFailedPrecondition, "host 'a' does not own VM 'vm0'"));
  EXPECT_THAT(registry_.open_migration(a_, move_of({vms_[2]}, "m1", c_)),
              FailsWith(Code::kAlreadyExists, "m1"));
  start("a");
  EXPECT_THAT(registry_.open_migration(a_, move_of({vms_[2]}, "m2", c_)),
              FailsWith(Code::kAborted, ""));
}

TEST_P(OwnershipTest, AVmCanMoveOnBeforeItsTransfer) {
  commit(a_, to_b_, b_);
  const records::Migration back = move_of({must(registry_.vm("vm0"))}, "m2", a_);
  commit(b_, back, a_);
  EXPECT_EQ(place_of("vm0") + place_of("vm1"), "a@2b@1");
  must(registry_.transfer_ownership(back));
  must(registry_.transfer_ownership(to_b_));
  EXPECT_EQ(place_of("vm0") + place_of("vm1"), "a@2b@1");
}

TEST_P(OwnershipTest, OnlyTheTrueOwnersRemovalCounts) {
  must(registry_.open_migration(a_, to_b_));
  unruly_->before_next_write([&] { decide(b_, Outcome::kCommit); });
  must(registry_.remove_vms(vms_));
  EXPECT_EQ(place_of("vm0") + place_of("vm2"), "b@1nowhere");

  const records::Migration onward = move_of(must(registry_.vms_on("b")), "m2", c_);
  commit(b_, onward, c_);
  must(registry_.remove_vms({{must(registry_.vm("vm0"))}}));
  must(registry_.transfer_ownership(onward));
  EXPECT_EQ(place_of("vm0") + place_of("vm1"), "nowherec@2");
}

TEST_P(OwnershipTest, StrikingLeavesWordOfExactlyTheVmsThatItRemoved) {
  commit(a_, to_b_, b_);
  must(registry_.tombstone_vms(vms_));  // All but the last have moved away.
  const VmId stayer{vms_.back().uid()};
  EXPECT_EQ(must(registry_.tombstones_of("a")), std::vector{stayer});

  std::vector<records::Vm> many = group_on(a_, Registry::kMaxGroup, "many");
  for (uint64_t uid = 100; records::Vm & vm : many) vm.set_uid(++uid);
  must(registry_.add_vms(a_, many));
  must(registry_.tombstone_vms(many));
  EXPECT_THAT(must(registry_.vms_on("a")), SizeIs(0));
  const std::vector<VmId> deleted = must(registry_.tombstones_of("a"));
  EXPECT_THAT(deleted, SizeIs(many.size() + 1));
}

TEST_P(OwnershipTest, OfTwoRevivalsThatSawOneRecordOnlyTheFirstSucceeds) {
  const Epoch seen{vms_[0].epoch()};
  const auto revive_on = [&](const Incarnation& host) {
    records::Vm copy = vms_[0];
    copy.set_host(host.host);
    copy.set_epoch(raw(seen) + 1);
    return registry_.revive_vm(host, copy, seen);
  };
  must(revive_on(b_));
  EXPECT_THAT(revive_on(a_), FailsWith(Code::kFailedPrecondition, "has just changed"));
  EXPECT_THAT(must(registry_.vms_on("b")), SizeIs(1));
  EXPECT_THAT(must(registry_.vms_on("a")), SizeIs(vms_.size() - 1));
}

TEST_P(OwnershipTest, ARevivalHeedsTheWordOfALivingOwnerAndOtherwiseSupersedesIt) {
  commit(a_, to_b_, b_);
  records::Word word;
  word.add_alive("vm0");
  must(registry_.give_word(b_, "m1", word));
  const records::Vm on_b = must(registry_.vm("vm0"));
  records::Vm copy = vms_[0];
  copy.set_epoch(on_b.epoch() + 2);
  EXPECT_THAT(registry_.revive_vm(a_, copy, Epoch{on_b.epoch()}, "m1"),
              FailsWith(Code::kFailedPrecondition, "has said that it runs"));

  must(registry_.sign_off(b_));
  must(registry_.revive_vm(a_, copy, Epoch{on_b.epoch()}, "m1"));
  EXPECT_EQ(must(registry_.vm("vm0")).host(), "a");
}

TEST_P(OwnershipTest, DoubtIsNotSettledByAnAbortThatHasNoRecord) {
  EXPECT_THAT(registry_.abort(a_, "lost"), FailsWith(Code::kDataLoss, "forgotten"));
}

TEST_P(OwnershipTest, ANamesakeDoesNotMove) {
  must(registry_.open_migration(a_, to_b_));
  must(registry_.remove_vms(vms_));
  must(registry_.add_vms(a_, group_on(a_, 1, "vm", 2)));
  decide(b_, Outcome::kCommit);
  EXPECT_EQ(place_of("vm0") + place_of("vm1"), "a@0nowhere");
  must(registry_.transfer_ownership(to_b_));
  must(registry_.remove_vms(vms_));
  EXPECT_EQ(place_of("vm0") + place_of("vm1"), "a@0nowhere");
}

TEST_P(OwnershipTest, ClosingDecidesTransfersAndKeepsTheSourcesAccount) {
  commit(a_, to_b_, b_);
  const records::Migration to_c = move_of({vms_[2]}, "m2", c_);
  must(registry_.open_migration(a_, to_c));
  EXPECT_THAT(must(registry_.open_migrations_of("a")), SizeIs(2));
  EXPECT_EQ(must(registry_.open_migrations_of("b")).at(0).outcome, Outcome::kCommit);

  api::Migration status = to_b_.status();
  for (const std::string author : {"destination", "source", "destination"}) {
    status.set_reason(author);
    must(registry_.close_migration(status, author == "source"));
  }
  const MigrationEntry closed = must(registry_.migration("m1"));
  EXPECT_FALSE(closed.open);
  EXPECT_EQ(closed.record.status().reason(), "source");
  EXPECT_EQ(closed.record.vms_size(), 2);
  EXPECT_THAT(must(store_->read({KeyRange::under(keys::moving())})).entries, IsEmpty());

  must(registry_.close_migration(to_c.status(), false));
  EXPECT_EQ(decide(c_, Outcome::kCommit, "m2"), Outcome::kAbort);
  EXPECT_EQ(place_of("vm0") + place_of("vm2"), "b@1a@0");
  for (const char* host : {"a", "b", "c"}) {
    EXPECT_THAT(must(registry_.open_migrations_of(host)), IsEmpty());
  }
}

TEST_P(OwnershipTest, RecordsAMigrationThatWasNeverOpened) {
  EXPECT_THAT(registry_.migration("m1"), FailsWith(Code::kNotFound, "no migration has the id"));
  must(registry_.close_migration(to_b_.status(), true));
  EXPECT_EQ(must(registry_.migrations()).at(0).record.status().destination(), "b");
}

TEST_P(OwnershipTest, ARestartedAgentIsNotMisledByStaleReads) {
  unruly_->go_stale();
  commit(a_, to_b_, b_);
  EXPECT_EQ(start("a").number, 2);
  EXPECT_EQ(start("a").number, 3);
  EXPECT_THAT(must(registry_.vms_on("a")), SizeIs(1));
  EXPECT_EQ(must(registry_.vm("vm0")).host(), "b");
  EXPECT_EQ(must(registry_.open_migrations_of("a")).at(0).outcome, Outcome::kCommit);
}

TEST_P(OwnershipTest, AThousandVmsMoveInFourRoundTrips) {
  const Incarnation source = start(std::string(kMaxNameBytes, 's'));
  const Incarnation destination = start(std::string(kMaxNameBytes, 'd'));
  const auto vms =
      group_on(source, Registry::kMaxGroup, std::string(kMaxNameBytes - 3, 'v'), UINT64_MAX);
  must(registry_.add_vms(source, vms));

  const int before = unruly_->requests();
  const records::Migration move = move_of(vms, "m1", destination);
  commit(source, move, destination);
  must(registry_.transfer_ownership(move));
  EXPECT_EQ(unruly_->requests(), before + 4);

  const auto arrived = must(registry_.vms_on(destination.host));
  EXPECT_THAT(arrived, SizeIs(vms.size()));
  must(registry_.remove_vms(arrived));
  EXPECT_THAT(must(registry_.vms()), SizeIs(vms_.size()));
}

TEST_P(OwnershipTest, TheLargestGroupHasOneOwnerThroughoutItsTransferAndCanBeTakenBack) {
  const Incarnation source = start(std::string(kMaxNameBytes, 's'));
  const Incarnation destination = start(std::string(kMaxNameBytes, 'd'));
  auto vms = group_on(source, kMaxMigrating, std::string(kMaxNameBytes - 4, 'v'), UINT64_MAX);
  std::vector<std::string> names;
  for (records::Vm& vm : vms) {
    names.push_back(vm.name());
  }
  for (const auto some : batches_of<records::Vm>(vms, kMaxGroup))
    must(registry_.add_vms(source, some));
  records::Migration move = move_of(vms, "m1", destination);
  move.mutable_status()->mutable_vms()->Assign(names.begin(), names.end());
  commit(source, move, destination);

  unruly_->before_next_write(
      [&] { unruly_->before_next_write([&] { unruly_->delay_next_write(); }); });
  EXPECT_FALSE(registry_.transfer_ownership(move).ok());
  EXPECT_THAT(must(registry_.vms_on(source.host)), SizeIs(0));
  EXPECT_EQ(must(registry_.vms_on(destination.host)).size(), vms.size());

  EXPECT_THAT(must(registry_.list_arrivals(source, move, {})).gone, SizeIs(0));
  unruly_->deliver();
  unruly_->before_next_write(
      [&] { unruly_->before_next_write([&] { unruly_->delay_next_write(); }); });
  EXPECT_FALSE(registry_.take_back(source, move, names, names).ok());
  EXPECT_EQ(must(registry_.take_back(source, move, names, names)).size(), vms.size());
  unruly_->deliver();
  EXPECT_EQ(must(registry_.vms_on(source.host)).size(), vms.size());
  EXPECT_THAT(must(registry_.vms_on(destination.host)), SizeIs(0));
}

TEST_P(OwnershipTest, ListsTheNewestMigrationsOfAHostOrOfAll) {
  const std::vector<records::Vm> vms = group_on(a_, 1);
  must(registry_.add_vms(a_, vms));
  int64_t now_ms = 0;
  for (const std::string id : {"old", "to-c", "new", "new.1"}) {
    records::Migration move = move_of(vms, id, id == "to-c" ? c_ : b_);
    move.mutable_status()->set_started_unix_ms(now_ms += 400);
    must(registry_.open_migration(a_, move));
    if (id == "to-c") must(registry_.close_migration(move.status(), /*overwrite=*/true));
  }
  const auto listed = [&](const MigrationFilter& filter) {
    std::vector<std::string> ids;
    for (const MigrationEntry& entry : must(registry_.migrations(filter)))
      ids.push_back(entry.record.status().id());
    return ids;
  };
  EXPECT_THAT(listed({}), ElementsAre("old", "to-c", "new"));
  EXPECT_THAT(listed({.host = "b"}), ElementsAre("old", "new"));
  EXPECT_THAT(listed({.limit = 2}), ElementsAre("to-c", "new"));
  EXPECT_THAT(listed({.limit = 1, .all_open = true}), ElementsAre("old", "new"));
}

TEST_P(OwnershipTest, AnAdditionThatIsRepeatedDoesNotUndoADeletion) {
  const std::vector<records::Vm> vms = group_on(a_, 1, "late");
  must(registry_.add_vms(a_, vms));
  must(registry_.tombstone_vms(vms));
  EXPECT_THAT(registry_.add_vms(a_, vms), FailsWith(Code::kAborted, "deleted"));
  EXPECT_THAT(registry_.vm("late0"), FailsWith(Code::kNotFound, "late0"));
}

TEST_P(OwnershipTest, AMigrationIsNotOpenedForAVmThatIsDeletedJustBefore) {
  const std::vector<records::Vm> vms = group_on(a_, 2, "late");
  must(registry_.add_vms(a_, vms));
  unruly_->before_next_write([&] { must(registry_.tombstone_vms({&vms[0], 1})); });
  EXPECT_THAT(registry_.open_migration(a_, move_of(vms, "late", b_)),
              FailsWith(Code::kFailedPrecondition, "late0"));

  unruly_->before_next_write([&] { must(registry_.remove_vms(group_on(a_, 1, "other"))); });
  must(registry_.open_migration(a_, move_of({vms[1]}, "late", b_)));
}

TEST_P(OwnershipTest, AVmIsNotDeletedIfItsHostHasOpenedAMigrationSinceItAgreed) {
  const std::vector<records::Vm> vms = group_on(a_, 1, "late");
  must(registry_.add_vms(a_, vms));
  std::vector<std::string> hosts = {"a"};
  for (int i = 0; i < 200; ++i) hosts.push_back(fmt::format("h{}", i));
  const auto now = [&] { return must(store_->transact({.ordered = true})).revision; };
  const Revision agreed = now();
  unruly_->before_next_write([&] { must(registry_.open_migration(a_, move_of(vms, "late", b_))); });
  EXPECT_FALSE(must(registry_.tombstone_unless_moving(vms, hosts, agreed)));
  must(registry_.vm("late0"));

  EXPECT_TRUE(must(registry_.tombstone_unless_moving(vms, hosts, now())));
  EXPECT_TRUE(must(registry_.tombstone_unless_moving(vms, hosts, agreed)));  // As a second run.
}

}  // namespace
}  // namespace caravan

// Calls that come twice, late or at a bad moment, and those whose rule is in the write itself.

#include "registry/calls/calls_testing.h"
#include "registry/calls/write_budget.h"
#include "registry/records/keys.h"
#include "registry/records/rules.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Calls : public CallsFixture {
 protected:
  std::string owner_of(const std::string& vm) { return must(registry_.vm(vm)).host(); }
  // vm0 as `host` would record it, after moves that etcd has forgotten.
  std::vector<records::Vm> claim_by(const std::string& host) {
    std::vector<records::Vm> claim = group_on({host}, 1);
    claim[0].set_epoch(9);
    return claim;
  }
  static records::Holding no_copy() {
    records::Holding holding;
    holding.set_name("web");
    return holding;
  }
  static records::Template image() {
    records::Template record;
    record.set_name("web");
    record.set_pages(1);
    return record;
  }
};

TEST_F(Calls, AWholeMigrationMayComeTwiceAndTakesOneRoundTripAStep) {
  repeats_ = true;
  sent_.clear();
  open_migration();
  commit();
  EXPECT_THAT(must(b_.list_arrivals("m-1", both_)).arrivals->vms(), ElementsAre("vm0", "vm1"));
  must(b_.give_word("m-1", both_, {}));
  must(a_.close_migration(move_of(vms_, "m-1", {"b"}).status(), /*overwrite=*/true));
  EXPECT_THAT(sent_, SizeIs(7));
  EXPECT_THAT(must(b_.own_vms()), SizeIs(2));
}

TEST_F(Calls, TheCertificateNamesTheCallerWhateverTheRequestSays) {
  calls::Request request;
  request.set_host("a");
  request.set_cordon("ada");
  request.set_seen(1000);
  must(HostCalls(store_).answer("c", request));
  EXPECT_FALSE(must(registry_.host("a")).cordoned);
  EXPECT_TRUE(must(registry_.host("c")).cordoned);
}

TEST_F(Calls, AHostLearnsNeitherTheUidsNorTheTokenOfAnother) {
  records::Host record = host_at("a", "192.0.2.1:7400");
  record.set_badge("secret");
  must(a_.register_host(record));
  open_migration();
  EXPECT_EQ(must(a_.host("a")).record.badge(), "secret");
  EXPECT_EQ(must(c_.host("a")).record.badge(), "");
  EXPECT_THAT(must(c_.locate(group_on({"a"}, 2, "vm", /*uid=*/2))), IsEmpty());
  EXPECT_THAT(must(b_.locate(vms_)), SizeIs(2));
}

TEST_F(Calls, AHostLearnsWhichOfItsOwnVmsARuleSelects) {
  open_migration();
  must(change_labels(*store_, vms_[1], {.set = {{"role", "db"}}}));
  EXPECT_EQ(must(a_.bound_vms()).edition, "");
  EXPECT_THAT(must(a_.bound_vms()).vms, IsEmpty());

  api::Rule rule;
  rule.set_name("dbs");
  (*rule.mutable_selector())["role"] = "db";
  must(store_->transact({.writes = {{keys::rule("dbs"), rule.SerializeAsString()},
                                    {keys::proviso(kEditionProviso), "7"}}}));
  EXPECT_EQ(must(a_.bound_vms()).edition, "7");
  EXPECT_THAT(must(a_.bound_vms()).vms, ElementsAre("vm1"));
  EXPECT_THAT(must(c_.bound_vms()).vms, IsEmpty());

  must(store_->transact({.writes = {{keys::rule("dbs"), "damaged"}}}));
  EXPECT_THAT(a_.bound_vms(), FailsWith(Code::kDataLoss, "dbs"));
}

TEST_F(Calls, ALateAdditionDoesNotBringBackWhatWasRemovedSince) {
  const std::vector<records::Vm> vms = group_on({"a"}, 1);
  const calls::Request addition = hold_back([&] { return a_.add_vms(vms); });
  const calls::Request holding = hold_back([&] { return a_.hold_template(image()); });
  must(a_.remove_vms(vms));
  must(a_.report_template(no_copy()).status());
  for (const calls::Request& late : {addition, holding})
    EXPECT_TRUE(must(deliver(late)).overtaken());
  EXPECT_THAT(must(a_.own_vms()), IsEmpty());
  EXPECT_THAT(must(a_.own_templates()), IsEmpty());
}

TEST_F(Calls, ALateDropDoesNotUndoTheNextHold) {
  const calls::Request late = hold_back([&] { return a_.report_template(no_copy()).status(); });
  must(a_.hold_template(image()));
  must(deliver(late));
  EXPECT_THAT(must(a_.own_templates()), ElementsAre("web"));
}

TEST_F(Calls, ALateCordonDoesNotUndoAnOperatorsUncordon) {
  const calls::Request late = hold_back([&] { return a_.cordon("ada"); });
  must(registry_.uncordon("a"));
  must(deliver(late));
  EXPECT_FALSE(must(registry_.host("a")).cordoned);
  must(a_.cordon("ada"));  // A caller that is still there sends it again.
  EXPECT_TRUE(must(registry_.host("a")).cordoned);
}

TEST_F(Calls, ALateRosterDoesNotReplaceTheNext) {
  must(a_.sync());
  records::Roster roster;
  roster.add_vms()->set_address("192.0.2.1:7401");
  roster.mutable_vms(0)->set_state(api::Vm::PAUSED);
  const calls::Request late = hold_back([&] { return a_.publish_roster(roster); });
  roster.mutable_vms(0)->set_state(api::Vm::RUNNING);
  must(a_.publish_roster(roster));
  must(deliver(late));
  EXPECT_EQ(must(registry_.rosters({"a", "b", "c"})).at("a").vms(0).state(), api::Vm::RUNNING);
}

TEST_F(Calls, ALateEndingDoesNotReplaceTheNext) {
  open_migration();
  commit();
  api::Migration status = move_of(vms_, "m-1", {"b"}).status();
  status.set_state(api::Migration::ABORTED);
  const calls::Request late = hold_back([&] { return a_.record_ending(status); });
  status.add_resolved_vms("vm0");
  must(a_.record_ending(status));
  must(deliver(late));
  EXPECT_THAT(must(registry_.migration("m-1")).ending->resolved_vms(), ElementsAre("vm0"));
}

TEST_F(Calls, ALateRegistrationDoesNotReplaceTheAgent) {
  start("d");
  const calls::Request first = sent_.back();
  HostRegistry& successor = start("d");
  must(deliver(first));
  EXPECT_TRUE(must(registry_.is_alive("d")));
  must(successor.sync());
}

TEST_F(Calls, ALateListOfCopiesDoesNotPutOneBack) {
  open_migration();
  const calls::Request late = hold_back([&] { return b_.record_kept("m-1", both_); });
  must(b_.record_kept("m-1", {}));
  must(deliver(late));
  EXPECT_THAT(*must(a_.migration("m-1")).kept, IsEmpty());
}

TEST_F(Calls, ALateListOfArrivalsDoesNotFollowTheirWithdrawal) {
  open_migration();
  commit();
  const calls::Request late = hold_back([&] { return b_.list_arrivals("m-1", both_).status(); });
  must(b_.list_arrivals("m-1", both_));
  must(b_.withdraw_arrivals("m-1", both_));
  must(deliver(late));
  EXPECT_FALSE(must(a_.decision("m-1")).arrivals);
  EXPECT_TRUE(must(a_.list_arrivals("m-1", {})).arrivals->by_source());
}

TEST_F(Calls, TheLateCommitOfAnAgentThatHasBeenReplacedDecidesNothing) {
  open_migration();
  must(a_.record_leave("m-1", 0));
  const calls::Request late =
      hold_back([&] { return b_.settle_doubt("m-1", Outcome::kCommit).status(); });
  HostRegistry& successor = start("b");
  EXPECT_EQ(must(deliver(late)).outcome(), calls::UNDECIDED);
  EXPECT_EQ(must(successor.settle_doubt("m-1", Outcome::kCommit)), Outcome::kCommit);
}

TEST_F(Calls, ARetractionShutsOutOnlyItsOwnAttempt) {
  open_migration();
  must(a_.record_leave("m-1", 0));
  EXPECT_EQ(must(a_.settle_attempt("m-1", Outcome::kAbort, 0)), std::nullopt);
  EXPECT_EQ(must(b_.settle_attempt("m-1", Outcome::kCommit, 0)), std::nullopt);
  must(a_.record_leave("m-1", 1));
  EXPECT_EQ(must(a_.settle_attempt("m-1", Outcome::kAbort, 0)), std::nullopt);
  EXPECT_EQ(must(b_.settle_attempt("m-1", Outcome::kCommit, 0)), std::nullopt);
  EXPECT_EQ(must(b_.settle_attempt("m-1", Outcome::kCommit, 1)), Outcome::kCommit);
  EXPECT_EQ(must(a_.settle_attempt("m-1", Outcome::kAbort, 1)), Outcome::kCommit);
}

TEST_F(Calls, ASourceThatConcedesARetractedAttemptAborts) {
  open_migration();
  must(a_.record_leave("m-1", 0));
  must(a_.settle_attempt("m-1", Outcome::kAbort, 0));
  EXPECT_EQ(must(a_.concede("m-1", 0)), Outcome::kAbort);
}

TEST_F(Calls, ASourcesOwnCommitLeavesNoMoveThatEveryReadMustAllowFor) {
  open_migration();
  must(a_.record_leave("m-1", 0));
  EXPECT_EQ(must(a_.concede("m-1")), Outcome::kCommit);
  EXPECT_THAT(must(store_->read({KeyRange::under(keys::moving())})).entries, IsEmpty());
  EXPECT_EQ(owner_of("vm0"), "b");
}

TEST_F(Calls, AMigrationWithTooManyKeysToEraseKeepsNoOtherFromExpiring) {
  open_migration();
  for (uint32_t attempt = 0; attempt < 5000; ++attempt)
    must(store_->transact({.writes = {{keys::retracted("m-1", attempt), ""}}}));
  must(a_.open_migration(move_of(vms_, "m-2", {"b"})));
  for (const char* const id : {"m-1", "m-2"})
    must(a_.close_migration(move_of(vms_, id, {"b"}).status(), /*overwrite=*/true));
  for (HostRegistry* const end : {&a_, &b_}) must(end->expire_migrations(1, {}));
  EXPECT_EQ(b_.migration("m-2").status().code(), Code::kNotFound);
}

TEST_F(Calls, AStepOfAMigrationThatEtcdHasForgottenDecidesNothing) {
  EXPECT_THAT(b_.settle_doubt("m-9", Outcome::kCommit).status(),
              FailsWith(Code::kDataLoss, "has forgotten migration m-9"));
  EXPECT_THAT(must(store_->read({KeyRange::under(keys::migrations())})).entries, IsEmpty());
}

TEST_F(Calls, AWordBetweenTheCheckAndTheWriteStopsATakeBack) {
  open_migration();
  commit();
  must(b_.list_arrivals("m-1", both_));
  store_->before_next_write([&] { must(b_.give_word("m-1", both_, {})); });
  EXPECT_THAT(a_.take_back("m-1", both_, both_).status(),
              FailsWith(Code::kPermissionDenied, "has said that it runs"));
  EXPECT_EQ(owner_of("vm0"), "b");
}

TEST_F(Calls, NorCanAHostCloseAMigrationThatIsOpenedBetweenTheCheckAndTheWrite) {
  store_->before_next_write([&] { open_migration(); });
  EXPECT_THAT(c_.close_migration(move_of(group_on({"c"}, 1), "m-1", {"b"}).status(), true),
              FailsWith(Code::kPermissionDenied, "between other hosts"));
  commit();
}

TEST_F(Calls, AStaleReadRefusesNobody) {
  store_->go_stale();
  open_migration();
  commit();
}

TEST_F(Calls, AHostCannotTakeOrEndAVmByCallingItItsOwn) {
  open_migration();
  const std::vector<records::Vm> claim = group_on({"c"}, 1);
  must(c_.add_vms(claim));
  must(c_.remove_vms(claim));
  must(c_.tombstone_vms(claim));
  EXPECT_FALSE(must(c_.tombstone_unless_moved(claim)));
  EXPECT_EQ(c_.open_migration(move_of(claim, "m-2", {"b"})).code(), Code::kFailedPrecondition);
  EXPECT_EQ(owner_of("vm0"), "a");
  EXPECT_THAT(must(a_.tombstones()), IsEmpty());
}

TEST_F(Calls, APermitServesOneRevivalHoweverOftenThatIsSent) {
  open_migration();
  const auto revive = [&] { return c_.revive_vm(claim_by("c")[0], Epoch{0}, ""); };
  EXPECT_EQ(revive().code(), Code::kPermissionDenied);
  repeats_ = true;
  must(registry_.permit_revival("c", "vm0", VmId{1}, Epoch{0}, revive));
  EXPECT_EQ(owner_of("vm0"), "c");
  EXPECT_EQ(revive().code(), Code::kPermissionDenied);
}

TEST_F(Calls, ARemovalVoidsALateRevival) {
  open_migration();
  must(registry_.permit_revival("c", "vm0", VmId{1}, Epoch{0}, [&] {
    const auto late = hold_back([&] { return c_.revive_vm(claim_by("c")[0], Epoch{0}, ""); });
    must(c_.remove_vms(group_on({"c"}, 1)));
    return deliver(late).status();
  }));
  EXPECT_EQ(owner_of("vm0"), "a");
}

TEST_F(Calls, AHostReplacesOnlyItsOwnPorts) {
  must(a_.hold_ports("192.0.2.1", 1h, [](auto&) { return PortBlocks{{16384}}; }));
  must(b_.hold_ports("192.0.2.1", 1h, [](auto&) { return PortBlocks{}; }));
  const records::Ports ports = must(registry_.ports("192.0.2.1"));
  ASSERT_THAT(ports.holdings(), SizeIs(2));
  for (const auto& holding : ports.holdings())
    EXPECT_EQ(holding.first_ports_size(), holding.host() == "a" ? 1 : 0);
}

TEST_F(Calls, AnyMemberKnowsThatAnAgentHasBeenReplaced) {
  must(a_.sync());
  start("a");
  EXPECT_EQ(a_.sync().status().code(), Code::kAborted);
}

TEST_F(Calls, AnAgentYieldsToAnotherMachineThatARestoreHasGivenItsNumber) {
  store_ = std::make_shared<UnrulyStore>(std::make_shared<MemoryStore>());
  start("a", "192.0.2.9:7400");
  EXPECT_THAT(a_.sync(), FailsWith(Code::kAborted, "192.0.2.9"));
}

TEST(WriteBudget, HoldsUpOnlyTheWritesOfTheHostThatHasSpentIt) {
  WriteBudget budget;
  calls::Request large;
  large.set_cordon(std::string(kMiB, 'x'));
  calls::Request commit;
  commit.mutable_commit();
  const Instant now = Clock::now();
  size_t written = 0;
  while (written < kGiB && budget.charge("a", large, now).ok()) written += kMiB;
  EXPECT_EQ(written, WriteBudget::kBurstBytes);
  must(budget.charge("a", commit, now));
  must(budget.charge("b", large, now));
  must(budget.charge("a", large, now + 5s));
}

}  // namespace
}  // namespace caravan

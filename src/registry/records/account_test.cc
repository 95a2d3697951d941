#include "registry/registry_testing.h"

namespace caravan {
namespace {

using api::Migration;
using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

class AccountTest : public RegistryFixture {
 protected:
  AccountTest() {
    must(registry_.add_vms(a_, vms_));
    must(registry_.open_migration(a_, whole_));
  }

  void commit(const records::Migration& move) {
    ASSERT_EQ(must(registry_.decide(b_, move.status().id(), Outcome::kCommit)), Outcome::kCommit);
  }

  void arrive(const records::Migration& move, const Names& names) {
    must(registry_.list_arrivals(b_, move, names));
    must(registry_.give_word(b_, move.status().id(), word_of(names)));
  }

  records::Migration open_round(uint32_t number, const std::vector<records::Vm>& vms) {
    const records::Migration round = move_of(vms, round_id("m1", number), b_);
    must(registry_.open_migration(a_, round));
    return round;
  }

  // Once every way of asking has agreed.
  Account account() {
    Account account = must(registry_.migration("m1")).account;
    const Account listed = must(registry_.migrations()).at(0).account;
    EXPECT_EQ(listed.state, account.state);
    EXPECT_EQ(listed.confirmed, account.confirmed);
    return account;
  }

  std::vector<records::Vm> vms_ = group_on(a_, 3);
  records::Migration whole_ = move_of(vms_, "m1", b_);
};
ON_BOTH_STORES(AccountTest);

TEST_P(AccountTest, ACommitIsUnconfirmedUntilTheDestinationGivesItsWord) {
  EXPECT_EQ(account().state, std::nullopt);
  commit(whole_);
  EXPECT_EQ(account().state, Migration::UNCONFIRMED);
  must(registry_.list_arrivals(b_, whole_, Names{"vm0", "vm1", "vm2"}));
  EXPECT_EQ(account().state, Migration::UNCONFIRMED);
  EXPECT_THAT(account().confirmed, IsEmpty());
  must(registry_.give_word(b_, "m1", word_of({"vm0", "vm1", "vm2"})));
  EXPECT_EQ(account().state, Migration::COMMITTED);
  EXPECT_THAT(account().confirmed, ElementsAre("vm0", "vm1", "vm2"));
}

TEST_P(AccountTest, AVmThatIsLeftOutOrRefusedMakesItAnAbort) {
  commit(whole_);
  must(registry_.list_arrivals(b_, whole_, Names{"vm0", "vm2"}));
  must(registry_.give_word(b_, "m1", word_of({"vm0"}, {"vm2"})));
  EXPECT_EQ(account().state, Migration::ABORTED);
  EXPECT_THAT(account().confirmed, ElementsAre("vm0"));
  EXPECT_THAT(account().left_out, ElementsAre("vm1", "vm2"));
}

TEST_P(AccountTest, WhatTheSourceCedesIsNotConfirmedByThat) {
  commit(whole_);
  must(registry_.list_arrivals(a_, whole_, Names{"vm1", "vm2"}));
  EXPECT_EQ(account().state, Migration::UNCONFIRMED);
  EXPECT_THAT(account().confirmed, IsEmpty());

  const Decision decision = must(registry_.list_arrivals(b_, whole_, Names{"vm0", "vm1"}));
  EXPECT_THAT(decision.arrivals.value().vms(), ElementsAre("vm1", "vm2"));
  must(registry_.give_word(b_, "m1", word_of({"vm1"})));
  EXPECT_EQ(account().state, Migration::ABORTED);
  EXPECT_THAT(account().confirmed, ElementsAre("vm1"));
}

TEST_P(AccountTest, ArrivalsAreAtRiskUnlessTheDestinationsFirstWordHasThem) {
  commit(whole_);
  must(registry_.list_arrivals(b_, whole_, Names{"vm0", "vm1", "vm2"}));
  must(registry_.give_word(b_, "m1", word_of({"vm0", "vm2"})));
  must(registry_.give_word(b_, "m1", word_of({})));
  EXPECT_THAT(account().at_risk, ElementsAre("vm1"));
  EXPECT_EQ(account().keeper, a_.host);
}

TEST_P(AccountTest, SoAreVmsThatTheSourceTakesBack) {
  commit(whole_);
  must(registry_.list_arrivals(a_, whole_, {}));
  EXPECT_TRUE(account().awaits_source);
  must(registry_.give_word(a_, "m1", word_of({"vm0", "vm2"})));
  EXPECT_FALSE(account().awaits_source);
  EXPECT_THAT(account().at_risk, ElementsAre("vm1"));
  EXPECT_EQ(account().keeper, b_.host);
}

TEST_P(AccountTest, OnlyAVmThatAnOperatorHasDealtWithIsGone) {
  commit(whole_);
  must(registry_.list_arrivals(a_, whole_, {}));
  must(registry_.remove_vms(std::vector{must(registry_.vm("vm2"))}));
  EXPECT_EQ(must(registry_.take_back(a_, whole_, Names{"vm1", "vm2"})).size(), 1);
  EXPECT_THAT(must(registry_.decision(a_, whole_)).gone, ElementsAre("vm2"));
}

TEST_P(AccountTest, AVmIsReclaimedThoughItsRecordHasComeBackAlready) {
  commit(whole_);
  must(registry_.list_arrivals(b_, whole_, Names{"vm0", "vm1", "vm2"}));
  // This leaves the record as the deletion of the destination does.
  must(registry_.take_back(a_, whole_, Names{"vm0"}));
  must(registry_.remove_vms(std::vector{must(registry_.vm("vm1"))}));
  const Names dead{"vm0", "vm1"};
  EXPECT_EQ(must(registry_.take_back(a_, whole_, dead, dead)).size(), 1);
  EXPECT_THAT(account().left_out, ElementsAre("vm0"));
}

TEST_P(AccountTest, AnAgentThatHasBeenReplacedIsToldOfNoList) {
  commit(whole_);
  must(registry_.list_arrivals(b_, whole_, Names{"vm0", "vm1", "vm2"}));
  const Incarnation earlier{b_.host, b_.number - 1};
  EXPECT_EQ(registry_.list_arrivals(earlier, whole_, {}).status().code(), Code::kAborted);
  EXPECT_EQ(registry_.decision(earlier, whole_).status().code(), Code::kAborted);
}

TEST_P(AccountTest, NoRoundOpensOnceItsMigrationHasAnOutcome) {
  must(registry_.decide(b_, "m1", Outcome::kAbort));
  records::Migration round = move_of(vms_, "m1.1", b_);
  round.mutable_status()->set_round_of("m1");
  EXPECT_EQ(registry_.open_migration(a_, round).code(), Code::kFailedPrecondition);
}

TEST_P(AccountTest, RoundsAddUp) {
  const records::Migration first = open_round(1, {vms_[0], vms_[1]});
  commit(first);
  arrive(first, Names{"vm0", "vm1"});
  EXPECT_EQ(account().state, std::nullopt);
  EXPECT_THAT(account().confirmed, ElementsAre("vm0", "vm1"));

  const records::Migration second = open_round(2, {vms_[2]});
  commit(second);
  must(registry_.decide(a_, "m1", Outcome::kAbort));
  EXPECT_EQ(account().state, Migration::UNCONFIRMED);
  EXPECT_THAT(account().confirmed, ElementsAre("vm0", "vm1"));
  arrive(second, Names{"vm2"});
  EXPECT_EQ(account().state, Migration::COMMITTED);
}

TEST_P(AccountTest, ThereIsNoEndingWhileARoundMayYetCommit) {
  const records::Migration first = open_round(1, {vms_[0]});
  commit(first);
  arrive(first, Names{"vm0"});
  open_round(2, {vms_[1]});
  must(registry_.decide(a_, "m1", Outcome::kAbort));
  EXPECT_EQ(account().state, std::nullopt);
  must(registry_.decide(a_, account().last_round.value_or(""), Outcome::kAbort));
  EXPECT_EQ(account().state, Migration::ABORTED);
  EXPECT_THAT(account().confirmed, ElementsAre("vm0"));
}

}  // namespace
}  // namespace caravan

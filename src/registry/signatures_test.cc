#include "registry/signatures.h"

#include "registry/keys.h"
#include "registry/memory_store.h"
#include "registry/registry_testing.h"
#include "security/testing.h"

namespace caravan {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SignaturesTest : public testing::Test {
 protected:
  SignaturesTest() {
    must(on_a_.add_vms(self_, vms_));
    must(on_a_.open_migration(self_, move_));
  }

  void put(const std::string& key, const std::string& value) {
    must(store_->transact({.writes = {{key, value}}}));
  }

  bool ends(const std::string& tombstone) {
    put(keys::tombstone("a", "1"), tombstone);
    return !must(on_a_.deleted_on("a", vms_)).empty();
  }

  TestAuthority authority_;
  const Security a_ = authority_.of_host("a");
  const Security b_ = authority_.of_host("b");
  const Security c_ = authority_.of_host("c");
  const Security operator_ = authority_.of_operator();
  const std::shared_ptr<Store> store_ = std::make_shared<MemoryStore>();
  Registry on_a_{store_, a_};
  const Incarnation self_ = must(on_a_.register_host(host_at("a", "192.0.2.1:7400")));
  const std::vector<records::Vm> vms_ = group_on(self_, 1);
  const records::Migration move_ = move_of(vms_, "m1", {"b", 1});
};

TEST_F(SignaturesTest, ATombstoneCountsOnlyFromItsHostOrAnOperator) {
  EXPECT_TRUE(ends(Signatures(a_).tombstone(vms_[0])));
  EXPECT_TRUE(ends(Signatures(operator_).tombstone(vms_[0])));
  EXPECT_FALSE(ends("vm0"));
  EXPECT_FALSE(ends(Signatures(c_).tombstone(vms_[0])));
  EXPECT_FALSE(ends(Signatures(authority_.of_viewer("noc")).tombstone(vms_[0])));
  EXPECT_FALSE(ends(Signatures(TestAuthority().of_operator()).tombstone(vms_[0])));
}

TEST_F(SignaturesTest, NorFromOneWhoHasBeenRevoked) {
  const std::string tombstone = Signatures(operator_).tombstone(vms_[0]);
  ASSERT_TRUE(a_->offer_revocations(authority_.revoke(operator_)));
  EXPECT_FALSE(ends(tombstone));
}

TEST_F(SignaturesTest, ATombstoneIsForOneHostUidAndName) {
  std::vector others(3, vms_[0]);
  others[0].set_host("b");
  others[1].set_uid(2);
  others[2].set_name("vm1");
  for (const records::Vm& other : others) {
    const std::string tombstone = Signatures(operator_).tombstone(other);
    EXPECT_FALSE(ends(tombstone));
    EXPECT_FALSE(ends("vm0" + tombstone.substr(3)));
  }
}

TEST_F(SignaturesTest, ATombstoneDoesNotEndACopyOfALaterEpoch) {
  const std::string tombstone = Signatures(operator_).tombstone(vms_[0]);
  records::Vm later = vms_[0];
  later.set_epoch(later.epoch() + 3);
  EXPECT_TRUE(ends(Signatures(operator_).tombstone(later)));
  EXPECT_FALSE(Signatures(a_).is_tombstone(tombstone, later));
  EXPECT_FALSE(Signatures(a_).is_tombstone("vm0\n9" + tombstone.substr(4), later));
}

TEST_F(SignaturesTest, NoPartOfASignatureIsOne) {
  const std::string whole = Signatures(a_).tombstone(vms_[0]);
  for (size_t size = 0; size < whole.size(); size += 7) EXPECT_FALSE(ends(whole.substr(0, size)));
}

TEST_F(SignaturesTest, ATombstoneOfBeforeSignaturesCountsOnlyIfAskedForAndTheRecordHasGone) {
  const auto too = [](const records::Vm&) { return true; };
  put(keys::tombstone("a", "1"), "vm0");
  EXPECT_THAT(must(on_a_.deleted_on("a", vms_, too)), IsEmpty());
  must(on_a_.remove_vms(vms_));
  EXPECT_THAT(must(on_a_.deleted_on("a", vms_)), IsEmpty());
  EXPECT_THAT(must(on_a_.deleted_on("a", vms_, too)), SizeIs(1));
}

TEST_F(SignaturesTest, TheTombstonesOfAWholeGroupFitOneRequest) {
  constexpr size_t kRoomForEach = 700;  // etcd takes 1.5 MiB, and each has keys and a condition.
  EXPECT_LT(Signatures(operator_).tombstone(vms_[0]).size(), kRoomForEach);
}

TEST_F(SignaturesTest, AWordIsOfOneHostOnOneMove) {
  Signatures reader(a_);
  const records::Word word = Signatures(b_).sign(move_, word_of({}, {"vm0"}));
  EXPECT_TRUE(reader.is_word_of("b", move_, word));
  EXPECT_FALSE(reader.is_word_of("a", move_, word));
  EXPECT_FALSE(reader.is_word_of("b", move_of(vms_, "m2", {"b", 1}), word));
  EXPECT_FALSE(reader.is_word_of("b", move_of(group_on(self_, 1, "vm", 2), "m1", {"b", 1}), word));

  records::Word changed = word_of({"vm0"});
  changed.set_signature(word.signature());
  EXPECT_FALSE(reader.is_word_of("b", move_, changed));
  for (const Security& other : {c_, operator_})
    EXPECT_FALSE(reader.is_word_of("b", move_, Signatures(other).sign(move_, changed)));
}

TEST_F(SignaturesTest, ARevivalCountsOnlyFromThePeer) {
  put(keys::outcome("m1"), keys::kCommit);
  must(Registry(store_, c_).attest_revival("m1", vms_[0]));
  EXPECT_THAT(must(on_a_.revived_on("b", "m1", vms_)), IsEmpty());
  must(Registry(store_, b_).attest_revival("m1", vms_[0]));
  EXPECT_THAT(must(on_a_.revived_on("b", "m1", vms_)), SizeIs(1));
}

TEST_F(SignaturesTest, AnAbortIsSignedByTheSource) {
  must(on_a_.settle_doubt(self_, "m1", Outcome::kAbort, Signatures(a_).abort(move_)));
  EXPECT_TRUE(must(Registry(store_, b_).is_abort_signed(move_)));
}

TEST_F(SignaturesTest, ButByNobodyElseAndForNoOtherGroup) {
  Signatures reader(b_);
  for (const Security& other : {b_, c_, operator_})
    EXPECT_FALSE(reader.is_abort(Signatures(other).abort(move_), move_));
  const records::Migration of_others = move_of(group_on(self_, 1, "vm", 2), "m1", {"b", 1});
  EXPECT_FALSE(reader.is_abort(Signatures(a_).abort(of_others), move_));
}

TEST_F(SignaturesTest, NorByTheClosingOfARecord) {
  must(on_a_.close_migration(move_.status(), /*overwrite=*/true));
  EXPECT_FALSE(must(Registry(store_, b_).is_abort_signed(move_)));
}

TEST_F(SignaturesTest, NorByADestinationWhoseCommitIsRefused) {
  Registry on_b(store_, b_);
  EXPECT_EQ(must(on_b.decide({"b", 7}, "m1", Outcome::kCommit)), Outcome::kAbort);
  EXPECT_FALSE(must(on_b.is_abort_signed(move_)));
}

TEST_F(SignaturesTest, ARetractionStopsTheCommitOfItsOwnAttemptAlone) {
  Registry on_b(store_, b_);
  const Incarnation b = must(on_b.register_host(host_at("b", "192.0.2.2:7400")));
  const auto retract = [&] {
    return must(on_a_.settle_attempt(self_, move_, Outcome::kAbort,
                                     Signatures(a_).retraction(move_, 0), 0));
  };
  must(on_a_.record_leave(self_, move_, 0));
  EXPECT_EQ(retract(), std::nullopt);
  must(on_a_.record_leave(self_, move_, 0));  // A delayed copy.
  EXPECT_FALSE(must(on_a_.migration("m1")).leave);
  EXPECT_EQ(must(on_b.settle_attempt(b, move_, Outcome::kCommit, "", 0)), std::nullopt);
  EXPECT_TRUE(must(on_b.is_abort_signed(move_, 0)));

  must(on_a_.record_leave(self_, move_, 1));
  EXPECT_EQ(retract(), std::nullopt);  // Likewise.
  EXPECT_TRUE(must(on_a_.migration("m1")).leave);
  EXPECT_EQ(must(on_b.settle_attempt(b, move_, Outcome::kCommit, "", 0)), std::nullopt);
  EXPECT_EQ(must(on_b.settle_attempt(b, move_, Outcome::kCommit, "", 1)), Outcome::kCommit);
}

TEST_F(SignaturesTest, AndIsOnlyAnUnsignedAbortToAnyOther) {
  Registry on_b(store_, b_);
  const Incarnation b = must(on_b.register_host(host_at("b", "192.0.2.2:7400")));
  put(keys::retracted("m1", 1), Signatures(a_).retraction(move_, 0));
  EXPECT_EQ(must(on_b.settle_attempt(b, move_, Outcome::kCommit, "", 1)), Outcome::kAbort);
  EXPECT_FALSE(must(on_b.is_abort_signed(move_, 1)));
}

// Such an agent may be started in place of the one that took the leave. It looks for no retraction,
// and so is like one that looks for that of another attempt.
TEST_F(SignaturesTest, ARetractionStopsTheCommitOfAnEarlierVersionToo) {
  Registry on_b(store_, b_);
  const Incarnation b = must(on_b.register_host(host_at("b", "192.0.2.2:7400")));
  must(on_a_.settle_attempt(self_, move_, Outcome::kAbort, Signatures(a_).retraction(move_, 0), 0));
  must(on_a_.record_leave(self_, move_, 0));  // A delayed copy.
  EXPECT_EQ(must(on_b.settle_doubt(b, "m1", Outcome::kCommit, "", 7)), Outcome::kAbort);
}

TEST_F(SignaturesTest, ASourceCannotConcedeOnALeaveThatItHasRetracted) {
  must(on_a_.settle_attempt(self_, move_, Outcome::kAbort, Signatures(a_).retraction(move_, 0), 0));
  EXPECT_EQ(must(on_a_.concede(self_, "m1", 0)), Outcome::kAbort);
}

}  // namespace
}  // namespace caravan

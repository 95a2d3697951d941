// Who can take a host's name from its agent, or keep the next one out.

#include "registry/keys.h"
#include "registry/memory_store.h"
#include "registry/registry_testing.h"
#include "registry/signatures.h"
#include "security/testing.h"

namespace caravan {
namespace {

class TakeoverTest : public testing::Test {
 protected:
  void put(const std::string& key, const std::string& value) {
    must(store_->transact({.writes = {{key, value}}}));
  }

  Result<Incarnation> start_namesake() {
    return Registry(store_, a_).register_host(host_at("a", "192.0.2.2:7400"));
  }

  TestAuthority authority_;
  const Security a_ = authority_.of_host("a");
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  Registry on_a_{store_, a_};
  const Incarnation self_ = must(on_a_.register_host(host_at("a", "192.0.2.1:7400")));
};

TEST_F(TakeoverTest, ASignedRecordKeepsANamesakeOutUntilItsAgentFallsSilent) {
  EXPECT_EQ(start_namesake().status().code(), Code::kAlreadyExists);
  store_->advance(1min);
  ASSERT_TRUE(start_namesake().ok());
  EXPECT_EQ(on_a_.keep_alive(self_).code(), Code::kAborted);
}

TEST_F(TakeoverTest, AnOperatorEndsAnAgent) {
  store_->advance(1min);
  must(Registry(store_, authority_.of_operator()).seize_host("a"));
  EXPECT_EQ(on_a_.keep_alive(self_).code(), Code::kAborted);
}

TEST_F(TakeoverTest, NobodyElseDoes) {
  const Security revoked = authority_.of_operator();
  ASSERT_TRUE(a_->offer_revocations(authority_.revoke(revoked)));
  for (const Security& forger : {authority_.of_host("b"), authority_.of_viewer("noc"), revoked}) {
    store_->advance(1min);
    must(Registry(store_, forger).seize_host("a"));
    EXPECT_TRUE(on_a_.keep_alive(self_).ok());
    EXPECT_TRUE(on_a_.add_vms(self_, group_on(self_, 1)).ok());
  }
}

TEST_F(TakeoverTest, ANameThatIsTakenUnderALivingLeaseIsTakenBack) {
  put(keys::incarnation("a"), "7");
  EXPECT_TRUE(on_a_.defend_name(self_).ok());
  EXPECT_TRUE(on_a_.add_vms(self_, group_on(self_, 1)).ok());
}

TEST_F(TakeoverTest, OfTwoAgentsBetweenWhichAForgerComesTheEarlierEnds) {
  store_->advance(1min);
  Registry later(store_, a_);
  const Incarnation successor = must(later.register_host(host_at("a", "192.0.2.2:7400")));
  put(keys::taken("a"), "");
  EXPECT_EQ(on_a_.keep_alive(self_).code(), Code::kAborted);
  EXPECT_TRUE(later.keep_alive(successor).ok());
}

TEST_F(TakeoverTest, ASuccessorKeepsTheNameThoughEtcdsRevisionHasGoneBack) {
  store_->advance(1min);
  ASSERT_TRUE(start_namesake().ok());
  put(keys::taken("a"), Signatures(a_).takeover("a", Revision::kNone));
  EXPECT_EQ(on_a_.keep_alive(self_).code(), Code::kAborted);
}

TEST_F(TakeoverTest, AndThoughItHasBeenGivenTheSameNumber) {
  store_->advance(1min);
  put(keys::incarnation("a"), "0");
  ASSERT_EQ(must(start_namesake()).number, self_.number);
  EXPECT_EQ(on_a_.keep_alive(self_).code(), Code::kAborted);
}

TEST_F(TakeoverTest, AHostStaysDeletedThoughItsOperatorIsRevoked) {
  const Security revoked = authority_.of_operator();
  store_->advance(1min);
  Registry deleter(store_, revoked);
  must(deleter.remove_host(must(deleter.seize_host("a"))));
  ASSERT_TRUE(a_->offer_revocations(authority_.revoke(revoked)));
  EXPECT_EQ(on_a_.keep_alive(self_).code(), Code::kAborted);
}

}  // namespace
}  // namespace caravan

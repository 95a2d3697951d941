// control/roll/orders_test.cc tries each of an operator's orders through this layer.

#include "registry/store/receipts.h"

#include "registry/registry_testing.h"

namespace caravan {
namespace {

class Receipts : public RegistryFixture {
 protected:
  const KeyRange key_ = KeyRange::only("/caravan/k");
  // Its own condition does not void a second run, once the key has been erased.
  const Transaction creation_{{Condition::absent(key_)}, {{key_.begin, "v"}}};
  const OrdersSent sent_ = std::make_shared<std::atomic<bool>>();
  const std::shared_ptr<Store> orders_ = with_receipts(unruly_, sent_);

  bool exists() { return must(store_->read({key_})).has(key_.begin); }
};
ON_BOTH_STORES(Receipts);

TEST_P(Receipts, AWriteThatRunsTwiceIsAppliedAndOneThatLosesARaceIsNot) {
  unruly_->repeats = true;
  EXPECT_TRUE(must(orders_->transact(creation_)).applied);
  EXPECT_TRUE(*sent_);
  EXPECT_FALSE(must(orders_->transact(creation_)).applied);
}

TEST_P(Receipts, AWriteWithNoConditionIsNotSent) {
  EXPECT_THAT(orders_->transact({.parts = {{.writes = creation_.writes}}}),
              FailsWith(Code::kInternal, "no condition"));
  EXPECT_FALSE(exists());
  EXPECT_FALSE(*sent_);
}

// The caller stands still for an hour between the two runs of a write.
class SleepyWay final : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override {
    must(store_.transact(transaction));
    store_.advance(1h);
    return store_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return store_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return store_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_.revoke_lease(lease); }

 private:
  MemoryStore store_;
};

TEST_P(Receipts, AMissingReceiptProvesNothingOnceItsLeaseHasEnded) {
  EXPECT_THAT(with_receipts(std::make_shared<SleepyWay>())->transact(creation_),
              FailsWith(Code::kUnavailable, "may have"));
}

}  // namespace
}  // namespace caravan

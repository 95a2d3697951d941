// control/fleet/orders_test.cc tries each of an operator's orders through this layer.

#include "registry/receipts.h"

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

  void erase() { must(store_->transact({.writes = {Write::erase(key_.begin)}})); }
  bool exists() { return must(store_->read({key_})).has(key_.begin); }
  void end_receipts() {
    for (const auto& [key, entry] :
         must(store_->read({KeyRange::under("/caravan-receipts/")})).entries)
      must(store_->revoke_lease(entry.lease));
  }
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

TEST_P(Receipts, AMissingReceiptProvesNothingOnceItsLeaseHasEnded) {
  const auto orders = with_receipts(unruly_);
  must(orders->transact(creation_));
  unruly_->before_next_write([&] {
    erase();
    must(orders->transact(creation_));  // Under the same lease.
    end_receipts();
  });
  EXPECT_THAT(orders->transact(creation_), FailsWith(Code::kUnavailable, "may have"));
}

}  // namespace
}  // namespace caravan

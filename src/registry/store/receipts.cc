#include "registry/store/receipts.h"

#include <algorithm>

#include "base/random.h"
#include "registry/records/keys.h"
#include "registry/store/doubt.h"

namespace caravan {
namespace {

// A receipt goes with its lease, and etcd refuses a write under a lease that has ended. So no copy
// of a write outlives its receipt. Each has its own, since a restore may have lost an earlier one.
constexpr std::chrono::seconds kReceiptsLife = 2min;

bool is_order(const Write& write) {
  return write.lease == LeaseId::kNone && !write.key.starts_with(keys::events());
}

bool has_order(const Transaction& transaction) {
  return std::ranges::any_of(transaction.writes, is_order) ||
         std::ranges::any_of(transaction.parts, has_order);
}

Status check_conditional(const Transaction& transaction) {
  if (!transaction.conditions.empty()) return ok();
  for (const Write& write : transaction.writes) {
    if (is_order(write)) return error(Code::kInternal, "a write of {} has no condition", write.key);
  }
  for (const Transaction& part : transaction.parts) RETURN_IF_ERROR(check_conditional(part));
  return ok();
}

class ReceiptStore final : public Store {
 public:
  ReceiptStore(std::shared_ptr<Store> store, OrdersSent sent)
      : store_(std::move(store)), sent_(std::move(sent)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    if (!has_order(transaction)) return store_->transact(transaction);
    RETURN_IF_ERROR(check_conditional(transaction));
    ASSIGN_OR_RETURN(const LeaseId lease,
                     transaction.repeatable ? LeaseId::kNone : store_->grant_lease(kReceiptsLife));
    if (sent_) *sent_ = true;
    Result<Reply> reply =
        transaction.repeatable ? store_->transact(transaction) : send(transaction, lease);
    if (reply.ok()) return reply;
    return with_doubt(reply.status());
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return store_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_->revoke_lease(lease); }

 private:
  Result<Reply> send(Transaction order, LeaseId lease) {
    const KeyRange receipt = KeyRange::only(keys::receipt(fmt::format("{:016x}", fresh_seed())));
    order.conditions.push_back(Condition::absent(receipt));
    order.writes.push_back({receipt.begin, "", lease});
    order.reads.push_back({receipt});
    ASSIGN_OR_RETURN(Reply reply, store_->transact(order));
    reply.applied = reply.entries.erase(receipt.begin) > 0;
    if (reply.applied) return reply;
    // This process may have stood still between two runs for longer than a receipt lasts.
    ASSIGN_OR_RETURN(const bool lasts, store_->renew_lease(lease));
    if (lasts) return reply;
    return error(Code::kUnavailable, "etcd no longer knows what became of a write");
  }

  const std::shared_ptr<Store> store_;
  const OrdersSent sent_;
};

}  // namespace

std::shared_ptr<Store> with_receipts(std::shared_ptr<Store> store, OrdersSent sent) {
  return std::make_shared<ReceiptStore>(std::move(store), std::move(sent));
}

}  // namespace caravan

#include "control/client/read_ahead.h"

#include <algorithm>

#include "base/mutex.h"
#include "proto/store.pb.h"

namespace caravan {
namespace {

class ReadAhead final : public Store {
 public:
  ReadAhead(std::shared_ptr<Store> store, std::vector<KeyRange> ranges)
      : store_(std::move(store)), all_(ranges), left_(std::move(ranges)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    MutexLock lock(mutex_);
    std::vector<KeyRange> left = std::exchange(left_, {});
    if (!cross_off(transaction, left)) {
      lock.unlock();
      return store_->transact(transaction);
    }
    if (found_.revision == Revision::kNone) {
      ASSIGN_OR_RETURN(found_, store_->read(all_));
    }
    left_ = std::move(left);
    Reply reply{{found_.revision}, true};
    for (const Read& read : transaction.reads) {
      const auto entries = found_.within(read.range);
      reply.entries.insert(entries.begin(), entries.end());
    }
    return reply;
  }
  Result<store::Page> list(const store::Query& query) override { return store_->list(query); }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return store_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_->revoke_lease(lease); }

 private:
  static bool cross_off(const Transaction& transaction, std::vector<KeyRange>& left) {
    if (!transaction.conditions.empty() || !transaction.writes.empty() ||
        !transaction.parts.empty())
      return false;
    for (const Read& read : transaction.reads) {
      const auto same = std::ranges::find_if(left, [&](const KeyRange& range) {
        return range.covers(read.range) && read.range.covers(range);
      });
      if (same == left.end() || read.revision != Revision::kNone || read.limit != kPageKeys)
        return false;
      left.erase(same);
    }
    return !transaction.reads.empty();
  }

  const std::shared_ptr<Store> store_;
  const std::vector<KeyRange> all_;
  Mutex mutex_;
  std::vector<KeyRange> left_ GUARDED_BY(mutex_);
  Snapshot found_ GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<Store> read_ahead(std::shared_ptr<Store> store, std::vector<KeyRange> ranges) {
  return std::make_shared<ReadAhead>(std::move(store), std::move(ranges));
}

}  // namespace caravan

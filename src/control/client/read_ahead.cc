#include "control/client/read_ahead.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/mutex.h"

namespace caravan {
namespace {

class ReadAhead final : public Store {
 public:
  ReadAhead(std::shared_ptr<Store> store, std::vector<KeyRange> ranges)
      : store_(std::move(store)), ranges_(std::move(ranges)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    MutexLock lock(mutex_);
    if (!ended_ && is_foreseen(transaction)) return answer(transaction);
    ended_ |= transaction.ordered || transaction.has_writes();
    lock.unlock();
    return store_->transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return ended().grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return ended().renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return ended().revoke_lease(lease); }

 private:
  Store& ended() {
    const MutexLock lock(mutex_);
    ended_ = true;
    return *store_;
  }

  bool is_foreseen(const Transaction& transaction) REQUIRES(mutex_) {
    if (!transaction.conditions.empty() || !transaction.writes.empty() ||
        !transaction.parts.empty() || transaction.pick || transaction.reads.empty())
      return false;
    for (const Read& read : transaction.reads) {
      const auto covers = [&](const KeyRange& range) { return range.covers(read.range); };
      if (read.revision != Revision::kNone || std::ranges::none_of(ranges_, covers) ||
          (transaction.ordered && !read_in_order_.insert(read.range.begin).second))
        return false;
    }
    return true;
  }

  Result<Reply> answer(const Transaction& transaction) REQUIRES(mutex_) {
    if (!found_) {
      ASSIGN_OR_RETURN(found_, store_->read(ranges_));
    }
    Reply reply{{found_->revision}, true};
    for (const Read& read : transaction.reads) {
      size_t taken = 0;
      for (const auto& entry : found_->within(read.range)) {
        reply.entries.insert(entry);
        if (++taken == read.limit) break;
      }
    }
    return reply;
  }

  const std::shared_ptr<Store> store_;
  const std::vector<KeyRange> ranges_;
  Mutex mutex_;
  std::optional<Snapshot> found_ GUARDED_BY(mutex_);
  std::set<std::string> read_in_order_ GUARDED_BY(mutex_);
  bool ended_ GUARDED_BY(mutex_) = false;
};

}  // namespace

std::shared_ptr<Store> read_ahead(std::shared_ptr<Store> store, std::vector<KeyRange> ranges) {
  return std::make_shared<ReadAhead>(std::move(store), std::move(ranges));
}

}  // namespace caravan

#include "registry/revision_watch.h"

#include <algorithm>

#include "base/mutex.h"

namespace caravan {
namespace {

class RevisionWatch final : public Store {
 public:
  RevisionWatch(std::shared_ptr<Store> store, SetbackListener on_setback)
      : store_(std::move(store)), on_setback_(std::move(on_setback)) {}

  // Replies overtake each other, so each is compared with what was known before its request left.
  Result<Reply> transact(const Transaction& transaction) override {
    const Mark before = mark();
    ASSIGN_OR_RETURN(Reply reply, store_->transact(transaction));
    if (reply.revision >= before.highest || transaction.ordered) {
      note(before, reply.revision);
    } else if (const Result<Reply> sure = store_->transact({.ordered = true}); sure.ok()) {
      note(before, sure->revision);  // The first may only have been stale.
    }
    return reply;
  }

  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return store_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_->revoke_lease(lease); }

 private:
  struct Mark {
    Revision highest = Revision::kNone;  // Since the last setback.
    uint64_t setbacks = 0;
  };

  Mark mark() {
    const MutexLock lock(mutex_);
    return mark_;
  }

  void note(const Mark& before, Revision revision) {
    MutexLock lock(mutex_);
    if (before.setbacks != mark_.setbacks) return;
    if (revision >= before.highest) {
      mark_.highest = std::max(mark_.highest, revision);
      return;
    }
    mark_ = {revision, before.setbacks + 1};
    lock.unlock();
    on_setback_(before.highest, revision);
  }

  const std::shared_ptr<Store> store_;
  const SetbackListener on_setback_;
  Mutex mutex_;
  Mark mark_ GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<Store> watch_revisions(std::shared_ptr<Store> store, SetbackListener on_setback) {
  return std::make_shared<RevisionWatch>(std::move(store), std::move(on_setback));
}

}  // namespace caravan

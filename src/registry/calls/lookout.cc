#include "registry/calls/lookout.h"

#include "registry/records/keys.h"
#include "registry/upgrade/format.h"

namespace caravan {

Status Lookout::look() {
  MutexLock lock(mutex_);
  const uint64_t wanted = begun_ + 1;  // One that is under way may have missed a revocation.
  while (ended_ < wanted) {
    if (begun_ == ended_) {
      ++begun_;
      lock.unlock();
      const Status status = look_alone();
      lock.lock();
      latest_ = status;
      ++ended_;
      ended_one_.notify_all();
    } else if (latest_.ok()) {
      ended_one_.wait(lock);
    } else {
      break;
    }
  }
  // A copy would share a count among threads, which the thread sanitizer cannot see Abseil drop.
  return {latest_.code(), latest_.message()};
}

Status Lookout::look_alone() {
  if (!open_) RETURN_IF_ERROR(check_format(*store_));
  open_ = true;
  const KeyRange list = KeyRange::only(keys::revocations());
  ASSIGN_OR_RETURN(
      const Store::Reply unchanged,
      store_->transact({.conditions = {Condition::not_written_since(list, revocations_seen_)}}));
  if (unchanged.applied) return ok();
  ASSIGN_OR_RETURN(const Snapshot found, store_->glance({list}));
  if (security_) security_->offer_revocations(found.value_of(keys::revocations()));
  revocations_seen_ = found.revision;
  return ok();
}

}  // namespace caravan

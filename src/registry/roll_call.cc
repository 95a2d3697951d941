#include "registry/roll_call.h"

#include <algorithm>

#include "registry/access.h"
#include "registry/keys.h"
#include "registry/stamps.h"

namespace caravan {

Status RollCall::wait() {
  if (!is_on()) return ok();
  RETURN_IF_ERROR(look());
  MutexLock lock(mutex_);
  ended_.wait_for(lock, end_.load() - Clock::now(), [&] { return !is_on(); });
  return ok();
}

Status RollCall::hear(const std::string& host, const calls::Request& request) {
  if (!is_on() || request.has_rejoin()) return ok();
  ASSIGN_OR_RETURN(const Snapshot now, store_.glance(stamp_keys()));
  if (must_rejoin(request, now)) return ok();
  MutexLock lock(mutex_);
  heard_.insert(host);
  lock.unlock();
  return request.has_sync() ? look() : wait();
}

Status RollCall::look() {
  ASSIGN_OR_RETURN(const Store::Reply whole, store_.transact({.conditions = {nobody_awaited()}}));
  const MutexLock lock(mutex_);
  if (!expected_) {
    ASSIGN_OR_RETURN(const Snapshot hosts, store_.glance({KeyRange::under(keys::hosts())}));
    expected_.emplace();
    for (const std::string& name : names_under(hosts, keys::hosts())) {
      if (hosts.has(keys::alive(name))) expected_->insert(name);
    }
  }
  if (!whole.applied || (!heard_.empty() && std::ranges::includes(heard_, *expected_))) {
    end_ = Instant();
    ended_.notify_all();
  }
  return ok();
}

}  // namespace caravan

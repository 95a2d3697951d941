#pragma once

// A member that is slow, and not dead, holds up every call that it takes, and as the leader every
// write. etcd does nothing about that. So each member times its own etcd and compares itself with
// the others. One that is at fault gives up the lead, and sends callers elsewhere.

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "member/local_etcd.h"
#include "registry/store/backoff.h"
#include "security/credentials.h"

namespace caravan::member {

// Pure. Why this member is slow and the others need not be, or nothing. A disk or a machine that
// all of them share is nobody's fault.
std::string fault_in(const Pace& own, const std::vector<Pace>& others);

// Pure. The index of the member that should lead in place of this one, if any should.
std::optional<size_t> successor_of(const Pace& own, const std::vector<Pace>& others);

class PaceKeeper {
 public:
  PaceKeeper(LocalEtcd& etcd, Security security) : etcd_(etcd), security_(std::move(security)) {}

  void step();        // One thread calls it, every second or so.
  Pace pace() const;  // Thread-safe.

 private:
  Pace measure();
  void hand_over(const Seat& successor, const Pace& own);

  LocalEtcd& etcd_;
  const Security security_;
  mutable Mutex mutex_;
  Pace pace_ GUARDED_BY(mutex_);

  LocalEtcd::Company company_;
  std::optional<LocalEtcd::Syncs> syncs_;  // While writes are slow.
  int steps_at_fault_ = 0;
  int steps_in_the_way_ = 0;
  // If every member makes a slow leader, the lead goes round ever more seldom.
  Backoff pauses_{10s, 10min};
  Instant may_hand_over_at_{};
};

}  // namespace caravan::member

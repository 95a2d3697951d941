#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "registry/store/store.h"

namespace caravan {

// etcd's behaviour and limits in memory, for the simulator and for tests. It is deterministic: it
// has no thread, and time passes only in `advance`. To inject faults, wrap it in another Store.
class MemoryStore final : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override;
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override;
  Result<bool> renew_lease(LeaseId lease) override;
  Status revoke_lease(LeaseId lease) override;
  Result<std::vector<Write>> changes(Revision after, Revision until) override;

  // Ends the leases that were not renewed in time.
  void advance(Duration elapsed);

 private:
  struct Version {
    Revision written;
    std::optional<Snapshot::Entry> entry;  // Empty once erased.
  };
  struct Lease {
    Duration ttl;
    Duration end;
  };

  // Calls `visit(key, version)` for the keys that exist at `revision`, until it returns false.
  template <typename Visit>
  void scan(const KeyRange& range, Revision revision, Visit visit) const REQUIRES(mutex_);
  bool holds(const Condition& condition) const REQUIRES(mutex_);
  // Gathers what a transaction will do, and says whether its own conditions hold.
  bool plan(const Transaction& transaction, std::vector<Write>& writes,
            std::vector<Read>& reads) const REQUIRES(mutex_);
  void apply(const std::vector<Write>& writes) REQUIRES(mutex_);
  void end_lease(LeaseId lease) REQUIRES(mutex_);

  Mutex mutex_;
  std::map<std::string, std::vector<Version>> history_ GUARDED_BY(mutex_);  // Oldest first.
  std::multimap<Revision, Write> log_ GUARDED_BY(mutex_);
  std::map<LeaseId, Lease> leases_ GUARDED_BY(mutex_);
  Revision revision_ GUARDED_BY(mutex_){1};
  int64_t leases_granted_ GUARDED_BY(mutex_) = 0;
  Duration now_ GUARDED_BY(mutex_){};
};

}  // namespace caravan

#pragma once

#include <memory>
#include <vector>

#include "registry/store/store.h"

namespace caravan {

// The store as one call of a host sees it. It writes only while no key that it guards has been
// written by anybody else, which closes the gap between a check and the writes that it allows.
// One thread uses it.
class GuardedStore final : public Store {
 public:
  explicit GuardedStore(Store& store) : store_(store) {}

  void guard(const std::vector<KeyRange>& ranges, Revision since);
  // A write has failed for that reason.
  bool overtaken() const { return overtaken_; }
  // The latest that any reply has had.
  Revision revision() const { return revision_; }

  Result<Reply> transact(const Transaction& transaction) override;
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return store_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return store_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_.revoke_lease(lease); }

 private:
  Result<Reply> pass_on(const Transaction& transaction);

  Store& store_;
  std::vector<Condition> guards_;
  Revision revision_ = Revision::kNone;
  bool overtaken_ = false;
};

}  // namespace caravan

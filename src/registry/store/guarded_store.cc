#include "registry/store/guarded_store.h"

#include <algorithm>

namespace caravan {

void GuardedStore::guard(const std::vector<KeyRange>& ranges, Revision since) {
  for (const KeyRange& range : ranges)
    guards_.push_back(Condition::not_written_since(range, since));
}

Result<Store::Reply> GuardedStore::transact(const Transaction& transaction) {
  if (guards_.empty() || !transaction.has_writes()) return pass_on(transaction);
  Transaction guarded = transaction;
  guarded.conditions.insert(guarded.conditions.end(), guards_.begin(), guards_.end());
  ASSIGN_OR_RETURN(Reply reply, pass_on(guarded));
  if (reply.applied) {  // The call's own writes overtake nothing.
    for (Condition& guard : guards_) guard.revision = reply.revision;
    return reply;
  }
  ASSIGN_OR_RETURN(const Reply check, pass_on({.conditions = guards_, .ordered = true}));
  if (check.applied) return reply;
  overtaken_ = true;
  return error(Code::kUnavailable, "another write has overtaken this call");
}

Result<Store::Reply> GuardedStore::pass_on(const Transaction& transaction) {
  ASSIGN_OR_RETURN(Reply reply, store_.transact(transaction));
  revision_ = std::max(revision_, reply.revision);
  return reply;
}

}  // namespace caravan

#include "registry/store/memory_store.h"

#include <algorithm>

#include "base/ids.h"

namespace caravan {
namespace {

// `puts` has every key written so far, and false for those that are only erased.
Status check_limits(const Transaction& transaction, size_t budget,
                    std::map<std::string, bool>& puts) {
  const size_t operations = std::max(transaction.conditions.size(),
                                     transaction.writes.size() + transaction.parts.size() +
                                         transaction.reads.size() + (transaction.ordered ? 1 : 0));
  if (operations > budget) return invalid("too many operations in a transaction");
  for (const Write& write : transaction.writes) {
    const auto [earlier, first] = puts.emplace(write.key, write.value.has_value());
    if (!first && (earlier->second || write.value)) return invalid("duplicate key {}", write.key);
  }
  for (const Transaction& part : transaction.parts) {
    RETURN_IF_ERROR(check_limits(part, budget - operations, puts));
  }
  return ok();
}

}  // namespace

template <typename Visit>
void MemoryStore::scan(const KeyRange& range, Revision revision, Visit visit) const {
  for (auto key = history_.lower_bound(range.begin);
       key != history_.end() && key->first < range.end; ++key) {
    const auto version = std::find_if(key->second.rbegin(), key->second.rend(),
                                      [&](const Version& v) { return v.written <= revision; });
    if (version != key->second.rend() && version->entry && !visit(key->first, *version)) return;
  }
}

bool MemoryStore::holds(const Condition& condition) const {
  bool verdict = !condition.value;  // For an empty range.
  scan(condition.range, revision_, [&](const std::string&, const Version& version) {
    verdict = condition.value ? version.entry->value == *condition.value
                              : version.written <= condition.revision;
    return verdict;
  });
  return verdict;
}

bool MemoryStore::plan(const Transaction& transaction, std::vector<Write>& writes,
                       std::vector<Read>& reads) const {
  reads.insert(reads.end(), transaction.reads.begin(), transaction.reads.end());
  if (!std::ranges::all_of(transaction.conditions,
                           [&](const auto& c) REQUIRES(mutex_) { return holds(c); })) {
    return false;
  }
  writes.insert(writes.end(), transaction.writes.begin(), transaction.writes.end());
  for (const Transaction& part : transaction.parts) plan(part, writes, reads);
  return true;
}

void MemoryStore::apply(const std::vector<Write>& writes) {
  const Revision next{raw(revision_) + 1};
  for (const Write& write : writes) {
    std::vector<Version>& versions = history_[write.key];
    if (!write.value && (versions.empty() || !versions.back().entry)) continue;
    versions.push_back({next, std::nullopt});
    if (write.value) versions.back().entry = {*write.value, write.lease};
    log_.emplace(next, write);
    revision_ = next;
  }
}

Result<Store::Reply> MemoryStore::transact(const Transaction& transaction) {
  std::map<std::string, bool> puts;
  RETURN_IF_ERROR(check_limits(transaction, Transaction::kMaxOperations, puts));

  const MutexLock lock(mutex_);
  std::vector<Write> writes;
  std::vector<Read> reads;
  Reply reply;
  reply.applied = plan(transaction, writes, reads);
  for (const Write& write : writes) {
    if (write.lease != LeaseId::kNone && !leases_.contains(write.lease)) {
      return error(Code::kUnavailable, "the lease for {} has ended", write.key);
    }
  }
  apply(writes);

  reply.revision = revision_;
  for (const Read& read : reads) {
    size_t count = 0;
    scan(read.range, read.revision == Revision::kNone ? revision_ : read.revision,
         [&](const std::string& key, const Version& version) {
           reply.entries[key] = *version.entry;
           return ++count != read.limit;
         });
  }
  return reply;
}

Result<LeaseId> MemoryStore::grant_lease(std::chrono::seconds ttl) {
  const MutexLock lock(mutex_);
  const LeaseId lease{++leases_granted_};
  leases_[lease] = {ttl, now_ + ttl};
  return lease;
}

Result<bool> MemoryStore::renew_lease(LeaseId lease) {
  const MutexLock lock(mutex_);
  const auto found = leases_.find(lease);
  if (found == leases_.end()) return false;
  found->second.end = now_ + found->second.ttl;
  return true;
}

Status MemoryStore::revoke_lease(LeaseId lease) {
  const MutexLock lock(mutex_);
  end_lease(lease);
  return ok();
}

Result<std::vector<Write>> MemoryStore::changes(Revision after, Revision until) {
  const MutexLock lock(mutex_);
  std::vector<Write> writes;
  for (auto each = log_.upper_bound(after); each != log_.end() && each->first <= until; ++each)
    writes.push_back(each->second);
  return writes;
}

void MemoryStore::advance(Duration elapsed) {
  const MutexLock lock(mutex_);
  now_ += elapsed;
  for (auto next = leases_.begin(); next != leases_.end();) {
    const auto [id, lease] = *next++;
    if (lease.end <= now_) end_lease(id);
  }
}

void MemoryStore::end_lease(LeaseId lease) {
  if (leases_.erase(lease) == 0) return;
  std::vector<Write> erasures;
  scan(KeyRange::under(""), revision_, [&](const std::string& key, const Version& version) {
    if (version.entry->lease == lease) erasures.push_back(Write::erase(key));
    return true;
  });
  apply(erasures);
}

}  // namespace caravan

#include "registry/store/write_batches.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>

#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kMostBytes = 512 * kKiB;  // A third of what etcd takes in a request.

// The keys that some transactions touch. It points into them.
struct Footprint {
  void add(const Transaction& transaction) {
    for (const Condition& condition : transaction.conditions) {
      add(condition.range);
      bytes += condition.value ? condition.value->size() : 0;
    }
    for (const Read& read : transaction.reads) {
      add(read.range);
      may_share &= read.revision == Revision::kNone;
    }
    for (const Write& write : transaction.writes) {
      written.insert(write.key);
      bytes += write.key.size() + (write.value ? write.value->size() : 0);
      may_share &= write.lease == LeaseId::kNone;
    }
    for (const Transaction& part : transaction.parts) add(part);
  }
  void add(const KeyRange& range) {
    seen.push_back(&range);
    bytes += range.begin.size() + range.end.size();
    may_share &= range.begin < range.end;
  }

  bool sees_a_write_of(const Footprint& other) const {
    return std::ranges::any_of(seen, [&](const KeyRange* range) {
      const auto key = other.written.lower_bound(range->begin);
      return key != other.written.end() && *key < range->end;
    });
  }
  bool is_apart_from(const Footprint& other) const {
    return std::ranges::none_of(written, [&](auto key) { return other.written.contains(key); }) &&
           !sees_a_write_of(other) && !other.sees_a_write_of(*this);
  }

  std::set<std::string_view> written;
  std::vector<const KeyRange*> seen;
  size_t bytes = 0;
  bool may_share = true;  // What etcd may refuse for a reason of its own would fail all.
};

}  // namespace

size_t operations_in(const Transaction& transaction) {
  size_t nested = 0;
  for (const Transaction& part : transaction.parts) nested = std::max(nested, operations_in(part));
  return nested + std::max(transaction.conditions.size(),
                           transaction.writes.size() + transaction.parts.size() +
                               transaction.reads.size() + (transaction.ordered ? 1 : 0));
}

struct WriteBatches::Batch {
  bool has_room_for(const Footprint& more, size_t more_operations) const {
    return writes.size() < kMostOfABatch && keys.bytes + more.bytes <= kMostBytes &&
           writes.size() + 1 + std::max(operations, more_operations) <=
               Transaction::kMaxOperations &&
           more.is_apart_from(keys);
  }

  std::vector<const Transaction*> writes;  // Their callers wait for `replies`.
  Footprint keys;
  size_t operations = 0;  // Of the largest.
  bool may_go = false;
  std::condition_variable changed;
  std::optional<Result<std::vector<Store::Reply>>> replies;
};

Result<Store::Reply> WriteBatches::send_alone(const Transaction& transaction) const {
  ASSIGN_OR_RETURN(std::vector<Store::Reply> replies, send_({&transaction}));
  return std::move(replies.front());
}

Result<Store::Reply> WriteBatches::write(const Transaction& transaction) {
  Footprint own;
  own.add(transaction);
  if (transaction.urgent || !own.may_share || own.bytes > kMostBytes / 2)
    return send_alone(transaction);
  const size_t operations = operations_in(transaction);

  MutexLock lock(mutex_);
  const auto roomy = std::ranges::find_if(
      waiting_, [&](const auto& batch) { return batch->has_room_for(own, operations); });
  const std::shared_ptr<Batch> batch =
      roomy != waiting_.end() ? *roomy : waiting_.emplace_back(std::make_shared<Batch>());
  const size_t index = batch->writes.size();
  batch->writes.push_back(&transaction);
  batch->keys.add(transaction);
  batch->operations = std::max(batch->operations, operations);
  if (index == 0) {  // The first to join a batch sends it.
    if (under_way_ < kMostUnderWay ||
        !batch->changed.wait_for(lock, longest_wait_, [&] { return batch->may_go; }))
      release_all();
    lock.unlock();
    Result<std::vector<Store::Reply>> sent = send_(batch->writes);
    lock.lock();
    batch->replies = std::move(sent);
    batch->changed.notify_all();
    if (--under_way_ < kMostUnderWay) release_all();
  }
  batch->changed.wait(lock, [&] { return batch->replies.has_value(); });
  lock.unlock();

  Result<std::vector<Store::Reply>>& replies = *batch->replies;
  if (replies.ok()) return std::move((*replies)[index]);
  // A refusal may be for another's sake. An etcd that is full still takes erasures.
  if (batch->writes.size() > 1 && !absl::IsUnavailable(replies.status()))
    return send_alone(transaction);
  // A copy would share a count among threads, which the thread sanitizer cannot see Abseil drop.
  return Status(replies.status().code(), replies.status().message());
}

// All batches that wait go together, so writes that cannot share one do not queue for each other.
void WriteBatches::release_all() {
  for (const std::shared_ptr<Batch>& each : std::exchange(waiting_, {})) {
    ++under_way_;
    each->may_go = true;
    each->changed.notify_all();
  }
}

size_t WriteBatches::waiting() const {
  const MutexLock lock(mutex_);
  size_t writes = 0;
  for (const auto& batch : waiting_) writes += batch->writes.size();
  return writes;
}

}  // namespace caravan

#include "registry/store/read_batches.h"

#include <algorithm>

namespace caravan {
namespace {

constexpr size_t kMostRanges = Transaction::kMaxOperations - 1;  // One more makes it ordered.
constexpr size_t kMostKeyBytes = 1024;

Result<Store::Reply> share_of(const Transaction& own, const Result<Store::Reply>& all) {
  // A copy would share a count among threads, which the thread sanitizer cannot see Abseil drop.
  if (!all.ok()) return Status(all.status().code(), all.status().message());
  Store::Reply reply{{all->revision}, all->applied};
  for (const Read& read : own.reads) {
    size_t taken = 0;
    for (const auto& entry : all->within(read.range)) {
      reply.entries.insert(entry);
      if (++taken == read.limit) break;
    }
  }
  return reply;
}

}  // namespace

bool ReadBatches::takes(const Transaction& transaction) {
  // A refusal of one would fail all.
  const auto is_plain = [](const Read& read) {
    return read.revision == Revision::kNone && !read.range.begin.empty() &&
           read.range.begin.size() + read.range.end.size() <= kMostKeyBytes;
  };
  return transaction.conditions.empty() && transaction.writes.empty() &&
         transaction.parts.empty() && transaction.reads.size() <= kMostRanges &&
         std::ranges::all_of(transaction.reads, is_plain);
}

Result<Store::Reply> ReadBatches::read(const Transaction& transaction) {
  MutexLock lock(mutex_);
  const std::vector<Read>& reads = transaction.reads;
  const bool joins =
      !waiting_.empty() && waiting_.back()->all.reads.size() + reads.size() <= kMostRanges;
  if (!joins) waiting_.push_back(std::make_shared<Batch>());
  const std::shared_ptr<Batch> batch = waiting_.back();
  batch->all.reads.insert(batch->all.reads.end(), reads.begin(), reads.end());
  batch->all.ordered |= transaction.ordered;
  if (joins) {
    batch->changed.wait(lock, [&] { return batch->reply.has_value(); });
    lock.unlock();
    return share_of(transaction, *batch->reply);
  }

  const auto wake_next = [&]() REQUIRES(mutex_) {
    if (!waiting_.empty() && under_way_ < kMostUnderWay) waiting_.front()->changed.notify_all();
  };
  batch->changed.wait_for(lock, longest_wait_,
                          [&]() REQUIRES(mutex_) { return under_way_ < kMostUnderWay; });
  std::erase(waiting_, batch);
  ++under_way_;
  wake_next();
  lock.unlock();
  Result<Store::Reply> reply = send_(batch->all);
  lock.lock();
  --under_way_;
  wake_next();
  if (batch.use_count() == 1) return reply;
  batch->reply = std::move(reply);
  lock.unlock();
  batch->changed.notify_all();
  return share_of(transaction, *batch->reply);
}

size_t ReadBatches::waiting() const {
  const MutexLock lock(mutex_);
  size_t ranges = 0;
  for (const auto& batch : waiting_) ranges += batch->all.reads.size();
  return ranges;
}

}  // namespace caravan

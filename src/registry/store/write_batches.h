#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "registry/store/store.h"

namespace caravan {

// How much of Transaction::kMaxOperations it takes.
size_t operations_in(const Transaction& transaction);

// An entry in its log costs etcd far more than a key does. So while a few writes are under way,
// those that come meanwhile gather, and go as the parts of one transaction. They then share a
// revision, so only writes go together of which none touches a key that another writes. Each has
// the effect and the reply that it would have had alone, just after all the others. Thread-safe.
class WriteBatches {
 public:
  // Makes all of them at one revision, each under its own conditions.
  using Send =
      std::function<Result<std::vector<Store::Reply>>(const std::vector<const Transaction*>&)>;

  static constexpr int kMostUnderWay = 2;
  static constexpr size_t kMostOfABatch = 64;

  // A batch goes after `longest_wait` at the latest.
  WriteBatches(Send send, Duration longest_wait)
      : send_(std::move(send)), longest_wait_(longest_wait) {}

  // One that is urgent, large or leased goes at once, and alone.
  Result<Store::Reply> write(const Transaction& transaction);
  size_t waiting() const;  // The writes that have yet to be sent.

 private:
  struct Batch;

  Result<Store::Reply> send_alone(const Transaction& transaction) const;
  void release_all() REQUIRES(mutex_);

  const Send send_;
  const Duration longest_wait_;
  mutable Mutex mutex_;
  int under_way_ GUARDED_BY(mutex_) = 0;
  std::vector<std::shared_ptr<Batch>> waiting_ GUARDED_BY(mutex_);
};

}  // namespace caravan

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/mutex.h"
#include "registry/store/store.h"

namespace caravan {

// A request costs etcd far more than a key does. So while a few reads are under way, those that
// come meanwhile gather, and go as one. None joins a request that has left, so each is as fresh as
// it would have been alone. Thread-safe.
class ReadBatches {
 public:
  using Send = std::function<Result<Store::Reply>(const Transaction&)>;

  // One slow read must not hold up all others.
  static constexpr int kMostUnderWay = 3;

  // A batch goes after `longest_wait` at the latest.
  ReadBatches(Send send, Duration longest_wait)
      : send_(std::move(send)), longest_wait_(longest_wait) {}

  // Whether it does nothing but read the latest of a few ranges.
  static bool takes(const Transaction& transaction);
  Result<Store::Reply> read(const Transaction& transaction);
  size_t waiting() const;  // The ranges that have yet to be sent.

 private:
  struct Batch {
    Transaction all;
    std::condition_variable changed;
    std::optional<Result<Store::Reply>> reply;
  };

  const Send send_;
  const Duration longest_wait_;
  mutable Mutex mutex_;
  int under_way_ GUARDED_BY(mutex_) = 0;
  std::deque<std::shared_ptr<Batch>> waiting_ GUARDED_BY(mutex_);
};

}  // namespace caravan

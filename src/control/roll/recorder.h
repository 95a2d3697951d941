#pragma once

#include <condition_variable>
#include <cstdint>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/notifier.h"
#include "control/client/client.h"

namespace caravan {

// Adds to the fleet's events, in order, while its caller goes on. A failure is passed over, since a
// runner's log says the same. Thread-safe, and the destructor waits for what is left.
class Recorder {
 public:
  explicit Recorder(const Client& client);
  ~Recorder() { more_.close(); }

  void add(const std::vector<Deed>& deeds);
  uint64_t added() const;
  void await(uint64_t deeds) const;  // Until the first so many have been tried.

 private:
  void write();

  const Client& client_;
  mutable Mutex mutex_;
  std::vector<Deed> waiting_ GUARDED_BY(mutex_);
  uint64_t added_ GUARDED_BY(mutex_) = 0;
  uint64_t tried_ GUARDED_BY(mutex_) = 0;
  mutable std::condition_variable progressed_;
  Notifier more_;
  std::jthread writer_;
};

}  // namespace caravan

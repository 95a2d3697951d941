#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// Writes a file in a thread of its own, since a disk that hangs holds up whoever touches it.
// Thread-safe. Declare it after everything that `write` uses, because its destructor waits for
// that.
class BackgroundWriter {
 public:
  // Far more than a sound machine takes for a write that is not synced.
  static constexpr Duration kPatience = 100ms;

  explicit BackgroundWriter(std::function<void()> write);
  ~BackgroundWriter();

  // Has `write` called once more. Several requests may merge into one.
  void request();
  // Waits for the requests so far, unless the writer has been busy for longer than `patience`.
  // So a disk that hangs costs that time only once.
  void flush(Duration patience = kPatience);

 private:
  void run();

  const std::function<void()> write_;
  Mutex mutex_;
  std::condition_variable changed_;
  uint64_t requested_ GUARDED_BY(mutex_) = 0;
  uint64_t written_ GUARDED_BY(mutex_) = 0;
  Instant busy_since_ GUARDED_BY(mutex_);
  bool ending_ GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

}  // namespace caravan

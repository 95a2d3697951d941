#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <map>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace caravan {

// Lets only a few links to one host be dialled at once. A dial is several handshakes with seconds
// to finish in, and a hundred that share a busy host would all be late, and begin again.
//
// A dial waits only while those ahead of it keep succeeding, so a host that is away holds none up
// for longer than `patience`. Thread-safe.
class DialQueue {
 public:
  static constexpr int kMostAtOnce = 2;

  explicit DialQueue(Duration patience) : patience_(patience) {}

  Status run(const std::string& host, absl::FunctionRef<Status()> dial);

 private:
  struct Line {
    int waiting = 0;
    int dialling = 0;
    Instant succeeded_at{};
    std::condition_variable moved;
  };

  const Duration patience_;
  Mutex mutex_;
  std::map<std::string, Line> lines_ GUARDED_BY(mutex_);
};

}  // namespace caravan

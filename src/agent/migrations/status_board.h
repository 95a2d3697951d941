#pragma once

#include <condition_variable>

#include "base/clock.h"
#include "base/mutex.h"
#include "migration/timeline.h"
#include "migration/transport/carrier.h"
#include "proto/model.pb.h"

namespace caravan {

// The latest status of a migration from this host, for those who watch it. Thread-safe. Its lock
// is taken after the host's.
class StatusBoard {
 public:
  static constexpr Duration kInterval = 100ms;  // Between two that show no new state.

  api::Migration status() const {
    const MutexLock lock(mutex_);
    return status_;
  }
  api::Migration::State state() const {
    const MutexLock lock(mutex_);
    return status_.state();
  }
  // Waits until the status has changed from `seen`, or for a fifth of a second.
  api::Migration next_status(const api::Migration& seen) const;
  // It is taken to have held since the last status, if pages were being sent then.
  void note(Carrier::Bottleneck bottleneck);
  // It logs a new state, and adds the timeline.
  void post(api::Migration status);

 private:
  mutable Mutex mutex_;
  mutable std::condition_variable changed_;
  api::Migration status_ GUARDED_BY(mutex_);
  Carrier::Bottleneck bottleneck_ GUARDED_BY(mutex_) = Carrier::Bottleneck::kSender;
  Timeline timeline_ GUARDED_BY(mutex_);
};

}  // namespace caravan

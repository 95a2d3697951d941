#include "agent/migrations/status_board.h"

#include <spdlog/spdlog.h>

#include "base/json/json.h"

namespace caravan {

api::Migration StatusBoard::next_status(const api::Migration& seen) const {
  MutexLock lock(mutex_);
  changed_.wait_for(lock, 2 * kInterval, [&]() REQUIRES(mutex_) {
    return status_.state() != seen.state() || status_.seconds() != seen.seconds();
  });
  return status_;
}

void StatusBoard::post(api::Migration status) {
  const MutexLock lock(mutex_);
  if (status.state() != status_.state())
    spdlog::info("migration={} state={} {}", status.id(), enum_name(status.state()),
                 status.reason());
  status_ = std::move(status);
  changed_.notify_all();
}

}  // namespace caravan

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

void StatusBoard::note(Carrier::Bottleneck bottleneck) {
  const MutexLock lock(mutex_);
  bottleneck_ = bottleneck;
}

void StatusBoard::post(api::Migration status) {
  const MutexLock lock(mutex_);
  if (status.state() != status_.state())
    spdlog::info("migration={} state={} {}", status.id(), enum_name(status.state()),
                 status.reason());
  const bool was_sending =
      status_.state() == api::Migration::COPYING || status_.state() == api::Migration::LENT;
  const auto since_last = [&](Carrier::Bottleneck cause) REQUIRES(mutex_) {
    return was_sending && bottleneck_ == cause ? std::max(status.seconds() - status_.seconds(), 0.0)
                                               : 0;
  };
  status.set_link_busy_seconds(status_.link_busy_seconds() +
                               since_last(Carrier::Bottleneck::kPath));
  status.set_destination_busy_seconds(status_.destination_busy_seconds() +
                                      since_last(Carrier::Bottleneck::kReceiver));
  timeline_.follow(status);
  timeline_.describe(status);
  status_ = std::move(status);
  changed_.notify_all();
}

}  // namespace caravan

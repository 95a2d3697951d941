#include "agent/anchor.h"

#include <spdlog/spdlog.h>

namespace caravan {

void Anchor::set_needed(bool needed) {
  if (needed == process_.has_value()) return;
  if (process_) {
    process_->kill();
    process_->reap();
    return process_.reset();
  }
  Result<ProcessHandle> started =
      spawner_.spawn({"--anchor"}, {arena_.frames_file().fd(), arena_.ledger_file().fd()});
  if (started.ok()) {
    process_.emplace(*std::move(started));
  } else {
    spdlog::warn("templates may not survive a restart: {}", message_of(started.status()));
  }
}

}  // namespace caravan

#pragma once

// Waits for a migration at the terminal, and turns how it ended into an exit code.

#include <atomic>
#include <optional>

#include "cli/command.h"
#include "control/placement/verdict.h"

namespace caravan {

// Ctrl-C sets this, once `catch_interrupts` has been called.
extern std::atomic<bool> stopped_waiting;
void catch_interrupts();

// These are `await_end` and `cancel_and_await`, but show progress and heed Ctrl-C.
api::Migration follow(const Client& client, const api::Migration& last,
                      std::optional<Instant> deadline = {});
api::Migration cancel_and_follow(const Client& client, const api::Migration& last);

Exit exit_for(const api::Migration& status);
Report report_outcome(const api::Migration& status);

}  // namespace caravan

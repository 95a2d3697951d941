#pragma once

// Waits for a migration at the terminal, and turns how it ended into an exit code.

#include <atomic>
#include <optional>

#include "cli/command.h"

namespace caravan {

// How long a command waits for what should take a moment, or should have happened by now.
inline constexpr Duration kConfirmationPatience = 1s;
inline constexpr Duration kAbortPatience = 5s;

// Ctrl-C sets this, once `catch_interrupts` has been called.
extern std::atomic<bool> stopped_waiting;
void catch_interrupts();

// Shows progress until the migration ends, or until waiting would only hide that it has not: its
// commit stays unconfirmed, it is unsettled at the deadline, or nobody can tell how it stands.
api::Migration follow(const Client& client, api::Migration last,
                      std::optional<Instant> deadline = {},
                      Duration confirmation_patience = kConfirmationPatience);

Exit exit_for(const api::Migration& status);
Report report_outcome(const api::Migration& status);

}  // namespace caravan

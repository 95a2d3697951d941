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

void announce(const api::Migration& status);

// Follows each leg, until no other can start or nobody can tell. Under a deadline it keeps saying
// which VMs will be in time. It shows progress only if it is `alone` at the terminal.
api::Drain follow(const Client& client, const AgentClient& source, const api::DrainOrder& order,
                  api::Drain drain, std::optional<Instant> deadline, bool alone);
// Without a word. It gives the last status that the agent gave.
api::Drain await_last_leg(const AgentClient& source, api::Drain drain,
                          const std::function<bool()>& given_up);
// Such as "3 VMs will be in time. Late: a, b." It is empty while that is not known.
std::string format_punctuality(const api::Drain& drain, const char* verb);

Exit exit_for(const api::Migration& status);
Report report_outcome(const api::Migration& status);

}  // namespace caravan

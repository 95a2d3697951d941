#pragma once

// How long a migration is waited for, and what its last status means. Commands and rolls both go by
// this.

#include <functional>
#include <optional>

#include "control/client/client.h"
#include "plan/fate.h"

namespace caravan {

// For what should take a moment, or should have happened by now.
inline constexpr Duration kConfirmationPatience = 1s;
inline constexpr Duration kAbortPatience = 5s;

struct Patience {
  std::optional<Instant> deadline;
  Duration for_confirmation = kConfirmationPatience;
};

// When a migration that starts now should be over at the latest.
std::optional<Instant> time_limit_for(const api::MigrationOptions& options);

// Sees each status, and says whether to go on waiting. It may be empty.
using OnStatus = std::function<bool(const api::Migration&)>;

// Gives the last status once the migration has ended, or once waiting would only hide that it has
// not: its commit stays unconfirmed, it is unsettled at the deadline, or nobody can tell how it
// stands.
api::Migration await_end(const Client& client, api::Migration last, const Patience& patience,
                         const OnStatus& on_status = {});
// The same, after asking its source to abort it.
api::Migration cancel_and_await(const Client& client, api::Migration last,
                                const OnStatus& on_status = {});

// DATA_LOSS if it has left VMs in quarantine or missing. An error that `is_unsettled` if it has not
// ended. Copies that an operator has revived or discarded are no longer its concern.
Status check_ended_safely(const api::Migration& status);
// Whether it is one of those errors.
bool may_have_harmed_vms(const Status& error);

}  // namespace caravan

#pragma once

// Migrations as an operator sees them: from the source while it answers, else from the registry.

#include <functional>
#include <string>
#include <vector>

#include "control/client/client.h"

namespace caravan {

// Oldest first.
Result<std::vector<api::Migration>> list_migrations(const Client& client,
                                                    const MigrationFilter& filter = {});
// `id` may be any beginning of an id that no other has, with or without the "m-".
Result<api::Migration> show_migration(const Client& client, const std::string& id);

// Follows a migration from `status`, as `start_migration` or `show_migration` gave it, and returns
// the last status. That is final unless `on_status`, which sees each one, returned false. The watch
// outlives the source, and fails only when nobody has been able to tell the outcome for a while.
// That error `is_unsettled`.
Result<api::Migration> watch_migration(const Client& client, api::Migration status,
                                       const std::function<bool(const api::Migration&)>& on_status);
}  // namespace caravan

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

// Sees to it that a migration which has no record never gets one, and so never starts. False if it
// has one.
Result<bool> forestall_migration(const Client& client, const std::string& id);
// For a whole id that may have been given to `source`. Without a record it is REFUSED, for good.
Result<api::Migration> show_or_forestall(const Client& client, const std::string& id,
                                         const std::string& source);
// Has the agent start a migration. One that falls silent may hear the request at any later time, so
// that is then forestalled if it can be. If it cannot, the error `is_unsettled`.
Result<api::Migration> send_start(const Client& client, const AgentClient& source,
                                  api::StartMigrationRequest request);
// The second half of that, for whatever else starts a migration of this id.
Status call_off_if_unsettled(const Client& client, const AgentClient& source, const std::string& id,
                             const Status& start);

// Follows a migration from `status`, as `start_migration` or `show_migration` gave it, and returns
// the last status. That is final unless `on_status`, which sees each one, returned false. The watch
// outlives the source, and fails only when nobody has been able to tell the outcome for a while.
// That error `is_unsettled`.
Result<api::Migration> watch_migration(const Client& client, api::Migration status,
                                       const std::function<bool(const api::Migration&)>& on_status);
}  // namespace caravan

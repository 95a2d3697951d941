#pragma once

// caravan drain --to-disk.

#include "cli/move.h"
#include "control/client/local_client.h"

namespace caravan {

// With a destination or a deadline it saves only the VMs that it cannot move.
Result<Report> drain_to_disk(const Client& client, const MoveFlags& flags);
// Saves them all, and needs no member.
Result<Report> save_host(const LocalClient& agent, const MoveFlags& flags);

// Shows its progress until it has ended, or until Ctrl-C.
Result<api::Save> follow_save(const LocalClient& agent, const std::string& id,
                              bool shows_progress = true);
Report report_save(const api::Save& save, const std::vector<std::string>& staying = {});

}  // namespace caravan

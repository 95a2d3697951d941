#pragma once

// Templates across the fleet. Their bytes go from host to host, and never through here.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"

namespace caravan {

// The templates on each host that answers, by name.
Result<std::vector<api::Template>> list_templates(const Client& client);

// Has each host fetch the template, at once. If one fails, the new copies are taken back, except
// for those that somebody else may count on.
Result<std::vector<api::Template>> copy_template(const Client& client, const std::string& name,
                                                 const std::vector<std::string>& hosts,
                                                 uint64_t bandwidth_bits_per_s);

// The one rule for what counts as a copy: its host has just said that the file is on its disk, and
// sound. An empty `digest` is any.
bool has_sound_copy(const Client& client, const std::string& host, const std::string& name,
                    const std::string& digest = "");
// Whether any host but `except` has one.
Result<bool> is_kept(const Client& client, const std::string& name, const std::string& except = "",
                     const std::string& digest = "");
// The templates that the fleet would lose if that host rebooted. Without etcd, all that it has only
// in memory.
Result<std::vector<std::string>> lost_in_a_reboot(const Client& client, const AgentClient& agent);

struct PruneOrder {
  std::string host;  // Empty is any.
  Selector selector;
  bool dry_run = false;
  bool force = false;  // Last copies go too, of templates that no VM maps anywhere.
};

struct Pruning {
  std::vector<api::Template> pruned;
  std::vector<api::Template> last_copies;  // Unused, but kept.
  std::vector<std::string> failures;       // Each is a host that was passed over, and why.
};

// Deletes each host's copies of the templates that none of its VMs maps.
Result<Pruning> prune_templates(const Client& client, const PruneOrder& order);

}  // namespace caravan

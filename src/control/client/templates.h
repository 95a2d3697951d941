#pragma once

// Templates across the fleet. Their bytes go from host to host, and never through here.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"

namespace caravan {

// The templates on each host that answers, by name.
Result<std::vector<api::Template>> list_templates(const Client& client);

// Has each host fetch the template, at once. The copies that were made stay even if another fails.
Result<std::vector<api::Template>> copy_template(const Client& client, const std::string& name,
                                                 const std::vector<std::string>& hosts,
                                                 uint64_t bandwidth_bits_per_s);

struct PruneOrder {
  std::string host;  // Empty is any.
  Selector selector;
  bool dry_run = false;
  bool force = false;  // Last copies go too.
};

struct Pruning {
  std::vector<api::Template> pruned;
  std::vector<api::Template> last_copies;  // Unused, but kept.
  std::vector<std::string> failures;       // Each is a host that was passed over, and why.
};

// Deletes each host's copies of the templates that none of its VMs maps.
Result<Pruning> prune_templates(const Client& client, const PruneOrder& order);

}  // namespace caravan

#pragma once

// Templates across the fleet. Their bytes go from host to host, and never through here.

#include <set>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"

namespace caravan {

struct TemplateListing {
  std::vector<api::Template> templates;  // On each host that answers, by name.
  std::vector<std::string> silent_hosts;
};
Result<TemplateListing> list_templates(const Client& client);

struct Picking {
  records::Template meaning;
  std::vector<std::string> untold;  // Holders that will find out before they next use the name.
};

// Gives the name to the bytes whose digest begins so, and tells the hosts that have any under it.
Result<Picking> pick_template(const Client& client, const std::string& name,
                              const std::string& digest);

// The one rule for what counts as a copy: its host has just said that the file is on its disk, and
// sound. An empty `digest` is any.
bool has_sound_copy(const Client& client, const std::string& host, const std::string& name,
                    const std::string& digest = "");
// Whether any host has one just now, even one in the hand of a roll that would tell of its loss.
Result<bool> is_kept(const Client& client, const std::string& name, const std::string& digest);

struct LastCopies {
  // Those under which the registry gives a host some bytes of which no other has a sound copy.
  std::set<std::string> names;
  std::set<std::string> other_holders;  // The hosts that have vouched for the rest.
};
Result<LastCopies> last_copies_on(const Client& client, const std::string& host);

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

#pragma once

// Which cluster to talk to, and as whom.

#include <filesystem>
#include <string>

#include "base/status.h"

namespace caravan {

struct Settings {
  std::string etcd_urls;        // "URL[,URL]"
  std::filesystem::path certs;  // Not used when `insecure`.
  bool insecure = false;
  std::string agent;  // "IP:PORT" of the only one to talk to, in place of the members.
};

// Where `caravan up` keeps its cluster: in $CARAVAN_HOME, $XDG_STATE_HOME/caravan or
// ~/.local/state/caravan.
std::filesystem::path local_cluster_directory();

// caravan/operator.toml in $XDG_CONFIG_HOME or ~/.config if it is there, and otherwise in /etc.
std::filesystem::path operator_file();

// Leaves such a file in a cluster's directory, for `complete_settings` to find.
Status save_settings(const Settings& settings, const std::filesystem::path& cluster_directory);

// Fills in what the operator left out. With no etcd named, the cluster is the one in
// `cluster_directory` or the one in `operator_file`. If there are both it fails, since a drain of
// the wrong one's host would be taken for the other's. Plain text is never a fallback: it has to
// have been asked for.
Result<Settings> complete_settings(Settings given, const std::filesystem::path& cluster_directory,
                                   const std::filesystem::path& operator_file = {});

}  // namespace caravan

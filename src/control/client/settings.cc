#include "control/client/settings.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>

#include "base/file.h"
#include "base/meant_path.h"
#include "hypervisor/simulated/scenario/table_reader.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsFile = "operator.toml";

fs::path path_from_environment(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? value : "";
}

fs::path users_folder(const char* variable, const char* under_home) {
  const fs::path base = path_from_environment(variable);
  return (base.empty() ? path_from_environment("HOME") / under_home : base) / "caravan";
}

fs::path caravan_home() {
  const fs::path home = path_from_environment("CARAVAN_HOME");
  return home.empty() ? users_folder("XDG_STATE_HOME", ".local/state") : home;
}

bool is_own(const fs::path& path) {
  struct stat found {};
  return ::lstat(path.c_str(), &found) == 0 && found.st_uid == ::geteuid();
}

// Whether the folder that keeps us from `path` is ours, or is in one of ours, as `sudo` may leave
// it.
bool is_closed_at_home(fs::path path) {
  std::error_code closed;
  while (path.has_relative_path() && !fs::exists(fs::symlink_status(path, closed)))
    path = path.parent_path();
  return is_own(path) || (::geteuid() != 0 && is_own(path.parent_path()));  // Root has /home.
}

// A link that leads nowhere may hide another cluster's settings, and so may a closed folder, unless
// it is another user's, as when HOME has outlasted a change of user.
bool may_be_there(const fs::path& path) {
  std::error_code unknown;
  const fs::file_type type = fs::symlink_status(path, unknown).type();
  if (unknown == std::errc::permission_denied) return is_closed_at_home(path);
  return type != fs::file_type::not_found ||
         (fs::is_symlink(path.parent_path(), unknown) && !fs::exists(path.parent_path(), unknown));
}

Result<Settings> load_settings(const fs::path& path) {
  Settings settings;
  const auto read = [&](TableReader& file) {
    settings = {file.list("etcd"), file.text("certs"), file.boolean("insecure", false)};
    file.check("certs", check_path(settings.certs));
  };
  if (may_be_there(path)) RETURN_IF_ERROR(read_settings_file(path, read));
  if (!settings.certs.empty()) settings.certs = path.parent_path() / settings.certs;
  return settings;
}

std::string flags_for(const Settings& settings) {
  return fmt::format("--etcd {} {}", settings.etcd_urls,
                     settings.insecure ? "--insecure" : "--certs " + settings.certs.string());
}

Result<Settings> only_cluster(const fs::path& cluster_directory, const fs::path& operator_file) {
  ASSIGN_OR_RETURN(const Settings local, load_settings(cluster_directory / kSettingsFile));
  ASSIGN_OR_RETURN(const Settings fleet, load_settings(operator_file));
  if (local.etcd_urls.empty() && fleet.etcd_urls.empty()) {
    return invalid(
        "there is no cluster to talk to: start a local one with `caravan up`, or name one with "
        "--etcd URL and --certs DIR, or in ~/.config/caravan/operator.toml");
  }
  if (fleet.etcd_urls.empty() || fleet.etcd_urls == local.etcd_urls) return local;
  if (local.etcd_urls.empty()) return fleet;
  return invalid(
      "there is both a local cluster, from `caravan up`, and the fleet of {}: end the local one "
      "with `caravan down`, or name it with `{}`, or the fleet with `{}`; CARAVAN_ETCD and "
      "CARAVAN_CERTS do the same",
      operator_file.string(), flags_for(local), flags_for(fleet));
}

}  // namespace

fs::path local_cluster_directory() { return absolute_path(caravan_home() / "cluster"); }

fs::path operator_file() {
  const fs::path own = users_folder("XDG_CONFIG_HOME", ".config") / kSettingsFile;
  return may_be_there(own) ? own : fs::path("/etc/caravan") / kSettingsFile;
}

Status save_settings(const Settings& settings, const fs::path& cluster_directory) {
  const toml::table table{{"etcd", settings.etcd_urls},
                          {"certs", settings.certs.string()},
                          {"insecure", settings.insecure}};
  const fs::path path = cluster_directory / kSettingsFile;
  return replace_file(path, (std::ostringstream() << table << '\n').str(), 0644);
}

Result<Settings> complete_settings(Settings given, const fs::path& cluster_directory,
                                   const fs::path& operator_file) {
  const std::string agent = given.agent;
  const bool needs_no_more = !agent.empty() && (given.insecure || !given.certs.empty());
  if (given.etcd_urls.empty() && !needs_no_more) {
    Result<Settings> found = only_cluster(cluster_directory, operator_file);
    if (!found.ok() && !agent.empty())
      return invalid("--agent needs --certs DIR, with an operator's certificate or the host's own");
    ASSIGN_OR_RETURN(const Settings usual, std::move(found));
    if (given.insecure && !usual.insecure) {
      return invalid("the cluster at {} speaks only TLS: leave out --insecure", usual.etcd_urls);
    }
    given = given.certs.empty() ? usual : Settings{usual.etcd_urls, given.certs, given.insecure};
    given.agent = agent;
  }
  if (given.certs.empty() && !given.insecure) {
    return invalid(
        "no certificates: give --certs DIR (`caravan certs init DIR` makes them), or --insecure "
        "for plain text");
  }
  return given;
}

}  // namespace caravan

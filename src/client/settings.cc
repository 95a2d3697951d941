#include "client/settings.h"

#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsFile = "settings.json";

fs::path path_from_environment(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? value : "";
}

fs::path caravan_home() {
  if (fs::path home = path_from_environment("CARAVAN_HOME"); !home.empty()) return home;
  const fs::path state = path_from_environment("XDG_STATE_HOME");
  return (state.empty() ? path_from_environment("HOME") / ".local/state" : state) / "caravan";
}

Result<Settings> load_settings(const fs::path& cluster_directory) {
  const fs::path path = cluster_directory / kSettingsFile;
  std::ifstream file(path);
  if (!file) {
    return invalid(
        "there is no cluster to talk to: start a local one with `caravan up`, or name one with "
        "--etcd URL and --certs DIR");
  }
  try {
    const auto json = nlohmann::json::parse(file);
    return Settings{json.at("etcd"), json.at("certs"), json.at("insecure")};
  } catch (const nlohmann::json::exception&) {
    return invalid("{} is damaged: run `caravan down`, then `caravan up`", path.string());
  }
}

}  // namespace

fs::path local_cluster_directory() { return fs::absolute(caravan_home() / "cluster"); }

Status save_settings(const Settings& settings, const fs::path& cluster_directory) {
  const nlohmann::json json = {
      {"etcd", settings.etcd_urls}, {"certs", settings.certs}, {"insecure", settings.insecure}};
  const fs::path path = cluster_directory / kSettingsFile;
  std::ofstream file(path);
  file << json.dump(2) << std::endl;
  return file ? ok() : os_error("cannot write {}", path.string());
}

Result<Settings> complete_settings(Settings given, const fs::path& cluster_directory) {
  if (given.etcd_urls.empty()) {
    ASSIGN_OR_RETURN(const Settings local, load_settings(cluster_directory));
    if (given.insecure && !local.insecure) {
      return invalid("the local cluster speaks only TLS: leave out --insecure");
    }
    if (given.certs.empty()) return local;
    given.etcd_urls = local.etcd_urls;
  }
  if (given.certs.empty() && !given.insecure) {
    return invalid(
        "no certificates: give --certs DIR (`caravan certs init DIR` makes them), or --insecure "
        "for plain text");
  }
  return given;
}

}  // namespace caravan

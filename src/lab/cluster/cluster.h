#pragma once

// A whole cluster on this machine: certificates, one member, and agents.

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/socket.h"
#include "base/status.h"
#include "control/client/client.h"
#include "lab/cluster/daemon.h"

namespace caravan {

// Where a daemon runs.
struct Launch {
  std::string ip = "127.0.0.1";             // It listens on free ports of this address.
  std::vector<std::string> command_prefix;  // Such as {"ip", "netns", "exec", "source"}.
};

struct ClusterOptions {
  std::filesystem::path directory;  // For all of its state. The cluster makes it and removes it.
  bool insecure = false;
  std::string etcd_ip = "127.0.0.1";  // Must be an address of this network namespace.
  // The directory of another build's programs, to run in place of these. It must be of release
  // 0.2.0 or later.
  std::filesystem::path other_build;
};

struct HostSpec {
  std::string name;
  uint64_t memory_bytes = 0;
  Launch launch;
  std::vector<std::string> flags;  // More for `caravan agent`, such as {"--label", "site=a"}.
};

// Destroying it kills every process, guests too, and removes the directory.
class Cluster {
 public:
  // Returns once etcd serves. ALREADY_EXISTS if a cluster runs in the directory; the remains of a
  // dead one are cleared away. Nothing else is ever erased; see folder.h.
  static Result<std::unique_ptr<Cluster>> start(const ClusterOptions& options);
  // Ends a cluster that was detached. False if the directory held none.
  static Result<bool> destroy(const std::filesystem::path& directory);

  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  // Runs this very program as each host's agent, and returns once all of them answer.
  Status add_hosts(const std::vector<HostSpec>& hosts);
  // Runs it as `caravan web` too, on a free port of loopback.
  Result<Endpoint> serve_page();
  // Leaves it all running, for later commands to find by its directory.
  Status detach();

  const Settings& settings() const { return settings_; }
  const Client& client() const { return *client_; }
  const Daemon& etcd() const { return *etcd_; }
  const Daemon& agent(const std::string& host) const { return agents_.at(host); }

 private:
  Cluster(std::filesystem::path directory, Fd lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  Status start_etcd(const std::string& ip);
  Status admit(const std::vector<HostSpec>& hosts) const;
  Status start_agent(const HostSpec& host);
  Result<Endpoint> start_page();
  std::vector<std::string> own_command(std::initializer_list<std::string> words) const;
  Status check_ready(const std::string& host) const;

  std::filesystem::path directory_;
  Fd lock_;  // On the directory, so that nobody takes a cluster that is starting for a dead one.
  std::filesystem::path other_build_;
  Settings settings_;
  std::optional<Client> client_;
  std::optional<Daemon> etcd_;
  std::map<std::string, Daemon> agents_;
  std::optional<Daemon> page_;
  bool detached_ = false;
};

}  // namespace caravan

#include "lab/cluster/cluster.h"

#include <functional>
#include <thread>

#include "base/process.h"
#include "base/units.h"
#include "control/client/hosts.h"
#include "lab/cluster/folder.h"
#include "member/client.h"
#include "security/authority.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 30s;

Result<Endpoint> free_endpoint(const std::string& ip) {
  ASSIGN_OR_RETURN(const Endpoint any_port, Endpoint::parse(ip + ":0"));
  ASSIGN_OR_RETURN(const Fd probe, listen_on(any_port));
  return Endpoint::of_socket(probe);
}

// Polls `check` until it is OK. ABORTED if the daemon ends first.
Status wait_until_ready(const std::string& name, const Daemon& daemon,
                        const std::function<Status()>& check) {
  const Instant deadline = Clock::now() + kStartTimeout;
  for (Status ready = check(); !ready.ok(); ready = check()) {
    if (!daemon.running()) {
      return error(Code::kAborted, "{} ended at once. Its last words:\n{}", name,
                   daemon.log_tail());
    }
    if (Clock::now() > deadline) {
      return error(Code::kDeadlineExceeded, "{} was not ready after {}: {}. Its log ends:\n{}",
                   name, format_duration(kStartTimeout), message_of(ready), daemon.log_tail());
    }
    std::this_thread::sleep_for(20ms);
  }
  return ok();
}

}  // namespace

Result<std::unique_ptr<Cluster>> Cluster::start(const ClusterOptions& options) {
  const fs::path directory = absolute_path(options.directory);
  ASSIGN_OR_RETURN(Fd lock, claim_cluster_folder(directory));
  std::unique_ptr<Cluster> cluster(new Cluster(directory, std::move(lock)));
  cluster->other_build_ = options.other_build;
  cluster->settings_.insecure = options.insecure;
  if (!options.insecure) {
    const fs::path& certs = cluster->settings_.certs = directory / "certs";
    RETURN_IF_ERROR(init_authority(certs));
    RETURN_IF_ERROR(issue_etcd_certificate(certs, {&options.etcd_ip, 1}).status());
  }
  // Someone else may take the port between our finding it free and etcd's binding it.
  Status started = cluster->start_etcd(options.etcd_ip);
  if (absl::IsAborted(started)) started = cluster->start_etcd(options.etcd_ip);
  RETURN_IF_ERROR(started);
  return cluster;
}

Status Cluster::start_etcd(const std::string& ip) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, free_endpoint(ip));
  settings_.etcd_urls = (settings_.insecure ? "http://" : "https://") + endpoint.to_string();
  ASSIGN_OR_RETURN(client_, Client::connect(settings_));
  // A lone member opens no port for peers.
  const auto command =
      own_command({"etcd", "serve", "--name=local", "--listen", endpoint.to_string(),
                   "--members=local=" + endpoint.with_port(2380).to_string(), "--data-dir",
                   directory_ / "etcd/data"});
  ASSIGN_OR_RETURN(Daemon member, Daemon::spawn(command, directory_ / "etcd"));
  etcd_.emplace(std::move(member));
  return wait_until_ready("etcd", *etcd_, [&] {
    RETURN_IF_ERROR(connect_to(endpoint, 1s).status());
    const member::View view =
        member::MemberClient(settings_.etcd_urls, client_->security()).describe();
    if (view.state() == member::View::WORKING) return ok();
    return error(Code::kUnavailable, "{}", view.detail());
  });
}

Status Cluster::add_hosts(const std::vector<HostSpec>& hosts) {
  if (!settings_.insecure) RETURN_IF_ERROR(admit(hosts));
  for (const HostSpec& host : hosts) RETURN_IF_ERROR(start_agent(host));
  for (const HostSpec& host : hosts) {
    RETURN_IF_ERROR(wait_until_ready("the agent of " + host.name, agent(host.name),
                                     [&] { return check_ready(host.name); }));
  }
  return ok();
}

Status Cluster::admit(const std::vector<HostSpec>& hosts) const {
  for (const HostSpec& host : hosts) {
    RETURN_IF_ERROR(
        issue_certificate(settings_.certs, {Principal::Role::kHost, host.name}).status());
  }
  return ok();
}

Status Cluster::start_agent(const HostSpec& host) {
  if (agents_.contains(host.name)) {
    return error(Code::kAlreadyExists, "the cluster has a host {} already", host.name);
  }
  const fs::path directory = directory_ / ("host-" + host.name);
  std::vector<std::string> command = own_command(
      {"agent", "--name", host.name, "--memory", std::to_string(host.memory_bytes), "--overcommit",
       "--listen", host.launch.ip + ":0", "--state-dir", directory / "state"});
  const std::vector<std::string>& prefix = host.launch.command_prefix;
  command.insert(command.begin(), prefix.begin(), prefix.end());
  command.insert(command.end(), host.flags.begin(), host.flags.end());
  ASSIGN_OR_RETURN(Daemon daemon, Daemon::spawn(command, directory));
  agents_.emplace(host.name, std::move(daemon));
  return ok();
}

Result<Endpoint> Cluster::serve_page() {
  const Result<Endpoint> address = start_page();
  return absl::IsAborted(address.status()) ? start_page() : address;  // As for etcd's port.
}

Result<Endpoint> Cluster::start_page() {
  ASSIGN_OR_RETURN(const Endpoint address, free_endpoint("127.0.0.1"));
  ASSIGN_OR_RETURN(Daemon page, Daemon::spawn(own_command({"web", "--listen", address.to_string()}),
                                              directory_ / "web"));
  page_.emplace(std::move(page));
  RETURN_IF_ERROR(
      wait_until_ready("the page", *page_, [&] { return connect_to(address, 1s).status(); }));
  return address;
}

// This build's `caravan`, or the other's, pointed at the cluster.
std::vector<std::string> Cluster::own_command(std::initializer_list<std::string> words) const {
  const fs::path folder = other_build_.empty() ? own_program().parent_path() : other_build_;
  std::vector<std::string> command = {absolute_path(folder / "caravan")};
  command.insert(command.end(), words);
  command.push_back("--etcd=" + settings_.etcd_urls);
  command.push_back(settings_.insecure ? "--insecure" : "--certs=" + settings_.certs.string());
  return command;
}

Status Cluster::check_ready(const std::string& host) const {
  ASSIGN_OR_RETURN(const api::Host seen, show_host(*client_, host));
  if (seen.state() != api::Host::UNREACHABLE) return ok();
  return error(Code::kUnavailable, "it does not answer at {}", seen.address());
}

Status Cluster::detach() {
  RETURN_IF_ERROR(save_settings(settings_, directory_));
  etcd_->detach();
  for (auto& [name, agent] : agents_) agent.detach();
  if (page_) page_->detach();
  detached_ = true;
  return ok();
}

Cluster::~Cluster() {
  page_.reset();
  agents_.clear();
  etcd_.reset();
  if (!detached_) erase_cluster_folder(directory_).IgnoreError();
}

Result<bool> Cluster::destroy(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<fs::path> entries, entries_of_cluster(directory));
  for (const fs::path& entry : entries) Daemon::adopt(entry).reset();
  RETURN_IF_ERROR(erase_cluster_folder(directory));
  return !entries.empty();
}

}  // namespace caravan

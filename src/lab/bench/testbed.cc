#include "lab/bench/testbed.h"

#include <sys/stat.h>

#include "control/client/apply.h"
#include "lab/bench/patience.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSourceName = "source";
constexpr const char* kDestinationName = "destination";

Launch launch_on(const Node& node) { return {node.ip, node.space->command_prefix()}; }

void copy_logs(const fs::path& cluster, const fs::path& target) {
  std::error_code ignored;
  for (const fs::path& daemon : list_folder(cluster).value_or(std::vector<fs::path>())) {
    fs::copy_file(daemon / "log", target / (daemon.filename().string() + ".log"),
                  fs::copy_options::overwrite_existing, ignored);
  }
}

}  // namespace

LinkShape shape_of(const Scenario::Link& link) {
  // A delay line takes about this long by itself, and its two threads would be all that is
  // measured.
  constexpr double kLeastDelayMs = 0.2;
  return {link.mbit * 1e6,
          {from_seconds(link.rtt_ms < kLeastDelayMs ? 0 : link.rtt_ms / 1e3), link.loss_percent,
           link.reorder_percent}};
}

Result<uint64_t> BenchHost::store_bytes() const {
  struct stat status {};
  if (::stat(store_path.c_str(), &status) != 0) return os_error("cannot measure {}", store_path);
  return status.st_blocks * uint64_t{S_BLKSIZE};
}

Result<std::unique_ptr<Testbed>> Testbed::start(const BenchOptions& options) {
  std::unique_ptr<Testbed> testbed(new Testbed(options));
  RETURN_IF_ERROR(testbed->build_network());
  RETURN_IF_ERROR(testbed->start_hosts(*options.scenario.source_memory_bytes));
  RETURN_IF_ERROR(testbed->make_guests());
  if (options.source_free_bytes)
    RETURN_IF_ERROR(testbed->restart_with_source_free(*options.source_free_bytes));
  return testbed;
}

Testbed::~Testbed() {
  if (!options_.logs.empty()) copy_logs(options_.scratch, options_.logs);
}

Status Testbed::build_network() {
  const LinkShape link = shape_of(options_.scenario.link);
  auto network = Network::build(link, options_.etcd_round_trip);
  if (absl::IsPermissionDenied(network.status())) {
    if (!link.impairment.any() && options_.etcd_round_trip == 0s && options_.weather.empty() &&
        options_.clients == ClientPlace::kApart) {
      return ok();
    }
    return error(
        Code::kFailedPrecondition,
        "delay, loss and weather need network namespaces, and so root: run this with sudo, "
        "or with --rtt 0ms --loss 0 and no --reorder, --etcd-rtt, --weather or --clients-at");
  }
  ASSIGN_OR_RETURN(network_, std::move(network));
  return network_->clients().space->enter();
}

Status Testbed::start_hosts(uint64_t source_cap_bytes) {
  ClusterOptions cluster{.directory = options_.scratch,
                         .insecure = options_.insecure,
                         .other_build = options_.programs};
  HostSpec source{kSourceName, source_cap_bytes};
  HostSpec destination{kDestinationName, *options_.scenario.destination_memory_bytes};
  if (!options_.store.empty()) source.flags = {"--store-file", options_.store / "frames"};
  if (network_) {
    cluster.etcd_ip = network_->etcd().ip;
    source.launch = launch_on(network_->source());
    destination.launch = launch_on(network_->destination());
  }
  ASSIGN_OR_RETURN(cluster_, Cluster::start(cluster));
  RETURN_IF_ERROR(cluster_->add_hosts({source, destination}));

  for (const char* name : {kSourceName, kDestinationName}) {
    ASSIGN_OR_RETURN(AgentClient agent, patiently([&] { return client().agent(name); }));
    ASSIGN_OR_RETURN(const api::Host host, patiently([&] { return agent.get_host(); }));
    hosts_.push_back({std::move(agent), static_cast<pid_t>(host.pid()), host.memory_cap_bytes(),
                      host.store_path()});
  }
  return ok();
}

Status Testbed::make_guests() {
  const ApplyOptions how{kSourceName, kDestinationName, options_.content_file, /*paused=*/true};
  ASSIGN_OR_RETURN(const auto vms, apply_scenario(client(), options_.scenario, how));
  for (const GuestSet& set : options_.scenario.sets) {
    for (uint32_t i = 0; i < set.count; ++i) {
      ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(vms[guests_.size()].address()));
      guests_.push_back({&set, i, set.guest(i), address});
    }
  }
  return ok();
}

// A cap is fixed as its agent starts, and only making the guests shows what they take.
Status Testbed::restart_with_source_free(uint64_t bytes) {
  ASSIGN_OR_RETURN(const api::Host figures, patiently([&] { return source().agent.get_host(); }));
  guests_.clear();
  hosts_.clear();
  cluster_.reset();
  RETURN_IF_ERROR(start_hosts(figures.frames_used() * kPageBytes + bytes));
  return make_guests();
}

Status Testbed::among_clients(const std::function<Status()>& work) const {
  if (options_.clients == ClientPlace::kApart) return work();
  const bool at_source = options_.clients == ClientPlace::kSource;
  return (at_source ? network_->source() : network_->destination()).space->visit(work);
}

Result<Testbed::Vms> Testbed::list_vms() const {
  Vms all;
  for (const BenchHost& host : hosts_) {
    ASSIGN_OR_RETURN(const AgentClient::Vms vms, patiently([&] { return host.agent.list_vms(); }));
    for (const api::Vm& vm : vms) {
      if (vm.host() == host.name() && !all.emplace(vm.name(), vm).second) {
        return error(Code::kDataLoss, "both hosts claim {}", vm.name());
      }
    }
  }
  for (const BenchGuest& guest : guests_) {
    if (!all.contains(guest.name())) return error(Code::kDataLoss, "no host has {}", guest.name());
  }
  return all;
}

Result<Testbed::Vms> Testbed::pause_vms() const {
  RETURN_IF_ERROR(on_each_host(&AgentClient::pause_vms));
  return list_vms();
}

Status Testbed::resume_vms() const { return on_each_host(&AgentClient::resume_vms); }

Status Testbed::check_agents_live() const {
  for (const BenchHost& host : hosts_) {
    const Daemon& agent = cluster_->agent(host.name());
    if (agent.running()) continue;
    return error(Code::kInternal, "the agent of the {} has ended. Its log ends:\n{}", host.name(),
                 agent.log_tail());
  }
  return ok();
}

Status Testbed::on_each_host(Command command) const {
  ASSIGN_OR_RETURN(const Vms vms, list_vms());
  for (const BenchHost& host : hosts_) {
    AgentClient::Names names;
    for (const auto& [name, vm] : vms) {
      if (vm.host() == host.name()) names.push_back(name);
    }
    if (!names.empty())
      RETURN_IF_ERROR(patiently([&] { return (host.agent.*command)(names); }).status());
  }
  return ok();
}

}  // namespace caravan

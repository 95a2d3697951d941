// A local cluster: caravan up, down, switch and forward.

#include <absl/strings/str_split.h>

#include <csignal>

#include "base/http/http_server.h"
#include "base/process.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/table.h"
#include "cli/views.h"
#include "control/client/hosts.h"
#include "control/client/vms.h"
#include "lab/cluster/cluster.h"
#include "lab/network/switch.h"

namespace caravan {
namespace {

constexpr int kMostLocalHosts = 1000;

struct UpFlags {
  size_t hosts = 3;
  std::vector<uint64_t> memory_bytes = {8 * kGiB};  // The last is also for the remaining hosts.
};

struct ForwardFlags {
  std::string vm;
  uint16_t port = 0;
  Endpoint local{INADDR_LOOPBACK, 0};
};

Result<std::vector<uint64_t>> parse_memory_sizes(const std::string& text) {
  std::vector<uint64_t> sizes;
  for (const absl::string_view size : absl::StrSplit(text, ',')) {
    ASSIGN_OR_RETURN(sizes.emplace_back(), parse_memory_size(std::string(size)));
  }
  return sizes;
}

Result<Report> up(const UpFlags& flags, bool insecure) {
  const std::filesystem::path directory = local_cluster_directory();
  ASSIGN_OR_RETURN(const auto cluster, Cluster::start({directory, insecure}));
  ASSIGN_OR_RETURN(const std::string bridge, cluster->start_switch());
  std::vector<HostSpec> specs;
  for (size_t i = 0; i < flags.hosts; ++i) {
    const size_t size = std::min(i, flags.memory_bytes.size() - 1);
    specs.push_back(
        {fmt::format("h{}", i + 1), flags.memory_bytes[size], {}, {"--bridge", bridge}});
  }
  RETURN_IF_ERROR(cluster->add_hosts(specs));
  ASSIGN_OR_RETURN(const std::vector<api::Host> hosts, list_hosts(cluster->client()));
  ASSIGN_OR_RETURN(const Endpoint page, cluster->serve_page());

  const Settings& settings = cluster->settings();
  Report report{Json{{"etcd", settings.etcd_urls},
                     {"etcd_pid", cluster->etcd().pid()},
                     {"page", url_of(page)},
                     {"certs", settings.certs.string()},
                     {"insecure", insecure},
                     {"directory", directory.string()},
                     {"hosts", as_json(hosts)}},
                format_list(hosts) + "\n" +
                    format_table({{"page", url_of(page)},
                                  {"etcd", settings.etcd_urls},
                                  {"certificates", insecure ? "none" : settings.certs.string()},
                                  {"logs", (directory / "*" / "log").string()}})};
  RETURN_IF_ERROR(cluster->detach());
  return report;
}

Result<Report> down(std::monostate /*no flags*/) {
  ASSIGN_OR_RETURN(const bool stopped, Cluster::destroy(local_cluster_directory()));
  return Report{Json{{"stopped", stopped}},
                stopped ? "The local cluster is gone.\n" : "There was no local cluster.\n"};
}

Result<Report> serve_switch(const std::string& folder) {
  allow_all_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  return run_switch(folder);
}

Result<Report> forward(const Client& client, const ForwardFlags& flags) {
  ASSIGN_OR_RETURN(const std::vector<api::Vm> vms, show_vms(client, {flags.vm}));
  const Endpoint own = Endpoint::parse(vms.front().address()).value_or(Endpoint{});
  if (own.port() != 0)
    return invalid("{} is simulated, and answers at {} already", flags.vm, own.to_string());
  if (own.is_wildcard())
    return invalid("{} has no IP that its host knows of; give it one in 10.0.0.0/16", flags.vm);
  const std::filesystem::path folder = Cluster::switch_folder(local_cluster_directory());
  if (!std::filesystem::exists(folder)) return invalid("only a cluster of `caravan up` forwards");
  const Endpoint guest = own.with_port(flags.port);
  ASSIGN_OR_RETURN(const Endpoint local, forward_port(folder, flags.local, guest));
  return Report{Json{{"address", local.to_string()}, {"to", guest.to_string()}},
                local.to_string() + "\n"};
}

void add_network_commands(Program& program) {
  CLI::App& command = add_command(program.root(), "forward",
                                  "Give a port of a local cluster's QEMU guest an address",
                                  "caravan forward web-0 6379\n"
                                  "caravan forward web-0 80 --listen 127.0.0.1:8080");
  ForwardFlags& flags = program.on<ForwardFlags>(command, forward);
  add_name(command, "vm", "VM", flags.vm, "")->required();
  add_parsed(command, "port", "PORT", flags.port, number_between<uint16_t>(1, UINT16_MAX),
             "The guest's TCP port")
      ->required();
  add_parsed(command, "--listen", "IP:PORT", flags.local, Endpoint::parse,
             "The address, until `caravan down` (default: a free port of 127.0.0.1)");

  CLI::App& network = add_command(program.root(), "switch",
                                  "Run a network for QEMU guests without root, as `up` does",
                                  "caravan switch /tmp/network");
  network
      .add_option("folder", program.on<std::string>(network, serve_switch),
                  "A new one, for its sockets")
      ->type_name("DIR")
      ->required();
}

}  // namespace

void add_cluster_commands(Program& program) {
  CLI::App& command =
      add_command(program.root(), "up", "Start a local cluster: etcd, agents and a web page",
                  "caravan up\n"
                  "CARAVAN_HOME=/tmp/second caravan up --hosts 2 --memory 1GiB");
  UpFlags& flags = program.on<UpFlags>(
      command, [&](const UpFlags& given) { return up(given, program.given_settings().insecure); });
  add_parsed(command, "--hosts", "N", flags.hosts, number_between(1, kMostLocalHosts),
             "How many hosts: h1, h2 and so on (default: 3)");
  add_parsed(command, "--memory", "SIZE[,SIZE]", flags.memory_bytes, parse_memory_sizes,
             "Every host's cap on frames, or each one's in turn (default: 8GiB)");

  program.on(
      add_command(program.root(), "down", "End the local cluster, with its VMs", "caravan down"),
      down);
  add_network_commands(program);
}

}  // namespace caravan

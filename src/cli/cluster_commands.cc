// caravan up and caravan down.

#include "base/http/http_server.h"
#include "base/list.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views/table.h"
#include "cli/views/views.h"
#include "control/client/hosts.h"
#include "lab/cluster/cluster.h"

namespace caravan {
namespace {

constexpr int kMostLocalHosts = 1000;

struct UpFlags {
  std::string bridge;
  size_t hosts = 3;
  std::vector<uint64_t> memory_bytes = {8 * kGiB};  // The last is also for the remaining hosts.
};

Result<std::vector<uint64_t>> parse_memory_sizes(const std::string& text) {
  std::vector<uint64_t> sizes;
  for (const std::string& size : split_list(text)) {
    ASSIGN_OR_RETURN(sizes.emplace_back(), parse_memory_size(size));
  }
  return sizes;
}

Result<Report> up(const UpFlags& flags, const Program& program) {
  const bool insecure = program.given_settings().insecure;
  const std::filesystem::path directory = local_cluster_directory();
  std::vector<HostSpec> specs;
  for (size_t i = 0; i < flags.hosts; ++i) {
    const size_t size = std::min(i, flags.memory_bytes.size() - 1);
    specs.push_back({fmt::format("h{}", i + 1), flags.memory_bytes[size]});
    if (!flags.bridge.empty()) specs.back().flags = {"--bridge", flags.bridge};
  }
  ASSIGN_OR_RETURN(const auto cluster, Cluster::start({directory, insecure}));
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
  if (const Result<Settings> usual = program.settings(); !usual.ok()) {
    warn("later commands will be refused, because " + message_of(usual.status()));
  } else if (usual->etcd_urls != settings.etcd_urls) {
    warn("--etcd or CARAVAN_ETCD names another cluster, which commands then talk to");
  }
  return report;
}

Result<Report> down(std::monostate /*no flags*/) {
  ASSIGN_OR_RETURN(const bool stopped, Cluster::destroy(local_cluster_directory()));
  return Report{Json{{"stopped", stopped}},
                stopped ? "The local cluster is gone.\n" : "There was no local cluster.\n"};
}

}  // namespace

void add_cluster_commands(Program& program) {
  CLI::App& command =
      add_command(program.root(), "up", "Start a local cluster: etcd, agents and a web page",
                  "caravan up\n"
                  "CARAVAN_HOME=/tmp/second caravan up --hosts 2 --memory 1GiB");
  UpFlags& flags =
      program.on<UpFlags>(command, [&](const UpFlags& given) { return up(given, program); });
  add_parsed(command, "--hosts", "N", flags.hosts, number_between(1, kMostLocalHosts),
             "How many hosts: h1, h2 and so on (default: 3)");
  add_parsed(command, "--memory", "SIZE[,SIZE]", flags.memory_bytes, parse_memory_sizes,
             "Every host's cap on frames, or each one's in turn (default: 8GiB)");
  command.add_option("--bridge", flags.bridge, "The Linux bridge that QEMU guests join")
      ->type_name("BRIDGE");

  program.on(
      add_command(program.root(), "down", "End the local cluster, with its VMs", "caravan down"),
      down);
}

}  // namespace caravan

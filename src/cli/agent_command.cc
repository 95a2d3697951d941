// caravan agent.

#include <absl/strings/match.h>

#include "agent/daemon/agent.h"
#include "base/own_address.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/flags.h"
#include "cli/views/vocabulary.h"

namespace caravan {
namespace {

Result<Endpoint> parse_migration_address(const std::string& text) {
  Result<Endpoint> address = Endpoint::parse_ip(text);
  if (!address.ok()) address = Endpoint::parse(text);
  if (!address.ok() || !address->is_wildcard()) return address;
  return invalid("it needs an address that other hosts can reach, not {}", address->ip());
}

// Hosts without a site are all neighbours, so a slip in that key would send VMs anywhere.
void mend_site(std::map<std::string, std::string>& labels) {
  if (labels.contains("site")) return;
  for (const auto& [key, value] : std::map(labels)) {
    if (absl::EqualsIgnoreCase(key, "site")) {
      labels.emplace("site", value);
    } else if (const std::string hint = suggestion_for(key, {"site"}); !hint.empty()) {
      warn(fmt::format("the label '{}' gives this host no site; {}", key, hint));
    }
  }
}

Result<Report> serve(AgentOptions options, const Program& program) {
  mend_site(options.labels);
  ASSIGN_OR_RETURN(const Settings settings, program.settings());
  options.etcd_urls = settings.etcd_urls;
  if (!settings.insecure) {
    ASSIGN_OR_RETURN(options.security, Keyring::of_host(settings.certs, options.name));
    options.certs = settings.certs;
  }
  own_addresses() = {options.listen, options.migration_listen.value_or(options.listen)};
  RETURN_IF_ERROR(run_agent(options));
  return Report{Json{{"name", options.name}}};
}

}  // namespace

void add_agent_command(Program& program) {
  CLI::App& command = add_command(
      program.root(), "agent", "Run a host's agent, in the foreground",
      "caravan agent --config /etc/caravan/agent.toml\n"
      "caravan agent --name h1 --memory 128GiB --listen 192.0.2.1:7400 --label site=oslo \\\n"
      "  --state-dir /var/lib/caravan --etcd https://192.0.2.9:2379 --certs /etc/caravan/certs");
  AgentOptions& options = program.on<AgentOptions>(
      command, [&](const AgentOptions& given) { return serve(given, program); });
  add_config_file(command);
  add_name(command, "--name", "host", options.name, "The host's name")->required();
  add_parsed(command, "--memory", "SIZE", options.memory_bytes, parse_memory_size,
             "The hard cap on frames")
      ->required();
  // This lets a host offer more than it has, which costs nothing until VMs write that much. It is
  // off because the kernel then kills VMs. Turn it on for a trial, as `caravan up` does, or if
  // there is swap for the rest. See journal/cap-and-page-tables.md.
  command.add_flag("--overcommit", options.overcommit,
                   "Allow a cap that the machine or the cgroup cannot keep");
  add_parsed(command, "--listen", "IP:PORT", options.listen, Endpoint::parse,
             "The API's address; by default, every other port is on the same IP")
      ->required();
  add_parsed(
      command, "--migration-listen", "IP[:PORT]", options.migration_listen, parse_migration_address,
      "Where migrations arrive and leave (default: the IP of --listen, and its port + 1500)");
  add_parsed(command, "--guest-ports", "FIRST-LAST", options.guest_ports, PortRange::parse,
             "The ports that VMs listen on (default: 16384-32767)");
  command.add_option("--state-dir", options.state_dir, "A folder of its own")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--save-dir", options.save_dir, "Where VMs are saved (default: the state folder)")
      ->type_name("DIR");
  // This brings a site's VMs back 10 s after its power, although its uplink is still down. It is
  // off because a VM then runs although it has been deleted, or goes back in time if its disk was
  // rolled back. Turn it on where nobody is on site. See journal/saves.md.
  command.add_flag("--resume-unattended", options.resume_unattended,
                   "Resume saved VMs even if no member answers");
  // With this, VMs that fit elsewhere run on through a reboot. It is off because neighbours may
  // share the host's battery, and a save is far quicker than a move. Set it where the power
  // outlasts it and a save. See journal/saves.md.
  add_parsed(command, "--shutdown-deadline", "TIME", options.shutdown_deadline, parse_duration,
             "At a shutdown, move the VMs that can go within this time, and save only the rest");
  add_labels(command, "--label", options.labels, "Hosts with the same `site` are neighbours");
  add_parsed(command, "--history", "TIME", options.history, parse_duration,
             "How long to keep the records of migrations (default: 168h)");
  // This lets Prometheus and a browser watch the host; the gain was not measured. It is off because
  // the port has neither TLS nor a login. Turn it on, here or as `http` in agent.toml, on a
  // management network. journal/bug-exhaustion.md covers only the limits on its requests.
  add_parsed(command, "--http", "IP:PORT", options.http, Endpoint::parse,
             "Serve metrics, health and the host's page there, to anyone");
  command
      .add_option("--bridge", options.bridge,
                  "The Linux bridge that QEMU guests' network cards join")
      ->type_name("BRIDGE");
  // This lets a host hold more frames than it has memory for; neither that gain nor its speed was
  // measured. It is off because VMs then depend on a disk, which can be slow or full. Turn it on if
  // memory is short, on ext4 or XFS. journal/bug-store-file-unlocked-by-adoption.md covers only the
  // file's lock.
  command
      .add_option("--store-file", options.store_file, "Keep the frames in a file, not in memory")
      ->type_name("FILE");
}

}  // namespace caravan

// caravan host.

#include <absl/strings/str_join.h>

#include "base/release.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/ignorance.h"
#include "cli/views/views.h"
#include "control/client/hosts.h"
#include "control/client/parallel.h"
#include "control/client/retirement.h"
#include "control/placement/remains.h"
#include "control/roll/cordon.h"

namespace caravan {
namespace {

void warn_of_other_releases(const std::vector<api::Host>& hosts) {
  std::map<std::string, std::vector<std::string>> by_version;
  for (const api::Host& host : hosts) {
    if (!check_same_api(host.name(), host.version()).ok())
      by_version[host.version()].push_back(host.name());
  }
  for (const auto& [version, names] : by_version)
    warn(message_of(check_same_api(absl::StrJoin(names, ", "), version)));
}

Result<Report> list(const Client& client, const HostFilter& filter) {
  RETURN_IF_ERROR(warn_of_gaps(client.store(), "host"));
  ASSIGN_OR_RETURN(const std::vector<api::Host> hosts, list_hosts(client, filter));
  std::set<std::string> warnings;  // Every host has the same one of the authority, or of etcd.
  for (const api::Host& host : hosts)
    warnings.insert(host.certificate_warnings().begin(), host.certificate_warnings().end());
  std::ranges::for_each(warnings, warn);
  warn_of_other_releases(hosts);
  return Report{as_json(hosts), format_list(hosts)};
}

Result<Report> show(const Client& client, const std::string& name) {
  if (!client.is_direct()) RETURN_IF_ERROR(client.host(name).status());
  ASSIGN_OR_RETURN(const api::Host host, show_host(client, name));
  return Report{as_json(host), format_details(host)};
}

Result<Report> check(const Client& client, const std::string& name) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(name));
  ASSIGN_OR_RETURN(const api::HostCheck found, agent.check_host());
  const bool counts_match = found.frames_leaked() == 0 && found.wrong_counts() == 0;
  const bool sound = counts_match && found.problems().empty();
  const std::string verdict = !counts_match ? "the reference counts are wrong"
                              : sound       ? "every reference count matches the page tables"
                                            : "it has a problem";
  Json json = as_json(found);
  // These are for rolls and drains, and no part of the check.
  for (const char* field : {"agent_age_ms", "machine_age_ms", "inbound_migrations"})
    json.erase(field);
  return Report{std::move(json), fmt::format("{}: {}.\n{}", name, verdict, format_details(found)),
                sound ? Exit::kDone : Exit::kFailed};
}

struct CordonFlags {
  std::vector<std::string> names;
  std::string reason;
};

// A cordon is read at admission, so it stops no migration that is past that.
Result<std::vector<std::string>> warn_of_arrivals(const Client& client, const std::string& host) {
  ASSIGN_OR_RETURN(std::vector<std::string> ids, migrations_bound_for(client, host));
  for (const std::string& id : ids) {
    warn(fmt::format(
        "VMs are on their way to {0} already; `caravan migration cancel {1}` stops them", host,
        id));
  }
  return ids;
}

// The JSON is one host for one name, and an array for several.
template <bool kCordoned>
Result<Report> set_cordon(const Client& client, const CordonFlags& flags) {
  Registry& registry = client.registry();
  for (const std::string& name : flags.names) {
    RETURN_IF_ERROR(client.host(name).status());
    if (!kCordoned) RETURN_IF_ERROR(check_not_held(client, name));
  }
  Report report;
  Deed deed{kCordoned ? "cordon" : "uncordon", flags.reason};
  Status set;
  for (const std::string& name : flags.names) {
    set = kCordoned ? take_cordon(client, name, flags.reason) : registry.uncordon(name);
    if (!set.ok()) break;
    deed.hosts.push_back(name);
    report.text += fmt::format("{} is {}cordoned.\n", name, kCordoned ? "" : "un");
  }
  if (!deed.hosts.empty()) record(client, deed);
  if (!set.ok()) tell(report.text);
  RETURN_IF_ERROR(set);
  Json hosts = Json::array();
  for (const Result<api::Host>& host :
       map_in_parallel(flags.names, [&](const auto& name) { return show_host(client, name); })) {
    RETURN_IF_ERROR(host.status());
    Json& json = hosts.emplace_back(as_json(*host));
    if (!kCordoned) continue;
    ASSIGN_OR_RETURN(json["inbound_migrations"], warn_of_arrivals(client, host->name()));
  }
  report.json = hosts.size() == 1 ? hosts.front() : hosts;
  return report;
}

struct DeleteFlags {
  std::string name;
  bool force = false;
};

Result<Report> remove(const Client& client, const DeleteFlags& flags) {
  ASSIGN_OR_RETURN(const Losses lost, delete_host(client, flags.name, flags.force));
  std::string text = fmt::format("Deleted host {}.\n", flags.name);
  if (!lost.vms.empty()) text += fmt::format("VMs given up: {}\n", absl::StrJoin(lost.vms, ", "));
  if (!lost.copies.empty())
    text += fmt::format("Copies given up, of VMs that other hosts have or may have: {}\n",
                        absl::StrJoin(lost.copies, ", "));
  if (!lost.templates.empty())
    text += fmt::format("Last copies given up: {}\n", absl::StrJoin(lost.templates, ", "));
  if (lost.may_be_more)
    text += "It had not reported since etcd lost data, and may have had more.\n";
  record(client, {"delete-host", text.substr(0, text.size() - 1), "", {flags.name}});
  text += "If an agent starts under that name, the host is cordoned until you uncordon it.\n";
  Json json{{"deleted", flags.name}, {"lost_vms", lost.vms}, {"lost_templates", lost.templates}};
  if (!lost.copies.empty()) json["discarded_copies"] = lost.copies;
  if (lost.may_be_more) json["may_have_had_more"] = true;
  return Report{json, text};
}

void add_cordon_and_uncordon(Program& program, CLI::App& group) {
  const auto bind = [&](CLI::App& command, auto action) -> CordonFlags& {
    CordonFlags& flags = program.on<CordonFlags>(command, action);
    add_name(command, "hosts", "host", flags.names, "The hosts")->required();
    return flags;
  };
  CLI::App& cordon = add_command(group, "cordon", "Let no more VMs onto hosts",
                                 "caravan host cordon h1 h2 --reason 'new power supply'");
  add_parsed(cordon, "--reason", "TEXT", bind(cordon, set_cordon<true>).reason, parse_text,
             "Why, for whoever lists the hosts");
  bind(add_command(group, "uncordon", "Let VMs onto them again", "caravan host uncordon h1 h2"),
       set_cordon<false>);
}

void add_delete(Program& program, CLI::App& group) {
  CLI::App& command = add_command(group, "delete", "Forget a host whose agent has stopped for good",
                                  "caravan host delete h1");
  DeleteFlags& flags = program.on<DeleteFlags>(command, remove);
  add_name(command, "host", "host", flags.name, "The host")->required();
  // This removes a dead host that still has VMs or last copies; the gain was not measured. It is
  // off because it gives those up. Turn it on only if the host will never return. See
  // journal/hosts.md.
  command.add_flag("--force", flags.force,
                   "Give up its VMs, and any template of which it has the last copy");
}

}  // namespace

void add_host_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "host", "See, check, cordon and retire hosts");
  CLI::App& listing = add_command(group, "list", "List the hosts and their memory",
                                  "caravan host list --selector site=oslo");
  HostFilter& filter = program.on<HostFilter>(listing, list);
  add_labels(listing, "--selector", filter.selector, "Only hosts with this label");
  add_count(listing, "--limit", filter.limit, 1, "Only the first so many");
  // This gives fresh figures in place of ones up to 10 s old; the gain was not measured. It is off
  // because each agent costs a TLS connection, which came to 0.18 s for 20 hosts
  // (journal/fleet.md). Turn it on when a large fleet's figures must be current.
  listing.add_flag(
      "--live", filter.live,
      fmt::format("Ask each agent for its figures, even if there are over {}", kMostHostsAsked));

  const auto add = [&](const char* name, auto action, const char* summary) {
    CLI::App& command = add_command(group, name, summary, fmt::format("caravan host {} h1", name));
    add_name(command, "host", "host", program.on<std::string>(command, action), "The host")
        ->required();
  };
  add("show", show, "Show one host");
  add("check", check, "Recount every reference; exit 1 on a leak or a wrong count");
  add_cordon_and_uncordon(program, group);
  add_delete(program, group);
}

}  // namespace caravan

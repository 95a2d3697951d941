// caravan host.

#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views.h"
#include "control/client/hosts.h"

namespace caravan {
namespace {

Result<Report> list(const Client& client, const HostFilter& filter) {
  ASSIGN_OR_RETURN(const std::vector<api::Host> hosts, list_hosts(client, filter));
  return Report{as_json(hosts), format_list(hosts)};
}

Result<Report> show(const Client& client, const std::string& name) {
  ASSIGN_OR_RETURN(const api::Host host, show_host(client, name));
  return Report{as_json(host), format_details(host)};
}

Result<Report> check(const Client& client, const std::string& name) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(name));
  ASSIGN_OR_RETURN(const api::HostCheck found, agent.check_host());
  const bool sound =
      found.problems().empty() && found.frames_leaked() == 0 && found.wrong_counts() == 0;
  const std::string verdict =
      sound ? "every reference count matches the page tables" : "the reference counts are wrong";
  return Report{as_json(found), fmt::format("{}: {}.\n{}", name, verdict, format_details(found)),
                sound ? Exit::kDone : Exit::kFailed};
}

template <bool kCordoned>
Result<Report> set_cordon(const Client& client, const std::string& name) {
  RETURN_IF_ERROR(kCordoned ? client.registry().cordon(name, client.operator_name())
                            : client.registry().uncordon(name));
  ASSIGN_OR_RETURN(const api::Host host, show_host(client, name));
  return Report{as_json(host), fmt::format("{} is {}cordoned.\n", name, kCordoned ? "" : "un")};
}

}  // namespace

void add_host_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "host", "See, check and cordon hosts");
  CLI::App& listing = add_command(group, "list", "List the hosts and their memory",
                                  "caravan host list --selector site=oslo");
  HostFilter& filter = program.on<HostFilter>(listing, list);
  add_labels(listing, "--selector", filter.selector, "Only hosts with this label");
  add_count(listing, "--limit", filter.limit, 1, "Only the first so many");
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
  add("cordon", set_cordon<true>, "Let no more VMs onto a host");
  add("uncordon", set_cordon<false>, "Let VMs onto it again");
}

}  // namespace caravan

// caravan vm stop, start and reboot.

#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views.h"
#include "control/client/parallel.h"
#include "control/client/vms.h"

namespace caravan {
namespace {

using Vms = std::vector<api::Vm>;

struct PowerFlags {
  std::vector<std::string> names;
  bool off = false;
  bool on = false;
  bool force = false;
};

Result<Report> switch_power(const Client& client, const PowerFlags& flags) {
  ASSIGN_OR_RETURN(const Vms before, show_vms(client, flags.names));
  std::map<std::string, api::PowerOrder> by_host;
  for (const api::Vm& vm : before) {
    RETURN_IF_ERROR(check_in_reach(vm));
    api::PowerOrder& order = by_host[vm.host()];
    order.add_names(vm.name());
    order.set_off(flags.off);
    order.set_on(flags.on);
    order.set_force(flags.force);
  }
  const auto give = [&](const auto& each) -> Status {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(each.first));
    return agent.switch_power(each.second);
  };
  for (const Status& done : map_in_parallel(std::vector(by_host.begin(), by_host.end()), give))
    RETURN_IF_ERROR(done);
  ASSIGN_OR_RETURN(const Vms after, show_vms(client, flags.names));
  return Report{as_json(after), format_list(after)};
}

}  // namespace

void add_power_commands(Program& program, CLI::App& group) {
  const auto add = [&](const char* name, const PowerFlags& meaning, const char* summary) {
    CLI::App& command =
        add_command(group, name, summary, fmt::format("caravan vm {} db-0 db-1", name));
    PowerFlags& flags = program.on<PowerFlags>(command, switch_power) = meaning;
    add_name(command, "vm", "VM", flags.names, "")->required();
    // This stops a guest that hangs; the gain was not measured. It is off because the guest loses
    // what it has not flushed. Turn it on when a shutdown has failed. See journal/disks.md.
    if (flags.off) command.add_flag("--force", flags.force, "Cut the power, with no shutdown");
  };
  add("stop", {.off = true}, "Shut down VMs that have disks, and keep the disks");
  add("start", {.on = true}, "Boot stopped VMs from their disks");
  add("reboot", {.off = true, .on = true}, "Stop VMs that have disks, and start them again");
}

}  // namespace caravan

// caravan scenario.

#include <fmt/format.h>

#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/scenario_flags.h"
#include "cli/views/table.h"
#include "control/client/apply.h"

namespace caravan {
namespace {

struct ApplyFlags {
  ScenarioFlags scenario;
  ApplyOptions options;
};

std::string format_sets(const Scenario& scenario, const ApplyOptions& options) {
  std::vector<Row> rows = {{"VMS", "COUNT", "SIZE", "FROM", "HOST"}};
  for (const GuestSet& set : scenario.sets) {
    rows.push_back({set.name, std::to_string(set.count), format_frames(set.pages),
                    set.clone_of.empty() ? set.template_name : "clone of " + set.clone_of,
                    set.on_destination ? options.destination : options.source});
  }
  return format_table(rows);
}

// A drain does not know of the scenario, and has to be told of these.
std::vector<std::string> stayers_of(const Scenario& scenario) {
  std::vector<std::string> names;
  for (const GuestSet& set : scenario.sets) {
    for (uint32_t i = 0; set.stays && i < set.count; ++i) names.push_back(set.guest_name(i));
  }
  return names;
}

Result<Report> apply(const Program& program, ApplyFlags flags) {
  ASSIGN_OR_RETURN(const Scenario scenario,
                   load_scenario(flags.scenario.file, flags.scenario.options));
  ApplyOptions& options = flags.options;
  options.content_file = flags.scenario.content_file;
  ASSIGN_OR_RETURN(const Client client, program.connect());
  ASSIGN_OR_RETURN(const std::vector<api::Vm> vms, apply_scenario(client, scenario, options));

  const std::vector<std::string> stayers = stayers_of(scenario);
  return Report{
      Json{{"seed", scenario.seed}, {"vms", as_json(vms)}, {"stayers", stayers}},
      fmt::format("{}\nMade {} and {}. The scenario's drain is:\n  caravan drain {} --to {}{}{}\n",
                  format_sets(scenario, options), count_of(scenario.templates.size(), "template"),
                  count_of(vms.size(), "VM"), options.source, options.destination,
                  stayers.empty() ? "" : " --except ", fmt::join(stayers, ","))};
}

}  // namespace

void add_scenario_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "scenario", "Set hosts up as a scenario describes");
  CLI::App& command = add_command(
      group, "apply", "Make its templates and VMs; caps and link are up to you",
      "caravan scenario apply scenarios/lumenfield.toml --source h1 --destination h2 --scale 1/64");
  ApplyFlags& flags = program.on<ApplyFlags>(
      command, [&](const ApplyFlags& given) { return apply(program, given); });
  add_scenario_flags(command, flags.scenario);
  add_name(command, "--source", "host", flags.options.source, "The host to be drained")->required();
  add_name(command, "--destination", "host", flags.options.destination, "Its neighbour")
      ->required();
  // This keeps memory as it was made; the gain was not measured. It is off because paused VMs serve
  // nobody. Turn it on to inspect them before they run. No journal entry discusses it.
  command.add_flag("--paused", flags.options.paused, "Do not start the VMs");
}

}  // namespace caravan

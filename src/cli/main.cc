#include "cli/command.h"

int main(int argc, char** argv) {
  caravan::Program program;
  add_cluster_commands(program);
  add_certs_commands(program);
  add_etcd_commands(program);
  add_agent_command(program);
  add_host_commands(program);
  add_template_commands(program);
  add_vm_commands(program);
  add_scenario_commands(program);
  add_migration_commands(program);
  add_rule_commands(program);
  add_fleet_commands(program);
  add_events_command(program);
  add_web_command(program);
  add_bench_command(program);
  add_help_command(program);
  add_complete_command(program);
  return program.run(argc, argv);
}

#pragma once

// What every command is made of. A command declares its flags and gives an action; the action
// returns what there is to say, and prints nothing on standard output itself.

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/json/json.h"
#include "base/status.h"
#include "control/client/client.h"

namespace caravan {

enum class Exit {
  kDone = 0,
  kFailed = 1,
  kBadInput = 2,
  kRefused = 3,
  kAborted = 4,
  kUnsettled = 5
};

Exit exit_for(const Status& failure);

// One answer, for programs and for people.
struct Report {
  std::optional<Json> json;  // Absent only when standard output has carried raw bytes instead.
  std::string text;
  Exit exit = Exit::kDone;
};

// Commands are declared into this, and parsing picks one.
class Program {
 public:
  Program();
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  CLI::App& root() { return root_; }
  // --etcd, --certs and --insecure, as given. Valid once an action runs.
  const Settings& given_settings() const { return settings_; }
  Result<Settings> settings() const;
  // It warns of a certificate that is near its end.
  Result<Client> connect() const;
  Result<Client> connect(const Settings& settings) const;
  // For a command that prints as it goes.
  bool wants_json() const { return wants_json_; }

  // Gives `command` an action that takes a client, its flags, or both in that order. Returns the
  // flags, for the command's options to fill. They live as long as the program.
  template <typename Flags = std::monostate, typename Function>
  Flags& on(CLI::App& command, Function function) {
    const auto flags = std::make_shared<Flags>();
    choose_with(command, [&, flags, function]() -> Result<Report> {
      if constexpr (std::is_invocable_v<Function, Flags&>) {
        return function(*flags);
      } else {
        ASSIGN_OR_RETURN(const Client client, connect());
        if constexpr (std::is_invocable_v<Function, const Client&>) {
          return function(client);
        } else {
          return function(client, *flags);
        }
      }
    });
    return *flags;
  }

  // Gives a report only if help or the version was asked for.
  Result<std::optional<Report>> parse(int argc, const char* const* argv);
  // Parses, acts, and prints the report or the error. Gives the exit code.
  int run(int argc, const char* const* argv);

 private:
  using Action = std::function<Result<Report>()>;

  void choose_with(CLI::App& command, Action action);
  Result<Report> parse_and_act(int argc, const char* const* argv);

  CLI::App root_;
  Settings settings_;
  Action chosen_;
  mutable std::vector<Client> clients_;  // Those that `connect` has given.
  bool wants_json_ = false;
};

// A command that only holds others, such as `host`. Its help has the first example of each.
CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& summary);
// `examples` are command lines, one a line, for the end of --help.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& examples = "");

// For what a command has done straight in etcd. What an agent is asked to do, it records itself.
// If the members are silent, the program tries again at its end, and does not exit with 0 without.
void record(const Client& client, const Deed& deed);

// For the signals by which a terminal or a supervisor ends a command, unless they are ignored.
void on_interrupt(void (*handler)(int));

// Progress and remarks, which go to standard error.
void tell(const std::string& text);
void warn(const std::string& warning);
bool agrees_to(const std::string& question);  // On standard input.

void add_help_command(Program& program);

// One file each.
void add_agent_command(Program& program);
void add_bench_command(Program& program);
void add_certs_commands(Program& program);
void add_cluster_commands(Program& program);
void add_complete_command(Program& program);
void add_etcd_commands(Program& program);
void add_events_command(Program& program);
void add_fleet_commands(Program& program);
void add_host_commands(Program& program);
void add_member_commands(Program& program, CLI::App& group);
void add_migration_commands(Program& program);
void add_rebalance(Program& program, CLI::App& group);
void add_rule_commands(Program& program);  // After the VMs'.
void add_scenario_commands(Program& program);
void add_template_commands(Program& program);
void add_vm_commands(Program& program);
void add_console_command(Program& program, CLI::App& vm_group);
void add_web_command(Program& program);

void add_all_commands(Program& program);

}  // namespace caravan

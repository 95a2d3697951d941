#pragma once

// What every command is made of. A command declares its flags and gives an action; the action
// returns what there is to say, and prints nothing on standard output itself.

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/status.h"
#include "client/client.h"
#include "json/json.h"

namespace caravan {

enum class Exit { kDone = 0, kFailed = 1, kBadInput = 2, kRefused = 3, kAborted = 4 };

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
  Result<Client> connect() const;

  // Gives `command` an action that takes a client, its flags, or both in that order. Returns the
  // flags, for the command's options to fill. They live as long as the program.
  template <typename Flags = std::monostate, typename Function>
  Flags& on(CLI::App& command, Function function) {
    const auto flags = std::make_shared<Flags>();
    choose_with(command, [this, flags, function]() -> Result<Report> {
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

  // Parses, acts, and prints the report or the error. Gives the exit code.
  int run(int argc, const char* const* argv);

 private:
  using Action = std::function<Result<Report>()>;

  void choose_with(CLI::App& command, Action action);
  Result<Report> parse_and_act(int argc, const char* const* argv);

  CLI::App root_;
  Settings settings_;
  Action chosen_;
};

// A command that only holds others, such as `host`. Its help has the first example of each.
CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& summary);
// `examples` are command lines, one a line, for the end of --help.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& examples = "");

// Makes a flag's error out of a failure, from inside one of CLI11's callbacks.
void reject_unless_ok(const std::string& flag, const Status& status);

// Sets an option as if these values had been on the command line.
Status give(CLI::Option& option, const std::vector<std::string>& values);

// An option whose text goes through `parse`, which gives a Result, into `target`.
template <typename Target, typename Parse>
CLI::Option* add_parsed(CLI::App& command, const std::string& flag, const std::string& type,
                        Target& target, Parse parse, const std::string& help) {
  const auto store = [&target, flag, parse](const std::string& text) {
    auto value = parse(text);
    reject_unless_ok(flag, value.status());
    target = *std::move(value);
  };
  return command.add_option_function<std::string>(flag, store, help)->type_name(type);
}

// An option or positional that takes one name, or several. `kind` is "host", "VM" and so on.
CLI::Validator valid_name(const std::string& kind);
template <typename Target>
CLI::Option* add_name(CLI::App& command, const std::string& flag, const std::string& kind,
                      Target& target, const std::string& help) {
  return command.add_option(flag, target, help)->check(valid_name(kind))->type_name("NAME");
}

// An option that takes KEY=VALUE, any number of times.
void add_labels(CLI::App& command, const std::string& flag,
                std::map<std::string, std::string>& labels, const std::string& help);

// An option that takes a whole number, `least` or more.
template <typename Target>
CLI::Option* add_count(CLI::App& command, const std::string& flag, Target& target, int least,
                       const std::string& help) {
  constexpr int kMost = 1'000'000;
  return command.add_option(flag, target, help)
      ->check(CLI::Range(least, kMost).description(""))
      ->type_name("N");
}

// A size that is a whole number of pages, and at least one.
Result<uint64_t> parse_memory_size(std::string_view text);
// A decimal number that fits, with no sign: CLI11 would wrap "-1" around.
Result<uint64_t> parse_seed(std::string_view text);

// For the signals by which a terminal or a supervisor ends a command, unless they are ignored.
void on_interrupt(void (*handler)(int));

// Progress and remarks, which go to standard error.
void tell(const std::string& text);

// One file each.
void add_agent_command(Program& program);
void add_bench_command(Program& program);
void add_certs_commands(Program& program);
void add_cluster_commands(Program& program);
void add_complete_command(Program& program);
void add_fleet_commands(Program& program);
void add_host_commands(Program& program);
void add_migration_commands(Program& program);
void add_scenario_commands(Program& program);
void add_template_commands(Program& program);
void add_vm_commands(Program& program);
void add_web_command(Program& program);

}  // namespace caravan

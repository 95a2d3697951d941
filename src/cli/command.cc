#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <system_error>
#include <thread>

#include <unistd.h>
#include "base/list.h"
#include "base/socket.h"
#include "cli/command_line.h"
#include "cli/joining.h"
#include "cli/start_grpc.h"
#include "cli/views/vocabulary.h"
#include "control/client/unsettled.h"
#include "registry/store/doubt.h"

namespace caravan {
namespace {

constexpr const char* kExamples = "Examples:";

// Looked for by hand, for an error in parsing, which may come before the parser has seen it.
bool asks_for_json(int argc, const char* const* argv) {
  bool json = false;
  for (int i = 1; i < argc; ++i) {
    std::string word = argv[i];
    // These two short flags take no value, so it may be joined to them.
    if (word.starts_with("-yo") || word.starts_with("-fo")) word.erase(1, 1);
    if ((word == "-o" || word == "--output") && i + 1 < argc)
      word = std::string("-o") + argv[i + 1];
    if (word == "-ojson" || word == "--output=json") json = true;
    if (word == "-otext" || word == "--output=text") json = false;
  }
  return json;
}

// Such as "caravan vm create".
std::string path_of_chosen(const CLI::App& command) {
  const std::vector<CLI::App*> chosen = command.get_subcommands();
  return command.get_name() + (chosen.empty() ? "" : " " + path_of_chosen(*chosen.front()));
}

// Where to find a command that was given without its group, as `kubectl cordon` is.
std::optional<std::string> full_name_of(const std::string& word, const CLI::App& root) {
  std::vector<std::string> names;
  for (const CLI::App* group : root.get_subcommands({})) {
    for (const CLI::App* command : group->get_subcommands({})) {
      if (command->get_name() == word)
        names.push_back(fmt::format("`{} {} {}`", root.get_name(), group->get_name(), word));
    }
  }
  if (names.empty()) return std::nullopt;
  return absl::StrJoin(names, " or ");
}

std::string in_brackets(const std::string& remark) {
  return remark.empty() ? "" : " (" + remark + ")";
}

Status not_understood(const std::string& word, CLI::App& command, const std::string& path) {
  if (const auto names = full_name_of(word, command); names && command.get_parent() == nullptr)
    return invalid("'{}' is not a command by itself; try {}", word, *names);
  const std::string suggestion =
      word.starts_with('-') ? suggestion_for(word.substr(0, word.find('=')), flags_of(command))
                            : suggestion_for(word, subcommands_of(command));
  return invalid("'{}' is not understood here{}; see `{} --help`", word, in_brackets(suggestion),
                 path);
}

// A word that is not understood explains more than whatever is missing because of it.
Status usage_error(CLI::App& root, const CLI::ParseError& failure) {
  const std::vector<std::string> unknown = root.remaining(/*recurse=*/true);
  if (!unknown.empty() && unknown.front() != "--")
    return not_understood(unknown.front(), chosen_command(root), path_of_chosen(root));
  return invalid("{}; see `{} --help`", failure.what(), path_of_chosen(root));
}

// Adds a suggestion to an error that quotes a name which nothing has.
Status with_suggestion(const Status& failure, Program& program) {
  if (!absl::IsNotFound(failure)) return failure;
  for (CLI::Option* const option : options_of(chosen_command(program.root()))) {
    for (const std::string& name : option->results()) {
      const std::string quoted = fmt::format("named '{}'", name);
      if (!absl::StrContains(failure.message(), quoted)) continue;
      const std::string suggestion = suggestion_for(name, values_of(*option, program));
      if (suggestion.empty()) continue;
      return {failure.code(),
              absl::StrReplaceAll(failure.message(), {{quoted, quoted + in_brackets(suggestion)}})};
    }
  }
  return failure;
}

Result<Report> help_on(CLI::App& root, const Words& words) {
  CLI::App* command = &root;
  std::string path = root.get_name();
  for (const std::string& word : words) {
    if (std::ranges::count(subcommands_of(*command), word) == 0)
      return not_understood(word, *command, path);
    command = command->get_subcommand(word);
    path += " " + word;
  }
  const std::string text =
      command->get_formatter()->make_help(command, path, CLI::AppFormatMode::Normal);
  return Report{Json{{"help", text}}, text};
}

void complain(const Status& failure) { tell(fmt::format("caravan: {}\n", message_of(failure))); }

}  // namespace

Exit exit_for(const Status& failure) {
  if (is_unsettled(failure)) return Exit::kUnsettled;
  const bool bad_input = absl::IsInvalidArgument(failure) || absl::IsNotFound(failure) ||
                         absl::IsAlreadyExists(failure);
  return bad_input ? Exit::kBadInput : Exit::kFailed;
}

Program::Program()
    : root_("Caravan moves groups of running VMs between hosts, and keeps their page sharing.",
            "caravan") {
  root_.fallthrough()->require_subcommand(1);
  root_.get_formatter()->column_width(32);
  root_.set_version_flag("--version", "caravan " CARAVAN_VERSION);
  root_
      .add_option("--etcd", settings_.etcd_urls,
                  "Default: that of `caravan up`, or of operator.toml")
      ->envname("CARAVAN_ETCD")
      ->transform([](const std::string& urls) { return absl::StrJoin(split_list(urls), ","); })
      ->type_name("URL[,URL]")
      ->take_last();
  root_.add_option("--certs", settings_.certs, "The folder of certificates")
      ->envname("CARAVAN_CERTS")
      ->type_name("DIR")
      ->take_last();
  // This reaches a host whose site is cut off; the gain was not measured. It is off because most
  // commands need a member. Turn it on to save or resume such a host. See journal/saves.md.
  root_.add_option("--agent", settings_.agent, "Talk to this agent alone, and to no member")
      ->check([](const std::string& text) { return message_of(Endpoint::parse(text).status()); })
      ->type_name("IP:PORT")
      ->take_last();
  // This saves the certificates and the cipher. No comparison with and without it is recorded, but
  // the cipher took 0.09 of the destination's 0.50 to 0.62 cores at 1 Gbit/s
  // (journal/huge-pages.md). It is off because anybody on the network could then read and control
  // the VMs. Turn it on, here or as `insecure` in operator.toml, only for tests and benchmarks.
  root_.add_flag("--insecure", settings_.insecure, "Plain text, with no certificates");
  // JSON spares a script the parsing of tables; the gain was not measured. It is off because people
  // read text. Turn it on in scripts. journal/bug-joined-output-flag.md covers only its parsing.
  root_.add_option("-o,--output", "With json, exactly one JSON value on standard output")
      ->type_name("TEXT")
      ->check(CLI::IsMember({"text", "json"}))
      ->take_last();
  root_.footer(R"(These options may also follow the command.

Examples:
  caravan up
  caravan scenario apply scenarios/lumenfield.toml --source h1 --destination h2 --scale 1/64
  caravan drain h1 --to h2
  caravan down

Exit codes: 0 done, 1 failed, 2 bad usage or input, 3 migration refused, 4 migration aborted,
5 migration not settled: the source may hold the only copies, and must not be switched off.)");
}

Result<Settings> Program::settings() const {
  return complete_settings(settings_, local_cluster_directory(), operator_file());
}

Result<Client> Program::connect() const {
  ASSIGN_OR_RETURN(const Settings complete, settings());
  return connect(complete);
}

Result<Client> Program::connect(const Settings& settings) const {
  RETURN_IF_ERROR(start_grpc());
  ASSIGN_OR_RETURN(Client client, Client::connect(settings));
  if (client.security()) std::ranges::for_each(client.security()->warnings(), warn);
  return clients_.emplace_back(std::move(client));
}

void Program::choose_with(CLI::App& command, Action action) {
  command.callback([this, action = std::move(action)] { chosen_ = action; });
}

Result<std::optional<Report>> Program::parse(int argc, const char* const* argv) {
  RETURN_IF_ERROR(check_words(root_, std::span(argv, argc).subspan(1)));
  check_paths(root_);
  try {
    root_.parse(argc, argv);
  } catch (const CLI::CallForVersion& version) {
    return Report{Json{{"version", CARAVAN_VERSION}}, fmt::format("{}\n", version.what())};
  } catch (const CLI::CallForHelp&) {
    return Report{Json{{"help", root_.help()}}, root_.help()};
  } catch (const CLI::ParseError& failure) {
    return usage_error(root_, failure);
  }
  RETURN_IF_ERROR(check_variables(root_));
  return std::nullopt;
}

Result<Report> Program::parse_and_act(int argc, const char* const* argv) {
  ASSIGN_OR_RETURN(const std::optional<Report> help, parse(argc, argv));
  if (help) return *help;
  const CLI::Option& output = *root_.get_option("--output");
  wants_json_ = !output.empty() && output.as<std::string>() == "json";
  Result<Report> report = chosen_();
  for (const Client& client : clients_) {
    if (!report.ok() || report->exit != Exit::kDone) break;
    if (const Status recorded = client.record(); !recorded.ok()) {
      warn("the order has been carried out all the same, but may have left no event: " +
           message_of(recorded));
      report->exit = Exit::kFailed;
    }
  }
  if (report.ok() || is_unsettled(report.status())) return report;
  // Whichever step has met silence, an earlier one may have had its effect.
  const bool acted = std::ranges::any_of(clients_, &Client::has_sent_orders);
  return with_suggestion(acted ? with_doubt(report.status()) : report.status(), *this);
}

int Program::run(int argc, const char* const* argv) {
  wants_json_ = asks_for_json(argc, argv);
  Result<Report> report = parse_and_act(argc, argv);
  if (!report.ok()) {
    complain(report.status());
    report = Report{Json{{"error", message_of(report.status())}}, "", exit_for(report.status())};
  }
  const std::string output = report->json && wants_json_ ? to_text(*report->json) : report->text;
  if (std::fputs(output.c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
    if (report->exit == Exit::kDone) report->exit = Exit::kFailed;
    complain(os_error("cannot write to standard output"));
  }
  return static_cast<int>(report->exit);
}

CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& summary) {
  CLI::App& group = *parent.add_subcommand(name, summary)->require_subcommand(1)->footer("");
  return *group.footer([&group] {
    std::string examples = kExamples;
    for (const CLI::App* const command : group.get_subcommands({})) {
      const std::vector<std::string> lines = absl::StrSplit(command->get_footer(), '\n');
      if (lines.size() > 1) examples += "\n" + lines[1];
    }
    return examples;
  });
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& examples) {
  const std::string indented = absl::StrReplaceAll("\n" + examples, {{"\n", "\n  "}});
  return *parent.add_subcommand(name, summary)
              ->footer(examples.empty() ? "" : kExamples + indented);
}

void add_help_command(Program& program) {
  CLI::App& command = add_command(program.root(), "help", "Explain a command, as its --help does",
                                  "caravan help drain\ncaravan help vm create");
  Words& words = program.on<Words>(
      command, [&](const Words& given) { return help_on(program.root(), given); });
  command.add_option("command", words, "The command's words");
}

void add_all_commands(Program& program) {
  add_cluster_commands(program);
  add_certs_commands(program);
  add_token_commands(program);
  add_join_command(program);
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
}

void record(const Client& client, const Deed& deed) {
  if (const Status recorded = client.record({deed}); !recorded.ok())
    warn("`caravan events` may not show this: " + message_of(recorded));
}

void on_interrupt(void (*handler)(int)) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal, handler) == SIG_IGN) std::signal(signal, SIG_IGN);  // As under nohup.
  }
}

void tell(const std::string& text) { std::fputs(text.c_str(), stderr); }

bool agrees_to(const std::string& question) {
  tell(question + " [y/N] ");
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  return answer == "y" || answer == "yes";
}

void warn(const std::string& warning) { tell(fmt::format("caravan: warning: {}\n", warning)); }

}  // namespace caravan

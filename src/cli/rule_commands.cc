// caravan rule, and caravan vm label.

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "cli/command.h"
#include "cli/flags.h"
#include "cli/views/table.h"
#include "control/placement/rule_store.h"

namespace caravan {
namespace {

using Rules = std::vector<api::Rule>;

struct RuleFlags {
  std::string name;
  Labels apart;
  Labels stay;
};

struct LabelFlags {
  std::vector<std::string> vms;
  LabelChange change;
};

Result<Rules> sound_rules(const Client& client) {
  ASSIGN_OR_RETURN(RuleList list, describe_rules(client));
  for (const auto& [name, damage] : list.damaged) warn(message_of(damage));
  return std::move(list.rules);
}

std::string format_rules(const Rules& rules) {
  std::vector<Row> rows = {{"NAME", "KIND", "SELECTOR", "VMS", "BROKEN ON"}};
  for (const api::Rule& rule : rules) {
    rows.push_back({rule.name(), enum_name(rule.kind()),
                    format_labels({rule.selector().begin(), rule.selector().end()}),
                    std::to_string(rule.vms_size()), absl::StrJoin(rule.broken_on(), " ")});
  }
  return format_table(rows);
}

void warn_if_broken(const api::Rule& rule) {
  if (rule.broken_on().empty()) return;
  tell(
      fmt::format("caravan: VMs that rule {} keeps apart are together on {}, and a rule moves "
                  "nothing; part them with `caravan migrate`\n",
                  rule.name(), absl::StrJoin(rule.broken_on(), ", ")));
}

Result<Report> create(const Client& client, const RuleFlags& flags) {
  if (flags.apart.empty() == flags.stay.empty())
    return invalid("a rule needs either --apart or --stay, with the label of its VMs");
  api::Rule rule;
  rule.set_name(flags.name);
  rule.set_kind(flags.stay.empty() ? api::Rule::APART : api::Rule::STAY);
  const Labels& selector = flags.stay.empty() ? flags.apart : flags.stay;
  rule.mutable_selector()->insert(selector.begin(), selector.end());
  RETURN_IF_ERROR(add_rule(client.store(), rule));
  record(client, {"create-rule", fmt::format("rule {}: {} {}", rule.name(), format_labels(selector),
                                             enum_name(rule.kind()))});
  RETURN_IF_ERROR(put_in_force(client.store()));
  ASSIGN_OR_RETURN(const Rules rules, sound_rules(client));
  if (const auto made = std::ranges::find(rules, flags.name, &api::Rule::name); made != rules.end())
    rule = *made;
  warn_if_broken(rule);
  return Report{as_json(rule), format_rules({rule})};
}

Result<Report> list(const Client& client) {
  ASSIGN_OR_RETURN(const Rules rules, sound_rules(client));
  return Report{as_json(rules), format_rules(rules)};
}

Result<Report> remove(const Client& client, const std::string& name) {
  RETURN_IF_ERROR(delete_rule(client.store(), name));
  record(client, {"delete-rule", "rule " + name});
  return Report{Json{{"deleted", name}}, fmt::format("Deleted rule {}.\n", name)};
}

// If one VM fails, the labels of those before it are still recorded, and put in force. One that is
// deleted meanwhile has only lost its labels early.
Status relabel(const Client& client, const std::vector<records::Vm>& vms,
               const LabelChange& change) {
  std::vector<std::string> done;
  Status outcome;
  for (const records::Vm& vm : vms) {
    outcome = change_labels(client.store(), vm, change);
    if (absl::IsNotFound(outcome) && vms.size() > 1) {
      warn(message_of(std::exchange(outcome, ok())));
      continue;
    }
    if (!outcome.ok()) break;
    done.push_back(vm.name());
  }
  if (done.empty())
    return outcome.ok() ? error(Code::kNotFound, "all these VMs have been deleted") : outcome;
  std::string what = fmt::format("VMs {}:", absl::StrJoin(done, ","));
  if (!change.set.empty()) what += " " + format_labels(change.set);
  if (!change.removed.empty()) what += " without " + absl::StrJoin(change.removed, ",");
  record(client, {"label", what});
  const Status in_force = put_in_force(client.store());
  if (outcome.ok()) return in_force;
  return error(Code::kAborted, "the labels of {} are changed, but then: {}",
               absl::StrJoin(done, ", "), message_of(outcome));
}

Result<Report> label(const Client& client, const LabelFlags& flags) {
  if (flags.change.set.empty() && flags.change.removed.empty())
    return invalid("give a label to set, as in role=db, or --remove KEY");
  if (flags.vms.empty()) return invalid("name a VM, as in `caravan vm label db-0 role=db`");
  for (const std::string& key : flags.change.removed) {
    if (flags.change.set.contains(key)) return invalid("{} is both set and removed", key);
  }
  std::vector<records::Vm> vms;
  for (const std::string& name : flags.vms) {
    ASSIGN_OR_RETURN(vms.emplace_back(), client.registry().vm(name));
  }
  RETURN_IF_ERROR(relabel(client, vms, flags.change));

  ASSIGN_OR_RETURN(const Rules rules, sound_rules(client));
  for (const api::Rule& rule : rules) {
    if (std::ranges::find_first_of(rule.vms(), flags.vms) != rule.vms().end()) warn_if_broken(rule);
  }
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), vms));
  std::vector<Row> rows = {{"NAME", "LABELS"}};
  for (const auto& [name, own] : labels) rows.push_back({name, format_labels(own)});
  return Report{Json(labels), format_table(rows)};
}

void add_label(Program& program, CLI::App& group) {
  CLI::App& command = add_command(group, "label", "Set or remove labels, which rules select VMs by",
                                  "caravan vm label db-0 db-1 role=db\n"
                                  "caravan vm label db-0 --remove role");
  LabelFlags& flags = program.on<LabelFlags>(command, label);
  // A name cannot hold a '='.
  const auto sort_out = [&flags](const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      if (word.find('=') != std::string::npos) {
        reject_unless_ok("label", parse_labels(word, flags.change.set));
      } else {
        reject_unless_ok("vm", check_name("VM", word));
        flags.vms.push_back(word);
      }
    }
  };
  command.add_option_function<std::vector<std::string>>("vm", sort_out, "VMs, and then labels")
      ->type_name("NAME... KEY=VALUE")
      ->required();
  command.add_option("--remove", flags.change.removed, "Take this label off")
      ->type_name("KEY")
      ->delimiter(',')
      ->transform([](const std::string& key) {
        reject_unless_ok("label", check_label_key(key));
        return std::string(absl::StripAsciiWhitespace(key));
      })
      ->allow_extra_args(false);
}

}  // namespace

void add_rule_commands(Program& program) {
  add_label(program, *program.root().get_subcommand("vm"));

  CLI::App& group = add_group(program.root(), "rule", "Keep VMs apart, or where they are");
  CLI::App& creation = add_command(group, "create", "Make a rule that drains and rolls keep",
                                   "caravan rule create databases --apart role=db\n"
                                   "caravan rule create dongle --stay licence=usb");
  RuleFlags& flags = program.on<RuleFlags>(creation, create);
  add_name(creation, "name", "rule", flags.name, "The new rule")->required();
  add_labels(creation, "--apart", flags.apart, "No two VMs with this label come to share a host");
  add_labels(creation, "--stay", flags.stay, "VMs with this label do not move");
  program.on(
      add_command(group, "list", "List the rules, and where they are broken", "caravan rule list"),
      list);
  CLI::App& deletion =
      add_command(group, "delete", "Delete a rule", "caravan rule delete databases");
  add_name(deletion, "name", "rule", program.on<std::string>(deletion, remove), "")->required();
}

}  // namespace caravan

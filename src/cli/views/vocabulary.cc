#include "cli/views/vocabulary.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "control/placement/rule_store.h"
#include "control/roll/roll_store.h"

namespace caravan {
namespace {

Result<Words> names_of(const std::string& kind, const Program& program) {
  ASSIGN_OR_RETURN(const Client client, program.connect());
  Words names;
  if (kind == "host") {
    ASSIGN_OR_RETURN(const auto hosts, client.registry().hosts());
    for (const HostEntry& host : hosts) names.push_back(host.record.name());
  } else if (kind == "VM") {
    ASSIGN_OR_RETURN(const auto vms, client.registry().vms());
    for (const records::Vm& vm : vms) names.push_back(vm.name());
  } else if (kind == "template") {
    return client.registry().template_names();
  } else if (kind == "roll") {
    ASSIGN_OR_RETURN(const Rolls heads, read_roll_heads(client.store()));
    for (const api::Roll& head : heads) names.push_back(head.id());
  } else if (kind == "rule") {
    ASSIGN_OR_RETURN(const RuleList list, list_rules(client.store()));
    for (const api::Rule& rule : list.rules) names.push_back(rule.name());
    for (const auto& [name, damage] : list.damaged) names.push_back(name);
  } else if (kind == "migration") {
    ASSIGN_OR_RETURN(const auto migrations, client.registry().migrations());
    for (const MigrationEntry& each : migrations) names.push_back(each.record.status().id());
  }
  return names;
}

// How many letters must be added, dropped, changed or swapped with their neighbour.
size_t slips_between(const std::string& a, const std::string& b) {
  std::vector slips(a.size() + 1, std::vector<size_t>(b.size() + 1));
  for (size_t i = 0; i <= a.size(); ++i) {
    for (size_t j = 0; j <= b.size(); ++j) {
      size_t& least = slips[i][j] = std::max(i, j);
      if (i == 0 || j == 0) continue;
      least = std::min({slips[i - 1][j] + 1, slips[i][j - 1] + 1,
                        slips[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1)});
      if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1])
        least = std::min(least, slips[i - 2][j - 2] + 1);
    }
  }
  return slips.back().back();
}

}  // namespace

CLI::App& chosen_command(CLI::App& root) {
  for (CLI::App* const each : root.get_subcommands()) {
    if (!each->get_name().empty()) return chosen_command(*each);
  }
  return root;
}

Words subcommands_of(const CLI::App& command) {
  Words names;
  for (const CLI::App* const each : command.get_subcommands({})) {
    if (!each->get_name().empty() && !each->get_group().empty()) names.push_back(each->get_name());
  }
  return names;
}

std::vector<CLI::Option*> options_of(CLI::App& command) {
  // A group of options is a command with no name.
  std::vector<CLI::App*> owners =
      command.get_subcommands([](CLI::App* each) { return each->get_name().empty(); });
  for (CLI::App* owner = &command; owner != nullptr; owner = owner->get_parent())
    owners.push_back(owner);
  std::vector<CLI::Option*> all;
  for (CLI::App* const owner : owners)
    std::ranges::copy(owner->get_options(), std::back_inserter(all));
  return all;
}

Words flags_of(CLI::App& command) {
  Words names;
  for (const CLI::Option* const option : options_of(command)) {
    for (const std::string& name : option->get_lnames()) names.push_back("--" + name);
  }
  return names;
}

Words values_of(CLI::Option& option, const Program& program) {
  // Choices show in the type, as in "TEXT:{group,each}".
  const Words type = absl::StrSplit(option.get_type_name(), absl::ByAnyChar("{,}"));
  if (option.get_type_name().ends_with('}')) return {type.begin() + 1, type.end() - 1};
  if (type.front() != "NAME") return {};
  try {
    return names_of(option.get_validator(0)->get_name(), program).value_or(Words());
  } catch (const CLI::OptionNotFound&) {
    return {};
  }
}

std::string suggestion_for(const std::string& word, const Words& known) {
  constexpr size_t kMostSuggested = 3;
  const size_t letters = word.size() - std::min(word.find_first_not_of('-'), word.size());
  const size_t most_slips = letters > 5 ? 2 : letters > 1 ? 1 : 0;
  std::map<size_t, std::set<std::string>> by_slips;
  for (const std::string& each : known) {
    const bool cut_short = letters > 2 && each.starts_with(word);
    const size_t slips = slips_between(absl::AsciiStrToLower(word), absl::AsciiStrToLower(each));
    if (slips <= most_slips || cut_short) by_slips[std::min(slips, most_slips + 1)].insert(each);
  }
  if (by_slips.empty() || std::ranges::count(known, word) > 0) return "";
  const std::set<std::string>& nearest = by_slips.begin()->second;
  if (nearest.size() > kMostSuggested) return "";
  return fmt::format("did you mean '{}'?", absl::StrJoin(nearest, "' or '"));
}

}  // namespace caravan

#include "registry/records/rules.h"

#include <algorithm>

#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {

Result<std::string> read_edition(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot found,
                   store.read({KeyRange::only(keys::proviso(kEditionProviso))}));
  return found.value_of(keys::proviso(kEditionProviso));
}

Status validate_rule(const api::Rule& rule, const std::string& key) {
  if (key != keys::rule(rule.name())) return invalid("it is the record of '{}'", rule.name());
  return check_name("rule", rule.name());
}

bool selects(const api::Rule& rule, const Labels& labels) {
  return !labels.empty() && has_labels(labels, {rule.selector().begin(), rule.selector().end()});
}

Result<RuleList> list_rules(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store.read({KeyRange::under(keys::rule())}));
  RuleList list;
  for (const std::string& name : names_under(snapshot, keys::rule())) {
    Result<api::Rule> rule = decode<api::Rule>(snapshot, keys::rule(name), validate_rule);
    if (rule.ok()) {
      list.rules.push_back(*std::move(rule));
    } else {
      list.damaged[name] = error(Code::kDataLoss,
                                 "{}; no VM moves until that rule is deleted, so run `caravan rule "
                                 "delete {}`, and create it again",
                                 message_of(rule.status()), name);
    }
  }
  return list;
}

Result<std::vector<api::Rule>> read_rules(Store& store) {
  ASSIGN_OR_RETURN(RuleList list, list_rules(store));
  if (!list.damaged.empty()) return list.damaged.begin()->second;
  return std::move(list.rules);
}

Result<std::vector<std::string>> find_bound(Store& store, std::span<const records::Vm> vms) {
  ASSIGN_OR_RETURN(const std::vector<api::Rule> rules, read_rules(store));
  std::vector<std::string> bound;
  if (rules.empty() || vms.empty()) return bound;
  ASSIGN_OR_RETURN(const auto labels, read_labels(store, vms));
  for (const auto& each : labels) {
    if (std::ranges::any_of(rules,
                            [&](const api::Rule& rule) { return selects(rule, each.second); }))
      bound.push_back(each.first);
  }
  return bound;
}

}  // namespace caravan

#include "plan/rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "registry/records/rules.h"

namespace caravan {

Bindings bindings_of(const std::string& vm, const std::map<std::string, std::string>& labels,
                     const std::vector<api::Rule>& rules) {
  Bindings bindings;
  for (const api::Rule& rule : rules) {
    if (selects(rule, labels)) bindings.push_back({vm, rule.name(), rule.kind()});
  }
  return bindings;
}

std::string why_held(const Bindings& group) {
  const auto held = std::ranges::find(group, api::Rule::STAY, &Binding::kind);
  if (held == group.end()) return "";
  return fmt::format("rule {} keeps {} where it is", held->rule, held->vm);
}

void RuleMap::add(const std::string& host, const Bindings& bindings) {
  for (const Binding& binding : bindings) by_host_[host].push_back(binding);
}

void RuleMap::move_all(const std::string& from, const std::string& to) {
  add(to, std::exchange(by_host_[from], {}));
}

void RuleMap::move(const std::set<std::string>& vms, const std::string& from,
                   const std::string& to) {
  if (vms.empty() || on(from).empty()) return;
  for (const Binding& binding : std::exchange(by_host_[from], {}))
    by_host_[vms.contains(binding.vm) ? to : from].push_back(binding);
}

const Bindings& RuleMap::on(const std::string& host) const {
  static const Bindings kNone;
  const auto found = by_host_.find(host);
  return found != by_host_.end() ? found->second : kNone;
}

std::string RuleMap::why_barred(const Bindings& group, const std::string& host) const {
  for (const Binding& mover : group) {
    if (mover.kind != api::Rule::APART) continue;
    for (const Binding& resident : on(host)) {
      if (resident.rule != mover.rule || resident.vm == mover.vm) continue;
      return fmt::format("rule {} keeps {} apart from {} on {}", mover.rule, mover.vm, resident.vm,
                         host);
    }
  }
  return "";
}

api::Rule RuleMap::describe(api::Rule rule) const {
  for (const auto& [host, bindings] : by_host_) {
    const int elsewhere = rule.vms_size();
    for (const Binding& binding : bindings) {
      if (binding.rule == rule.name()) rule.add_vms(binding.vm);
    }
    if (rule.kind() == api::Rule::APART && rule.vms_size() > elsewhere + 1)
      rule.add_broken_on(host);
  }
  std::sort(rule.mutable_vms()->begin(), rule.mutable_vms()->end());
  return rule;
}

}  // namespace caravan

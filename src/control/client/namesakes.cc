#include "control/client/namesakes.h"

#include <algorithm>

#include "control/client/sightings.h"
#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {

using Names = AgentClient::Names;

namespace {

bool may_exist(const Client& client, const records::Vm& vm) {
  const Result<AgentClient> agent = client.agent(vm.host());
  const Result<AgentClient::Vms> found = agent.ok() ? agent->list_vms({vm.name()}) : agent.status();
  return !found.ok() || !found->empty();
}

}  // namespace

bool is_namesake(const records::Vm& copy, const records::Vm& record) {
  return copy.uid() != record.uid() && copy.host() != record.host();
}

std::string Namesake::describe() const {
  return fmt::format(
      "two VMs are named {0}, on {1} and on {2}; delete one with `caravan vm delete {0} --host "
      "HOST`",
      vm.name(), recorded.host(), vm.host());
}

// A finding does not say whether its copy runs, so its host is asked.
Result<std::vector<Namesake>> find_namesakes(const Client& client, const Names& names) {
  ASSIGN_OR_RETURN(const Snapshot found, client.store().read({KeyRange::under(keys::findings())}));
  std::vector<records::Vm> disputed;
  for (const std::string& name : names_under(found, keys::findings())) {
    if (!names.empty() && std::ranges::count(names, name) == 0) continue;
    ASSIGN_OR_RETURN(const std::optional<records::Vm> record, client.registry().record_of(name));
    if (record) disputed.push_back(*record);
  }
  ASSIGN_OR_RETURN(Findings findings, read_findings(client.store(), disputed));
  std::vector<Namesake> namesakes;
  NamesByHost asked;
  for (const records::Vm& record : disputed) {
    for (const auto& [host, finding] : findings[record.name()]) {
      if (!finding.has_copy() || !is_namesake(finding.copy(), record)) continue;
      namesakes.push_back({.uid = finding.copy().uid(), .recorded = record});
      namesakes.back().vm.set_host(host);
      asked[host].push_back(record.name());
    }
  }
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, asked, &AgentClient::list_vms));
  for (Namesake& each : namesakes) {
    const std::string host = each.vm.host();
    for (const api::Vm& vm : answers.at(host).value_or(AgentClient::Vms())) {
      if (vm.name() == each.recorded.name() && vm.state() != api::Vm::UNKNOWN) each.vm = vm;
    }
    if (!answers.at(host).ok() && may_exist(client, each.recorded)) {
      each.vm.set_name(each.recorded.name());
      each.vm.set_state(api::Vm::UNKNOWN);
    }
    each.vm.set_host(host);
  }
  std::erase_if(namesakes, [](const Namesake& each) { return each.vm.name().empty(); });
  return namesakes;
}

// The one on record comes last, so a script that keeps one VM for each name keeps the one that
// commands reach.
Result<std::vector<api::Vm>> with_namesakes(const Client& client, std::vector<api::Vm> listing,
                                            const VmFilter& filter) {
  ASSIGN_OR_RETURN(const std::vector<Namesake> namesakes, find_namesakes(client));
  for (const Namesake& each : namesakes) {
    const auto named = std::ranges::equal_range(listing, each.vm.name(), {}, &api::Vm::name);
    for (api::Vm& vm : named) {
      if (vm.note().empty()) vm.set_note(each.describe());
    }
    if (!filter.labels.empty() || (!filter.host.empty() && filter.host != each.vm.host())) continue;
    if (!filter.selector.empty()) {
      ASSIGN_OR_RETURN(const api::Host host, show_host(client, each.vm.host()));
      if (!matches(host, filter.selector)) continue;
    }
    listing.insert(named.begin(), each.vm)->set_note(each.describe());
  }
  if (filter.limit > 0 && listing.size() > filter.limit) listing.resize(filter.limit);
  return listing;
}

Result<Names> delete_meant_vms(const Client& client, const Names& names, bool force,
                               const std::string& host) {
  ASSIGN_OR_RETURN(const std::vector<Namesake> namesakes, find_namesakes(client, names));
  if (host.empty()) {
    if (namesakes.empty()) return delete_vms(client, names, force);
    return error(Code::kFailedPrecondition, "{}", namesakes.front().describe());
  }
  for (const Namesake& each : namesakes) {
    if (each.vm.host() != host) continue;
    if (names.size() > 1)
      return invalid("two VMs are named {}, so delete it alone", each.vm.name());
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
    RETURN_IF_ERROR(agent.delete_vms({{each.vm.name(), each.uid}}));
    return Names();
  }
  AgentClient::Uids meant;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const records::Vm record, client.registry().vm(name));
    if (record.host() != host)
      return error(Code::kNotFound, "VM {} is on host {}, and not on {}", name, record.host(),
                   host);
    meant[name] = record.uid();
  }
  return delete_vms(client, names, force, meant);
}

}  // namespace caravan

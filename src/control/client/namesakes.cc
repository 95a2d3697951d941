#include "control/client/namesakes.h"

#include <algorithm>

#include "control/client/sightings.h"
#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/marks.h"

namespace caravan {

using Names = AgentClient::Names;

namespace {

bool may_exist(const Client& client, const records::Vm& vm) {
  const Result<AgentClient> agent = client.agent(vm.host());
  const Result<AgentClient::Vms> found = agent.ok() ? agent->list_vms({vm.name()}) : agent.status();
  return !found.ok() || !found->empty();
}

// As far as a VM without a record can, which has no labels.
Result<bool> passes(const Client& client, const api::Vm& vm, const VmFilter& filter) {
  if (!filter.labels.empty() || (!filter.host.empty() && filter.host != vm.host())) return false;
  if (filter.selector.empty()) return true;
  ASSIGN_OR_RETURN(const HostEntry host, client.registry().host(vm.host()));
  return matches(as_published(host), filter.selector);
}

// The names under which some host has a finding, of `names` if there are any.
Result<std::vector<records::Vm>> names_in_findings(const Client& client, const Names& names) {
  ASSIGN_OR_RETURN(const Snapshot found, client.store().read({KeyRange::under(keys::findings())}));
  std::vector<records::Vm> named;
  for (const std::string& name : names_under(found, keys::findings())) {
    if (names.empty() || std::ranges::count(names, name) > 0) named.emplace_back().set_name(name);
  }
  return named;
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
  ASSIGN_OR_RETURN(const std::vector<records::Vm> named, names_in_findings(client, names));
  std::vector<records::Vm> disputed;
  for (const records::Vm& vm : named) {
    ASSIGN_OR_RETURN(const auto record, client.registry().record_of(vm.name()));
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

Result<std::vector<api::Vm>> find_unrecorded(const Client& client, const Names& names) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> named, names_in_findings(client, names));
  ASSIGN_OR_RETURN(const std::vector<records::Vm> copies, unrecorded_copies(client.store(), named));
  NamesByHost asked;
  for (const records::Vm& copy : copies) asked[copy.host()].push_back(copy.name());
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, asked, &AgentClient::list_vms));
  std::vector<api::Vm> vms;
  for (const records::Vm& copy : copies) {
    if (const Result<AgentClient::Vms>& answer = answers.at(copy.host()); answer.ok()) {
      const auto found = std::ranges::find(*answer, copy.name(), &api::Vm::name);
      // One that runs has a record at its host's next report, and no order reaches it sooner.
      if (found == answer->end() || found->state() != api::Vm::UNKNOWN) continue;
    }
    api::Vm& vm = vms.emplace_back();
    vm.set_name(copy.name());
    vm.set_host(copy.host());
    vm.set_pages(copy.pages());
    vm.set_template_(copy.template_name());
    vm.set_state(api::Vm::UNKNOWN);
    vm.set_note(describe_unrecorded(copy));
  }
  return vms;
}

// The one on record comes last, so a script that keeps one VM for each name keeps the one that
// commands reach.
Result<std::vector<api::Vm>> with_unrecorded(const Client& client, std::vector<api::Vm> listing,
                                             const VmFilter& filter) {
  ASSIGN_OR_RETURN(const std::vector<Namesake> namesakes, find_namesakes(client));
  for (const Namesake& each : namesakes) {
    const auto named = std::ranges::equal_range(listing, each.vm.name(), {}, &api::Vm::name);
    for (api::Vm& vm : named) {
      if (vm.note().empty()) vm.set_note(each.describe());
    }
    ASSIGN_OR_RETURN(const bool wanted, passes(client, each.vm, filter));
    if (wanted) listing.insert(named.begin(), each.vm)->set_note(each.describe());
  }
  ASSIGN_OR_RETURN(const std::vector<api::Vm> unrecorded, find_unrecorded(client));
  for (const api::Vm& vm : unrecorded) {
    ASSIGN_OR_RETURN(const bool wanted, passes(client, vm, filter));
    if (!wanted) continue;
    const auto named = std::ranges::equal_range(listing, vm.name(), {}, &api::Vm::name);
    if (named.empty()) {
      listing.insert(named.begin(), vm);
    } else if (named.front().state() == api::Vm::UNKNOWN) {
      named.front().mutable_note()->append(fmt::format("; {} has one too", vm.host()));
    }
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

#include "control/fleet/remains.h"

#include <algorithm>
#include <set>
#include <thread>

#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/client/templates.h"
#include "control/client/vms.h"

namespace caravan {
namespace {

using api::Migration;
using Templates = std::vector<api::Template>;

// A migration is opened before its destination looks at its own cordon, so one that is not open by
// now will be refused. One that is open may be about to be, and is given the time.
Result<std::vector<std::string>> inbound_migrations(const Client& client, const std::string& host) {
  constexpr Duration kRefusalTime = 3s;
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
    std::vector<std::string> ids;
    for (const MigrationEntry& entry : open) {
      const Migration& status = entry.record.status();
      // A source that is silent may only be standing still.
      if (status.destination() == host && !entry.outcome && !is_round(status.id()))
        ids.push_back(status.id());
    }
    if (ids.empty() || Clock::now() - began > kRefusalTime) return ids;
  }
}

// In place of its agent's word: the VMs that it owns, and those that it may have copies of. It can
// have heard that VMs have `moved` before etcd has.
Result<std::vector<std::string>> recorded_vms(const Client& client, const std::string& host,
                                              const std::vector<std::string>& moved) {
  ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
  ASSIGN_OR_RETURN(const std::vector<records::Vm> owned, client.registry().vms_on(host));
  std::set<std::string> names;
  for (const records::Vm& vm : owned) names.insert(vm.name());
  for (const MigrationEntry& entry : open) {
    if (entry.record.status().source() != host) continue;
    for (const std::string& vm : entry.account.unconfirmed) {
      if (std::ranges::count(moved, vm) == 0) names.insert(vm);
    }
    names.insert(entry.account.left_out.begin(), entry.account.left_out.end());
  }
  return std::vector(names.begin(), names.end());
}

// Whether an agent has yet to act on a commit of some of its VMs.
bool lags_a_commit(const Client& client, const AgentClient::Vms& held) {
  std::set<std::string> ids;
  for (const api::Vm& vm : held) {
    if (!vm.migration().empty()) ids.insert(vm.migration());
  }
  return std::ranges::any_of(ids, [&](const std::string& id) {
    const Result<MigrationEntry> entry = client.registry().migration(id);
    return entry.ok() && entry->outcome == Outcome::kCommit;
  });
}

// Whatever is on its way in is looked for first, so that it cannot arrive between the two looks.
// It gives nothing while the agent has copies that it is about to free, or else to take back.
// What etcd says of a destination may be seconds old, and a silent source may still have copies.
Status check_arrivals(const Client& client, std::vector<std::string> moved) {
  std::erase_if(moved, [&](const std::string& vm) {
    return absl::IsNotFound(client.registry().vm(vm).status());  // It has been deleted.
  });
  if (moved.empty()) return ok();
  ASSIGN_OR_RETURN(const std::vector<api::Vm> vms, show_vms(client, moved));
  for (const api::Vm& vm : vms) {
    if (vm.state() != api::Vm::LOST && vm.state() != api::Vm::UNKNOWN) continue;
    return error(Code::kUnavailable, "it does not answer, and {} is not known to run on {}",
                 vm.name(), vm.host());
  }
  return ok();
}

// A silent agent cannot read its files. One counts if it was `read` during the drain, and the agent
// has not published that it is bad. For any other template, another host must vouch.
Status add_unread_templates(const Client& client, const std::string& source, const Templates& read,
                            Remains& remains) {
  ASSIGN_OR_RETURN(const HostEntry host, client.registry().host(source));
  ASSIGN_OR_RETURN(const auto recorded, client.registry().templates_held_by(source));
  Templates said = read;
  said.insert(said.end(), host.figures.templates().begin(), host.figures.templates().end());
  std::vector<std::string> unread;
  for (const std::string& name : recorded) {
    const bool unsaved = std::ranges::any_of(said, [&](const api::Template& copy) {
      return copy.name() == name && copy.held() && !copy.on_disk();
    });
    const bool sound = !unsaved && std::ranges::any_of(read, [&](const api::Template& copy) {
      return copy.name() == name && copy.on_disk();
    });
    if (sound || is_kept(client, name, source).value_or(false)) continue;
    (unsaved ? remains.templates : unread).push_back(name);
  }
  if (unread.empty() || !remains.templates.empty()) return ok();
  return error(Code::kUnavailable,
               "it does not answer, its file of template {} has not been read, and no other host "
               "vouches for one",
               unread.front());
}

// A VM is not lost while another host may have it, from a migration that etcd has forgotten.
void tell_unknown_from_lost(const Client& client, Remains& remains) {
  std::vector<std::string>& lost = remains.lost_vms;
  if (lost.empty()) return;
  for (const api::Vm& vm : show_vms(client, lost).value_or(std::vector<api::Vm>())) {
    if (vm.state() != api::Vm::UNKNOWN || !vm.migration().empty()) continue;
    std::erase(lost, vm.name());
    remains.unknown_vms.push_back(vm.name());
  }
}

Result<std::optional<Remains>> look_once(const Client& client, const std::string& source,
                                         const AgentClient& agent,
                                         const std::vector<std::string>& moved,
                                         const Templates& read) {
  const Result<std::vector<std::string>> inbound = inbound_migrations(client, source);
  Remains remains{.migrations = inbound.value_or(std::vector<std::string>())};
  const Result<std::vector<std::string>> recorded =
      inbound.ok() ? recorded_vms(client, source, moved) : inbound.status();
  if (!inbound.ok()) {
    // The agent knows of those that have reached it, and the others will find the cordon.
    ASSIGN_OR_RETURN(const api::HostCheck check, agent.check_host());
    remains.migrations.assign(check.inbound_migrations().begin(), check.inbound_migrations().end());
  }
  const Result<AgentClient::Vms> held = agent.list_vms({});
  if (held.ok() && inbound.ok() && lags_a_commit(client, *held)) return std::nullopt;
  const Result<api::Host> host = held.ok() ? agent.get_host() : held.status();
  if (!host.ok()) {
    ASSIGN_OR_RETURN(remains.vms, recorded);
    RETURN_IF_ERROR(check_arrivals(client, moved));
    RETURN_IF_ERROR(add_unread_templates(client, source, read, remains));
    return remains;
  }
  for (const api::Vm& vm : *held) remains.vms.push_back(vm.name());
  // An agent counts a VM that is being made, but does not list it.
  if (host->vms() + host->vms_arriving() > remains.vms.size())
    remains.vms.emplace_back("a VM being created");
  for (const std::string& vm : recorded.value_or(std::vector<std::string>())) {
    if (std::ranges::count(remains.vms, vm) == 0) remains.lost_vms.push_back(vm);
  }
  tell_unknown_from_lost(client, remains);
  if (const auto lost = lost_in_a_reboot(client, agent); lost.ok()) {
    remains.templates = *lost;
  } else {  // It has died just now, or its disk hangs, so its last word counts too.
    for (const api::Template& copy : host->templates()) {
      if (copy.held() && !copy.on_disk() &&
          !is_kept(client, copy.name(), source, copy.digest()).value_or(false))
        remains.templates.push_back(copy.name());
    }
    if (remains.templates.empty())
      RETURN_IF_ERROR(add_unread_templates(client, source, read, remains));
  }
  return remains;
}

}  // namespace

Result<Remains> look_for_remains(const Client& client, const std::string& source,
                                 const AgentClient& agent, const std::vector<std::string>& moved,
                                 const Templates& read) {
  constexpr Duration kCatchUpTime = 5s;
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(const std::optional<Remains> remains,
                     look_once(client, source, agent, moved, read));
    if (remains) return *remains;
    if (Clock::now() - began > kCatchUpTime)
      return error(Code::kUnavailable, "it has yet to free its copies of VMs that have moved");
  }
}

}  // namespace caravan

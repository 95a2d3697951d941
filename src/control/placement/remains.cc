#include "control/placement/remains.h"

#include <algorithm>
#include <set>
#include <thread>

#include "control/client/migrations.h"
#include "control/client/sightings.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

using api::Migration;
using Entries = std::vector<MigrationEntry>;

std::vector<std::string> bound_for(const std::string& host, const Entries& open) {
  std::vector<std::string> ids;
  for (const MigrationEntry& entry : open) {
    const Migration& status = entry.record.status();
    // A source that is silent may only be standing still.
    if (status.destination() == host && !entry.outcome && !is_round(status.id()))
      ids.push_back(status.id());
  }
  return ids;
}

// A migration is opened before its destination looks at its own cordon, so one that is not open by
// now will be refused. One that is open may be about to be, and is given the time.
Result<Entries> open_after_refusals(const Client& client, const std::string& host) {
  constexpr Duration kRefusalTime = 3s;
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(Entries open, client.registry().open_migrations_of(host));
    if (bound_for(host, open).empty() || Clock::now() - began > kRefusalTime) return open;
  }
}

// The VMs that it owns, and those that it may have copies of. It can have heard that VMs have
// `moved` before etcd has.
Result<std::vector<std::string>> recorded_vms(const Client& client, const std::string& host,
                                              const Entries& open,
                                              const std::vector<std::string>& moved) {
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

// For VMs that the registry gave the host, and that it lacks. They may have moved or been deleted
// since. A disk may be on the host all the same, in a state folder that is not mounted.
void account_for(const Client& client, const std::string& host,
                 const std::vector<std::string>& absent, Remains& remains) {
  const Result<std::vector<Sighting>> sightings = look_for_names(client, absent);
  if (!sightings.ok()) {
    remains.unknown_vms = absent;
    return;
  }
  for (const Sighting& each : *sightings) {
    if (each.vm.state() == api::Vm::LOST) remains.lost_vms.push_back(each.vm.name());
    if (each.vm.state() != api::Vm::UNKNOWN) continue;
    const bool may_be_here = each.record.has_disk() && each.record.host() == host;
    (may_be_here ? remains.vms : remains.unknown_vms).push_back(each.vm.name());
    remains.empty &= !may_be_here;
  }
}

// The registry can only add to what the agent says, so it need not answer.
Result<Remains> look_once(const Client& client, const AgentClient& agent,
                          const std::vector<std::string>& moved, bool keeps_disk) {
  using Names = std::vector<std::string>;
  const Result<Entries> open = open_after_refusals(client, agent.host());
  const Result<Names> recorded =
      open.ok() ? recorded_vms(client, agent.host(), *open, moved) : Names();
  ASSIGN_OR_RETURN(const AgentClient::Vms held, agent.list_vms({}));
  if (open.ok() && lags_a_commit(client, held))
    return error(Code::kUnavailable, "it has yet to free its copies of VMs that have moved");
  ASSIGN_OR_RETURN(const api::Emptiness said, agent.check_empty(keeps_disk));

  Remains remains{.vms = {said.vms().begin(), said.vms().end()},
                  .migrations = open.ok() ? bound_for(agent.host(), *open) : Names(),
                  .templates = {said.unsaved_templates().begin(), said.unsaved_templates().end()},
                  .saved_vms = {said.saved_vms().begin(), said.saved_vms().end()}};
  remains.empty = said.empty() && remains.migrations.empty();
  for (const std::string& id : said.inbound_migrations()) {
    if (std::ranges::count(remains.migrations, id) == 0) remains.migrations.push_back(id);
  }
  Names absent = recorded.value_or(Names());
  std::erase_if(absent, [&](const auto& vm) {
    return std::ranges::count(remains.vms, vm) + std::ranges::count(remains.saved_vms, vm) > 0;
  });
  account_for(client, agent.host(), absent, remains);
  return remains;
}

}  // namespace

std::vector<KeyRange> with_keys_of_vms_at(const std::string& host, std::vector<KeyRange> ranges) {
  for (const std::string& prefix : {keys::open(host), keys::vm_on(host), keys::moving()})
    ranges.push_back(KeyRange::under(prefix));
  return ranges;
}

Result<std::vector<std::string>> migrations_bound_for(const Client& client,
                                                      const std::string& host) {
  ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
  return bound_for(host, open);
}

Result<Remains> look_for_remains(const Client& client, const AgentClient& agent,
                                 const std::vector<std::string>& moved, bool keeps_disk) {
  constexpr Duration kCatchUpTime = 5s;
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    Result<Remains> remains = look_once(client, agent, moved, keeps_disk);
    if (!absl::IsUnavailable(remains.status()) || Clock::now() - began > kCatchUpTime)
      return remains;
  }
}

}  // namespace caravan

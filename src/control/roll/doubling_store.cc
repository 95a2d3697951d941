#include "control/roll/doubling_store.h"

#include <algorithm>
#include <set>

#include "base/batches.h"
#include "control/client/hosts.h"
#include "control/client/sightings.h"
#include "control/client/vms.h"
#include "control/placement/remains.h"
#include "control/placement/rule_store.h"
#include "control/placement/site.h"
#include "plan/placement.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

using Records = std::vector<records::Vm>;
using Notes = std::map<std::string, api::Doubling>;  // By key, which is in order of time.

std::string key_of(const std::string& roll, int64_t unix_ms, const std::string& source) {
  return fmt::format("{}{:015}-{}", doublings_prefix(roll), unix_ms, source);
}

Status validate_note(const api::Doubling& note, const std::string&) {
  for (const api::Doubling::Group* const group : {&note.brought(), &note.found()}) {
    for (const auto& [vm, uid] : group->uids()) RETURN_IF_ERROR(check_name("VM", vm));
  }
  return ok();
}

void fill(api::Doubling::Group& group, const std::string& home, const Records& vms) {
  group.set_home(home);
  for (const records::Vm& vm : vms) (*group.mutable_uids())[vm.name()] = vm.uid();
}

// Nothing if there are not two groups.
std::optional<api::Doubling> note_of(const std::string& source, const Records& brought,
                                     const std::string& destination, Records found) {
  api::Doubling note;
  fill(*note.mutable_brought(), source, brought);
  std::erase_if(found,
                [&](const records::Vm& vm) { return note.brought().uids().contains(vm.name()); });
  if (brought.empty() || found.empty()) return std::nullopt;
  fill(*note.mutable_found(), destination, found);
  return note;
}

Status write_note(Store& store, const std::string& key, const api::Doubling& note) {
  return store
      .transact({{Condition::absent(KeyRange::only(key))}, {{key, note.SerializeAsString()}}})
      .status();
}

// A drain that commits each VM by itself can fail halfway. Those that it has moved are of one group
// with those that it has left behind.
Status drop_forerunners(Registry& registry, const Records& brought, Records& found) {
  constexpr size_t kRecent = 16;
  if (brought.empty()) return ok();
  ASSIGN_OR_RETURN(const auto recent,
                   registry.migrations({.host = brought.front().host(), .limit = kRecent}));
  using Place = std::tuple<std::string, uint64_t, uint64_t>;
  for (const MigrationEntry& entry : recent) {
    std::set<Place> before;
    for (const records::Vm& vm : entry.record.vms())
      before.emplace(vm.name(), vm.uid(), vm.epoch());
    const auto has_moved = [&](const records::Vm& vm, uint64_t times) {
      return before.contains({vm.name(), vm.uid(), vm.epoch() - times});
    };
    const auto went_with_it = [&](const records::Vm& vm) {
      return has_moved(vm, 1) &&
             (std::ranges::count(entry.account.confirmed, vm.name()) > 0 ||
              std::ranges::count(entry.record.status().committed_vms(), vm.name()) > 0);
    };
    if (std::ranges::any_of(brought, [&](const records::Vm& vm) { return has_moved(vm, 0); }))
      std::erase_if(found, went_with_it);
  }
  return ok();
}

// Release 0.1.0 named one group, and not by uid. So its VMs are those of these names that are at
// their site, and the other group is whatever shares a host with them, or is about to.
Result<std::optional<api::Doubling>> note_of_lodgers(Registry& registry, const Fleet& fleet,
                                                     const api::RollHost& origin) {
  Records lodgers;
  std::set<std::string> hosts;
  ASSIGN_OR_RETURN(const auto open, registry.open_migrations_of(origin.name()));
  for (const MigrationEntry& entry : open)
    hosts.insert({entry.record.status().source(), entry.record.status().destination()});
  for (const std::string& name : origin.lodgers()) {
    ASSIGN_OR_RETURN(const std::optional<records::Vm> vm, registry.record_of(name));
    if (!vm || !fleet.contains(vm->host()) || !fleet.contains(origin.name()) ||
        site_of(fleet.at(vm->host())) != site_of(fleet.at(origin.name())))
      continue;
    lodgers.push_back(*vm);
    hosts.insert(vm->host());
  }
  Records others;
  for (const std::string& host : hosts) {
    ASSIGN_OR_RETURN(const Records there, vms_on_or_bound_for(registry, host));
    others.insert(others.end(), there.begin(), there.end());
  }
  return note_of(origin.name(), lodgers, "another host", std::move(others));
}

Result<Notes> notes_of_lodgers(const Client& client, const api::Roll& roll) {
  Notes notes;
  if (std::ranges::none_of(roll.hosts(), &api::RollHost::has_lodgers)) return notes;
  ASSIGN_OR_RETURN(const Fleet fleet, read_fleet(client));
  for (const api::RollHost& host : roll.hosts()) {
    if (!host.has_lodgers()) continue;
    ASSIGN_OR_RETURN(const auto note, note_of_lodgers(client.registry(), fleet, host));
    if (note) notes[key_of(roll.id(), 0, host.name())] = *note;
  }
  return notes;
}

// One that is damaged is passed over. Its VMs then stay together, which harms none of them.
Result<Notes> read_notes(const Client& client, const api::Roll& roll) {
  ASSIGN_OR_RETURN(Notes notes, notes_of_lodgers(client, roll));
  ASSIGN_OR_RETURN(const Snapshot stored,
                   client.store().read({KeyRange::under(doublings_prefix(roll.id()))}));
  for (const auto& [key, entry] : stored.entries) {
    if (auto note = decode<api::Doubling>(key, entry.value, validate_note); note.ok())
      notes[key] = *std::move(note);
  }
  return notes;
}

using RecordsByName = std::map<std::string, records::Vm>;

Result<RecordsByName> locate_all(Registry& registry, const Notes& notes) {
  std::set<std::pair<std::string, uint64_t>> noted;
  for (const auto& [key, note] : notes) {
    for (const auto* const uids : {&note.brought().uids(), &note.found().uids()})
      noted.insert(uids->begin(), uids->end());
  }
  Records sought;
  for (const auto& [name, uid] : noted) {
    sought.emplace_back().set_name(name);
    sought.back().set_uid(uid);
  }
  ASSIGN_OR_RETURN(const Records located, registry.locate(sought));
  RecordsByName records;
  for (const records::Vm& vm : located) records[vm.name()] = vm;
  return records;
}

Doublings doublings_of(const Notes& notes, const RecordsByName& records) {
  const auto group_of = [&](const api::Doubling::Group& noted) {
    Doubling::Group group{noted.home()};
    for (const auto& [name, uid] : noted.uids()) {
      const auto vm = records.find(name);
      if (vm != records.end() && vm->second.uid() == uid) group.hosts[name] = vm->second.host();
    }
    return group;
  };
  Doublings doublings;
  for (const auto& [key, note] : notes)
    add_doubling(doublings, {group_of(note.brought()), group_of(note.found())});
  return doublings;
}

// `vms` are in the order of their names.
Result<VmNames> not_lost(const Client& client, const Records& vms) {
  VmNames names;
  if (vms.empty()) return names;
  ASSIGN_OR_RETURN(const std::vector<Sighting> sightings, survey(client, vms, kMostHostsAsked));
  for (const Sighting& sighting : sightings) {
    if (sighting.vm.state() != api::Vm::LOST) names.insert(sighting.record.name());
  }
  return names;
}

// One for each note, in their order.
Result<Doublings> look_up(const Client& client, const Notes& notes) {
  ASSIGN_OR_RETURN(RecordsByName records, locate_all(client.registry(), notes));
  VmNames mixed;
  for (const Doubling& doubling : doublings_of(notes, records)) {
    if (mixes_of({doubling}).empty()) continue;
    for (const Doubling::Group* const group : {&doubling.brought, &doubling.found}) {
      for (const auto& [name, host] : group->hosts) mixed.insert(name);
    }
  }
  Records doubtful;
  for (const std::string& name : mixed) doubtful.push_back(records.at(name));
  ASSIGN_OR_RETURN(const VmNames living, not_lost(client, doubtful));
  for (const std::string& name : mixed) {
    if (!living.contains(name)) records.erase(name);
  }
  return doublings_of(notes, records);
}

}  // namespace

Status note_doubling(const Client& client, const std::string& roll, const std::string& source,
                     const std::string& destination) {
  const Client ahead = client.reading_ahead(with_keys_of_vms_at(destination));
  ASSIGN_OR_RETURN(Records found, vms_on_or_bound_for(ahead.registry(), destination));
  if (found.empty()) return ok();
  ASSIGN_OR_RETURN(const Records brought, client.registry().vms_on(source));
  RETURN_IF_ERROR(drop_forerunners(client.registry(), brought, found));
  const auto note = note_of(source, brought, destination, std::move(found));
  return note ? write_note(client.store(), key_of(roll, unix_ms(), source + "-" + destination),
                           *note)
              : ok();
}

Result<Doublings> read_doublings(const Client& client, const api::Roll& roll) {
  ASSIGN_OR_RETURN(const Notes notes, read_notes(client, roll));
  return look_up(client, notes);
}

Status find_together(const Client& client, api::Roll& roll) {
  ASSIGN_OR_RETURN(const Doublings doublings, read_doublings(client, roll));
  std::map<std::string, VmNames> brought;
  for (Mix& mix : mixes_of(doublings)) brought[mix.host].merge(mix.brought.vms);
  roll.clear_together();
  for (const auto& [host, vms] : brought) {
    api::Roll::Together& together = *roll.add_together();
    together.set_host(host);
    together.mutable_vms()->Assign(vms.begin(), vms.end());
  }
  return ok();
}

Result<VmNames> find_refill(const Client& client, const std::string& roll,
                            const api::RollHost& host) {
  api::Roll head;
  head.set_id(roll);
  ASSIGN_OR_RETURN(const Doublings doublings, read_doublings(client, head));
  const Refill refill = refill_of(doublings, host);
  if (refill.vms.empty()) return refill.vms;
  ASSIGN_OR_RETURN(Records others, vms_on_or_bound_for(client.registry(), host.name()));
  std::erase_if(others,
                [&](const records::Vm& vm) { return refill.group->hosts.contains(vm.name()); });
  std::ranges::sort(others, {}, &records::Vm::name);
  ASSIGN_OR_RETURN(const VmNames strangers, not_lost(client, others));
  if (strangers.empty()) return refill.vms;
  return error(Code::kFailedPrecondition, "it has been given {} meanwhile", *strangers.begin());
}

Status forget_parted(const Client& client, const StoredRoll& stored) {
  const auto may_yet_commit = [](const api::RollHost& host) { return !host.migration().empty(); };
  if (std::ranges::any_of(stored.roll.hosts(), may_yet_commit)) return ok();
  ASSIGN_OR_RETURN(const Notes notes, read_notes(client, stored.roll));
  ASSIGN_OR_RETURN(const Doublings doublings, look_up(client, notes));
  std::vector<Write> erasures;
  for (size_t i = 0; const auto& [key, note] : notes) {
    if (mixes_of({doublings[i++]}).empty()) erasures.push_back(Write::erase(key));
  }
  for (const auto some : batches_of<Write>(erasures, Transaction::kMaxOperations / 2))
    RETURN_IF_ERROR(
        client.store().transact({unchanged(stored), {some.begin(), some.end()}}).status());
  return ok();
}

Status convert_lodgers(const Client& client, api::Roll& roll) {
  ASSIGN_OR_RETURN(const Notes notes, notes_of_lodgers(client, roll));
  for (const auto& [key, note] : notes) RETURN_IF_ERROR(write_note(client.store(), key, note));
  for (api::RollHost& host : *roll.mutable_hosts()) {
    host.clear_has_lodgers();
    host.clear_lodgers();
  }
  return ok();
}

// No host begins during a read, so those of a large fleet are further apart.
const Mixes* MixWatch::look(const api::Roll& roll) {
  constexpr Duration kLife = 2s;
  const Instant began = Clock::now();
  if (began >= stale_at_) doubt();
  if (!mixes_ && began >= next_read_) {
    const Result<Doublings> doublings = read_doublings(client_, roll);
    const Instant ended = Clock::now();
    next_read_ = ended + std::min(4 * (ended - began), kLife);
    stale_at_ = ended + kLife;
    error_.Update(doublings.status());
    if (doublings.ok()) mixes_ = mixes_of(*doublings);
  }
  return mixes_ ? &*mixes_ : nullptr;
}

}  // namespace caravan

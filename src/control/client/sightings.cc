#include "control/client/sightings.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "registry/calls/inventory.h"
#include "registry/records/ownership.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

api::Vm unseen(const records::Vm& record, api::Vm::State state, const std::string& note) {
  api::Vm vm;
  vm.set_name(record.name());
  vm.set_host(record.host());
  vm.set_pages(record.pages());
  vm.set_template_(record.template_name());
  vm.set_state(state);
  vm.set_note(note);
  return vm;
}

api::Vm lost(const records::Vm& record) {
  return unseen(record, api::Vm::LOST, "its host does not have it");
}

bool seems_lost(const Sighting& sighting) { return sighting.vm.state() == api::Vm::LOST; }

Sighting sighting_in(const Result<AgentClient::Vms>& answer, const records::Vm& record) {
  if (!answer.ok()) {
    return {record, Sighting::Owner::kSilent,
            unseen(record, api::Vm::UNKNOWN, "its host does not answer")};
  }
  const auto found = std::ranges::find(*answer, record.name(), &api::Vm::name);
  if (found == answer->end()) return {record, Sighting::Owner::kDeniesIt, lost(record)};
  Sighting sighting{record, Sighting::Owner::kKnowsIt, *found};
  sighting.vm.set_host(record.host());
  return sighting;
}

// A commit has won, but the new owner has yet to take the VM over. So it still answers on its
// source, unless that has just let go of it.
void find_addresses(const Client& client, std::vector<Sighting>& sightings) {
  std::map<std::string, std::map<std::string, api::Vm*>> by_migration;
  for (Sighting& each : sightings) {
    api::Vm& vm = each.vm;
    if (vm.state() == api::Vm::MIGRATING && vm.address().empty())
      by_migration[vm.migration()][vm.name()] = &vm;
  }
  for (auto& [id, vms] : by_migration) {
    const api::Migration move =
        client.registry().migration(id).value_or(MigrationEntry()).record.status();
    for (const std::string& host : {move.source(), move.destination()}) {
      const auto names = vms | std::views::keys;
      const Result<AgentClient> agent = vms.empty() ? absl::NotFoundError("") : client.agent(host);
      if (!agent.ok()) continue;
      for (const api::Vm& seen :
           agent->list_vms({names.begin(), names.end()}).value_or(AgentClient::Vms())) {
        if (seen.address().empty() || !vms.contains(seen.name())) continue;
        vms.extract(seen.name()).mapped()->set_address(seen.address());
      }
    }
    for (api::Vm* const vm : vms | std::views::values)
      vm->set_note("its new host has yet to take it over, and its old one does not answer for it");
  }
}

// An owner that is silent may have told the registry that it lacks the VM.
Result<std::vector<Sighting>> ask_owners(const Client& client,
                                         const std::vector<records::Vm>& records) {
  NamesByHost names;
  for (const records::Vm& record : records) names[record.host()].push_back(record.name());
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, names, &AgentClient::list_vms));

  std::vector<records::Vm> unanswered = records;
  std::erase_if(unanswered, [&](const records::Vm& vm) { return answers.at(vm.host()).ok(); });
  ASSIGN_OR_RETURN(Findings findings, read_findings(client.store(), unanswered));
  std::vector<Sighting> sightings;
  sightings.reserve(records.size());
  for (const records::Vm& record : records) {
    sightings.push_back(sighting_in(answers.at(record.host()), record));
    if (!findings.contains(record.name())) continue;
    const records::Finding& said = findings.at(record.name())[record.host()];
    if (said.word() == records::Finding::LACKS && same_place(said.record(), record) &&
        said.copy().uid() != record.uid())
      sightings.back().vm = lost(record);
  }
  find_addresses(client, sightings);
  return sightings;
}

// Of the hosts that were silent, those that still show signs of life in the registry.
std::set<std::string> slow_hosts(const Client& client, const std::vector<Sighting>& sightings) {
  std::set<std::string> hosts;
  for (const Sighting& sighting : sightings) {
    if (sighting.owner == Sighting::Owner::kSilent) hosts.insert(sighting.record.host());
  }
  std::erase_if(hosts, [&](const std::string& name) {
    const Result<HostEntry> host = client.registry().host(name);
    return !host.ok() || !host->alive;
  });
  return hosts;
}

// The open migrations of the owners that have denied a VM.
Result<std::vector<MigrationEntry>> migrations_of_deniers(const Client& client,
                                                          const std::vector<Sighting>& sightings) {
  std::set<std::string> hosts;
  for (const Sighting& sighting : sightings) {
    if (seems_lost(sighting)) hosts.insert(sighting.record.host());
  }
  std::vector<MigrationEntry> all;
  for (const std::string& host : hosts) {
    ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
    all.insert(all.end(), open.begin(), open.end());
  }
  return all;
}

// Whether the destination has said that it has no copy left. It says so once for all the rounds.
bool has_left_destination(const std::string& vm, const std::string& id,
                          const std::vector<MigrationEntry>& open) {
  return std::ranges::any_of(open, [&](const MigrationEntry& whole) {
    return whole.record.status().id() == migration_of(id) && whole.kept &&
           std::ranges::count(*whole.kept, vm) == 0;
  });
}

// A VM is not lost while the other end of a migration may have a copy that is yet to run.
void allow_for_copies(Sighting& sighting, const std::vector<MigrationEntry>& open) {
  const std::string& name = sighting.record.name();
  for (const MigrationEntry& entry : open) {
    const api::Migration& status = entry.record.status();
    const Account& account = entry.account;
    const auto among = [&](const auto& names) { return std::ranges::count(names, name) > 0; };
    const bool undecided = !account.state && among(status.vms()) && !among(account.confirmed);
    if (!undecided && !among(account.unconfirmed) && !among(account.left_out) &&
        !among(account.at_risk))
      continue;
    const bool at_source = sighting.record.host() == status.source();
    if (!at_source && entry.source_deleted) continue;
    // The source has said that it has no copy, though others keep the record open.
    if (!at_source && entry.ending &&
        (among(entry.ending->resolved_vms()) || among(entry.ending->missing_vms())))
      continue;
    if (at_source && among(account.left_out) && has_left_destination(name, status.id(), open))
      continue;
    sighting.vm.set_state(api::Vm::UNKNOWN);
    sighting.vm.set_migration(status.id());
    sighting.vm.set_note(fmt::format("its host does not have it, but {} may, from migration {}",
                                     at_source ? status.destination() : status.source(),
                                     status.id()));
    return;
  }
}

// A note for each name that may pass to one of these. A finding does not say whether its copy runs,
// so its host is asked.
Result<std::map<std::string, std::string>> successions(const Client& client,
                                                       const NamesByHost& namesakes) {
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, namesakes, &AgentClient::list_vms));
  std::map<std::string, std::string> notes;
  for (const auto& [host, answer] : answers) {
    for (const std::string& name : answer.ok() ? AgentClient::Names() : namesakes.at(host))
      notes[name] =
          fmt::format("its name may pass to another VM on {}, which does not answer", host);
    for (const api::Vm& vm : answer.value_or(AgentClient::Vms())) {
      if (vm.state() != api::Vm::UNKNOWN)
        notes[vm.name()] = fmt::format("its name is about to pass to another VM, on {}", host);
    }
  }
  return notes;
}

// Where VMs that their owners lack may be.
struct Doubts {
  static Result<Doubts> read(const Client& client, const std::vector<Sighting>& sightings) {
    Doubts doubts;
    std::vector<records::Vm> denied;
    for (const Sighting& each : sightings) {
      if (seems_lost(each)) denied.push_back(each.record);
    }
    if (denied.empty()) return doubts;
    // First, since a host has its copies recorded before it ceases to be awaited.
    const Status heard = check_nobody_awaited(client.store(), "be called lost");
    if (!absl::IsFailedPrecondition(heard)) RETURN_IF_ERROR(heard);
    doubts.recovery = message_of(heard);
    ASSIGN_OR_RETURN(doubts.open, migrations_of_deniers(client, sightings));
    ASSIGN_OR_RETURN(doubts.findings, read_findings(client.store(), denied));
    NamesByHost on_live_hosts;
    for (const records::Vm& vm : denied) {
      if (!doubts.unopened.contains(vm.host())) {
        const HostEntry owner = client.registry().host(vm.host()).value_or(HostEntry());
        doubts.unopened[vm.host()] = absl::StrJoin(owner.figures.save_warnings(), "; ");
      }
      for (const auto& [host, finding] : doubts.findings[vm.name()]) {
        if (!finding.has_copy() || finding.copy().uid() == vm.uid()) continue;
        ASSIGN_OR_RETURN(const bool alive, client.registry().is_alive(host));
        if (!alive) {
          doubts.namesakes[vm.name()] = host;
        } else {
          on_live_hosts[host].push_back(vm.name());
        }
      }
    }
    ASSIGN_OR_RETURN(doubts.passing, successions(client, on_live_hosts));
    return doubts;
  }

  void apply_to(Sighting& sighting) {
    const auto doubt = [&](const std::string& why) {
      sighting.vm.set_state(api::Vm::UNKNOWN);
      sighting.vm.set_note("its host does not have it, but " + why);
    };
    if (sighting.record.has_disk()) doubt("its disk may be in a state folder that is not mounted");
    // A save that cannot be opened does not say which VMs it has.
    if (const std::string& save = unopened[sighting.record.host()]; !save.empty())
      doubt("it may have been saved: " + save);
    if (!recovery.empty()) doubt("it " + recovery);
    for (const auto& [host, finding] : findings[sighting.record.name()]) {
      if (host != sighting.record.host() && finding.copy().uid() == sighting.record.uid())
        doubt(fmt::format("{0} has a copy; see `caravan host show {0}`", host));
    }
    // Whoever deleted it as lost might delete its successor.
    if (passing.contains(sighting.record.name())) doubt(passing.at(sighting.record.name()));
    allow_for_copies(sighting, open);
    // A restore can bring back the record of a deleted VM, whose successor gets the name as soon as
    // its host is heard again.
    if (const auto host = namesakes.find(sighting.record.name()); host != namesakes.end()) {
      sighting.owner = Sighting::Owner::kSilent;
      sighting.vm = unseen(sighting.record, api::Vm::UNKNOWN,
                           fmt::format("its host does not answer, and the record is of another VM "
                                       "of that name, which {} does not have",
                                       sighting.record.host()));
      sighting.vm.set_host(host->second);
    }
  }

  std::string recovery;  // Who is awaited, if anybody is.
  std::vector<MigrationEntry> open;
  Findings findings;
  std::map<std::string, std::string> unopened;   // What is wrong with a host's saves.
  std::map<std::string, std::string> namesakes;  // A silent host that has reported one, by name.
  std::map<std::string, std::string> passing;    // See `successions`.
};

// A VM that its owner denies may have moved, or been deleted, since its record was read, and an
// owner that was silent may only be busy. So each of those is looked up once more. It is called
// lost only if its record was the same before and after the denial.
Result<std::vector<Sighting>> look(const Client& client, const std::vector<records::Vm>& records,
                                   bool first_look) {
  ASSIGN_OR_RETURN(std::vector<Sighting> sightings, ask_owners(client, records));
  const auto slow = first_look ? slow_hosts(client, sightings) : std::set<std::string>();
  // Before the records are read again, since a source takes a VM back before it closes its own.
  ASSIGN_OR_RETURN(Doubts doubts, first_look ? Doubts() : Doubts::read(client, sightings));

  std::map<std::string, Sighting> settled;
  std::vector<records::Vm> doubtful;
  for (Sighting& sighting : sightings) {
    const std::string& name = sighting.record.name();
    if (seems_lost(sighting) || slow.contains(sighting.record.host())) {
      ASSIGN_OR_RETURN(const std::optional<records::Vm> record, client.registry().record_of(name));
      if (!record) continue;
      if (first_look || !same_place(*record, sighting.record)) {
        doubtful.push_back(*record);
        continue;
      }
      doubts.apply_to(sighting);
    }
    settled.emplace(name, sighting);
  }
  if (!doubtful.empty()) {
    ASSIGN_OR_RETURN(sightings, look(client, doubtful, /*first_look=*/false));
    for (const Sighting& sighting : sightings) settled.emplace(sighting.record.name(), sighting);
  }

  sightings.clear();
  for (const records::Vm& record : records) {
    if (auto found = settled.extract(record.name())) sightings.push_back(std::move(found.mapped()));
  }
  return sightings;
}

using Rosters = std::map<std::string, records::Roster>;

// A few calls at a time, so that the member's work overlaps with the decoding here.
Result<Rosters> rosters_of(const Client& client, const std::set<std::string>& hosts) {
  constexpr size_t kCalls = 8;
  constexpr size_t kHostsOfACall = 600;
  std::vector<std::set<std::string>> shares(std::min(kCalls, hosts.size() / kHostsOfACall + 1));
  for (size_t i = 0; const std::string& host : hosts) shares[i++ % shares.size()].insert(host);
  const auto ask = [&](const auto& some) { return client.registry().rosters(some); };
  Rosters all;
  for (Result<Rosters>& some : map_in_parallel(shares, ask)) {
    RETURN_IF_ERROR(some.status());
    all.merge(*some);
  }
  return all;
}

// The VMs that are in no roster are those that are moving, new or lost.
Result<std::vector<Sighting>> look_in_rosters(const Client& client,
                                              const std::vector<records::Vm>& records,
                                              const std::set<std::string>& owners) {
  ASSIGN_OR_RETURN(auto rosters, rosters_of(client, owners));
  std::vector<Sighting> sightings;
  sightings.reserve(records.size());
  std::vector<records::Vm> unlisted;
  for (const records::Vm& record : records) {
    auto& listed = *rosters[record.host()].mutable_vms();
    const auto found = std::ranges::find(listed, record.name(), &api::Vm::name);
    if (found == listed.end()) {
      unlisted.push_back(record);
      continue;
    }
    found->set_host(record.host());
    found->set_published(true);
    sightings.push_back({record, Sighting::Owner::kKnowsIt, std::move(*found)});
  }
  ASSIGN_OR_RETURN(const std::vector<Sighting> asked, look_for(client, unlisted));
  const auto first_asked = sightings.insert(sightings.end(), asked.begin(), asked.end());
  std::ranges::inplace_merge(
      sightings, first_asked, {},
      [](const Sighting& each) -> const std::string& { return each.record.name(); });
  return sightings;
}

}  // namespace

Result<std::vector<Sighting>> look_for(const Client& client,
                                       const std::vector<records::Vm>& records) {
  return look(client, records, /*first_look=*/true);
}

Result<std::vector<Sighting>> look_for_names(const Client& client,
                                             const AgentClient::Names& names) {
  std::vector<records::Vm> records;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const std::optional<records::Vm> record, client.registry().record_of(name));
    if (record) records.push_back(*record);
  }
  return look_for(client, records);
}

Result<std::set<std::string>> names_of_lost(const Client& client,
                                            const std::vector<records::Vm>& records) {
  std::set<std::string> names;
  if (records.empty()) return names;
  ASSIGN_OR_RETURN(const std::vector<Sighting> sightings, look_for(client, records));
  for (const Sighting& each : sightings) {
    if (seems_lost(each)) names.insert(each.record.name());
  }
  return names;
}

Result<std::vector<Sighting>> survey(const Client& client, const std::vector<records::Vm>& records,
                                     size_t most_asked) {
  std::set<std::string> spanned;
  for (const records::Vm& vm : records) spanned.insert(vm.host());
  return spanned.size() > most_asked ? look_in_rosters(client, records, spanned)
                                     : look_for(client, records);
}

}  // namespace caravan

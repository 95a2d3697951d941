#include "control/client/vms.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"
#include "control/client/copies.h"
#include "control/client/parallel.h"
#include "registry/access.h"
#include "registry/deletion.h"
#include "registry/keys.h"
#include "registry/ownership.h"

namespace caravan {
namespace {

using Names = AgentClient::Names;
using Uids = AgentClient::Uids;
using Vms = AgentClient::Vms;

// A VM's record, and what the owner that it names has to say.
struct Sighting {
  enum class Owner { kKnowsIt, kDeniesIt, kSilent };

  records::Vm record;
  Owner owner = Owner::kSilent;
  api::Vm vm;
  bool remembered = false;  // It is silent now, and has denied the VM before.
  // Where it was last known to go, by a move that the record does not show.
  std::optional<records::Vm> moved_to;
  bool trail_ends = false;  // The host that it went to has neither the VM nor any memory of it.
  bool outdated = false;    // Its owner remembers a deletion or a move that etcd has forgotten.
};

using NamesByHost = std::map<std::string, Names>;

// Makes `call` on every host's agent at once. Gives the answers by host, unless it is etcd that
// does not answer, which says nothing of any host.
template <typename Call,
          typename Answer = std::invoke_result_t<Call, const AgentClient&, const Names&>>
Result<std::map<std::string, Answer>> call_each_host(const Client& client, const NamesByHost& names,
                                                     const Call& call) {
  using Reply = Result<std::pair<std::string, Answer>>;
  const std::vector<Reply> replies =
      map_in_parallel(std::vector(names.begin(), names.end()), [&](const auto& group) -> Reply {
        const Result<AgentClient> agent = client.agent(group.first);
        if (absl::IsUnavailable(agent.status())) return agent.status();
        return std::pair(group.first, agent.ok() ? std::invoke(call, *agent, group.second)
                                                 : Answer(agent.status()));
      });
  std::map<std::string, Answer> answers;
  for (const Reply& reply : replies) {
    RETURN_IF_ERROR(reply.status());
    answers.insert(*reply);
  }
  return answers;
}

api::Vm unseen(const records::Vm& record, api::Vm::State state, const std::string& note) {
  api::Vm vm;
  vm.set_name(record.name());
  vm.set_host(record.host());
  vm.set_pages(record.pages());
  vm.set_state(state);
  vm.set_note(note);
  return vm;
}

// The record that the VM had next, if the host says that it has left since it had this one.
std::optional<records::Vm> next_place(const api::VmList& answer, records::Vm record) {
  for (const api::VmList::Departure& left : answer.departures()) {
    if (left.uid() != record.uid() || left.epoch() < record.epoch() ||
        !check_name("host", left.destination()).ok())
      continue;
    record.set_host(left.destination());
    record.set_epoch(left.epoch() + 1);
    return record;
  }
  return std::nullopt;
}

Sighting sighting_in(const Result<api::VmList>& answer, const records::Vm& record) {
  if (!answer.ok()) {
    return {record, Sighting::Owner::kSilent,
            unseen(record, api::Vm::UNKNOWN, "its host does not answer")};
  }
  const auto found = std::ranges::find(answer->vms(), record.name(), &api::Vm::name);
  if (found == answer->vms().end()) {
    return {.record = record,
            .owner = Sighting::Owner::kDeniesIt,
            .vm = unseen(record, api::Vm::LOST, "its host does not have it"),
            .moved_to = next_place(*answer, record),
            .outdated = std::ranges::count(answer->deleted(), record.uid()) > 0};
  }
  Sighting sighting{record, Sighting::Owner::kKnowsIt, *found};
  sighting.vm.set_host(record.host());
  return sighting;
}

// `senders` names, by VM, the hosts on whose word the VMs are looked for there.
Status recall_denials(const Client& client, const std::string& silent,
                      std::vector<Sighting>& sightings,
                      std::map<std::string, std::string> senders = {}) {
  std::vector<Denial> possible;
  for (const Sighting& each : sightings) {
    if (each.record.host() == silent && each.owner == Sighting::Owner::kSilent)
      possible.push_back({each.record, senders[each.record.name()]});
  }
  ASSIGN_OR_RETURN(const auto lacking, client.registry().lacking_among(silent, possible));
  for (const Denial& denial : lacking) {
    Sighting& sighting = *std::ranges::find(
        sightings, denial.vm.name(), [](const Sighting& each) { return each.record.name(); });
    sighting = sighting_in(api::VmList(), denial.vm);
    sighting.moved_to = denial.moved_to;
    sighting.remembered = true;
  }
  return ok();
}

Result<std::vector<Sighting>> ask_owners(const Client& client,
                                         const std::vector<records::Vm>& records) {
  NamesByHost names;
  for (const records::Vm& record : records) names[record.host()].push_back(record.name());
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, names, &AgentClient::look_up));

  std::vector<Sighting> sightings;
  sightings.reserve(records.size());
  for (const records::Vm& record : records) {
    sightings.push_back(sighting_in(answers.at(record.host()), record));
  }
  for (const auto& [host, answer] : answers) {
    if (!answer.ok()) RETURN_IF_ERROR(recall_denials(client, host, sightings));
  }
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
    if (sighting.owner == Sighting::Owner::kDeniesIt) hosts.insert(sighting.record.host());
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
  if (sighting.owner != Sighting::Owner::kDeniesIt) return;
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
    // The source has said that its copy has left the quarantine, though others keep the record
    // open.
    if (!at_source && entry.ending && among(entry.ending->resolved_vms())) continue;
    if (at_source && among(account.left_out) && has_left_destination(name, status.id(), open))
      continue;
    sighting.vm.set_state(api::Vm::UNKNOWN);
    sighting.vm.set_migration(status.id());
    sighting.moved_to.reset();  // etcd has not forgotten this move.
    sighting.vm.set_note(fmt::format("its host does not have it, but {} may, from migration {}",
                                     at_source ? status.destination() : status.source(),
                                     status.id()));
    return;
  }
}

// A deleted host leaves its incarnation's number behind.
bool is_deleted(const Snapshot& snapshot, const std::string& host) {
  return snapshot.has(keys::incarnation(host)) && !snapshot.has(keys::host_record(host));
}

// Nor is it lost if it has moved, and etcd has forgotten that. Each host names the next, and only
// the denial of the last one counts, if that would remember having sent the VM on.
Status allow_for_moves(const Client& client, std::map<std::string, Sighting>& sightings) {
  constexpr int kMostMoves = 100;  // A host may lie.
  NamesByHost next;
  std::map<std::string, std::string> senders;
  for (auto& [name, sighting] : sightings) {
    if (!sighting.moved_to) continue;
    next[sighting.moved_to->host()].push_back(name);
    senders[name] = sighting.record.host();
    sighting.outdated = true;
  }
  for (int moves = 0; !next.empty() && moves < kMostMoves; ++moves) {
    const NamesByHost asked = std::exchange(next, {});
    ASSIGN_OR_RETURN(const auto answers, call_each_host(client, asked, &AgentClient::look_up));
    for (const auto& [host, answer] : answers) {
      std::vector<Sighting> seen;
      for (const std::string& name : asked.at(host)) {
        Sighting& sighting = sightings.at(name);
        Sighting& there = seen.emplace_back(sighting_in(answer, *sighting.moved_to));
        sighting.trail_ends = there.owner == Sighting::Owner::kDeniesIt && !there.outdated &&
                              !there.moved_to &&
                              std::ranges::count(answer->remembered(), there.record.uid()) == 0;
        if (sighting.trail_ends) there.owner = Sighting::Owner::kSilent;
      }
      RETURN_IF_ERROR(recall_denials(client, host, seen, senders));
      for (const Sighting& there : seen) {
        const std::string& name = there.record.name();
        Sighting& sighting = sightings.at(name);
        if (there.owner != Sighting::Owner::kDeniesIt) continue;
        sighting.trail_ends = false;
        sighting.moved_to = there.moved_to;
        senders[name] = host;
        if (there.moved_to) next[there.moved_to->host()].push_back(name);
      }
    }
  }
  for (auto& [name, sighting] : sightings) {
    if (!sighting.moved_to) continue;
    sighting.vm.set_state(api::Vm::UNKNOWN);
    const std::string& last = sighting.moved_to->host();
    sighting.vm.set_note(
        sighting.trail_ends
            ? fmt::format("it has moved to {}, which cannot say what became of it", last)
            : fmt::format("it has moved to {}, and etcd has forgotten that", last));
  }
  return ok();
}

// Nor is it lost while a host has a copy in quarantine, from a migration that etcd has forgotten.
// What the hosts have published may be out of date, so those that it names are asked.
Status allow_for_quarantine(const Client& client, std::map<std::string, Sighting>& sightings) {
  const auto is_lost = [&](const std::string& name) {
    const auto found = sightings.find(name);
    return found != sightings.end() && found->second.vm.state() == api::Vm::LOST;
  };
  if (std::ranges::none_of(sightings, [&](const auto& each) { return is_lost(each.first); }))
    return ok();
  ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, client.registry().hosts());
  NamesByHost keepers;
  for (const HostEntry& host : hosts) {
    for (const std::string& name : host.figures.vms_set_aside()) {
      if (is_lost(name) && sightings.at(name).record.host() != host.record.name())
        keepers[host.record.name()].push_back(name);
    }
  }
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, keepers, &AgentClient::list_vms));
  for (const auto& [host, copies] : answers) {
    for (const std::string& name : keepers.at(host)) {
      if (copies.ok() && std::ranges::count(*copies, name, &api::Vm::name) == 0) continue;
      api::Vm& vm = sightings.at(name).vm;
      vm.set_state(api::Vm::UNKNOWN);
      vm.set_note(fmt::format("its host does not have it, but {} has a copy in quarantine", host));
    }
  }
  return ok();
}

// A VM that its owner denies may have moved, or been deleted, since its record was read, and an
// owner that was silent may only be busy. So each of those is looked up once more, and left out if
// it is gone. It is called lost only if its record was the same before and after the denial.
Result<std::vector<Sighting>> look_for(const Client& client,
                                       const std::vector<records::Vm>& records,
                                       bool first_look = true) {
  ASSIGN_OR_RETURN(std::vector<Sighting> sightings, ask_owners(client, records));
  const auto slow = first_look ? slow_hosts(client, sightings) : std::set<std::string>();
  // Before the records are read again, since a source takes a VM back before it closes its own.
  ASSIGN_OR_RETURN(const auto open, migrations_of_deniers(client, sightings));

  std::map<std::string, Sighting> settled;
  std::vector<records::Vm> doubtful;
  for (Sighting& sighting : sightings) {
    const std::string& name = sighting.record.name();
    if (sighting.owner == Sighting::Owner::kDeniesIt || slow.contains(sighting.record.host())) {
      const Result<records::Vm> record = client.registry().vm(name);
      if (absl::IsNotFound(record.status())) continue;
      RETURN_IF_ERROR(record.status());
      if (first_look || !same_place(*record, sighting.record)) {
        doubtful.push_back(*record);
        continue;
      }
      allow_for_copies(sighting, open);
    }
    settled.emplace(name, sighting);
  }
  RETURN_IF_ERROR(allow_for_moves(client, settled));
  RETURN_IF_ERROR(allow_for_quarantine(client, settled));
  if (!doubtful.empty()) {
    ASSIGN_OR_RETURN(sightings, look_for(client, doubtful, /*first_look=*/false));
    for (const Sighting& sighting : sightings) settled.emplace(sighting.record.name(), sighting);
  }

  sightings.clear();
  for (const records::Vm& record : records) {
    if (auto found = settled.extract(record.name())) sightings.push_back(std::move(found.mapped()));
  }
  return sightings;
}

Result<std::vector<Sighting>> look_for(const Client& client, const Names& names) {
  std::vector<records::Vm> records;
  std::set<std::string> seen;
  for (const std::string& name : names) {
    if (!seen.insert(name).second) continue;
    ASSIGN_OR_RETURN(records.emplace_back(), client.registry().vm(name));
  }
  ASSIGN_OR_RETURN(std::vector<Sighting> sightings, look_for(client, records));
  for (const Sighting& sighting : sightings) seen.erase(sighting.record.name());
  if (!seen.empty()) return error(Code::kNotFound, "VM {} has just been deleted", *seen.begin());
  return sightings;
}

std::vector<records::Vm> records_of(const std::vector<Sighting>& sightings) {
  std::vector<records::Vm> records(sightings.size());
  std::ranges::transform(sightings, records.begin(), &Sighting::record);
  return records;
}

Result<Vms> to_vms(const Client& client, const Result<std::vector<Sighting>>& sightings) {
  if (!sightings.ok()) return sightings.status();
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), records_of(*sightings)));
  Vms vms;
  for (const Sighting& sighting : *sightings) {
    const Labels& own = labels.at(sighting.record.name());
    vms.emplace_back(sighting.vm).mutable_labels()->insert(own.begin(), own.end());
  }
  return vms;
}

// Only the owners of VMs that are in no roster are asked: those that are moving, new or lost.
// `records` are in the order of their names, and so is the result.
Result<std::vector<Sighting>> look_in_rosters(const Client& client,
                                              const std::vector<records::Vm>& records) {
  ASSIGN_OR_RETURN(auto rosters, client.registry().rosters());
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
  std::ranges::inplace_merge(sightings, first_asked, {},
                             [](const Sighting& each) { return each.record.name(); });
  return sightings;
}

Result<std::vector<Sighting>> survey(const Client& client, const std::vector<records::Vm>& records,
                                     size_t most_asked) {
  std::set<std::string_view> spanned;
  for (const records::Vm& vm : records) spanned.insert(vm.host());
  return spanned.size() > most_asked ? look_in_rosters(client, records) : look_for(client, records);
}

using Orders = std::vector<std::pair<AgentClient, Names>>;

template <typename Answer, typename... Arguments>
std::vector<Answer> order_all(const Orders& orders,
                              Answer (AgentClient::*call)(const Names&, Arguments...) const,
                              Arguments... arguments) {
  return map_in_parallel(
      orders, [&](const auto& order) { return (order.first.*call)(order.second, arguments...); });
}

Result<Orders> find_hosts(const Client& client, const NamesByHost& by_host) {
  Orders orders;
  for (const auto& [host, names] : by_host) {
    ASSIGN_OR_RETURN(AgentClient agent, client.agent(host));
    orders.emplace_back(std::move(agent), names);
  }
  return orders;
}

// A host that would not delete a VM, because that is busy, would not pause or resume it either.
Status check_willing(const Orders& orders) {
  for (const Status& agreed : order_all(orders, &AgentClient::check_deletion))
    RETURN_IF_ERROR(agreed);
  return ok();
}

// Some of the `answers` to the order `id` are failures. Has the other hosts undo it, and gives an
// error that names whatever it may have changed from how it was `before`.
Status take_back(uint64_t id, bool paused, const Vms& before, const Orders& orders,
                 const std::vector<Result<Vms>>& answers) {
  Status failure;
  Names doubtful;
  Orders undoings;
  for (size_t i = 0; i < orders.size(); ++i) {
    failure.Update(answers[i].status());
    // A call that was not answered may still be served, even after one that undoes it.
    if (absl::IsUnavailable(answers[i].status()))
      std::ranges::copy(orders[i].second, std::back_inserter(doubtful));
    if (answers[i].ok()) undoings.push_back(orders[i]);
  }
  // A host undoes all or none, and refuses if one VM has been deleted or become busy since.
  Orders singly;
  for (size_t i = 0; const Status& undone : order_all(undoings, &AgentClient::undo_order, id)) {
    const auto& [agent, names] = undoings[i++];
    if (undone.ok()) continue;
    if (absl::IsUnavailable(undone) || names.size() == 1) {
      std::ranges::copy(names, std::back_inserter(doubtful));
    } else {
      for (const std::string& name : names) singly.emplace_back(agent, Names{name});
    }
  }
  for (size_t i = 0; const Status& undone : order_all(singly, &AgentClient::undo_order, id)) {
    const std::string& name = singly[i++].second.front();
    if (!undone.ok()) doubtful.push_back(name);
  }
  std::erase_if(doubtful, [&](const std::string& name) {
    return std::ranges::find(before, name, &api::Vm::name)->state() ==
           (paused ? api::Vm::PAUSED : api::Vm::RUNNING);
  });
  if (doubtful.empty()) return failure;
  return error(Code::kUnavailable, "{}; {} may have been {} all the same, so see `caravan vm list`",
               message_of(failure), absl::StrJoin(doubtful, ", "), paused ? "paused" : "resumed");
}

// Nothing is changed until every host has agreed. One may still fail after that.
Result<Vms> set_paused(const Client& client, const Names& names, bool paused) {
  ASSIGN_OR_RETURN(const Vms before, show_vms(client, names));
  NamesByHost by_host;
  for (const api::Vm& vm : before) {
    RETURN_IF_ERROR(check_not_migrating(vm));
    if (vm.state() == api::Vm::LOST || vm.state() == api::Vm::UNKNOWN) {
      return error(Code::kFailedPrecondition, "VM {} is {} ({}): see `caravan host show {}`",
                   vm.name(), vm.state() == api::Vm::LOST ? "lost" : "in an unknown state",
                   vm.note(), vm.host());
    }
    by_host[vm.host()].push_back(vm.name());
  }
  ASSIGN_OR_RETURN(const Orders orders, find_hosts(client, by_host));
  if (orders.size() > 1) RETURN_IF_ERROR(check_willing(orders));
  const uint64_t id = fresh_seed() | 1;
  const std::vector<Result<Vms>> answers = order_all(orders, &AgentClient::set_paused, paused, id);
  Vms after;
  for (const Result<Vms>& answer : answers) {
    if (!answer.ok()) return take_back(id, paused, before, orders, answers);
    after.insert(after.end(), answer->begin(), answer->end());
  }
  for (api::Vm& vm : after) {
    const auto earlier = std::ranges::find(before, vm.name(), &api::Vm::name);
    if (earlier != before.end()) *vm.mutable_labels() = earlier->labels();
  }
  return after;
}

// As each host's agent would have recorded them, had it answered.
std::vector<Deed> deletions_of(const std::vector<records::Vm>& vms) {
  NamesByHost by_host;
  for (const records::Vm& vm : vms) by_host[vm.host()].push_back(vm.name());
  std::vector<Deed> deeds;
  for (const auto& [host, names] : by_host)
    deeds.push_back({"delete", "VMs " + absl::StrJoin(names, ","), "", {host}});
  return deeds;
}

bool is_silent(const Sighting& sighting) {
  return sighting.owner == Sighting::Owner::kSilent || sighting.remembered;
}

Uids uids_of(const Names& names, const std::vector<Sighting>& sightings) {
  Uids uids;
  for (const Sighting& each : sightings) {
    if (std::ranges::count(names, each.record.name()) > 0)
      uids[each.record.name()] = each.record.uid();
  }
  return uids;
}

// Each host that is told ends its VMs now, and records the event. The rest end them when they find
// the tombstones. Gives the VMs of hosts that were told, and did not do it.
Names end_deleted(const Client& client, Orders orders, const std::vector<Sighting>& deleted) {
  for (auto& [agent, names] : orders) {
    std::erase_if(names, [&](const std::string& name) {
      return std::ranges::none_of(deleted, [&](const Sighting& each) {
        return each.record.name() == name && each.owner == Sighting::Owner::kKnowsIt;
      });
    });
  }
  std::erase_if(orders, [](const auto& order) { return order.second.empty(); });
  std::vector<records::Vm> unrecorded = records_of(deleted);
  Names lingering;
  const auto end = [&](const auto& order) {
    return order.first.delete_vms(uids_of(order.second, deleted), /*if_present=*/true);
  };
  for (size_t i = 0; const Status& ended : map_in_parallel(orders, end)) {
    const Names& names = orders[i++].second;
    if (ended.ok()) {
      std::erase_if(unrecorded, [&](const records::Vm& vm) {
        return std::ranges::count(names, vm.name()) > 0;
      });
    } else {
      lingering.insert(lingering.end(), names.begin(), names.end());
    }
  }
  if (!unrecorded.empty()) client.record(deletions_of(unrecorded)).IgnoreError();
  return lingering;
}

// The list names the migration, and is all that an agent of an earlier release can be asked for.
Status check_none_is_moving(const Orders& orders) {
  for (const Result<Vms>& listed : order_all(orders, &AgentClient::list_vms)) {
    RETURN_IF_ERROR(listed.status());
    for (const api::Vm& vm : *listed) RETURN_IF_ERROR(check_not_migrating(vm));
  }
  return ok();
}

// One write decides for all hosts, once those that answer have agreed. A host's consent reserves
// nothing, so it holds only until that host opens another migration. False if nothing was written.
Result<bool> tombstone_with_consent(const Client& client, const Orders& orders,
                                    const std::vector<Sighting>& sightings) {
  std::set<std::string> asked;
  std::vector<records::Vm> elsewhere;  // Their new hosts would otherwise record them again.
  for (const Sighting& each : sightings) {
    if (each.moved_to) elsewhere.push_back(*each.moved_to);
    if (!is_silent(each)) asked.insert(each.record.host());
  }
  ASSIGN_OR_RETURN(const Snapshot before, client.store().read({KeyRange::only(keys::unused())}));
  RETURN_IF_ERROR(check_none_is_moving(orders));
  RETURN_IF_ERROR(check_willing(orders));
  Result<bool> written = client.registry().tombstone_unless_moving(
      records_of(sightings), {asked.begin(), asked.end()}, before.revision, elsewhere);
  RETURN_IF_ERROR(with_doubt_about_deletion(written.status()));
  return written;
}

// If etcd has forgotten what became of a VM, it may also have forgotten a later VM of that name,
// which would run on. Nothing says which of the two is meant, so neither is deleted.
Status check_no_namesakes(const Client& client, const std::vector<Sighting>& sightings) {
  if (std::ranges::none_of(sightings, &Sighting::outdated)) return ok();
  ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, client.registry().hosts());
  NamesByHost others;
  for (const Sighting& each : sightings) {
    if (!each.outdated) continue;
    for (const HostEntry& host : hosts) {
      if (host.record.name() != each.record.host())
        others[host.record.name()].push_back(each.record.name());
    }
  }
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, others, &AgentClient::look_up));
  for (const auto& [host, answer] : answers) {
    if (!answer.ok()) {
      return error(Code::kUnavailable,
                   "etcd has forgotten what became of VM {0}, and host {1}, which does not answer, "
                   "may have a later VM of that name: restart the agent of {1}, or remove only the "
                   "old record with --force",
                   others.at(host).front(), host);
    }
    if (answer->vms().empty()) continue;
    return error(Code::kFailedPrecondition,
                 "the record of VM {0} is out of date, and host {1} has a VM of that name: remove "
                 "only the old record with --force, and see `caravan host show {1}`",
                 printable(answer->vms(0).name()), host);
  }
  return ok();
}

// False if a VM may have moved since it was looked for, and so none has been deleted.
Result<bool> try_to_delete(const Client& client, const Names& names, bool force, Uids& meant,
                           Names& lingering) {
  ASSIGN_OR_RETURN(const std::vector<Sighting> sightings, look_for(client, names));
  NamesByHost by_host;
  for (const Sighting& each : sightings) {
    uint64_t& uid = meant[each.record.name()];
    if (uid == 0) uid = each.record.uid();
    if (uid != each.record.uid())
      return error(Code::kNotFound, "VM {} has just been deleted, and made anew", each.vm.name());
    RETURN_IF_ERROR(check_not_migrating(each.vm));
    if (each.trail_ends && !force) {
      return error(Code::kFailedPrecondition,
                   "VM {} may still exist, since {}: once every agent has been restarted, remove "
                   "its record with --force",
                   each.vm.name(), each.vm.note());
    }
    if (each.moved_to && !force) {
      return error(
          Code::kUnavailable,
          "VM {0} has moved to host {1}, and etcd has forgotten that: restart the agent of "
          "{1}, or if that host is gone for good, remove the VM's record with --force",
          each.vm.name(), each.moved_to->host());
    }
    if (!is_silent(each)) {
      by_host[each.record.host()].push_back(each.record.name());
    } else if (!force) {
      return error(Code::kUnavailable,
                   "VM {} is on host {}, which does not answer: if the host is gone for good, "
                   "remove the VM's record with --force",
                   each.vm.name(), each.vm.host());
    }
  }
  if (!force) RETURN_IF_ERROR(check_no_namesakes(client, sightings));
  ASSIGN_OR_RETURN(const Orders orders, find_hosts(client, by_host));
  const auto needs_force = [](const Sighting& each) { return is_silent(each) || each.moved_to; };
  if (orders.size() == 1 && std::ranges::none_of(sightings, needs_force)) {
    RETURN_IF_ERROR(orders.front().first.delete_vms(uids_of(names, sightings)));
  } else {
    ASSIGN_OR_RETURN(const bool written, tombstone_with_consent(client, orders, sightings));
    if (!written) return false;
    lingering = end_deleted(client, orders, sightings);
  }
  erase_labels(client.store(), records_of(sightings)).IgnoreError();  // They bind no later VM.
  return true;
}

// A host that has joined since the others were `asked` is not accounted for.
Result<Names> asked_or_deleted(const Client& client, const std::vector<HostEntry>& asked) {
  ASSIGN_OR_RETURN(const Snapshot all, client.store().read({KeyRange::under(keys::hosts())}));
  Names names;
  for (const HostEntry& each : asked) names.push_back(each.record.name());
  for (const std::string& name : names_under(all, keys::hosts())) {
    if (is_deleted(all, name)) names.push_back(name);
  }
  return names;
}

// A restore leaves etcd no migration. So if it has the one that left the copy, it has lost no host
// that has joined since.
Result<bool> may_have_forgotten_hosts(const Client& client, const api::VmList::Copy& copy) {
  if (copy.migration().empty()) return true;
  const Status read = client.registry().migration(migration_of(copy.migration())).status();
  if (absl::IsUnavailable(read)) return read;
  return !read.ok();
}

// The same for a copy that no migration has left. One from before it was stopped will do.
Result<bool> has_earlier_migration(const Client& client, const std::string& host,
                                   const api::VmList::Copy& copy) {
  if (!copy.migration().empty()) return false;
  ASSIGN_OR_RETURN(const auto migrations, client.registry().migrations({.host = host}));
  return std::ranges::any_of(migrations, [&](const MigrationEntry& entry) {
    return std::ranges::any_of(entry.record.vms(), [&](const records::Vm& vm) {
      return vm.uid() == copy.uid() && vm.epoch() <= copy.epoch();
    });
  });
}

// Whether its owner has offered `host` the very copy that it still has.
Result<bool> was_offered_to(const Client& client, const records::Vm& vm, const std::string& host) {
  ASSIGN_OR_RETURN(const AgentClient owner, client.agent(vm.host()));
  const api::VmList answer = owner.find_copy(vm.name()).value_or(api::VmList());
  return answer.has_copy() && std::ranges::any_of(answer.leads(), [&](const auto& lead) {
           return lead.host() == host && lead.uid() == vm.uid() &&
                  lead.epoch() > answer.copy().epoch();
         });
}

}  // namespace

Result<Vms> list_vms(const Client& client, const VmFilter& filter) {
  Registry& registry = client.registry();
  const std::string& host = filter.host;
  if (!host.empty()) RETURN_IF_ERROR(registry.host(host).status());
  ASSIGN_OR_RETURN(auto records, host.empty() ? registry.vms() : registry.vms_on(host));
  if (!filter.selector.empty()) {
    ASSIGN_OR_RETURN(const std::vector<api::Host> hosts, published_hosts(client));
    std::set<std::string> owners;
    for (const api::Host& each : hosts) {
      if (matches(each, filter.selector)) owners.insert(each.name());
    }
    std::erase_if(records, [&](const records::Vm& vm) { return !owners.contains(vm.host()); });
  }
  if (!filter.labels.empty()) {
    ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), records));
    std::erase_if(records, [&](const records::Vm& vm) {
      return !has_labels(labels.at(vm.name()), filter.labels);
    });
  }
  if (filter.limit > 0 && records.size() > filter.limit) records.resize(filter.limit);
  return to_vms(client, survey(client, records, filter.most_asked));
}

Result<Vms> show_vms(const Client& client, const Names& names) {
  return to_vms(client, look_for(client, names));
}

Result<std::vector<ForgottenMove>> forgotten_moves_to(const Client& client,
                                                      const std::string& host) {
  ASSIGN_OR_RETURN(std::vector<records::Vm> records, client.registry().vms());
  std::erase_if(records, [&](const records::Vm& vm) { return vm.host() == host; });
  ASSIGN_OR_RETURN(const std::vector<Sighting> sightings,
                   survey(client, records, kMostOwnersAsked));
  ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, client.registry().hosts());
  std::set<std::string> set_aside;
  for (const HostEntry& other : hosts) {
    const auto& names = other.figures.vms_set_aside();
    if (other.record.name() != host) set_aside.insert(names.begin(), names.end());
  }
  std::vector<ForgottenMove> moves;
  for (const Sighting& each : sightings) {
    if (each.moved_to && each.moved_to->host() == host) {
      moves.push_back({each.record, *each.moved_to, set_aside.contains(each.record.name())});
    } else if (each.owner == Sighting::Owner::kKnowsIt && each.vm.state() == api::Vm::UNKNOWN) {
      ASSIGN_OR_RETURN(const bool offered, was_offered_to(client, each.record, host));
      if (offered) moves.push_back({.recorded = each.record, .has_other_copy = true});
    }
  }
  return moves;
}

Status check_not_migrating(const api::Vm& vm) {
  // A dry run names no migration, and the agent waits for its end.
  if (vm.state() != api::Vm::MIGRATING || vm.migration().empty()) return ok();
  return error(Code::kFailedPrecondition,
               "VM {0} is in migration {1}: wait for it, or run `caravan migration cancel {1}`",
               vm.name(), vm.migration());
}

Result<AgentClient> owner_of(const Client& client, const std::string& vm) {
  ASSIGN_OR_RETURN(const records::Vm record, client.registry().vm(vm));
  return client.agent(record.host());
}

Result<Vms> pause_vms(const Client& client, const Names& names) {
  return set_paused(client, names, true);
}

Result<Vms> resume_vms(const Client& client, const Names& names) {
  return set_paused(client, names, false);
}

Result<Names> delete_vms(const Client& client, const Names& names, bool force, const Uids& meant) {
  if (const size_t count = std::set(names.begin(), names.end()).size();
      count > Registry::kMaxGroup) {
    return invalid("at most {} VMs can be deleted at a time, not {}; split them",
                   Registry::kMaxGroup, count);
  }
  Names lingering;
  Uids uids = meant;
  RETURN_IF_ERROR(
      until_applied([&] { return try_to_delete(client, names, force, uids, lingering); }));
  return lingering;
}

// The record is read first. Whatever makes the VM run on a host after that host has answered must
// change the record, and then the agent refuses.
Status revive_vm(const Client& client, const std::string& name, const std::string& host,
                 bool force) {
  const Result<records::Vm> record = client.registry().vm(name);
  if (!absl::IsNotFound(record.status())) RETURN_IF_ERROR(record.status());
  ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, client.registry().hosts());
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
  ASSIGN_OR_RETURN(const api::VmList chosen, agent.find_copy(name));
  RETURN_IF_ERROR(check_quarantined(chosen, name, host));
  NamesByHost others;
  for (const HostEntry& each : hosts) others[each.record.name()] = {name};
  others.erase(host);
  const auto find_copy = [&](const AgentClient& other, const Names&) {
    return other.find_copy(name);
  };
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, others, find_copy));
  Answers heard{{host, chosen}};
  for (const auto& [other, found] : answers) {
    if (found.ok()) heard.emplace(other, *found);
    if (!found.ok() && !force) {
      return error(
          Code::kUnavailable,
          "host {} does not answer, and may be running {}: start its agent, or use --force if "
          "it is gone for good",
          other, name);
    }
    if (found.ok()) RETURN_IF_ERROR(check_revivable_beside(*found, chosen, force));
  }

  // It would count on from its copy's epoch or the record's. After a restore of etcd, another
  // host's copy or tombstone may outrank both.
  if (!chosen.has_copy()) {
    return error(Code::kFailedPrecondition,
                 "the agent of {1} is of an earlier release: upgrade "
                 "that agent, which keeps the copy, and then revive {0}",
                 name, host);
  }

  api::ReviveVmRequest request;
  request.set_name(name);
  request.set_recorded_epoch(record.ok() ? record->epoch() : 0);
  request.set_known_epoch(known_epoch(heard, host));
  if (!force) {
    ASSIGN_OR_RETURN(const Names accounted, asked_or_deleted(client, hosts));
    ASSIGN_OR_RETURN(const bool forgetful, may_have_forgotten_hosts(client, chosen.copy()));
    RETURN_IF_ERROR(check_trails(heard, host, {accounted.begin(), accounted.end()}, forgetful));
    ASSIGN_OR_RETURN(const bool recalled, has_earlier_migration(client, host, chosen.copy()));
    if (forgetful && !recalled) RETURN_IF_ERROR(check_went_no_further(heard, host));
    request.mutable_accounted_hosts()->Assign(accounted.begin(), accounted.end());
  }
  return agent.revive_vm(request);
}

}  // namespace caravan

#include "control/client/vms.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"
#include "control/client/parallel.h"
#include "control/client/sightings.h"
#include "registry/records/access.h"
#include "registry/records/deletion.h"
#include "registry/records/keys.h"
#include "registry/records/listing.h"
#include "registry/records/marks.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

using Names = AgentClient::Names;
using Uids = AgentClient::Uids;
using Vms = AgentClient::Vms;

Result<std::vector<Sighting>> look_up(const Client& client, const Names& names) {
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

Result<Vms> to_vms(const Client& client, Result<std::vector<Sighting>> sightings) {
  if (!sightings.ok()) return sightings.status();
  std::vector<records::Vm> records(sightings->size());
  Vms vms(sightings->size());
  for (size_t i = 0; Sighting & sighting : *sightings) {
    records[i].Swap(&sighting.record);
    vms[i++].Swap(&sighting.vm);
  }
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), records));
  for (size_t i = 0; i < vms.size(); ++i) {
    const Labels& own = labels.at(records[i].name());
    if (!own.empty()) vms[i].mutable_labels()->insert(own.begin(), own.end());
  }
  return vms;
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

Uids uids_of(const Names& names, const std::vector<Sighting>& sightings) {
  Uids uids;
  for (const Sighting& each : sightings) {
    if (std::ranges::count(names, each.record.name()) > 0)
      uids[each.record.name()] = each.record.uid();
  }
  return uids;
}

Result<Vms> resume_directly(const AgentClient& agent, const Names& names, bool force) {
  ASSIGN_OR_RETURN(const Vms before, agent.list_vms(names));
  Names saved;
  Names others;
  for (const std::string& name : names) {
    const auto vm = std::ranges::find(before, name, &api::Vm::name);
    (vm != before.end() && vm->state() == api::Vm::PAUSED ? others : saved).push_back(name);
  }
  ASSIGN_OR_RETURN(Vms all, others.empty() ? Vms() : agent.resume_vms(others));
  ASSIGN_OR_RETURN(const Vms resumed, saved.empty() ? Vms() : agent.resume_saves(saved, force));
  all.insert(all.end(), resumed.begin(), resumed.end());
  return all;
}

// Nothing is changed until every host has agreed. One may still fail after that.
Result<Vms> set_paused(const Client& client, const std::vector<Sighting>& sightings, bool paused) {
  ASSIGN_OR_RETURN(const Vms before, to_vms(client, sightings));
  NamesByHost by_host;
  for (const api::Vm& vm : before) {
    RETURN_IF_ERROR(check_in_reach(vm));
    by_host[vm.host()].push_back(vm.name());
  }
  ASSIGN_OR_RETURN(const Orders orders, find_hosts(client, by_host));
  if (orders.size() > 1) RETURN_IF_ERROR(check_willing(orders));
  const uint64_t id = fresh_seed() | 1;
  const std::vector<Result<Vms>> answers = map_in_parallel(orders, [&](const auto& order) {
    return order.first.set_paused(order.second, paused, id, uids_of(order.second, sightings));
  });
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

// Each host that is told ends its VMs now, and records the event. The rest end them when they find
// the tombstones. Gives the VMs that may run on until then.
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
  for (const Sighting& each : deleted) {
    if (each.owner == Sighting::Owner::kSilent && each.vm.state() != api::Vm::LOST)
      lingering.push_back(each.record.name());
  }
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

// The list names the migration.
Status check_none_is_moving(const Orders& orders) {
  for (const Result<Vms>& listed : order_all(orders, &AgentClient::list_vms)) {
    RETURN_IF_ERROR(listed.status());
    for (const api::Vm& vm : *listed) RETURN_IF_ERROR(check_not_migrating(vm));
  }
  return ok();
}

// A host that has yet to speak may have the VM, or a later one of the same name.
Status check_all_have_spoken(const Client& client, bool force) {
  return force ? ok() : check_nobody_awaited(client.store(), "delete a VM without --force");
}

// One write decides for all hosts, once those that answer have agreed. A host's consent reserves
// nothing, so it holds only until that host opens another migration. False if nothing was written.
Result<bool> tombstone_with_consent(const Client& client, const Orders& orders,
                                    const std::vector<Sighting>& sightings, bool force) {
  std::set<std::string> asked;
  for (const Sighting& each : sightings) {
    if (each.owner != Sighting::Owner::kSilent) asked.insert(each.record.host());
  }
  ASSIGN_OR_RETURN(const Snapshot before,
                   client.store().read({KeyRange::only(keys::generation())}));
  RETURN_IF_ERROR(check_all_have_spoken(client, force));
  RETURN_IF_ERROR(check_none_is_moving(orders));
  RETURN_IF_ERROR(check_willing(orders));
  // A host's consent is for a name, whose record may just have passed to a later VM.
  ASSIGN_OR_RETURN(const auto standing, client.registry().locate(records_of(sightings)));
  if (standing.size() < sightings.size()) return false;
  Result<bool> written =
      client.registry().tombstone_unless_moving(records_of(sightings), {asked.begin(), asked.end()},
                                                before.revision, {same_generation(before)});
  RETURN_IF_ERROR(with_doubt_about_deletion(written.status()));
  return written;
}

// The records are gone by now, so the command cannot be repeated.
Status make_final(const Client& client, const std::vector<Sighting>& deleted) {
  const Status noted = note_deleted_for_good(client.store(), records_of(deleted));
  if (noted.ok()) return ok();
  return error(noted.code(),
               "the deletion is done, but a copy that is in quarantine, or on a host that is away, "
               "may still be revived; free any such copy with `caravan vm discard`: {}",
               message_of(noted));
}

// False if a VM may have moved since it was looked for, and so none has been deleted.
Result<bool> try_to_delete(const Client& client, const Names& names, bool force, Uids& meant,
                           Names& lingering) {
  RETURN_IF_ERROR(check_all_have_spoken(client, force));
  ASSIGN_OR_RETURN(const std::vector<Sighting> sightings, look_up(client, names));
  NamesByHost by_host;
  for (const Sighting& each : sightings) {
    uint64_t& uid = meant[each.record.name()];
    if (uid == 0) uid = each.record.uid();
    if (uid != each.record.uid())
      return error(Code::kNotFound, "VM {} has just been deleted, and made anew", each.vm.name());
    RETURN_IF_ERROR(check_not_migrating(each.vm));
    if (each.owner == Sighting::Owner::kDeniesIt && !force)
      RETURN_IF_ERROR(check_no_disk_is_away(each.record));
    if (each.owner != Sighting::Owner::kSilent) {
      by_host[each.record.host()].push_back(each.record.name());
    } else if (!force) {
      return error(Code::kUnavailable,
                   "VM {} is on host {}, which does not answer: if the host is gone for good, "
                   "remove the VM's record with --force",
                   each.vm.name(), each.vm.host());
    }
  }
  ASSIGN_OR_RETURN(const Orders orders, find_hosts(client, by_host));
  // An agent knows of no force.
  const auto may_need_force = [&](const Sighting& each) {
    return force && (each.owner == Sighting::Owner::kSilent ||
                     each.vm.state() == api::Vm::UNKNOWN || each.vm.state() == api::Vm::LOST);
  };
  if (orders.size() == 1 && std::ranges::none_of(sightings, may_need_force)) {
    RETURN_IF_ERROR(orders.front().first.delete_vms(uids_of(names, sightings)));
  } else {
    ASSIGN_OR_RETURN(const bool written, tombstone_with_consent(client, orders, sightings, force));
    if (!written) return false;
    lingering = end_deleted(client, orders, sightings);
  }
  if (force) RETURN_IF_ERROR(make_final(client, sightings));
  erase_labels(client.store(), records_of(sightings)).IgnoreError();  // They bind no later VM.
  return true;
}

// Those of the filter's hosts. The limit counts already if nothing else narrows them.
Result<std::vector<records::Vm>> records_to_filter(Store& store, const VmFilter& filter) {
  if (filter.selector.empty()) {
    return filter.host.empty() ? first_vms(store, filter.labels.empty() ? filter.limit : 0)
                               : vms_on(store, {filter.host});
  }
  ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, find_hosts(store, {filter.selector}));
  std::set<std::string> owners;
  for (const HostEntry& host : hosts) {
    if (filter.host.empty() || filter.host == host.record.name()) owners.insert(host.record.name());
  }
  return vms_on(store, owners);
}

}  // namespace

Result<Vms> list_vms(const Client& client, const VmFilter& filter) {
  const std::string& host = filter.host;
  if (!host.empty()) RETURN_IF_ERROR(client.host(host).status());
  ASSIGN_OR_RETURN(auto records, records_to_filter(client.store(), filter));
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
  return to_vms(client, look_up(client, names));
}

Status check_not_migrating(const api::Vm& vm) {
  // A dry run names no migration, and the agent waits for its end.
  if (vm.state() != api::Vm::MIGRATING || vm.migration().empty()) return ok();
  return error(Code::kFailedPrecondition,
               "VM {0} is in migration {1}: wait for it, or run `caravan migration cancel {1}`",
               vm.name(), vm.migration());
}

Status check_in_reach(const api::Vm& vm) {
  RETURN_IF_ERROR(check_not_migrating(vm));
  if (vm.state() != api::Vm::LOST && vm.state() != api::Vm::UNKNOWN) return ok();
  return error(Code::kFailedPrecondition, "VM {} is {} ({}): see `caravan host show {}`", vm.name(),
               vm.state() == api::Vm::LOST ? "lost" : "in an unknown state", vm.note(), vm.host());
}

Result<AgentClient> owner_of(const Client& client, const std::string& vm) {
  ASSIGN_OR_RETURN(const records::Vm record, client.registry().vm(vm));
  return client.agent(record.host());
}

Result<Vms> pause_vms(const Client& client, const Names& names) {
  ASSIGN_OR_RETURN(const std::vector<Sighting> sightings, look_up(client, names));
  return set_paused(client, sightings, true);
}

Result<Vms> resume_vms(const Client& client, const Names& names, bool force) {
  if (client.is_direct()) return resume_directly(client.direct_agent(), names, force);
  ASSIGN_OR_RETURN(std::vector<Sighting> sightings, look_up(client, names));
  NamesByHost saved;
  std::erase_if(sightings, [&](const Sighting& each) {
    if (each.vm.has_save()) saved[each.vm.host()].push_back(each.vm.name());
    return each.vm.has_save();
  });
  ASSIGN_OR_RETURN(Vms all, set_paused(client, sightings, false));
  ASSIGN_OR_RETURN(const Orders orders, find_hosts(client, saved));
  for (const Result<Vms>& resumed : order_all(orders, &AgentClient::resume_saves, force)) {
    RETURN_IF_ERROR(resumed.status());
    all.insert(all.end(), resumed->begin(), resumed->end());
  }
  return all;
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

}  // namespace caravan

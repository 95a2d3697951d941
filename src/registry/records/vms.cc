// Adding, removing and finding VMs. ownership.h explains who owns one.

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/listing.h"
#include "registry/records/marks.h"
#include "registry/records/ownership.h"
#include "registry/recovery/generation.h"
#include "registry/registry.h"

namespace caravan {
namespace {

constexpr size_t kMaxConditions = 80;

// A large group has more keys than a transaction has conditions, so neighbours share one. That can
// only cause a needless retry, when a stranger between them is written.
std::vector<Condition> none_written_since(std::vector<KeyRange> ranges, Revision revision,
                                          size_t most_conditions) {
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  const size_t stride = (ranges.size() + most_conditions - 1) / most_conditions;
  std::vector<Condition> conditions;
  for (size_t i = 0; i < ranges.size(); i += stride) {
    const KeyRange& last = ranges[std::min(i + stride, ranges.size()) - 1];
    conditions.push_back(Condition::not_written_since({ranges[i].begin, last.end}, revision));
  }
  return conditions;
}

Status check_no_unrecorded_namesake(Store& store, std::span<const records::Vm> vms) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> copies, unrecorded_copies(store, vms));
  for (const records::Vm& copy : copies) {
    if (std::ranges::count(vms, copy.uid(), &records::Vm::uid) > 0) continue;
    return error(Code::kAlreadyExists, "a VM named '{}' already exists: {}; or choose another name",
                 copy.name(), describe_unrecorded(copy));
  }
  return ok();
}

Result<Transaction> plan_addition(Store& store, const Snapshot& snapshot,
                                  std::span<const records::Vm> vms) {
  std::vector<KeyRange> free_keys;
  std::vector<Transaction> parts;
  for (const records::Vm& vm : vms) {
    const std::string key = keys::vm(vm.name());
    // An earlier run of this write has made its record.
    if (snapshot.has(keys::tombstone(vm.host(), std::to_string(vm.uid()))))
      return error(Code::kAborted, "VM {} was deleted while it was being created", vm.name());
    if (!snapshot.has(key)) {
      free_keys.push_back(KeyRange::only(key));
      parts.push_back({.writes = writes_for(vm)});
      continue;
    }
    ASSIGN_OR_RETURN(const auto existing, decode<records::Vm>(snapshot, key));
    if (existing.uid() != vm.uid()) {
      return error(Code::kAlreadyExists,
                   "a VM named '{}' already exists, on host '{}'; choose another name", vm.name(),
                   existing.host());
    }
  }
  Transaction addition{
      .conditions = none_written_since(std::move(free_keys), snapshot.revision, kMaxConditions)};
  // A host that has yet to speak may have a VM of any name.
  if (!parts.empty() && !snapshot.within(KeyRange::under(keys::awaited())).empty())
    RETURN_IF_ERROR(check_nobody_awaited(store, "tell whether a name is free"));
  if (!parts.empty()) {
    RETURN_IF_ERROR(check_no_unrecorded_namesake(store, vms));
    addition.conditions.push_back(nobody_awaited());
  }
  addition.add_parts(std::move(parts));
  return addition;
}

// What a removal leaves behind, by name.
using Leaving = std::map<std::string, std::vector<Write>>;

Result<Leaving> left_by_deletion(Store& store, std::span<const records::Vm> vms) {
  ASSIGN_OR_RETURN(Findings findings, read_findings(store, vms));
  Leaving leaving;
  std::map<std::string, Hearing> hearings;
  for (const records::Vm& vm : vms) {
    if (!hearings.contains(vm.host())) {
      ASSIGN_OR_RETURN(hearings[vm.host()], hearing_of(store, vm.host()));
    }
    const bool disputed = std::ranges::any_of(findings[vm.name()], [&](const auto& each) {
      return each.first == vm.host() || each.second.copy().uid() == vm.uid();
    });
    leaving[vm.name()] = marks_of_deletion(vm, hearings.at(vm.host()), disputed);
  }
  return leaving;
}

// It is void if any of the keys that must stay `unwritten` has been written since the read.
Transaction plan_removal(const Ownership& ownership, std::span<const records::Vm> vms,
                         std::vector<KeyRange> unwritten, const Leaving& leaving) {
  std::set<std::string> hosts;
  std::vector<Transaction> parts;
  for (const records::Vm& vm : vms) {
    hosts.insert(vm.host());
    const auto current = ownership.vms().find(vm.name());
    if (current != ownership.vms().end() && same_place(current->second, vm)) {
      Transaction& part = parts.emplace_back(plan_erasure(current->second));
      if (leaving.contains(vm.name()))
        std::ranges::copy(leaving.at(vm.name()), std::back_inserter(part.writes));
    }
  }
  for (const std::string& host : hosts) parts.push_back({.writes = {{keys::removals(host), ""}}});

  // Since the read, an addition that was in flight may have landed, or a commit may have given a VM
  // away without touching its key.
  Transaction removal{.conditions = none_written_since(std::move(unwritten), ownership.revision(),
                                                       kMaxConditions / 2)};
  removal.conditions.push_back(
      Condition::not_written_since(KeyRange::under(keys::moving()), ownership.revision()));
  removal.add_parts(std::move(parts));
  removal.repeatable = true;
  return removal;
}

bool is_in_place(const Ownership& ownership, const records::Vm& vm) {
  const auto current = ownership.vms().find(vm.name());
  return current != ownership.vms().end() && same_place(current->second, vm);
}

bool has_moved(const Ownership& ownership, const records::Vm& vm) {
  const auto current = ownership.vms().find(vm.name());
  return current != ownership.vms().end() && current->second.uid() == vm.uid() &&
         !same_place(current->second, vm);
}

Status remove_in_groups(Store& store, std::span<const records::Vm> vms, bool deleted) {
  for (const auto group : batches_of(vms, kMaxGroup)) {
    ASSIGN_OR_RETURN(const Leaving leaving, deleted ? left_by_deletion(store, group) : Leaving());
    RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(store, own_keys(group)));
      RETURN_IF_ERROR(ownership.settle(store, group));
      std::vector<KeyRange> absent;
      for (const records::Vm& vm : group) {
        if (!ownership.vms().contains(vm.name()))
          absent.push_back(KeyRange::only(keys::vm(vm.name())));
      }
      return try_write(store, plan_removal(ownership, group, std::move(absent), leaving));
    }));
  }
  return ok();
}

}  // namespace

Status Registry::add_vms(const Incarnation& self, std::span<const records::Vm> vms) {
  RETURN_IF_ERROR(check_group(self.host, vms));
  std::vector<KeyRange> ranges = own_keys(vms);
  ranges.push_back(KeyRange::under(keys::tombstone(self.host)));
  ranges.push_back(KeyRange::under(keys::awaited()));
  return add_as(*store_, self, ranges,
                [&](const Snapshot& snapshot) { return plan_addition(*store_, snapshot, vms); });
}

Status Registry::check_names_free(std::span<const records::Vm> vms) {
  for (const auto group : batches_of(vms, kMaxGroup)) {
    std::vector<KeyRange> ranges = own_keys(group);
    ranges.push_back(KeyRange::under(keys::awaited()));
    ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read(ranges));
    RETURN_IF_ERROR(plan_addition(*store_, snapshot, group).status());
  }
  return ok();
}

Status Registry::remove_vms(std::span<const records::Vm> vms) {
  return remove_in_groups(*store_, vms, /*deleted=*/false);
}

Status Registry::tombstone_vms(std::span<const records::Vm> vms) {
  return remove_in_groups(*store_, vms, /*deleted=*/true);
}

// A migration's claims are written as it is opened, and outlast it.
Result<bool> Registry::tombstone_unless_moving(std::span<const records::Vm> vms,
                                               const std::vector<std::string>& hosts,
                                               Revision since, std::vector<Condition> provisos) {
  std::vector<KeyRange> claims;
  claims.reserve(hosts.size());
  for (const std::string& host : hosts) claims.push_back(KeyRange::under(keys::claim(host)));
  std::ranges::copy(none_written_since(std::move(claims), since, kMaxConditions / 2),
                    std::back_inserter(provisos));
  ASSIGN_OR_RETURN(const Leaving leaving, left_by_deletion(*store_, vms));
  bool allowed = true;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(*store_, own_keys(vms)));
    // A write that was not applied may have been the second run of one that was.
    const bool left =
        std::ranges::any_of(vms, [&](const auto& vm) { return is_in_place(ownership, vm); });
    allowed = (allowed || !left) &&
              std::ranges::none_of(vms, [&](const auto& vm) { return has_moved(ownership, vm); });
    if (!allowed) return true;
    RETURN_IF_ERROR(ownership.settle(*store_, vms));
    Transaction removal = plan_removal(ownership, vms, own_keys(vms), leaving);
    if (left) std::ranges::copy(provisos, std::back_inserter(removal.conditions));
    ASSIGN_OR_RETURN(const bool removed, try_write(*store_, removal));
    if (!removed && !provisos.empty()) {
      ASSIGN_OR_RETURN(allowed, try_write(*store_, {.conditions = provisos, .ordered = true}));
    }
    return removed;
  }));
  return allowed;
}

Result<std::vector<VmId>> Registry::tombstones_of(const std::string& host) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> vms, tombstoned_on(host));
  std::vector<VmId> ids(vms.size());
  std::ranges::transform(vms, ids.begin(), [](const records::Vm& vm) { return VmId{vm.uid()}; });
  return ids;
}

Result<std::vector<records::Vm>> Registry::tombstoned_on(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read({KeyRange::under(keys::tombstone(host))}));
  std::vector<records::Vm> vms;
  for (const std::string& text : names_under(snapshot, keys::tombstone(host))) {
    uint64_t uid = 0;
    if (!absl::SimpleAtoi(text, &uid)) continue;
    records::Vm& vm = vms.emplace_back();
    vm.set_host(host);
    vm.set_uid(uid);
    const std::string value = snapshot.value_of(keys::tombstone(host, text));
    vm.set_name(printable(value.substr(0, value.find('\n'))));
    vm.set_epoch(tombstone_in(snapshot, vm).value_or(0));
  }
  return vms;
}

Result<std::optional<records::Vm>> Registry::record_of(const std::string& name) {
  ASSIGN_OR_RETURN(const auto found, Ownership::read(*store_, {KeyRange::only(keys::vm(name))}));
  if (found.vms().empty()) return std::nullopt;
  return found.vms().begin()->second;
}

Result<records::Vm> Registry::vm(const std::string& name) {
  ASSIGN_OR_RETURN(std::optional<records::Vm> record, record_of(name));
  if (record) return *record;
  RETURN_IF_ERROR(check_nobody_awaited(*store_, fmt::format("tell whether VM {} exists", name)));
  ASSIGN_OR_RETURN(record, record_of(name));  // The last host may only just have spoken.
  if (record) return *record;
  records::Vm named;
  named.set_name(name);
  ASSIGN_OR_RETURN(const std::vector<records::Vm> copies, unrecorded_copies(*store_, {&named, 1}));
  if (!copies.empty()) {
    return error(Code::kFailedPrecondition, "VM {} is in an unknown state: {}", name,
                 describe_unrecorded(copies.front()));
  }
  return error(Code::kNotFound, "no VM is named '{}'; see `caravan vm list`", name);
}

Result<std::vector<records::Vm>> Registry::locate(std::span<const records::Vm> vms) {
  std::vector<records::Vm> found;
  for (const auto group : batches_of(vms, kMaxGroup)) {
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(*store_, own_keys(group)));
    for (const records::Vm& vm : group) {
      if (const records::Vm* const known = ownership.find(vm)) found.push_back(*known);
    }
  }
  return found;
}

Result<std::vector<records::Vm>> Registry::vms() { return first_vms(*store_, 0); }

Result<std::vector<records::Vm>> Registry::vms_on(const std::string& host) {
  return caravan::vms_on(*store_, {host});
}

}  // namespace caravan

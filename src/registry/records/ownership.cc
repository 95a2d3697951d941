#include "registry/records/ownership.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/ids.h"
#include "base/random.h"
#include "base/threads.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

Result<Store::Reply> write_transfer(Store& store, const records::Migration& move) {
  const std::string& id = move.status().id();
  const Transaction each{
      .conditions = {Condition::equals(keys::moving(id), ""),
                     Condition::equals(keys::group(id), group_digest(move))},
      .reads = {{KeyRange::only(keys::outcome(id))}, {KeyRange::only(keys::moving(id))}}};
  for (auto next = move.vms().begin();;) {
    std::vector<Transaction> parts;
    for (; next != move.vms().end() && parts.size() < kMaxGroup; ++next)
      parts.push_back(plan_replacement(*next, after_move(*next, move)));
    const bool last = next == move.vms().end();
    Transaction batch = each;
    batch.add_parts(std::move(parts));
    if (last) batch.writes = {Write::erase(keys::moving(id))};
    ASSIGN_OR_RETURN(Store::Reply after, store.transact(batch));
    if (last || !after.applied) return after;
  }
}

}  // namespace

Result<Ownership> Ownership::read(Store& store, std::vector<KeyRange> ranges, bool glance) {
  ranges.push_back(KeyRange::under(keys::moving()));
  ASSIGN_OR_RETURN(Snapshot snapshot, glance ? store.glance(ranges) : store.read(ranges));
  const std::vector<std::string> ids = names_under(snapshot, keys::moving());

  std::vector<KeyRange> record_keys;
  record_keys.reserve(ids.size());
  for (const std::string& id : ids) {
    snapshot.entries.erase(keys::moving(id));
    record_keys.push_back(KeyRange::only(keys::migration_record(id)));
  }
  ASSIGN_OR_RETURN(const Snapshot moves, store.read_at(snapshot.revision, record_keys));

  Ownership ownership;
  ownership.revision_ = snapshot.revision;
  for (const KeyRange& key : record_keys) {
    Result<records::Migration> move = decode<records::Migration>(moves, key.begin);
    if (move.ok()) ownership.moves_.push_back(*std::move(move));
  }
  ownership.add(snapshot);
  return ownership;
}

// Each page is decoded while the next ones are fetched.
Result<std::vector<records::Vm>> Ownership::glance_at_all(Store& store) {
  constexpr size_t kKeys = 8 * Store::kPageKeys;
  ASSIGN_OR_RETURN(const Ownership moves, read(store, {}, /*glance=*/true));
  std::deque<std::vector<records::Vm>> pages;
  std::deque<Task> decoders;
  size_t count = 0;
  for (std::optional rest = KeyRange::under(keys::vm()); rest;) {
    ASSIGN_OR_RETURN(Store::Reply found,
                     store.transact({.reads = {{*rest, kKeys, moves.revision_}}}));
    const auto page = std::make_shared<Snapshot>(std::move(found));
    const auto decode_page = [&moves, page, &vms = pages.emplace_back()] {
      Ownership some = moves;
      some.add(std::exchange(*page, {}));
      vms.reserve(some.vms_.size());
      for (auto& [name, vm] : some.vms_) vms.push_back(std::move(vm));
    };
    count += page->entries.size();
    if (page->entries.size() == kKeys) {
      rest->begin = page->entries.rbegin()->first + '\0';
      decoders.emplace_back(decode_page);
    } else {
      rest.reset();
      decode_page();
    }
  }
  decoders.clear();
  std::vector<records::Vm> all;
  all.reserve(count);
  for (std::vector<records::Vm>& vms : pages) std::ranges::move(vms, std::back_inserter(all));
  return all;
}

Result<Ownership> Ownership::read_hosts(Store& store, const std::set<std::string>& hosts) {
  std::vector<KeyRange> indexes;
  indexes.reserve(hosts.size());
  for (const std::string& host : hosts) indexes.push_back(KeyRange::under(keys::vm_on(host)));
  ASSIGN_OR_RETURN(Ownership ownership, read(store, std::move(indexes)));
  std::vector<KeyRange> sources;  // Arrivals are still in their indexes.
  for (const records::Migration& move : ownership.moves_) {
    if (!hosts.contains(move.status().destination())) continue;
    sources.push_back(KeyRange::under(keys::vm_on(move.status().source())));
  }
  ASSIGN_OR_RETURN(const Snapshot arrivals, store.read_at(ownership.revision_, sources));
  ownership.add(arrivals);
  return ownership;
}

void Ownership::add(const Snapshot& snapshot) {
  for (const auto& [key, entry] : snapshot.entries) {
    if (Result<records::Vm> vm = decode<records::Vm>(snapshot, key); vm.ok())
      vms_.try_emplace(vms_.end(), vm->name())->second.Swap(&*vm);
  }
  for (const records::Migration& move : moves_) {
    for (const records::Vm& before : move.vms()) {
      const auto known = vms_.find(before.name());
      if (known != vms_.end() && same_place(known->second, before)) {
        known->second = after_move(before, move);
      }
    }
  }
}

const records::Vm* Ownership::find(const records::Vm& vm) const {
  const auto known = vms_.find(vm.name());
  return known != vms_.end() && known->second.uid() == vm.uid() ? &known->second : nullptr;
}

Status Ownership::settle(Store& store, std::span<const records::Vm> vms) const {
  std::set<std::string_view> names;
  for (const records::Vm& vm : vms) names.insert(vm.name());
  const auto named = [&](const records::Vm& vm) { return names.contains(vm.name()); };
  for (const records::Migration& move : moves_) {
    if (std::ranges::any_of(move.vms(), named)) RETURN_IF_ERROR(transfer(store, move));
  }
  return ok();
}

records::Vm after_move(records::Vm vm, const records::Migration& move) {
  vm.set_host(move.status().destination());
  vm.set_epoch(vm.epoch() + 1);
  return vm;
}

bool same_place(const records::Vm& a, const records::Vm& b) {
  return a.uid() == b.uid() && a.epoch() == b.epoch() && a.host() == b.host();
}

Status check_group(const std::string& host, std::span<const records::Vm> vms, size_t most) {
  if (vms.size() > most) {
    return invalid("a group holds at most {} VMs, and this one has {}; split it", most, vms.size());
  }
  std::set<std::string_view> names;
  for (const records::Vm& vm : vms) {
    RETURN_IF_ERROR(check_name("VM", vm.name()));
    if (!names.insert(vm.name()).second) return invalid("VM '{}' is named twice", vm.name());
    if (vm.host() != host) {
      return invalid("VM '{}' is on host '{}', not '{}'", vm.name(), vm.host(), host);
    }
  }
  return ok();
}

std::vector<KeyRange> own_keys(std::span<const records::Vm> vms) {
  std::vector<KeyRange> ranges;
  ranges.reserve(vms.size());
  for (const records::Vm& vm : vms) ranges.push_back(KeyRange::only(keys::vm(vm.name())));
  return ranges;
}

std::string permit_for(uint64_t uid, uint64_t recorded_epoch) {
  return fmt::format("{} {}", uid, recorded_epoch);
}

std::vector<Write> writes_for(const records::Vm& vm) {
  const std::string value = vm.SerializeAsString();
  return {{keys::vm(vm.name()), value}, {keys::vm_on(vm.host(), vm.name()), value}};
}

Transaction plan_replacement(const std::optional<records::Vm>& recorded, const records::Vm& vm) {
  const std::string key = keys::vm(vm.name());
  Transaction replacement{
      .conditions = {recorded ? Condition::equals(key, recorded->SerializeAsString())
                              : Condition::absent(KeyRange::only(key))},
      .writes = writes_for(vm)};
  if (recorded && recorded->host() != vm.host())
    replacement.writes.push_back(Write::erase(keys::vm_on(recorded->host(), vm.name())));
  return replacement;
}

std::string group_digest(const records::Migration& move) {
  uint64_t digest = hash_text(move.status().destination());
  for (const records::Vm& vm : move.vms()) digest = hash_text(vm.SerializeAsString(), digest);
  return fmt::format("{:016x}", digest);
}

Status transfer(Store& store, const records::Migration& move) {
  const std::string& id = move.status().id();
  ASSIGN_OR_RETURN(const auto after, write_transfer(store, move));
  if (!after.has(keys::outcome(id), keys::kCommit)) {
    return error(Code::kFailedPrecondition, "migration {} has not committed", id);
  }
  if (!after.has(keys::moving(id))) return ok();

  // `move` is not the group that committed, and going by it would have left VMs behind.
  const std::string key = keys::migration_record(id);
  ASSIGN_OR_RETURN(const Snapshot stored, store.read({KeyRange::only(key)}));
  ASSIGN_OR_RETURN(const auto record, decode<records::Migration>(stored, key));
  return write_transfer(store, record).status();
}

}  // namespace caravan

// Adding, removing and finding VMs. ownership.h explains who owns one.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "registry/access.h"
#include "registry/keys.h"
#include "registry/ownership.h"
#include "registry/registry.h"
#include "registry/signatures.h"

namespace caravan {
namespace {

constexpr size_t kMaxConditions = 80;

std::vector<KeyRange> own_keys(std::span<const records::Vm> vms) {
  std::vector<KeyRange> ranges;
  ranges.reserve(vms.size());
  for (const records::Vm& vm : vms) ranges.push_back(KeyRange::only(keys::vm(vm.name())));
  return ranges;
}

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

Result<Transaction> plan_addition(const Snapshot& snapshot, std::span<const records::Vm> vms) {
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
  addition.add_parts(std::move(parts));
  return addition;
}

// A host has only one guest of a name, and each move of a VM raises its epoch.
bool supersedes(const records::Vm& running, const records::Vm& recorded) {
  return running.uid() == recorded.uid() ? running.epoch() > recorded.epoch()
                                         : running.host() == recorded.host();
}

std::string bequest_of(const records::Vm& vm) {
  return keys::bequest(vm.host(), std::to_string(vm.uid()));
}

bool is_bequeathed(const Snapshot& snapshot, const records::Vm& vm, Signatures& signatures) {
  const Snapshot::Entry* const bequest = snapshot.find(bequest_of(vm));
  return bequest != nullptr && signatures.is_bequest(bequest->value, vm);
}

// The deletion of a host only guesses that its peer has the VM. If the host comes back and runs it,
// their migration has said otherwise.
bool is_a_guess(const Snapshot& snapshot, const records::Vm& running, const records::Vm& recorded,
                Signatures& signatures) {
  return recorded.uid() == running.uid() && recorded.epoch() == running.epoch() + 1 &&
         is_bequeathed(snapshot, running, signatures);
}

// What a revival signs in place of a migration's id, which has no spaces.
std::string taken_from(const std::string& host, uint64_t epoch) {
  return fmt::format("from {} at {}", host, epoch);
}

// In place of a host's name. A copy may run on a host that a restored etcd does not connect with
// it.
const std::string kAnyHost;

// It tells `host` to stop a copy of `vm` whose epoch is at most `epoch`.
Write mark_displaced(const std::string& host, uint64_t epoch, const records::Vm& vm,
                     const std::string& reviver, Signatures& signatures) {
  return {keys::displaced(host, std::to_string(vm.uid())),
          fmt::format("{} {} {}", epoch, reviver, signatures.revival(taken_from(host, epoch), vm))};
}

struct Mark {
  std::string reviver;
  std::string order;  // What is signed.
  std::string signature;
};

// Those that would stop this copy, if they are genuine.
std::vector<Mark> marks_against(const Snapshot& snapshot, const records::Vm& vm) {
  std::vector<Mark> marks;
  for (const std::string& host : {vm.host(), kAnyHost}) {
    const std::vector<std::string> words =
        absl::StrSplit(snapshot.value_of(keys::displaced(host, std::to_string(vm.uid()))),
                       absl::MaxSplits(' ', 2));
    uint64_t epoch = 0;
    if (words.size() == 3 && absl::SimpleAtoi(words[0], &epoch) && epoch >= vm.epoch())
      marks.push_back({words[1], taken_from(host, epoch), words[2]});
  }
  return marks;
}

bool is_displaced(const Snapshot& snapshot, const records::Vm& vm, Signatures& signatures) {
  return std::ranges::any_of(marks_against(snapshot, vm), [&](const Mark& mark) {
    return signatures.is_revival_by(mark.reviver, mark.order, vm, mark.signature);
  });
}

// Fails if `owner` has said that it runs the VM and may still be doing so. Otherwise it gives the
// condition that the owner has said nothing since.
Result<Condition> check_unclaimed(Store& store, const records::Vm& owned, const std::string& round,
                                  Signatures& signatures) {
  const KeyRange key = KeyRange::only(keys::word(round, owned.host()));
  ASSIGN_OR_RETURN(const Snapshot now, store.read({key, KeyRange::only(keys::alive(owned.host())),
                                                   KeyRange::only(keys::migration_record(round))}));
  const records::Migration move =
      decode<records::Migration>(now, keys::migration_record(round)).value_or(records::Migration());
  const Result<records::Word> word = decode<records::Word>(now, key.begin);
  if (word.ok() && std::ranges::count(word->alive(), owned.name()) > 0 &&
      now.has(keys::alive(owned.host())) && signatures.is_word_of(owned.host(), move, *word)) {
    return error(Code::kFailedPrecondition,
                 "host {0} has said that it runs VM {1}; see `caravan vm show {1}`", owned.host(),
                 owned.name());
  }
  return Condition::not_written_since(key, now.revision);
}

Transaction plan_reinstatement(const Snapshot& snapshot, std::span<const records::Vm> vms,
                               Signatures& signatures) {
  std::vector<Transaction> parts;
  for (const records::Vm& vm : vms) {
    if (snapshot.has(keys::tombstone(vm.host(), std::to_string(vm.uid())))) continue;
    if (is_displaced(snapshot, vm, signatures)) continue;
    const std::string key = keys::vm(vm.name());
    const Snapshot::Entry* const entry = snapshot.find(key);
    const Result<records::Vm> recorded = decode<records::Vm>(snapshot, key);
    if (entry == nullptr) {
      parts.push_back(plan_replacement(std::nullopt, vm));
    } else if (!recorded.ok()) {
      parts.push_back(
          {.conditions = {Condition::equals(key, entry->value)}, .writes = writes_for(vm)});
    } else if (supersedes(vm, *recorded)) {
      parts.push_back(plan_replacement(*recorded, vm));
    } else if (is_a_guess(snapshot, vm, *recorded, signatures)) {
      parts.push_back(plan_replacement(*recorded, vm));
      parts.back().writes.push_back(Write::erase(bequest_of(vm)));
    }
  }
  Transaction all;
  all.add_parts(std::move(parts));
  return all;
}

// It is void if any of the keys that must stay `unwritten` has been written since the read. With
// `signatures`, it leaves tombstones.
Transaction plan_removal(const Ownership& ownership, std::span<const records::Vm> vms,
                         std::vector<KeyRange> unwritten, Signatures* signatures) {
  std::set<std::string> hosts;
  std::vector<Transaction> parts;
  for (const records::Vm& vm : vms) {
    hosts.insert(vm.host());
    const std::string key = keys::vm(vm.name());
    const auto current = ownership.vms().find(vm.name());
    if (current != ownership.vms().end() && same_place(current->second, vm)) {
      parts.push_back(
          {.conditions = {Condition::equals(key, current->second.SerializeAsString())},
           .writes = {Write::erase(key), Write::erase(keys::vm_on(vm.host(), vm.name()))}});
      if (signatures != nullptr) {
        parts.back().writes.push_back(
            {keys::tombstone(vm.host(), std::to_string(vm.uid())), signatures->tombstone(vm)});
      }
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

Status remove_in_groups(Store& store, std::span<const records::Vm> vms, Signatures* signatures) {
  for (const auto group : batches_of(vms, Registry::kMaxGroup)) {
    RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(store, own_keys(group)));
      RETURN_IF_ERROR(ownership.settle(store, group));
      std::vector<KeyRange> absent;
      for (const records::Vm& vm : group) {
        if (!ownership.vms().contains(vm.name()))
          absent.push_back(KeyRange::only(keys::vm(vm.name())));
      }
      return try_write(store, plan_removal(ownership, group, std::move(absent), signatures));
    }));
  }
  return ok();
}

}  // namespace

Status Registry::add_vms(const Incarnation& self, std::span<const records::Vm> vms) {
  RETURN_IF_ERROR(check_group(self.host, vms));
  std::vector<KeyRange> ranges = own_keys(vms);
  ranges.push_back(KeyRange::under(keys::tombstone(self.host)));
  return add_as(*store_, self, ranges,
                [&](const Snapshot& snapshot) { return plan_addition(snapshot, vms); });
}

Status Registry::check_names_free(std::span<const records::Vm> vms) {
  for (const auto group : batches_of(vms, kMaxGroup)) {
    ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read(own_keys(group)));
    RETURN_IF_ERROR(plan_addition(snapshot, group).status());
  }
  return ok();
}

Status Registry::remove_vms(std::span<const records::Vm> vms) {
  return remove_in_groups(*store_, vms, /*signatures=*/nullptr);
}

Status Registry::tombstone_vms(std::span<const records::Vm> vms) {
  Signatures signatures(security_);
  return remove_in_groups(*store_, vms, &signatures);
}

// A migration's claims are written as it is opened, and outlast it.
Result<bool> Registry::tombstone_unless_moving(std::span<const records::Vm> vms,
                                               const std::vector<std::string>& hosts,
                                               Revision since,
                                               std::span<const records::Vm> elsewhere) {
  std::vector<KeyRange> claims;
  claims.reserve(hosts.size());
  for (const std::string& host : hosts) claims.push_back(KeyRange::under(keys::claim(host)));
  Signatures signatures(security_);
  const std::vector<Condition> provisos =
      none_written_since(std::move(claims), since, kMaxConditions / 2);
  std::vector<Transaction> others;
  for (const records::Vm& vm : elsewhere) {
    others.push_back({.writes = {{keys::tombstone(vm.host(), std::to_string(vm.uid())),
                                  signatures.tombstone(vm)}}});
  }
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
    Transaction removal = plan_removal(ownership, vms, own_keys(vms), &signatures);
    removal.add_parts(others);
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
    Signatures::read_tombstone(snapshot.value_of(keys::tombstone(host, text)), vm);
  }
  return vms;
}

Result<std::vector<records::Vm>> Registry::deleted_on(
    const std::string& host, std::span<const records::Vm> vms,
    const std::function<bool(const records::Vm&)>& unsigned_too) {
  std::vector<records::Vm> deleted;
  if (vms.empty()) return deleted;
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read({KeyRange::under(keys::tombstone(host)),
                                                          KeyRange::under(keys::vm_on(host))}));
  Signatures signatures(security_);
  for (records::Vm vm : vms) {
    vm.set_host(host);
    const Snapshot::Entry* const tombstone =
        snapshot.find(keys::tombstone(host, std::to_string(vm.uid())));
    if (tombstone == nullptr) continue;
    const bool of_old = tombstone->value == vm.name() && unsigned_too && unsigned_too(vm) &&
                        !snapshot.has(keys::vm_on(host, vm.name()));
    if (!of_old && !signatures.is_tombstone(tombstone->value, vm)) continue;
    records::Vm said;
    Signatures::read_tombstone(tombstone->value, said);
    vm.set_epoch(std::max(vm.epoch(), said.epoch()));
    deleted.push_back(std::move(vm));
  }
  return deleted;
}

Result<std::vector<records::Vm>> Registry::perhaps_deleted_on(const std::string& host,
                                                              std::span<const records::Vm> vms,
                                                              const Looks& looks) {
  std::vector<records::Vm> deleted;
  Signatures signatures(security_);
  for (const auto group : batches_of(vms, kMaxGroup)) {
    ASSIGN_OR_RETURN(const Snapshot marks, store_->read({KeyRange::under(keys::tombstone(host))}));
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(*store_, own_keys(group)));
    for (const records::Vm& vm : group) {
      const auto known = ownership.vms().find(vm.name());
      if (known != ownership.vms().end() && known->second.uid() == vm.uid()) continue;
      const std::string tombstone = marks.value_of(keys::tombstone(host, std::to_string(vm.uid())));
      if (signatures.term_of_tombstone(tombstone, vm) > looks.at(vm.uid())) deleted.push_back(vm);
    }
  }
  return deleted;
}

Status Registry::renew_bequests(const std::string& host, std::span<const records::Vm> vms,
                                const Looks& looks) {
  if (vms.empty() || !security_) return ok();
  ASSIGN_OR_RETURN(const Snapshot marks, store_->read({KeyRange::under(keys::bequest(host))}));
  Signatures signatures(security_);
  for (const records::Vm& vm : vms) {
    const std::string key = bequest_of(vm);
    const std::string value = marks.value_of(key);
    if (value.empty() || signatures.is_bequest(value, vm) ||
        signatures.term_of_bequest(value, vm) <= looks.at(vm.uid()))
      continue;
    RETURN_IF_ERROR(try_write(*store_, {.conditions = {Condition::equals(key, value)},
                                        .writes = {{key, signatures.bequest(vm)}}})
                        .status());
  }
  return ok();
}

Status Registry::renew_marks(const std::string& host, std::span<const records::Vm> vms,
                             const Looks& looks) {
  if (vms.empty() || !security_) return ok();
  ASSIGN_OR_RETURN(const Snapshot marks,
                   store_->read({KeyRange::under(keys::displaced(host)),
                                 KeyRange::under(keys::displaced(kAnyHost))}));
  Signatures signatures(security_);
  for (const records::Vm& vm : vms) {
    const auto was_in_term = [&](const Mark& mark) {
      return signatures.term_of_revival(mark.reviver, mark.order, vm, mark.signature, host) >
             looks.at(vm.uid());
    };
    if (is_displaced(marks, vm, signatures) ||
        std::ranges::none_of(marks_against(marks, vm), was_in_term))
      continue;
    const Write own = mark_displaced(host, vm.epoch(), vm, host, signatures);
    RETURN_IF_ERROR(try_write(*store_, {.conditions = {Condition::not_written_since(
                                            KeyRange::only(own.key), marks.revision)},
                                        .writes = {own}})
                        .status());
  }
  return ok();
}

Result<std::vector<records::Vm>> Registry::countersign_tombstones(
    const std::set<std::string>& operators) {
  std::vector<records::Vm> vms;
  if (operators.empty() || !security_) return vms;
  ASSIGN_OR_RETURN(const Snapshot all, store_->read({KeyRange::under(keys::hosts())}));
  Signatures signatures(security_);
  std::vector<Transaction> parts;
  for (const std::string& host : names_under(all, keys::hosts())) {
    for (const std::string& text : names_under(all, keys::tombstone(host))) {
      uint64_t uid = 0;
      if (!absl::SimpleAtoi(text, &uid)) continue;
      const std::string key = keys::tombstone(host, text);
      const std::string value = all.value_of(key);
      records::Vm vm;
      vm.set_host(host);
      vm.set_uid(uid);
      Signatures::read_tombstone(value, vm);
      const std::optional<Certificate> signer = signatures.signer_of_tombstone(value, vm);
      if (!signer || !signer->check_dates().ok() || !signer->holder.is_person() ||
          !operators.contains(signer->holder.name) || !check_name("VM", vm.name()).ok())
        continue;
      parts.push_back({.conditions = {Condition::equals(key, value)},
                       .writes = {{key, signatures.tombstone(vm)}}});
      vms.push_back(std::move(vm));
    }
  }
  for (const auto some : batches_of<Transaction>(parts, kMaxGroup / 4)) {
    Transaction write;
    write.add_parts({some.begin(), some.end()});
    RETURN_IF_ERROR(store_->transact(write).status());
  }
  return vms;
}

Status Registry::inherit_tombstones(const std::string& host) {
  ASSIGN_OR_RETURN(const std::vector<VmId> ids, tombstones_of(host));
  if (ids.empty()) return ok();
  std::string uids;
  for (const VmId id : ids) uids += fmt::format("{} ", raw(id));
  return store_->transact({.writes = {{keys::inherited(host), uids}}}).status();
}

Result<std::set<VmId>> Registry::inherited_tombstones(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read({KeyRange::only(keys::inherited(host))}));
  const std::string uids = snapshot.value_of(keys::inherited(host));
  std::set<VmId> ids;
  for (const absl::string_view text : absl::StrSplit(uids, ' ')) {
    if (uint64_t uid = 0; absl::SimpleAtoi(text, &uid)) ids.insert(VmId{uid});
  }
  return ids;
}

Status Registry::clear_tombstones(const std::string& host, std::span<const VmId> ids) {
  for (const auto batch : batches_of(ids, Transaction::kMaxOperations)) {
    Transaction erasure;
    for (const VmId id : batch) {
      erasure.writes.push_back(Write::erase(keys::tombstone(host, std::to_string(raw(id)))));
    }
    RETURN_IF_ERROR(store_->transact(erasure).status());
  }
  return ok();
}

Status Registry::reinstate_vms(const Incarnation& self, std::span<const records::Vm> vms) {
  Signatures signatures(security_);
  for (const auto group : batches_of(vms, kMaxGroup)) {
    RETURN_IF_ERROR(check_group(self.host, group));
    std::vector<KeyRange> ranges = own_keys(group);
    ranges.push_back(KeyRange::under(keys::bequest(self.host)));
    ranges.push_back(KeyRange::under(keys::tombstone(self.host)));
    ranges.push_back(KeyRange::under(keys::displaced(self.host)));
    ranges.push_back(KeyRange::under(keys::displaced(kAnyHost)));
    RETURN_IF_ERROR(add_as(*store_, self, ranges, [&](const Snapshot& snapshot) {
      return plan_reinstatement(snapshot, group, signatures);
    }));
  }
  return ok();
}

Result<std::vector<records::Vm>> Registry::superseded_vms(const std::string& host,
                                                          std::span<const records::Vm> vms) {
  std::vector<records::Vm> superseded;
  Signatures signatures(security_);
  for (const auto group : batches_of(vms, kMaxGroup)) {
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(*store_, own_keys(group)));
    ASSIGN_OR_RETURN(const Snapshot marks, store_->read({KeyRange::under(keys::displaced(host)),
                                                         KeyRange::under(keys::displaced(kAnyHost)),
                                                         KeyRange::under(keys::bequest(host))}));
    for (const records::Vm& vm : group) {
      const auto known = ownership.vms().find(vm.name());
      const bool has_record = known != ownership.vms().end() && known->second.uid() == vm.uid();
      // If it has been deleted since, its tombstone is with the peer.
      if (!has_record && is_bequeathed(marks, vm, signatures)) {
        superseded.push_back(vm);
        continue;
      }
      const bool elsewhere = known != ownership.vms().end() && known->second.uid() == vm.uid() &&
                             known->second.host() != host && known->second.epoch() >= vm.epoch();
      if (is_displaced(marks, vm, signatures)) {
        superseded.push_back(vm);
      } else if (elsewhere && !is_a_guess(marks, vm, known->second, signatures)) {
        superseded.push_back(known->second);
      }
    }
  }
  return superseded;
}

Status Registry::revive_vm(const Incarnation& self, const records::Vm& vm, Epoch seen,
                           const std::string& round) {
  const KeyRange key = KeyRange::only(keys::vm(vm.name()));
  ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(*store_, {key}));
  RETURN_IF_ERROR(ownership.settle(*store_, {&vm, 1}));
  std::optional<records::Vm> recorded;
  if (!ownership.vms().empty()) recorded = ownership.vms().begin()->second;
  if (recorded && recorded->uid() != vm.uid()) {
    return error(Code::kAlreadyExists,
                 "the name '{}' now stands for another VM, on host '{}'; delete that first",
                 vm.name(), recorded->host());
  }
  ASSIGN_OR_RETURN(const Snapshot now, store_->read({key}));
  const Result<records::Vm> written = decode<records::Vm>(now, key.begin);
  const bool unchanged = recorded ? written.ok() && same_place(*written, *recorded) : !written.ok();
  if (unchanged && (recorded ? recorded->epoch() : 0) == raw(seen)) {
    Transaction revival = plan_replacement(recorded, vm);
    // By its very bytes, which a forger may have chosen.
    if (now.has(key.begin))
      revival.conditions = {Condition::equals(key.begin, now.value_of(key.begin))};
    revival.conditions.push_back(is_current(self));
    revival.reads = {{key}};
    // The VM's own key will not tell another host anything once the VM has been deleted.
    Signatures signatures(security_);
    revival.writes.push_back(mark_displaced(kAnyHost, vm.epoch() - 1, vm, self.host, signatures));
    if (recorded && recorded->host() != self.host) {
      ASSIGN_OR_RETURN(const Condition silent,
                       check_unclaimed(*store_, *recorded, round, signatures));
      revival.conditions.push_back(silent);
      // An agent of an earlier release reads only the marks that are for its own host.
      const uint64_t last = std::min(recorded->epoch(), vm.epoch() - 1);  // It may be forged.
      revival.writes.push_back(mark_displaced(recorded->host(), last, vm, self.host, signatures));
    }
    ASSIGN_OR_RETURN(const auto after, store_->transact(revival));
    if (after.has(key.begin, vm.SerializeAsString())) return ok();
  }
  return error(Code::kFailedPrecondition,
               "the record of VM {0} has just changed; see `caravan vm show {0}`", vm.name());
}

namespace {

std::string key_of_forgotten(const std::string& host, const records::Vm& vm) {
  return keys::lacks(host, fmt::format("{}.{}", vm.uid(), vm.epoch()));
}

// The key and the value that say that the VM has gone no further.
std::pair<std::string, std::string> dead_end(const std::string& host, const Denial& denial) {
  const records::Vm& vm = denial.vm;
  if (denial.sender.empty())
    return {keys::lacks(host, std::to_string(vm.uid())), std::to_string(vm.epoch())};
  return {key_of_forgotten(host, vm) + '.' + denial.sender, vm.name()};
}

// Where the VM went, by the value of its `key_of_forgotten`.
std::optional<records::Vm> next_place(records::Vm vm, const std::string& value) {
  std::string name;
  std::string host;
  uint64_t epoch = 0;
  if (!(std::istringstream(value) >> name >> host >> epoch) || !check_name("VM", name).ok() ||
      !check_name("host", host).ok() || epoch <= vm.epoch())
    return std::nullopt;
  if (vm.name().empty()) vm.set_name(name);
  vm.set_host(host);
  vm.set_epoch(epoch);
  return vm;
}

}  // namespace

Status Registry::record_lacking(const Incarnation& self, std::span<const Denial> denials) {
  ASSIGN_OR_RETURN(Snapshot listed, store_->read({KeyRange::under(keys::lacks(self.host))}));
  std::vector<Write> writes;
  std::map<std::string, std::string> wanted;
  for (const Denial& denial : denials) {
    if (const std::optional<records::Vm>& next = denial.moved_to) {
      wanted[key_of_forgotten(self.host, denial.vm)] =
          fmt::format("{} {} {}", denial.vm.name(), next->host(), next->epoch());
    } else {
      wanted.insert(dead_end(self.host, denial));
    }
  }
  for (const auto& [key, value] : wanted) {
    if (!listed.has(key, value)) writes.push_back({key, value});
    listed.entries.erase(key);
  }
  // What this host once knew of a VM stays while the sender's word does, though it may forget it.
  std::set<std::string> senders;
  for (const auto& [key, entry] : listed.entries) {
    const std::vector<std::string> parts =
        absl::StrSplit(key.substr(keys::lacks(self.host).size()), absl::MaxSplits('.', 2));
    if (parts.size() == 3) senders.insert(parts[2]);
  }
  ASSIGN_OR_RETURN(const std::vector<Denial> sent, passed_on_to(self.host, senders));
  for (const Denial& denial : sent) listed.entries.erase(dead_end(self.host, denial).first);
  for (const auto& [key, entry] : listed.entries) writes.push_back(Write::erase(key));
  for (const auto some : batches_of<Write>(writes, Transaction::kMaxOperations)) {
    RETURN_IF_ERROR(
        try_write(*store_, {.conditions = {is_current(self)}, .writes = {some.begin(), some.end()}})
            .status());
  }
  return ok();
}

Result<std::vector<Denial>> Registry::passed_on_to(const std::string& host,
                                                   const std::set<std::string>& sources) {
  std::vector<KeyRange> lists;
  lists.reserve(sources.size());
  for (const std::string& source : sources) lists.push_back(KeyRange::under(keys::lacks(source)));
  std::vector<Denial> passed;
  for (const auto some : batches_of<KeyRange>(lists, Transaction::kMaxOperations)) {
    ASSIGN_OR_RETURN(const Snapshot listed, store_->read({some.begin(), some.end()}));
    for (const auto& [key, entry] : listed.entries) {
      uint64_t uid = 0;
      uint64_t epoch = 0;
      char dot = 0;
      if (!(std::istringstream(key.substr(key.rfind('/') + 1)) >> uid >> dot >> epoch)) continue;
      records::Vm vm;
      vm.set_uid(uid);
      vm.set_epoch(epoch);
      const std::optional<records::Vm> next = next_place(vm, entry.value);
      if (!next || next->host() != host) continue;
      const size_t begin = keys::hosts().size();
      passed.push_back({.vm = *next, .sender = key.substr(begin, key.find('/', begin) - begin)});
    }
  }
  return passed;
}

Result<std::vector<Denial>> Registry::lacking_among(const std::string& host,
                                                    const std::vector<Denial>& possible) {
  ASSIGN_OR_RETURN(const Snapshot listed, store_->read({KeyRange::under(keys::lacks(host))}));
  std::vector<Denial> denials;
  for (Denial denial : possible) {
    if (denial.vm.host() != host) continue;
    denial.moved_to = next_place(denial.vm, listed.value_of(key_of_forgotten(host, denial.vm)));
    const auto [key, value] = dead_end(host, denial);
    if (denial.moved_to || listed.has(key, value)) denials.push_back(std::move(denial));
  }
  return denials;
}

Result<records::Vm> Registry::vm(const std::string& name) {
  ASSIGN_OR_RETURN(const auto found, Ownership::read(*store_, {KeyRange::only(keys::vm(name))}));
  if (found.vms().empty()) {
    return error(Code::kNotFound, "no VM is named '{}'; see `caravan vm list`", name);
  }
  return found.vms().begin()->second;
}

Result<std::vector<records::Vm>> Registry::vms() {
  ASSIGN_OR_RETURN(const auto all,
                   Ownership::read(*store_, {KeyRange::under(keys::vm())}, /*glance=*/true));
  std::vector<records::Vm> vms;
  for (const auto& [name, vm] : all.vms()) vms.push_back(vm);
  return vms;
}

Result<std::vector<records::Vm>> Registry::vms_on(const std::string& host) {
  ASSIGN_OR_RETURN(const auto nearby, Ownership::read_host(*store_, host));
  std::vector<records::Vm> vms;
  for (const auto& [name, vm] : nearby.vms()) {
    if (vm.host() == host) vms.push_back(vm);
  }
  return vms;
}

}  // namespace caravan

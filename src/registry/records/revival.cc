// How a copy in quarantine gets its VM's record, at an operator's order.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/marks.h"
#include "registry/records/ownership.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// Fails if `owner` has said that it runs the VM and may still be doing so. Otherwise it gives the
// condition that the owner has said nothing since.
Result<Condition> check_unclaimed(Store& store, const records::Vm& owned,
                                  const std::string& round) {
  const KeyRange key = KeyRange::only(keys::word(round, owned.host()));
  ASSIGN_OR_RETURN(const Snapshot now,
                   store.read({key, KeyRange::only(keys::alive(owned.host()))}));
  const Result<records::Word> word = decode<records::Word>(now, key.begin);
  if (word.ok() && std::ranges::count(word->alive(), owned.name()) > 0 &&
      now.has(keys::alive(owned.host()))) {
    return error(Code::kFailedPrecondition,
                 "host {0} has said that it runs VM {1}; see `caravan vm show {1}`", owned.host(),
                 owned.name());
  }
  return Condition::not_written_since(key, now.revision);
}

// The other host may yet give its word, and the report must be true even if this one is silent
// then.
Transaction note_in(const std::string& migration, const records::Vm& vm) {
  return {.conditions = {Condition::equals(keys::open(vm.host(), migration), keys::kSource)},
          .writes = {{keys::revived(migration, vm.name()), ""}}};
}

// The host in `record` loses it unasked. Until its next inventory replaces this, it may have a copy
// with writes that no other has.
Transaction question_to_owner(const records::Vm& record) {
  records::Finding question;
  *question.mutable_record() = record;
  question.set_word(records::Finding::ASKED);
  const std::string key = keys::finding_on(record.host(), record.name());
  return {.conditions = {Condition::absent(KeyRange::only(key))},
          .writes = {{key, question.SerializeAsString()}}};
}

// A host has only one guest of a name. So if the host in the `record` of another VM has a copy of
// `vm`, that record is of a predecessor, and a restore has brought it back.
Result<bool> is_outdated(Store& store, const records::Vm& record, const records::Vm& vm) {
  if (record.host() == vm.host()) return true;
  ASSIGN_OR_RETURN(Findings findings, read_findings(store, {&vm, 1}));
  const records::Finding& said = findings[vm.name()][record.host()];
  return said.word() == records::Finding::LACKS && same_place(said.record(), record) &&
         said.copy().uid() == vm.uid();
}

}  // namespace

Status Registry::permit_revival(const std::string& host, const std::string& name, VmId uid,
                                Epoch seen, const std::function<Status()>& order) {
  ASSIGN_OR_RETURN(const LeaseId lease, store_->grant_lease(60s));
  const absl::Cleanup over = [&] { store_->revoke_lease(lease).IgnoreError(); };
  const Write permit{keys::permit(host, name), permit_for(raw(uid), raw(seen)), lease};
  RETURN_IF_ERROR(store_->transact({.writes = {permit}}).status());
  return order();
}

Status Registry::revive_vm(const Incarnation& self, const records::Vm& vm, Epoch seen,
                           const std::string& round) {
  const KeyRange key = KeyRange::only(keys::vm(vm.name()));
  ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(*store_, {key}));
  RETURN_IF_ERROR(ownership.settle(*store_, {&vm, 1}));
  std::optional<records::Vm> recorded;
  if (!ownership.vms().empty()) recorded = ownership.vms().begin()->second;
  if (recorded && recorded->uid() != vm.uid()) {
    ASSIGN_OR_RETURN(const bool outdated, is_outdated(*store_, *recorded, vm));
    if (!outdated) {
      return error(Code::kAlreadyExists,
                   "the name '{}' now stands for another VM, on host '{}'; delete that first",
                   vm.name(), recorded->host());
    }
  }
  ASSIGN_OR_RETURN(const Snapshot now, store_->read({key, KeyRange::only(keys::generation())}));
  if (now.has(key.begin, vm.SerializeAsString())) return ok();  // This call has been made before.
  const Result<records::Vm> written = decode<records::Vm>(now, key.begin);
  const bool unchanged = recorded ? written.ok() && same_place(*written, *recorded) : !written.ok();
  if (unchanged && (recorded ? recorded->epoch() : 0) == raw(seen)) {
    Transaction revival = plan_replacement(recorded, vm);
    // By its very bytes, which may be damaged.
    if (now.has(key.begin))
      revival.conditions = {Condition::equals(key.begin, now.value_of(key.begin))};
    revival.conditions.push_back(is_current(self));
    revival.reads = {{key}};
    // The VM's own key will not tell another host anything once the VM has been deleted.
    revival.writes.push_back(displacement_by(vm));
    revival.writes.push_back(overruling_of(vm, GenerationId{generation_in(now).id()}));
    if (!round.empty()) revival.parts.push_back(note_in(migration_of(round), vm));
    if (recorded && recorded->host() != self.host) {
      ASSIGN_OR_RETURN(revival.conditions.emplace_back(),
                       check_unclaimed(*store_, *recorded, round));
      revival.parts.push_back(question_to_owner(*recorded));
    }
    ASSIGN_OR_RETURN(const auto after, store_->transact(revival));
    if (after.has(key.begin, vm.SerializeAsString())) return ok();
  }
  return error(Code::kFailedPrecondition,
               "the record of VM {0} has just changed; see `caravan vm show {0}`", vm.name());
}

}  // namespace caravan

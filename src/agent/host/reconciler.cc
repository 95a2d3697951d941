#include "agent/host/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "agent/host/quarantine.h"
#include "agent/host/trails.h"

namespace caravan {
namespace {

// A host can be out of an operator's reach without a gap in its signs of life.
constexpr Duration kLookInterval = 30s;

bool at_rest(const Vm& vm) {
  return vm.metadata().standing == Standing::kResident && vm.whole() && vm.idle();
}

// It is in a migration that cannot have committed it.
bool is_setting_out(const Vm& vm) {
  const Standing standing = vm.metadata().standing;
  return vm.activity == Activity::kMigrating && vm.observer != nullptr &&
         (standing == Standing::kResident ||
          (standing == Standing::kLent && vm.metadata().before_leave));
}

bool is_compared(const Vm& vm) { return at_rest(vm) || is_setting_out(vm); }

bool is_free(const Vm& vm) REQUIRES(host_lock) { return vm.idle() || is_quarantined(vm); }

const records::Vm* find_in(const std::vector<records::Vm>& records, const Vm& vm) {
  const auto found = std::ranges::find(records, raw(vm.metadata().id), &records::Vm::uid);
  return found == records.end() ? nullptr : &*found;
}

// What a look has found out about the copies that tombstones name.
struct Findings {
  std::vector<records::Vm> free;      // As they were when it began, unless they were busy.
  std::vector<records::Vm> deleted;   // With the epochs of their tombstones.
  std::vector<records::Vm> unlisted;  // They are not recorded on this host in their epochs.
  std::vector<records::Vm> doubtful;  // They have no record, and may have been deleted.
};

enum class Verdict { kSpare, kStop, kEnd, kLookAgain };

// A copy that was left behind can come to a host where a later one was deleted. That tombstone is
// not for it: a deletion takes the record away, and is signed for the epoch that the VM was in.
// Only a copy that a migration has left unsettled can be in an earlier one.
Verdict judge(const Vm& vm, const Findings& found) REQUIRES(host_lock) {
  const uint64_t epoch = raw(vm.metadata().epoch);
  const records::Vm* const order = find_in(found.deleted, vm);
  const records::Vm* const unlisted = find_in(found.unlisted, vm);
  const bool doubtful = find_in(found.doubtful, vm) != nullptr;
  const bool unsettled = !vm.metadata().migration.str().empty();
  const bool binding = order != nullptr && unlisted != nullptr &&
                       (order->epoch() == unlisted->epoch() || (unsettled && doubtful));
  if (!binding && !doubtful) return Verdict::kSpare;
  // Its migration, or whatever has it, ends first. Or it has just arrived, or been revived.
  const records::Vm* const before = find_in(found.free, vm);
  if (!is_free(vm) || before == nullptr || before->epoch() != epoch) return Verdict::kLookAgain;
  return binding ? Verdict::kEnd : Verdict::kStop;
}

}  // namespace

// Only a migration makes a second copy.
bool may_have_rival(const Vm& vm) {
  return vm.metadata().route != 0 || vm.metadata().epoch != Epoch{1};
}

bool runs_as_own(const Vm& vm) {
  return is_setting_out(vm) || (vm.metadata().standing == Standing::kResident && vm.whole());
}

bool put_aside(Vm& vm, const std::string& why) {
  if (is_setting_out(vm)) {
    vm.observer->give_up(fmt::format("VM {} must not move, because {}", vm.name(), why));
    return false;
  }
  if (!vm.idle() && vm.activity != Activity::kReinstating) return false;
  if (!vm.whole()) return true;
  quarantine_resident(vm);
  spdlog::warn(
      "VM {0} is stopped and put in quarantine, because {1}; see `caravan vm show {0}`, and then "
      "`caravan vm discard` or `caravan vm revive`",
      vm.name(), why);
  return true;
}

void Reconciler::attend() {
  const Instant now = host_.lock.now();
  if (now - std::exchange(last_call_, now) > 2 * Registry::kAliveInterval) next_look_ = now;
  // Until the next look, a revoked operator's tombstone could pass for an earlier one. The list
  // gives dates to the second.
  const size_t revoked = host_.security ? host_.security->revocations().dates.size() : 0;
  if (std::exchange(revoked_, revoked) != revoked) next_look_ = std::min(next_look_, now + 1s);
  if (alerted_.exchange(false) || is_migrating()) watchful_until_ = now + kLookInterval;
  if (now >= next_look_) {
    if (!reconcile().ok()) next_look_ = now;
  } else if (now < watchful_until_ && !reinstate_forgotten().ok()) {
    next_look_ = now;
  }
}

bool Reconciler::is_migrating() const {
  const Locked locked(host_.lock);
  return std::ranges::any_of(host_.hypervisor.vms(), [](const auto& each) {
    return each.second->activity == Activity::kMigrating;
  });
}

Status Reconciler::reconcile() {
  next_look_ = host_.lock.now() + kLookInterval;
  RETURN_IF_ERROR(end_deleted());
  return reinstate_forgotten();
}

Status Reconciler::note_inheritance() {
  ASSIGN_OR_RETURN(inherited_, host_.registry.inherited_tombstones(host_.name()));
  return ok();
}

Status Reconciler::end_deleted(Look look) {
  const int64_t began_unix_ms = unix_ms();
  ASSIGN_OR_RETURN(const auto struck, host_.registry.tombstoned_on(host_.name()));
  if (host_.trails != nullptr) host_.trails->note_deletions(struck);
  std::vector<VmId> tombstones(struck.size());
  std::ranges::transform(struck, tombstones.begin(), [](const auto& vm) { return VmId{vm.uid()}; });
  std::ranges::sort(tombstones);
  std::vector<records::Vm> all;
  std::vector<records::Vm> named;
  Findings found;
  Registry::Looks looks;
  std::set<uint64_t> of_old;
  Locked locked(host_.lock);
  const std::vector<std::shared_ptr<Vm>> vms =
      host_.hypervisor.select([](const Vm&) { return true; });
  for (const auto& vm : vms) {
    all.push_back(host_.record_of(*vm));
    looks[all.back().uid()] = vm->provenance().undeleted_at_unix_ms;
    if (!std::ranges::binary_search(tombstones, vm->metadata().id)) continue;
    inherited_.erase(vm->metadata().id);
    named.push_back(all.back());
    if (is_free(*vm)) found.free.push_back(all.back());
    if (!vm->metadata().needs_signed_tombstone) of_old.insert(named.back().uid());
  }
  locked.unlock();
  ASSIGN_OR_RETURN(found.deleted,
                   host_.registry.deleted_on(host_.name(), named, [&](const records::Vm& vm) {
                     return of_old.contains(vm.uid());
                   }));
  ASSIGN_OR_RETURN(found.unlisted, unlisted(named));
  ASSIGN_OR_RETURN(found.doubtful, host_.registry.perhaps_deleted_on(host_.name(), named, looks));
  RETURN_IF_ERROR(host_.registry.renew_bequests(host_.name(), all, looks));
  RETURN_IF_ERROR(host_.registry.renew_marks(host_.name(), all, looks));

  locked.lock();
  for (const auto& vm : vms) {
    const VmId id = vm->metadata().id;
    if (host_.hypervisor.find(vm->name()) != vm) continue;
    switch (judge(*vm, found)) {
      case Verdict::kSpare:
        vm->metadata().needs_signed_tombstone = true;
        if (look == Look::kFull) vm->provenance().undeleted_at_unix_ms = began_unix_ms;
        if (!std::ranges::binary_search(tombstones, id)) break;
        spdlog::warn("VM {} is not ended, because {}", vm->name(),
                     find_in(found.deleted, *vm) != nullptr
                         ? "its tombstone is for another copy"
                         : "nobody entitled to has signed its tombstone");
        break;
      case Verdict::kStop:  // The order may be a true one, or a forgery or a replay.
        if (vm->idle()) put_aside(*vm, "it has been deleted, by an order that is out of date");
        break;
      case Verdict::kEnd:
        spdlog::warn("VM {} is ended, because it has been deleted", vm->name());
        host_.hypervisor.destroy(*vm);
        break;
      case Verdict::kLookAgain:
        std::erase(tombstones, id);
        next_look_ = host_.lock.now();
    }
  }
  locked.unlock();
  return clear(tombstones);
}

// A tombstone stays for a while, since it also lets a host that has a copy in quarantine end that.
Status Reconciler::clear(const std::vector<VmId>& tombstones) {
  const Instant now = host_.lock.now();
  std::map<VmId, Instant> spent;
  std::vector<VmId> due;
  for (const VmId id : tombstones) {
    const Instant since = spent[id] = spent_since_.contains(id) ? spent_since_.at(id) : now;
    if (now - since >= kLookInterval / 2 && !inherited_.contains(id)) due.push_back(id);
  }
  spent_since_ = std::move(spent);
  return host_.registry.clear_tombstones(host_.name(), due);
}

// Only a guest that is at rest both before and after the list is read, with one epoch, should be on
// it. It is then kept from being moved or deleted until its record is back.
Status Reconciler::reinstate_forgotten() {
  Locked locked(host_.lock);
  std::vector<records::Vm> records;
  for (const auto& vm : host_.hypervisor.select(is_compared))
    records.push_back(host_.record_of(*vm));
  locked.unlock();
  ASSIGN_OR_RETURN(const std::vector<records::Vm> missing, unlisted(std::move(records)));

  locked.lock();
  std::vector<std::shared_ptr<Vm>> held;
  std::vector<records::Vm> forgotten;
  std::vector<records::Vm> moving;  // These are not recorded again until they are at rest.
  for (const records::Vm& record : missing) {
    const std::shared_ptr<Vm> vm = host_.hypervisor.find(record.name());
    if (!vm || !is_compared(*vm) || raw(vm->metadata().id) != record.uid() ||
        raw(vm->metadata().epoch) != record.epoch())
      continue;
    (vm->idle() ? forgotten : moving).push_back(record);
    if (!vm->idle()) continue;
    vm->activity = Activity::kReinstating;
    held.push_back(vm);
  }
  Status status;
  std::vector<records::Vm> doubtful;
  host_.lock.unlocked([&] {
    status = quarantine_superseded(forgotten, doubtful);
    if (status.ok()) status = quarantine_superseded(moving, doubtful);
    if (status.ok()) status = reinstate(forgotten);
  });
  for (const auto& vm : held) {
    if (vm->activity == Activity::kReinstating) vm->activity = Activity::kNone;
  }
  locked.unlock();
  if (!doubtful.empty()) challenge_(std::move(doubtful));
  // One may be missing because it has been deleted since the look for those.
  return status.ok() && !held.empty() ? end_deleted() : status;
}

Result<std::vector<records::Vm>> Reconciler::unlisted(std::vector<records::Vm> records) const {
  if (records.empty()) return records;
  ASSIGN_OR_RETURN(const std::vector<records::Vm> listed, host_.registry.vms_on(host_.name()));
  std::map<uint64_t, uint64_t> epochs;
  for (const records::Vm& vm : listed) epochs[vm.uid()] = vm.epoch();
  std::erase_if(records, [&](const records::Vm& vm) { return epochs[vm.uid()] == vm.epoch(); });
  return records;
}

// Takes them out of `records`. Whoever can write to etcd may have forged
// what this goes by, and the copy may have writes that the other lacks, so it is never freed.
Status Reconciler::quarantine_superseded(std::vector<records::Vm>& records,
                                         std::vector<records::Vm>& doubtful) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> superseded,
                   host_.registry.superseded_vms(host_.name(), records));
  const Locked locked(host_.lock);
  for (const records::Vm& record : superseded) {
    std::erase_if(records, [&](const records::Vm& each) { return each.uid() == record.uid(); });
    const std::shared_ptr<Vm> vm = host_.hypervisor.find(record.name());
    if (!vm || !runs_as_own(*vm) || raw(vm->metadata().id) != record.uid() ||
        raw(vm->metadata().epoch) > record.epoch())
      continue;
    if (!may_have_rival(*vm)) {
      spdlog::warn("VM {} runs on: etcd gives it to another host, but it has never left this one",
                   vm->name());
      continue;
    }
    if (challenge_ && record.host() != host_.name()) {
      doubtful.push_back(record);
      continue;
    }
    put_aside(*vm, "etcd has given it to another host");
  }
  return ok();
}

Status Reconciler::reinstate(const std::vector<records::Vm>& records) {
  RETURN_IF_ERROR(host_.registry.reinstate_vms(host_.self, records));
  ASSIGN_OR_RETURN(const std::vector<records::Vm> refused, unlisted(records));
  for (const records::Vm& vm : records) {
    if (std::ranges::count(refused, vm.uid(), &records::Vm::uid) == 0) {
      spdlog::warn("VM {} is recorded again, because etcd had forgotten that it is here",
                   vm.name());
    } else {
      spdlog::warn(
          "VM {0} runs on, but etcd gives its name to another VM or copy, so no command can reach "
          "it; see `caravan vm show {0}`, and delete that other or kill this one's process",
          vm.name());
    }
  }
  return ok();
}

}  // namespace caravan

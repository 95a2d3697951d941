#include "agent/vms/quarantine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/vms/reconciler.h"
#include "agent/vms/vms.h"
#include "migration/protocol/timing.h"
#include "registry/records/ownership.h"
#include "registry/store/doubt.h"

namespace caravan {
namespace {

Result<std::shared_ptr<Vm>> find_quarantined(const Host& host, const std::string& name)
    REQUIRES(host_lock) {
  const std::shared_ptr<Vm> vm = host.hypervisor.find(name);
  if (vm && is_quarantined(*vm)) return vm;
  return error(Code::kFailedPrecondition,
               "host {0} has no copy of {1} in quarantine; see `caravan host show {0}`",
               host.name(), name);
}

// A revival's epoch is above all that the VM has had, so that no earlier tombstone holds for it and
// no other copy outranks it.
uint64_t epoch_of_revival(uint64_t epoch, const api::ReviveVmRequest& request) {
  constexpr uint64_t kTooHigh = uint64_t{1} << 62;  // To follow such an epoch could overflow.
  for (const uint64_t known : {request.recorded_epoch(), request.known_epoch()}) {
    if (known < kTooHigh) epoch = std::max(epoch, known);
  }
  return epoch + kRevivalLeap;
}

struct Revival {
  // For a write that had no answer. Any removal voids a copy of it that is still on its way, even
  // that of a record which there never was.
  Result<bool> is_on_record() const {
    records::Vm never = record;
    never.set_epoch(record.epoch() - 1);
    RETURN_IF_ERROR(host.registry.remove_vms({&never, 1}));
    ASSIGN_OR_RETURN(const std::vector<records::Vm> found, host.registry.locate({&record, 1}));
    return !found.empty() && same_place(found.front(), record);
  }

  void conclude(bool recorded) const REQUIRES(host_lock) {
    vm->activity = recorded ? Activity::kNone : Activity::kQuarantined;
    if (!recorded) return;
    vm->metadata().epoch = Epoch{record.epoch()};
    if (!vm->saved) vm->take_residence();
    if (vm->is<copy_state::Quarantined>()) vm->become(copy_state::Saved{});
    vm->metadata().migration = "";
  }

  // Meanwhile nothing frees the copy, since the record may have stopped every other.
  void conclude_when_known() const {
    Result<bool> recorded;
    while (absl::IsUnavailable((recorded = is_on_record()).status())) host.platform.sleep(250ms);
    const Locked locked(host.lock);
    conclude(recorded.value_or(false));
  }

  Host& host;
  std::shared_ptr<Vm> vm;
  records::Vm record;
};

}  // namespace

void keep_in_quarantine(Vm& vm) {
  if (vm.is<copy_state::Ahead>()) vm.quarantine();  // Any other is stopped already.
  vm.activity = Activity::kQuarantined;
  spdlog::warn("migration={} VM {} is kept, stopped, because it is {}",
               vm.metadata().migration.str(), vm.name(), vm.describe_activity());
}

bool is_quarantined(const Vm& vm) { return vm.activity == Activity::kQuarantined; }

Status revive_vm(Host& host, const api::ReviveVmRequest& request) {
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, find_quarantined(host, request.name()));
  if (!vm->whole()) {
    return error(Code::kFailedPrecondition,
                 "the process of that copy of {} has died; see `caravan vm discard`", vm->name());
  }
  if (vm->saved && vm->saved->condition == SaveNote::Condition::kDamaged)
    return error(Code::kFailedPrecondition, "that copy cannot run, since {}", vm->saved->why);
  vm->activity = Activity::kReviving;
  records::Vm record = host.record_of(*vm);
  record.set_epoch(epoch_of_revival(record.epoch(), request));
  const Revival revival{host, vm, record};
  const std::string round = vm->metadata().migration.str();
  Status recorded;
  host.lock.unlocked([&] {
    host.platform.sleep(kLeaseWait);  // The last agent may have only just renewed a loan.
    recorded = host.registry.revive_vm(record, Epoch{request.recorded_epoch()}, round);
  });
  if (absl::IsUnavailable(recorded)) {
    host.platform.spawn("revive", [revival] { revival.conclude_when_known(); });
  } else {
    revival.conclude(recorded.ok());
  }
  return with_doubt(recorded,
                    "; the VM may have been revived all the same, and will then run once its host "
                    "reaches etcd; see `caravan vm list`");
}

Status discard_vm(Host& host, const std::string& name) {
  Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, find_quarantined(host, name));
  host.ended.insert(raw(vm->metadata().id));
  host.hypervisor.destroy(*vm);
  wait_for_frames(host);
  locked.unlock();
  host.reconciler->flush();
  return ok();
}

}  // namespace caravan

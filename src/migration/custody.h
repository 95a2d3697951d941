#pragma once

// What the protocol sees of a host's copy of a guest, and the orders that decide that copy's fate.
// They are the same at both ends, during a migration and after it. Call these with the host's lock.

#include <spdlog/spdlog.h>

#include "hypervisor/hypervisor.h"
#include "migration/protocol/reaction.h"

namespace caravan {

inline protocol::Holding holding_of(const Vm& vm) {
  using enum protocol::Holding;
  if (vm.successor) return holding_of(*vm.successor);
  if (vm.metadata().standing == Standing::kGone) return kNothing;
  if (vm.activity == Activity::kQuarantined || vm.activity == Activity::kReviving ||
      (vm.activity == Activity::kSaving && vm.is<copy_state::Quarantined>()))
    return kQuarantined;
  // Its owner can start a VM from its disk. The other host's disk has nothing more that was seen.
  const bool has_disk = vm.disk() != nullptr && !vm.is<copy_state::Arriving, copy_state::InDoubt>();
  return vm.runnable() || has_disk ? kRunnable : kNothing;
}

inline void obey(protocol::NoteCommit, Vm& vm, Hypervisor&) { vm.note_commit(); }
// Without an epoch from etcd, it gets the one in which etcd would have had it taken back.
inline void obey(protocol::NoteEpoch noted, Vm& vm, Hypervisor&) {
  vm.metadata().epoch = noted.epoch != Epoch{} ? noted.epoch : Epoch{raw(vm.metadata().epoch) + 2};
}
inline void obey(protocol::HoldClients, Vm& vm, Hypervisor&) { vm.output().stop_redirecting(); }
inline void obey(protocol::RunAhead, Vm& vm, Hypervisor&) { vm.run_ahead(); }
inline void obey(protocol::Resume, Vm& vm, Hypervisor&) { vm.take_residence(); }
inline void obey(protocol::Quarantine, Vm& vm, Hypervisor&) {
  spdlog::warn("migration={} VM {} is put in quarantine", vm.metadata().migration.str(), vm.name());
  vm.quarantine();
}
inline void obey(protocol::Reinstate order, Vm& vm, Hypervisor&) {
  // Not while an operator revives it, and only the copy that was lent for this very commit. A file
  // may be from an old disk, and its VM may have been taken back before (P13).
  if (vm.activity != Activity::kQuarantined || vm.metadata().standing != Standing::kLent ||
      !vm.metadata().committed || vm.saved)
    return;
  spdlog::info("migration={} VM {} leaves quarantine, since its destination has refused it",
               vm.metadata().migration.str(), vm.name());
  vm.metadata().epoch = order.epoch;
  vm.take_residence();
  vm.leave_migration();
}
inline void obey(protocol::Retire, Vm& vm, Hypervisor& host) { host.retire(vm); }
inline void obey(protocol::Destroy, Vm& vm, Hypervisor& host) { host.destroy(vm); }
inline void obey(protocol::Discard, Vm& vm, Hypervisor& host) {
  if (vm.activity != Activity::kQuarantined) return;
  const bool is_old_address = vm.metadata().standing == Standing::kLent && vm.output().redirected();
  is_old_address ? host.retire(vm) : host.destroy(vm);
}

}  // namespace caravan

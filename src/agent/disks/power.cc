#include "agent/disks/power.h"

#include <algorithm>
#include <set>

#include "agent/disks/vm_disks.h"
#include "base/batches.h"

namespace caravan {
namespace {

using Vms = std::vector<std::shared_ptr<Vm>>;

constexpr Duration kShutdownLimit = 2min;

Result<Vms> find_switchable(Host& host, const api::PowerOrder& order) REQUIRES(host_lock) {
  Vms vms;
  for (const std::string& name : std::set(order.names().begin(), order.names().end())) {
    ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host.idle(name));
    if (vm->disk() == nullptr) {
      return invalid("VM {} has no disk that it could start from; use pause and resume, or delete",
                     name);
    }
    if (order.off() && !order.force() && vm->alive() &&
        (vm->paused() || vm->disk()->trouble() == GuestDisk::Trouble::kFull)) {
      return error(Code::kFailedPrecondition,
                   "VM {0} is paused, so it cannot shut down; see `caravan vm show {0}`, or add "
                   "--force to cut its power",
                   name);
    }
    vms.push_back(vm);
  }
  return vms;
}

void shut_down(Host& host, const Vms& vms, bool force) REQUIRES(host_lock) {
  for (const auto& vm : vms) {
    if (force) vm->execution().kill();
    if (vm->alive()) vm->disk()->press_power_button(host.lock.now() + kShutdownLimit);
  }
  host.lock.wait_until([&] { return std::ranges::none_of(vms, &Vm::alive); }, kShutdownLimit);
}

// The guest is replaced when it powers off, so the VM is looked up again.
Status start(Host& host, const Vm& meant) REQUIRES(host_lock) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host.idle(meant.name()));
  if (vm->metadata().id != meant.metadata().id)
    return error(Code::kNotFound, "VM {} has just been deleted", vm->name());
  const Status started = vm->powered_off() ? host.disks->start(vm) : ok();
  if (started.ok()) return started;
  return error(absl::IsResourceExhausted(started) ? started.code() : Code::kFailedPrecondition,
               "VM {} stays stopped: {}", vm->name(), message_of(started));
}

}  // namespace

Status check_disks_are_current(Host& host, std::span<const std::shared_ptr<Vm>> vms) {
  std::vector<records::Vm> stopped;
  for (const auto& vm : vms) {
    if (vm->powered_off()) stopped.push_back(host.record_of(*vm));
  }
  for (const auto some : batches_of<records::Vm>(stopped, kMaxGroup)) {
    Result<HostRegistry::Located> found;
    host.lock.unlocked([&] { found = host.registry.locate_after_loss(some); });
    RETURN_IF_ERROR(found.status());
    for (const records::Vm& vm : some) {
      const auto record = std::ranges::find(found->vms, vm.uid(), &records::Vm::uid);
      if (found->complete && record != found->vms.end() && record->host() == host.name()) continue;
      return error(Code::kFailedPrecondition, "the disk of VM {} on {} may be out of date, {}",
                   vm.name(), host.name(),
                   found->complete ? "since the registry does not give the VM to that host"
                                   : "since the registry is recovering, and has yet to hear from "
                                     "every host; see `caravan etcd recovery`");
    }
  }
  return ok();
}

Status switch_power(Host& host, const api::PowerOrder& order) {
  Locked locked(host.lock);
  ASSIGN_OR_RETURN(Vms vms, find_switchable(host, order));
  if (order.on()) {
    RETURN_IF_ERROR(check_disks_are_current(host, vms));
    ASSIGN_OR_RETURN(vms, find_switchable(host, order));
  }
  if (order.off()) shut_down(host, vms, order.force());
  Status outcome;
  for (const auto& vm : vms) {
    if (order.off() && vm->alive()) {
      outcome.Update(error(Code::kAborted,
                           "VM {} has not shut down {} after its power button was pressed; add "
                           "--force to cut its power",
                           vm->name(), format_duration(kShutdownLimit)));
    } else if (order.on()) {
      outcome.Update(start(host, *vm));
    }
  }
  locked.unlock();
  host.disks->tend();
  return outcome;
}

}  // namespace caravan

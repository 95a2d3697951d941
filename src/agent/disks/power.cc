#include "agent/disks/power.h"

#include <algorithm>
#include <set>

#include "agent/disks/vm_disks.h"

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

Status switch_power(Host& host, const api::PowerOrder& order) {
  Locked locked(host.lock);
  ASSIGN_OR_RETURN(const Vms vms, find_switchable(host, order));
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

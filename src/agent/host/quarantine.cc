#include "agent/host/quarantine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/host/vms.h"
#include "migration/protocol/timing.h"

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

// After etcd has lost data, it lists a host only once that host's agent has been restarted.
Status check_peer_accounted_for(const Host& host, const Vm& vm,
                                const api::ReviveVmRequest& request) {
  const uint32_t route = vm.metadata().route;
  const auto is_peer = [&](const std::string& other) {
    return route == route_of(host.name(), other) || route == route_of(other, host.name());
  };
  if (route == 0 || request.accounted_hosts().empty() ||
      std::ranges::any_of(request.accounted_hosts(), is_peer))
    return ok();
  return error(Code::kFailedPrecondition,
               "etcd has forgotten the other host of this copy's migration, which may be running "
               "{}: restart its agent, or use --force if it is gone for good",
               vm.name());
}

}  // namespace

void keep_in_quarantine(Vm& vm) {
  if (vm.metadata().runs_ahead) vm.quarantine();  // Any other is stopped already.
  vm.activity = Activity::kQuarantined;
  spdlog::warn("migration={} VM {} is kept, stopped, because it is {}",
               vm.metadata().migration.str(), vm.name(), vm.describe_activity());
}

void quarantine_resident(Vm& vm) {
  vm.quarantine();
  // A later agent runs every resident that it finds.
  vm.metadata().standing = Standing::kLent;
}

bool is_quarantined(const Vm& vm) { return vm.activity == Activity::kQuarantined; }

Status revive_vm(Host& host, const api::ReviveVmRequest& request) {
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, find_quarantined(host, request.name()));
  if (!vm->alive()) {
    return error(Code::kFailedPrecondition,
                 "the process of that copy of {} has died; see `caravan vm discard`", vm->name());
  }
  RETURN_IF_ERROR(check_peer_accounted_for(host, *vm, request));
  vm->activity = Activity::kReviving;
  records::Vm record = host.record_of(*vm);
  // The very next epoch is that of a guest that its source takes back, and hosts must tell the two
  // apart.
  record.set_epoch(std::max(record.epoch(), request.recorded_epoch()) + 2);
  const std::string round = vm->metadata().migration.str();
  Status recorded;
  host.lock.unlocked([&] {
    host.platform.sleep(kLeaseWait);  // The last agent may have only just renewed a loan.
    recorded = host.registry.revive_vm(host.self, record, Epoch{request.recorded_epoch()}, round);
  });
  vm->activity = recorded.ok() ? Activity::kNone : Activity::kQuarantined;
  RETURN_IF_ERROR(recorded);
  const std::string left_by = vm->metadata().migration.str();
  vm->metadata().epoch = Epoch{record.epoch()};
  vm->take_residence();
  vm->metadata().migration = "";
  // Without this, the other host keeps its copy in quarantine.
  if (host.security)
    host.lock.unlocked([&] { host.registry.attest_revival(left_by, record).IgnoreError(); });
  return ok();
}

Status discard_vm(Host& host, const std::string& name) {
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, find_quarantined(host, name));
  host.hypervisor.destroy(*vm);
  wait_for_frames(host);
  return ok();
}

}  // namespace caravan

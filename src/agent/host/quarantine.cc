#include "agent/host/quarantine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/host/vms.h"
#include "base/clock.h"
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

// A revival's epoch is above all that the VM has had, so that no earlier tombstone holds for it and
// no other copy outranks it. etcd may have forgotten them, but the clock's microseconds outrun any
// VM's moves. Clocks may differ, so it also leaps past whatever is remembered.
Result<uint64_t> epoch_of_revival(Host& host, records::Vm copy,
                                  const api::ReviveVmRequest& request) {
  constexpr uint64_t kLeap = 1'000'000;            // More moves than a VM makes.
  constexpr uint64_t kForged = uint64_t{1} << 62;  // To follow such an epoch could overflow.
  copy.set_epoch(std::max(copy.epoch(), static_cast<uint64_t>(unix_ms()) * 1000));
  for (const uint64_t remembered : {request.recorded_epoch(), request.known_epoch()}) {
    if (remembered < kForged) copy.set_epoch(std::max(copy.epoch(), remembered));
  }
  // The mark of the last revival outlasts the VM's record.
  for (uint64_t leap = kLeap; copy.epoch() < kForged; leap *= 2) {
    ASSIGN_OR_RETURN(const auto marked, host.registry.superseded_vms(host.name(), {&copy, 1}));
    if (marked.empty() || marked.front().host() != host.name()) break;
    copy.set_epoch(copy.epoch() + leap);
  }
  return copy.epoch() + kLeap;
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
  if (!vm->whole()) {
    return error(Code::kFailedPrecondition,
                 "the process of that copy of {} has died; see `caravan vm discard`", vm->name());
  }
  RETURN_IF_ERROR(check_peer_accounted_for(host, *vm, request));
  vm->activity = Activity::kReviving;
  records::Vm record = host.record_of(*vm);
  const std::string round = vm->metadata().migration.str();
  const auto write_record = [&]() -> Status {
    host.platform.sleep(kLeaseWait);  // The last agent may have only just renewed a loan.
    ASSIGN_OR_RETURN(const uint64_t epoch, epoch_of_revival(host, record, request));
    record.set_epoch(epoch);
    return host.registry.revive_vm(host.self, record, Epoch{request.recorded_epoch()}, round);
  };
  Status recorded;
  host.lock.unlocked([&] { recorded = write_record(); });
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

#include "agent/host/losses.h"

#include <algorithm>

#include "agent/host/trails.h"

namespace caravan {
namespace {

// A copy is here before its record says so. One that has left since has left that epoch behind.
Status record_losses(Host& host) {
  ASSIGN_OR_RETURN(std::vector<records::Vm> vms, host.registry.vms_on(host.name()));
  {
    const Locked locked(host.lock);
    std::erase_if(vms, [&](const records::Vm& record) REQUIRES(host_lock) {
      const std::shared_ptr<Vm> vm = host.hypervisor.find(record.name());
      return vm && (vm->runnable() || !vm->idle());
    });
  }
  std::erase_if(vms, [&](const records::Vm& record) {  // etcd has forgotten that these have moved.
    return host.trails != nullptr &&
           std::ranges::any_of(host.trails->departures(record.name()), [&](const auto& left) {
             return left.uid() == record.uid() && left.epoch() >= record.epoch();
           });
  });
  return host.registry.record_lacking(host.self, vms);
}

}  // namespace

void LossReporter::report(Host& host) {
  if (busy_->exchange(true)) return;
  const BackgroundCall<Status> call(host.platform, [&host, busy = busy_] {
    Status recorded = record_losses(host);
    *busy = false;
    return recorded;
  });
  std::ignore = call.result(250ms);
}

}  // namespace caravan

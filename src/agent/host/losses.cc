#include "agent/host/losses.h"

#include <algorithm>

#include "agent/host/trails.h"

namespace caravan {
namespace {

// Any host can say that it has passed a VM on. That counts only if this one has seen it come.
Result<bool> has_come(Host& host, const records::Vm& vm) {
  std::set<std::string> sources;
  for (const api::VmList::Lead& lead : host.trails->leads(vm.name())) {
    if (lead.uid() == vm.uid() && lead.epoch() + 1 >= vm.epoch()) sources.insert(lead.host());
  }
  ASSIGN_OR_RETURN(const auto passed, host.registry.passed_on_to(host.name(), sources));
  return std::ranges::any_of(passed, [&](const records::Vm& each) {
    return each.uid() == vm.uid() && each.epoch() == vm.epoch();
  });
}

// A copy is here before its record says so. One that has left since has left that epoch behind.
Status record_losses(Host& host) {
  ASSIGN_OR_RETURN(std::vector<records::Vm> vms, host.registry.vms_on(host.name()));
  const size_t recorded = vms.size();
  if (host.trails != nullptr) {  // A source tells of a move only once it has committed.
    ASSIGN_OR_RETURN(const auto more,
                     host.registry.passed_on_to(host.name(), host.trails->hosts()));
    for (const records::Vm& vm : more) {
      ASSIGN_OR_RETURN(const bool came, has_come(host, vm));
      if (came) vms.push_back(vm);
    }
  }
  std::vector<Denial> denials;
  {
    const Locked locked(host.lock);
    for (size_t index = 0; index < vms.size(); ++index) {
      const std::shared_ptr<Vm> vm = host.hypervisor.find(vms[index].name());
      if (!vm || (!vm->runnable() && vm->idle()))
        denials.push_back({.vm = vms[index], .recorded_here = index < recorded});
    }
  }
  for (Denial& denial : denials) {
    if (host.trails == nullptr) break;
    for (const api::VmList::Departure& left : host.trails->departures(denial.vm.name())) {
      if (left.uid() != denial.vm.uid() || left.epoch() < denial.vm.epoch()) continue;
      records::Vm& next = denial.moved_to.emplace(denial.vm);  // etcd has forgotten that move.
      next.set_host(left.destination());
      next.set_epoch(left.epoch() + 1);
    }
  }
  return host.registry.record_lacking(host.self, denials);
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

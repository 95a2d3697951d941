#include "agent/host/losses.h"

#include <algorithm>
#include <map>

#include "agent/host/trails.h"

namespace caravan {
namespace {

// A copy is here before its record says so. One that has left since has left that epoch behind.
Status record_losses(Host& host) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> recorded, host.registry.vms_on(host.name()));
  std::vector<Denial> denials;
  if (host.trails != nullptr) {  // A source tells of a move only once it has committed.
    ASSIGN_OR_RETURN(denials, host.registry.passed_on_to(host.name(), host.trails->hosts()));
    // If this host has forgotten that a VM came, it may have forgotten that it left.
    std::erase_if(denials, [&](const Denial& each) {
      return !host.trails->remembered(each.vm.name()).contains(each.vm.uid());
    });
  }
  for (const records::Vm& vm : recorded) denials.push_back({.vm = vm});
  {
    const Locked locked(host.lock);
    std::erase_if(denials, [&](const Denial& each) REQUIRES(host_lock) {
      const std::shared_ptr<Vm> vm = host.hypervisor.find(each.vm.name());
      return vm && (vm->runnable() || !vm->idle());
    });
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

Status note_forgotten_departures(Host& host) {
  std::map<std::string, Result<MigrationEntry>> reads;
  for (const records::Migration& move : host.trails->unended()) {
    const std::string& id = move.status().id();
    const records::Vm& offered = move.vms(0);
    if (!reads.contains(id)) reads[id] = host.registry.migration(id);
    const Result<MigrationEntry>& entry = reads[id];
    if (absl::IsUnavailable(entry.status())) return entry.status();
    if (entry.ok()) {
      if (std::ranges::count(entry->account.confirmed, offered.name()) > 0) {
        api::Migration status;
        status.add_committed_vms(offered.name());
        host.trails->note_commit(move, status);
      } else if (entry->open) {
        continue;  // It may yet leave, and etcd may yet forget that.
      }
    } else if (absl::IsNotFound(entry.status())) {
      const Locked locked(host.lock);
      const std::shared_ptr<Vm> vm = host.hypervisor.find(offered.name());
      if (vm && !vm->runnable()) continue;  // A later agent may find this copy gone.
      const auto is_known = [&](const api::VmList::Departure& left) {
        return left.uid() == offered.uid() && left.epoch() >= offered.epoch();
      };
      api::Migration presumed;
      if (!vm && std::ranges::none_of(host.trails->departures(offered.name()), is_known))
        presumed.add_committed_vms(offered.name());
      host.trails->note_commit(move, presumed);
    }
    host.trails->note_end(move);
  }
  return ok();
}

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

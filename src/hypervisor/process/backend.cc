#include "hypervisor/process/backend.h"

#include <algorithm>

#include "hypervisor/process/instance.h"

namespace caravan {

const GuestKind& ProcessBackend::kind_of(std::string_view boot) const {
  return **std::find_if(kinds_.begin(), kinds_.end() - 1,
                        [&](const auto& kind) { return kind->runs(boot); });
}

Result<std::string> ProcessBackend::boot_for(PageView last_page, const GuestWishes& wishes) const {
  const GuestKind& kind = **std::find_if(kinds_.begin(), kinds_.end() - 1,
                                         [&](const auto& each) { return each->made(last_page); });
  return kind.boot_for(last_page, wishes);
}

Result<std::unique_ptr<GuestInstance>> ProcessBackend::create(Hypervisor& host,
                                                              const GuestSpec& spec) {
  ASSIGN_OR_RETURN(std::unique_ptr<ProcessGuest> guest, kind_of(spec.boot).create(host, spec));
  if (spec.standing == Standing::kArriving) {
    ControlBlock& control = guest->region().control();
    control.started = true;
    control.prepared = true;
    control.lease_end = control.turn_away_at = Instant{};
  }
  ++newcomers_;
  return guest;
}

std::shared_ptr<Vm> ProcessBackend::take_over(Hypervisor& host, GuestRegion region) const {
  const Metadata& metadata = AgentArea::of(region).metadata;
  if (metadata.standing == Standing::kGone || host.find(metadata.name.str())) return nullptr;
  ProcessGuest::recover(host.store(), region);
  const GuestKind& kind = kind_of(region.boot());
  return host.adopt(kind.reopen(host, std::move(region)));
}

Status ProcessBackend::launch(const std::shared_ptr<Vm>& vm) {
  ProcessGuest& guest = ProcessGuest::of(*vm);
  guest.region().control().booted = false;
  ASSIGN_OR_RETURN(std::unique_ptr<GuestProcess> process, start_process(vm));
  guest.attach(std::move(process));
  guest.execution().ring();  // It may be running already, and nobody could ring it until now.
  return ok();
}

void ProcessBackend::report_exit(Hypervisor& host, Vm& vm) {
  ProcessGuest::of(vm).execution().detach();
  host.guest_exited(vm);
}

}  // namespace caravan

#include "hypervisor/process/backend.h"

#include "hypervisor/process/instance.h"
#include "hypervisor/simulated/guest/line_log.h"

namespace caravan {

Result<std::unique_ptr<GuestInstance>> ProcessBackend::create(Hypervisor& host,
                                                              const GuestSpec& spec) {
  ASSIGN_OR_RETURN(GuestRegion region, GuestRegion::create(spec.pages, spec.boot, LineLog::kBytes));
  if (spec.standing == Standing::kArriving) {
    ControlBlock& control = region.control();
    control.started = true;
    control.prepared = true;
    control.lease_end = control.turn_away_at = Instant{};
  }
  ++newcomers_;
  return std::make_unique<ProcessGuest>(host, std::move(region));
}

std::shared_ptr<Vm> ProcessBackend::take_over(Hypervisor& host, GuestRegion region) {
  const Metadata& metadata = AgentArea::of(region).metadata;
  if (metadata.standing == Standing::kGone || host.find(metadata.name.str())) return nullptr;
  ProcessGuest::recover(host.store(), region);
  return host.adopt(std::make_unique<ProcessGuest>(host, std::move(region)));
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

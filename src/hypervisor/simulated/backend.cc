#include "hypervisor/simulated/backend.h"

#include "hypervisor/simulated/instance.h"

namespace caravan {

Result<std::unique_ptr<GuestInstance>> SimulatedBackend::create(Hypervisor& host,
                                                                const GuestSpec& spec) {
  ASSIGN_OR_RETURN(GuestRegion region, GuestRegion::create(spec.pages, spec.boot));
  if (spec.standing == Standing::kArriving) {
    ControlBlock& control = region.control();
    control.started = true;
    control.prepared = true;
    control.lease_end = Instant{};
  }
  return std::make_unique<SimulatedGuest>(host, std::move(region));
}

Status SimulatedBackend::launch(const std::shared_ptr<Vm>& vm) {
  SimulatedGuest& guest = SimulatedGuest::of(*vm);
  guest.region().control().booted = false;
  ASSIGN_OR_RETURN(std::unique_ptr<GuestProcess> process, start_process(vm));
  guest.attach(std::move(process));
  guest.execution().ring();  // It may be running already, and nobody could ring it until now.
  return ok();
}

void SimulatedBackend::report_exit(Hypervisor& host, Vm& vm) {
  SimulatedGuest::of(vm).execution().detach();
  host.guest_exited(vm);
}

}  // namespace caravan

#include "hypervisor/simulated/instance.h"

namespace caravan {
namespace {

void recover_frames(FrameStore& store, const PageTable& table, bool audited) {
  const FramesLocked locked(store);
  for (uint32_t page = 0; page < table.pages(); ++page)
    store.recover(table.get(PageNumber{page}).frame, audited);
}

}  // namespace

SimulatedGuest::SimulatedGuest(Hypervisor& host, GuestRegion region)
    : region_(std::move(region)),
      execution_(host.environment(), region_),
      memory_(host.store(), region_, execution_),
      output_(region_, execution_),
      lending_(host.store(), region_, execution_, memory_.address_space()) {}

std::shared_ptr<Vm> SimulatedGuest::adopt(Hypervisor& host, GuestRegion region) {
  const Metadata& metadata = AgentArea::of(region).metadata;
  if (metadata.standing == Standing::kGone || host.find(metadata.name.str())) return nullptr;
  recover(host.store(), region);
  return host.adopt(std::make_unique<SimulatedGuest>(host, std::move(region)));
}

void SimulatedGuest::recover(FrameStore& store, const GuestRegion& region) {
  SimulatedLending::redo_checkpoint(region);
  recover_frames(store, region.page_table(),
                 AgentArea::of(region).metadata.standing != Standing::kArriving);
}

void SimulatedGuest::attach(std::unique_ptr<GuestProcess> process) {
  AgentArea::of(region_).address = process->address().pack();
  execution_.attach(std::move(process));
}

}  // namespace caravan

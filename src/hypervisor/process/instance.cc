#include "hypervisor/process/instance.h"

namespace caravan {
namespace {

void recover_frames(FrameStore& store, const PageTable& table, bool audited) {
  const FramesLocked locked(store);
  for (uint32_t page = 0; page < table.pages(); ++page)
    store.recover(table.get(PageNumber{page}).frame, audited);
}

}  // namespace

ProcessGuest::ProcessGuest(Hypervisor& host, GuestRegion region)
    : region_(std::move(region)),
      execution_(host.environment(), region_),
      memory_(host.store(), region_, execution_),
      output_(region_, execution_),
      lending_(host.store(), region_, execution_, memory_.address_space()) {}

void ProcessGuest::recover(FrameStore& store, const GuestRegion& region) {
  RedoLending::redo_checkpoint(region);
  recover_frames(store, region.page_table(),
                 AgentArea::of(region).metadata.standing != Standing::kArriving);
}

void ProcessGuest::listen_at(Endpoint address) {
  if (address == AgentArea::address_of(region_)) return;
  region_.control().shall_listen_at.store(address);
  execution_.ring();
}

void ProcessGuest::attach(std::unique_ptr<GuestProcess> process) {
  AgentArea::of(region_).address = process->address().pack();
  region_.control().listens_at.store(process->address());
  execution_.attach(std::move(process));
}

}  // namespace caravan

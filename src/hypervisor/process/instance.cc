#include "hypervisor/process/instance.h"

#include "hypervisor/process/lending.h"

namespace caravan {
namespace {

void recover_frames(FrameStore& store, const PageTable& table, bool audited) {
  const FramesLocked locked(store);
  for (uint32_t page = 0; page < table.pages(); ++page)
    store.recover(table.get(PageNumber{page}).frame, audited);
}

}  // namespace

void ProcessGuest::recover(FrameStore& store, const GuestRegion& region) {
  RedoLending::redo_checkpoint(region);
  recover_frames(store, region.page_table(),
                 AgentArea::of(region).metadata.standing != Standing::kArriving);
}

void ProcessGuest::listen_at(Endpoint address) {
  if (address == AgentArea::address_of(*region_)) return;
  region_->control().shall_listen_at.store(address);
  execution().ring();
}

void ProcessGuest::attach(std::unique_ptr<GuestProcess> process) {
  AgentArea::of(*region_).address = process->address().pack();
  region_->control().listens_at.store(process->address());
  execution().attach(std::move(process));
}

}  // namespace caravan

#include "hypervisor/qemu/lending.h"

#include "hypervisor/qemu/abi/machine.h"

namespace caravan::qemu {

Lending::Lending(FrameStore& store, const GuestRegion& region, ProcessExecution& execution,
                 Memory& memory, DiskPages* disk)
    : RedoLending(store, region, execution, memory.address_space()), memory_(memory), disk_(disk) {
  applied();  // An earlier agent may have died in the middle of a checkpoint.
}

// On the destination.

void Lending::begin(uint64_t /*seed*/) {
  region_.dirty_log().harvest([](PageNumber) {});  // An earlier loan may have left something.
  if (disk_ != nullptr) disk_->tables().dirty.harvest([](PageNumber) {});
  memory_.set_borrowed(true);
  annex_->on_loan = true;
}

Checkpoint Lending::take_checkpoint() {
  Checkpoint checkpoint{.state = execution_.save_state()};
  region_.dirty_log().harvest([&](PageNumber page) {
    checkpoint.written.push_back(page);
    checkpoint.lines.push_back(annex_.lines(page).exchange(0));
  });
  if (disk_ == nullptr) return checkpoint;
  disk_->tables().dirty.harvest([&](PageNumber block) {
    checkpoint.written.push_back(PageNumber{memory_.pages() + raw(block)});
    checkpoint.lines.push_back(kAllLines);
  });
  return checkpoint;
}

void Lending::end() {
  RedoLending::end();
  memory_.set_borrowed(false);
  annex_->on_loan = false;
  annex_->drive.provisional = false;
  if (disk_ != nullptr) disk_->end_loan();
  execution_.ring();
}

void Lending::abandon() {
  annex_->to_load = 0;
  ++annex_->loans_abandoned;
  execution_.ring();
}

std::vector<PageNumber> Lending::pages_lost() const {
  std::vector<PageNumber> pages;
  for (uint32_t page = 0; page < memory_.ram_pages(); ++page) {
    if (in_qemu(annex_[PageNumber{page}])) pages.push_back(PageNumber{page});
  }
  return pages;
}

// On the source.

Result<std::unique_ptr<StagedCheckpoint>> Lending::stage(std::span<const PageNumber> written,
                                                         std::string_view state, Excerpt replies,
                                                         Reservation& reservation) {
  if (disk_ == nullptr) return RedoLending::stage(written, state, std::move(replies), reservation);
  if (!std::ranges::is_sorted(written)) return invalid("a checkpoint's pages are out of order");
  DiskPages::Blocks blocks;
  for (const PageNumber page : written) {
    if (raw(page) >= memory_.pages()) blocks.push_back(raw(page) - memory_.pages());
  }
  auto staged = RedoLending::stage(written.first(written.size() - blocks.size()), state,
                                   std::move(replies), reservation);
  if (staged.ok()) return disk_->stage(*std::move(staged), std::move(blocks));
  disk_->break_loan();
  return staged;
}

CpuState Lending::prepare(std::string_view state) {
  annex_->to_load = 0;
  annex_->applying = annex_.state_number() + 1;
  return annex_.store(state);
}

void Lending::applied() {
  if (annex_->applying != 0 && annex_->applying == annex_.state_number()) {
    if (const uint64_t end = annex_->drive.applying) annex_->drive.disk.applied = end;
    const RedoLog& redo = AgentArea::of(region_).redo;
    for (const auto& [page, frame] : std::span(redo.pages).first(redo.count)) {
      if (annex_[page] == Place::kInFrame) continue;
      annex_.replaced().mark(page);
      annex_[page] = Place::kInFrame;
      ++pages_to_drop_;
    }
  }
  annex_->applying = 0;
  // Until QEMU has dropped them they are held twice, out of its overhead.
  if (pages_to_drop_ < kMostUnpaidSplits / 2) return;
  pages_to_drop_ = 0;
  execution_.ring();
}

}  // namespace caravan::qemu

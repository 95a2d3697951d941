#include "hypervisor/qemu/keeper/pager.h"

#include <algorithm>

namespace caravan::qemu {

// Giving QEMU its frames.

// Once a page has left a frame, older bytes may still land there. So the table is read again.
std::optional<FrameId> Pager::frame_if_present(PageNumber page) const {
  const FrameId frame = region_.page_table().get(page).frame;
  if (arena_.absent(frame) || region_.page_table().get(page).frame != frame) return std::nullopt;
  return frame;
}

bool Pager::has_frames(bool due) {
  if (!annex_->mapped) return false;
  const auto lacks = [&](PageNumber page) {
    return (raw(page) >= ram_pages_ || annex_[page].place == Place::kShared) &&
           !frame_if_present(page);
  };
  while (frames_seen_ < pages_ && !lacks(PageNumber{frames_seen_})) ++frames_seen_;
  std::vector<PageNumber> wanted;
  for (uint32_t page = frames_seen_; due && page < pages_ && wanted.size() < FaultLine::kMaxPages;
       ++page) {
    if (lacks(PageNumber{page})) wanted.push_back(PageNumber{page});
  }
  post(control_.client_faults, Access::kRead, wanted);
  return frames_seen_ == pages_;
}

std::string Pager::trailer(uint32_t first) const {
  std::string bytes;
  for (uint32_t page = first; page < pages_; ++page) {
    const PageView view = constant_page(page);
    bytes.append(reinterpret_cast<const char*>(view.data()), view.size());
  }
  return bytes;
}

// The agent may be replacing pages meanwhile. If so it says which, and `catch_up` comes later.
Status Pager::move_to(Ram ram) {
  annex_->remapped = false;
  std::vector<Ram::Run> shared;
  std::vector<PageNumber> carried;
  for (uint32_t number = 0; number < ram_pages_; ++number) {
    const PageNumber page{number};
    const Place place = annex_[page].place;
    if (in_qemu(place)) carried.push_back(page);
    if (place != Place::kShared) continue;
    const uint32_t frame = raw(region_.page_table().get(page).frame);
    const auto continues = [&](const Ram::Run& run) {
      return run.page + run.count == number &&
             frame == (run.frame == 0 ? 0 : run.frame + run.count);
    };
    if (shared.empty() || !continues(shared.back())) shared.push_back({number, 0, frame});
    ++shared.back().count;
  }
  RETURN_IF_ERROR(ram.map(shared));

  // Only a fork that was cut short leaves any.
  std::array<std::byte, kPageBytes> bytes{};
  for (const PageNumber page : carried) {
    if (!ram_->bytes().read(page, bytes)) return error(Code::kInternal, "QEMU has exited");
    RETURN_IF_ERROR(ram.copy_in(page, bytes));
  }
  annex_->ram_address = ram.address();
  annex_->qemu_pid = ram.bytes().pid();
  ram_ = std::move(ram);
  return ok();
}

Status Pager::catch_up() {
  waiting_.clear();
  std::vector<PageNumber> stale;
  annex_.replaced().harvest([&](PageNumber page) {
    if (raw(page) < ram_pages_ && annex_[page].place == Place::kInFrame) stale.push_back(page);
  });
  return ram_->drop(stale);
}

// Faults.

// QEMU can raise them without end, and the same one again and again.
void Pager::take_faults() {
  constexpr int kMostAtOnce = 256;
  for (int taken = 0; taken < kMostAtOnce; ++taken) {
    const std::optional<Ram::Fault> fault = ram_->next_fault();
    if (!fault) return;
    if (std::ranges::count(waiting_, *fault) == 0) waiting_.push_back(*fault);
  }
}

Result<Instant> Pager::serve(Instant now, bool stopping) {
  take_faults();
  std::vector<PageNumber> absent;
  std::vector<PageNumber> not_allowed;
  Instant again_at = kNever;
  for (Ram::Fault fault : std::exchange(waiting_, {})) {
    ASSIGN_OR_RETURN(const Outcome outcome, resolve(fault, now, stopping));
    if (outcome != Outcome::kDone) waiting_.push_back(fault);
    if (outcome == Outcome::kAbsent) absent.push_back(fault.page);
    if (outcome == Outcome::kNotAllowed) not_allowed.push_back(fault.page);
    if (outcome == Outcome::kAtLimit && now < control_.dirty_limit_until.load())
      again_at = control_.dirty_limit_until;
  }
  post(control_.client_faults, Access::kWrite, not_allowed);
  post(control_.client_faults, Access::kRead, absent);

  constexpr Duration kPayInterval = 20ms;
  if (!unpaid_.empty() && (now >= pay_at_ || unpaid_.size() >= FaultLine::kMaxPages)) {
    have_splits_paid();
    pay_at_ = now + kPayInterval;
  }
  if (annex_->sweep_wanted.exchange(false)) RETURN_IF_ERROR(sweep());
  return unpaid_.empty() ? again_at : std::min(again_at, pay_at_);
}

Result<Pager::Outcome> Pager::resolve(Ram::Fault& fault, Instant now, bool stopping) {
  const PageNumber page = fault.page;
  const bool abandoned = annex_->abandoned;
  if (fault.missing) {
    if (const std::optional<FrameId> frame = frame_if_present(page)) {
      RETURN_IF_ERROR(bring_in(page, *frame));
    } else if (abandoned) {
      // Anything will do, since nothing that the guest does from now on is kept.
      ram_->copy_in(page, arena_.read(kZeroFrame)).IgnoreError();
      annex_.replaced().mark(page);
    } else {
      return Outcome::kAbsent;
    }
    fault.missing = false;
  }
  if (!fault.write) {
    ram_->wake(page);
    return Outcome::kDone;
  }
  const bool on_loan = control_.lease_end.load() != kNever;
  if (on_loan && !abandoned && !annex_[page].write_allowed) return Outcome::kNotAllowed;
  if (!stopping && at_limit(page, now)) return Outcome::kAtLimit;
  open(page);
  return Outcome::kDone;
}

// Several processors may have faulted on the page, so it can be there already.
Status Pager::bring_in(PageNumber page, FrameId frame) {
  const Place place = annex_[page].place;
  if (place == Place::kInFrame) {
    const Status copied = ram_->copy_in(page, arena_.read(frame));
    if (!copied.ok()) return annex_->abandoned ? ok() : copied;
    annex_[page].place = Place::kInQemu;
    arena_.hollow_out(frame);
  } else if (place == Place::kSplitting ||
             (place == Place::kShared && (frame == kZeroFrame || !ram_->share_in(page)))) {
    // The kernel has unmapped it, and can put it back protected only as a copy.
    if (!ram_->copy_in(page, arena_.read(frame)).ok()) return ok();
    if (place == Place::kShared) split(page);
    region_.dirty_log().mark(page);
  }
  return ok();
}

bool Pager::at_limit(PageNumber page, Instant now) {
  if (annex_[page].place == Place::kShared && unpaid_.size() >= kMostUnpaidSplits) return true;
  const uint64_t limit = control_.dirty_limit;
  if (control_.pages_dirtied < limit || now >= control_.dirty_limit_until.load()) return false;
  if (std::exchange(waiting_at_limit_, limit) != limit) agent_.ring();
  return true;
}

void Pager::split(PageNumber page) {
  annex_[page].place = Place::kSplitting;
  unpaid_.push_back(page);
}

void Pager::open(PageNumber page) {
  if (annex_[page].place == Place::kShared) split(page);
  if (is_open_.insert(raw(page))) {
    open_.push_back(page);
    ++control_.pages_dirtied;
  }
  ram_->unprotect(page);
}

Status Pager::sweep() {
  std::ranges::sort(open_);
  RETURN_IF_ERROR(ram_->protect(open_));
  for (const PageNumber page : open_) {
    region_.dirty_log().mark(page);
    is_open_.erase(raw(page));
  }
  open_.clear();
  return ok();
}

// A processor can stop between a fault and its write. The page then counts as QEMU's own, and would
// be lost to the agent if the kernel unmapped it.
Status Pager::leave() {
  RETURN_IF_ERROR(sweep());
  std::array<std::byte, kPageBytes> bytes{};
  for (const PageNumber page : unpaid_) {
    if (annex_[page].place != Place::kSplitting || ram_->has_own_copy(page)) continue;
    if (!ram_->bytes().read(page, bytes))
      copy_page(arena_.read(region_.page_table().get(page).frame), bytes.data());
    RETURN_IF_ERROR(ram_->drop({&page, 1}));
    RETURN_IF_ERROR(ram_->copy_in(page, bytes));
    region_.dirty_log().mark(page);
  }
  confirm_splits();
  return ok();
}

// A shared frame may be given to another guest as soon as this one's table lets go of it. So the
// kernel must first confirm that QEMU no longer sees it.
void Pager::confirm_splits() {
  std::erase_if(unpaid_, [&](PageNumber page) {
    Place place = annex_[page].place;
    if (place == Place::kSplitting && ram_->has_own_copy(page))
      annex_[page].place.compare_exchange_strong(place, Place::kSplit);
    return place != Place::kSplitting && place != Place::kSplit;
  });
}

void Pager::have_splits_paid() {
  if (control_.workload_faults.count != 0) return;
  confirm_splits();
  std::vector<PageNumber> pages;
  for (auto next = unpaid_.begin(); next != unpaid_.end() && pages.size() < FaultLine::kMaxPages;
       ++next) {
    if (annex_[*next].place == Place::kSplit) pages.push_back(*next);
  }
  post(control_.workload_faults, Access::kWrite, pages);
}

// If the line is busy, the pages are posted again when the agent rings for the earlier ones.
void Pager::post(FaultLine& line, Access access, std::span<const PageNumber> pages) const {
  if (line.post(access, pages)) agent_.ring();
}

}  // namespace caravan::qemu

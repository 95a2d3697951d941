#include "hypervisor/qemu/keeper/pager.h"

#include <algorithm>

namespace caravan::qemu {
namespace {

constexpr size_t kMostKeptBefore = 4 * kMiB / kPageBytes;  // Out of the guest's overhead.

// QEMU has a copy, and the page still holds the frame that this came from.
bool is_unpaid(Place place) {
  return place == Place::kSplitting || place == Place::kSplit || place == Place::kTaken;
}

}  // namespace

// Giving QEMU its frames.

// Once a page has left a frame, older bytes may still land there. So the table is read again.
std::optional<FrameId> Pager::frame_if_present(PageNumber page) const {
  const FrameId frame = region_.page_table().get(page).frame;
  if (arena_.absent(frame) || region_.page_table().get(page).frame != frame) return std::nullopt;
  return frame;
}

bool Pager::has_frames() {
  if (!annex_->mapped) return false;
  const auto lacks = [&](PageNumber page) {
    const Place place = annex_[page];
    if (in_qemu(place)) return annex_->loans_abandoned > 0;  // The source will send it again.
    return place == Place::kShared && !frame_if_present(page);
  };
  while (frames_seen_ < pages_ && !lacks(PageNumber{frames_seen_})) ++frames_seen_;
  return frames_seen_ == pages_;
}

std::optional<std::string> Pager::trailer() const {
  std::string bytes;
  for (uint32_t page = ram_pages_; page < pages_; ++page) {
    const std::optional<FrameId> frame = frame_if_present(PageNumber{page});
    if (!frame) return std::nullopt;
    bytes.append(reinterpret_cast<const char*>(arena_.read(*frame).data()), kPageBytes);
  }
  return bytes;
}

// The agent may be replacing pages meanwhile. If so it says which, and `catch_up` comes later.
Status Pager::map(const ProcessMemory* predecessor, absl::FunctionRef<void()> meanwhile) {
  std::vector<Run> shared;
  std::vector<PageNumber> carried;
  for (uint32_t number = 0; number < ram_pages_; ++number) {
    const PageNumber page{number};
    const Place place = annex_[page];
    if (in_qemu(place)) carried.push_back(page);
    if (place == Place::kShared) extend(shared, number, raw(region_.page_table().get(page).frame));
  }
  RETURN_IF_ERROR(ram_.map(shared, arena_.capacity() + 1, meanwhile));

  // Only a fork that was cut short leaves any.
  std::array<std::byte, kPageBytes> bytes{};
  for (const PageNumber page : carried) {
    if (predecessor == nullptr || !predecessor->read(page, bytes))
      return error(Code::kInternal, "the guest's memory has died with its QEMU");
    RETURN_IF_ERROR(ram_.copy_in(page, bytes));
    has_copy_.insert(raw(page));
    meanwhile();
  }
  mapped_ = true;
  return ok();
}

Status Pager::catch_up() {
  std::vector<PageNumber> stale;
  annex_.replaced().harvest([&](PageNumber page) {
    if (raw(page) >= ram_pages_) return;
    stale.push_back(page);
    settled_in_ = std::min(settled_in_, raw(page));
    has_copy_.erase(raw(page));
  });
  return ram_.drop(stale);
}

void Pager::take_copies() {
  on_trial_ = false;
  unpaid_.clear();
  for (auto next = has_copy_.next(0); next; next = has_copy_.next(*next + 1)) {
    const PageNumber page{*next};
    const Place place = annex_[page];
    if (is_unpaid(place)) unpaid_.push_back(page);
    take_copy(page);
  }
}

// Faults.

// QEMU can raise them without end, and the same one again and again.
void Pager::take_faults() {
  constexpr int kMostAtOnce = 256;
  for (int taken = 0; taken < kMostAtOnce; ++taken) {
    const std::optional<Ram::Fault> fault = ram_.next_fault();
    if (!fault) return;
    if (std::ranges::count(waiting_, *fault) == 0) waiting_.push_back(*fault);
  }
}

Result<Instant> Pager::serve(Instant now, bool stopping) {
  constexpr Duration kPayInterval = 20ms;
  if (!unpaid_.empty() && (now >= pay_at_ || unpaid_.size() >= FaultLine::kMaxPages)) {
    have_splits_paid();
    pay_at_ = now + kPayInterval;
  }

  take_faults();
  Instant again_at = kNever;
  for (Ram::Fault fault : std::exchange(waiting_, {})) {
    ASSIGN_OR_RETURN(const Outcome outcome, resolve(fault, now, stopping));
    if (outcome != Outcome::kDone) waiting_.push_back(fault);
    // Frames arrive without a ring.
    if (outcome == Outcome::kAbsent || (outcome == Outcome::kAtLimit && stopping))
      again_at = now + 1ms;
    if (outcome == Outcome::kAtLimit && now < limit_lapses_at())
      again_at = std::min(again_at, limit_lapses_at());
  }
  if (annex_->on_loan && !control_.gate.stopped()) ask_for_absent();
  if (on_trial_) return again_at;
  if (!stopping && !annex_->on_loan) {
    ASSIGN_OR_RETURN(const Instant settle_at, settle_in_some(now));
    again_at = std::min(again_at, settle_at);
  }
  hollow_out_some(now);
  if (annex_->sweep_wanted.exchange(false)) RETURN_IF_ERROR(sweep());
  return unpaid_.empty() ? again_at : std::min(again_at, pay_at_);
}

// If the line is busy, the agent rings once it is free.
void Pager::ask_for_absent() {
  FaultLine& line = control_.client_faults;
  if (line.count != 0) return;
  uint32_t count = 0;
  for (const Ram::Fault& fault : waiting_) {
    if (count < FaultLine::kMaxPages && !frame_if_present(fault.page))
      line.pages[count++] = fault.page;
  }
  if (count == 0) return;
  line.access = Access::kRead;
  line.count = count;
  agent_.ring();
}

// QEMU cannot stop while a write waits. But it may be slow to hear that it should, and a checkpoint
// has only so much room, so on loan each processor gets a page a millisecond.
bool Pager::may_overshoot(Instant now) {
  if (now >= overshot_at_ + 1ms) overshot_at_ = now;
  return now == overshot_at_ || on_trial_ || !annex_->on_loan;
}

Result<Pager::Outcome> Pager::resolve(Ram::Fault& fault, Instant now, bool stopping) {
  const PageNumber page = fault.page;
  if (fault.missing) {
    const std::optional<FrameId> frame = frame_if_present(page);
    if (!frame) return Outcome::kAbsent;
    // A read may take a copy too.
    if (!stopping && (annex_[page] == Place::kShared || annex_->on_loan) && owes_too_much(now))
      return Outcome::kAtLimit;
    RETURN_IF_ERROR(bring_in(page, *frame));
    fault.missing = false;
  }
  if (!fault.write) {
    ram_.wake(page);
    return Outcome::kDone;
  }
  if (at_limit(page, now) && !(stopping && may_overshoot(now))) return Outcome::kAtLimit;
  open(page);
  return Outcome::kDone;
}

// Several processors may have faulted on the page, so it can be there already. A shared page is
// missing if it has no mapping, or if the kernel has unmapped it.
Status Pager::bring_in(PageNumber page, FrameId frame) {
  const Place place = annex_[page];
  if (in_qemu(place) && place != Place::kSplitting) return ok();
  if (place == Place::kShared && ram_.share_in(page, frame)) return ok();
  const Status copied = ram_.copy_in(page, arena_.read(frame));
  if (absl::IsAlreadyExists(copied) && (place != Place::kInFrame || has_copy_.contains(raw(page))))
    return ok();
  RETURN_IF_ERROR(copied);
  take_copy(page);
  return ok();
}

void Pager::take_copy(PageNumber page) {
  has_copy_.insert(raw(page));
  if (on_trial_) return;
  if (annex_->on_loan && step(annex_[page], Place::kInFrame, Place::kTaken)) {
    unpaid_.push_back(page);
  } else if (step(annex_[page], Place::kInFrame, Place::kInQemu)) {
    to_hollow_.push_back(page);
  } else if (step(annex_[page], Place::kShared, Place::kSplitting)) {
    unpaid_.push_back(page);
    region_.dirty_log().mark(page);
  }
}

// A page that has come by a move or in a checkpoint would cost the guest two faults, one at a time.
// So a resident is given them all unasked, and writable. See journal/real-guests.md.
Result<Instant> Pager::settle_in_some(Instant now) {
  constexpr int kPagesAtOnce = 128;
  for (int count = 0; settled_in_ < ram_pages_ && count < kPagesAtOnce; ++settled_in_) {
    const PageNumber page{settled_in_};
    const std::optional<FrameId> frame =
        annex_[page] == Place::kInFrame ? frame_if_present(page) : std::nullopt;
    if (!frame) continue;
    RETURN_IF_ERROR(bring_in(page, *frame));
    if (is_open_.insert(raw(page))) open_.push_back(page);
    ram_.unprotect(page);
    ++count;
  }
  return settled_in_ < ram_pages_ ? now : kNever;
}

// All keepers of a host do this under one lock of the kernel's, which the faults of guests that
// have just arrived would queue for. So it trails behind, by as much as the overhead covers.
void Pager::hollow_out_some(Instant now) {
  constexpr size_t kAtLeisure = 8;
  size_t count = to_hollow_.size() - std::min<size_t>(to_hollow_.size(), kMostUnpaidSplits);
  if (now >= hollow_at_) {
    count = std::min(count + kAtLeisure, to_hollow_.size());
    hollow_at_ = now + 100ms;
  }
  for (; count > 0; --count, to_hollow_.pop_front()) {
    const PageNumber page = to_hollow_.front();
    if (annex_[page] == Place::kInQemu) arena_.hollow_out(region_.page_table().get(page).frame);
  }
}

Instant Pager::limit_lapses_at() const {
  const Instant at = control_.limit_lapses_at;
  return at == Instant{} || annex_->on_loan ? kNever : at;
}

bool Pager::owes_too_much(Instant now) const {
  const bool may_overdraw = !annex_->on_loan && now >= annex_->overdraft_from.load();
  return unpaid_.size() >= kMostUnpaidSplits + (may_overdraw ? annex_->overdraft_pages.load() : 0);
}

bool Pager::at_limit(PageNumber page, Instant now) {
  if (annex_[page] == Place::kShared && owes_too_much(now)) return true;
  const uint64_t limit = control_.dirty_limit;
  if (control_.pages_dirtied < limit || now >= limit_lapses_at()) return false;
  if (std::exchange(waiting_at_limit_, limit) != limit) agent_.ring();
  return true;
}

void Pager::open(PageNumber page) {
  take_copy(page);
  if (is_open_.insert(raw(page))) {
    open_.push_back(page);
    ++control_.pages_dirtied;
    if (annex_->on_loan && before_.size() < kMostKeptBefore &&
        !ram_.bytes().read(page, before_[page]))
      before_.erase(page);
  }
  ram_.unprotect(page);
}

Status Pager::sweep() {
  std::ranges::sort(open_);
  RETURN_IF_ERROR(ram_.protect(open_));
  for (const PageNumber page : open_) {
    if (annex_->on_loan) annex_.lines(page) |= lines_changed(page);
    region_.dirty_log().mark(page);
    is_open_.erase(raw(page));
  }
  open_.clear();
  before_.clear();
  return ok();
}

Lines Pager::lines_changed(PageNumber page) const {
  const auto before = before_.find(page);
  std::array<std::byte, kPageBytes> bytes;
  if (before == before_.end() || !ram_.bytes().read(page, bytes)) return kAllLines;
  return lines_that_differ(before->second, bytes);
}

// A processor can stop between a fault and its write. The page then counts as QEMU's own, and would
// be lost to the agent if the kernel unmapped it.
Status Pager::leave() {
  RETURN_IF_ERROR(sweep());
  std::array<std::byte, kPageBytes> bytes{};
  for (const PageNumber page : unpaid_) {
    if (annex_[page] != Place::kSplitting || ram_.has_own_copy(page)) continue;
    if (!ram_.bytes().read(page, bytes))
      copy_page(arena_.read(region_.page_table().get(page).frame), bytes.data());
    RETURN_IF_ERROR(ram_.drop({&page, 1}));
    RETURN_IF_ERROR(ram_.copy_in(page, bytes));
    region_.dirty_log().mark(page);
  }
  confirm_splits();
  return ok();
}

// A shared frame may be given to another guest as soon as this one's table lets go of it. So the
// kernel must first confirm that QEMU no longer sees it.
void Pager::confirm_splits() {
  std::erase_if(unpaid_, [&](PageNumber page) {
    if (annex_[page] == Place::kSplitting && ram_.has_own_copy(page)) annex_[page] = Place::kSplit;
    const Place place = annex_[page];
    // It has been paid for with a frame, which may have had memory behind it.
    if (place == Place::kInQemu) to_hollow_.push_back(page);
    return !is_unpaid(place);
  });
}

void Pager::have_splits_paid() {
  FaultLine& line = control_.workload_faults;
  if (line.count != 0) return;
  confirm_splits();
  uint32_t count = 0;
  for (auto next = unpaid_.begin(); next != unpaid_.end() && count < FaultLine::kMaxPages; ++next) {
    const Place place = annex_[*next];
    if (place == Place::kSplit || place == Place::kTaken) line.pages[count++] = *next;
  }
  if (count == 0) return;
  line.access = Access::kWrite;
  line.count = count;
  agent_.ring();
}

}  // namespace caravan::qemu

#include "boundary/heap_guest.h"

#include <algorithm>

namespace caravan {
namespace {

std::shared_ptr<HeapGuest::Bytes> copy_of(std::span<const std::byte> bytes) {
  auto copy = std::make_shared<HeapGuest::Bytes>();
  std::ranges::copy(bytes.first(kPageBytes), copy->begin());
  return copy;
}

}  // namespace

class HeapGuest::Reader final : public PageReader {
 public:
  void visit(absl::FunctionRef<void(size_t, PageView)> see) const override {
    for (size_t i = 0; i < copies.size(); ++i) see(i, *copies[i]);
  }

  std::vector<std::shared_ptr<Bytes>> copies;
};

class HeapGuest::Writer final : public PageWriter {
 public:
  explicit Writer(HeapGuest& guest) : guest_(guest) {}

  void add(PageNumber page) { targets_.emplace_back(page, guest_.at(page).own); }
  void fill(std::span<const std::byte> bytes) override {
    for (size_t i = 0; i < targets_.size(); ++i)
      std::ranges::copy(bytes.subspan(i * kPageBytes, kPageBytes), targets_[i].second->begin());
  }
  void publish() override {
    for (const auto& [page, own] : targets_) guest_.at(page).absent &= guest_.at(page).own != own;
  }

 private:
  HeapGuest& guest_;
  std::vector<std::pair<PageNumber, std::shared_ptr<Bytes>>> targets_;
};

class HeapGuest::Staged final : public StagedCheckpoint {
 public:
  Staged(HeapGuest& guest, std::span<const PageNumber> pages, std::string_view state,
         uint64_t replies)
      : guest_(guest), pages_(pages.begin(), pages.end()), state_(state), replies_(replies) {}

  bool charge(Reservation& reservation) {
    return std::ranges::all_of(
        pages_, [&](PageNumber) { return HeapGuest::charge(reservation, charged_); });
  }
  void fill(std::span<const std::byte> bytes) override {
    bytes_.assign(bytes.begin(), bytes.end());
  }
  void apply() override {
    for (size_t i = 0; i < pages_.size(); ++i) {
      CHECK(HeapGuest::charge(charged_, guest_.charged_));
      guest_.replace(pages_[i], {kPrivatePage, copy_of(std::span(bytes_).subspan(i * kPageBytes))});
    }
    CHECK(guest_.load_state(state_).ok());
    guest_.replies_ = std::max(guest_.replies_, replies_);
  }

 private:
  HeapGuest& guest_;
  const std::vector<PageNumber> pages_;
  const std::string state_;
  const uint64_t replies_;
  Reservation charged_{guest_.store_};
  std::vector<std::byte> bytes_;
};

HeapGuest::HeapGuest(Hypervisor& host, const GuestSpec& spec, size_t state_bytes)
    : environment_(host.environment()),
      store_(host.store()),
      boot_(spec.boot),
      lease_end_(spec.standing == Standing::kArriving ? Instant{} : kNever),
      state_(state_bytes, '\0'),
      pages_(spec.pages) {}

// Execution.

void HeapGuest::notice_time() {
  const Instant now = environment_.now();
  if (run_state_ == RunState::kPausing && now >= pauses_at_) run_state_ = RunState::kPaused;
  if (now >= exit_at_) alive_ = false;
}

bool HeapGuest::write(PageNumber page, uint8_t value) {
  if (!alive_ || run_state_ == RunState::kPaused || environment_.now() >= lease_end_ ||
      pages_dirtied_ >= dirty_limit_)
    return false;
  if (!at(page).writable) {
    fault_ = page;
    return false;
  }
  (*at(page).own)[value] = std::byte{value};
  mark_dirty(page);
  state_[state_.size() - 1 - raw(page) % state_.size()] = static_cast<char>(value);
  ++steps_;
  if (lease_end_ != kNever) ++replies_;
  return true;
}

void HeapGuest::pause() {
  if (run_state_ != RunState::kRunning) return;
  run_state_ = RunState::kPausing;
  pauses_at_ = environment_.now() + kPauseTime;
}

std::string HeapGuest::save_state() const {
  CHECK(run_state_ == RunState::kPaused);
  return state_;
}

Status HeapGuest::load_state(std::string_view state) {
  CHECK(run_state_ == RunState::kPaused);
  if (state.size() != state_.size()) return invalid("a state of {} bytes", state.size());
  state_ = state;
  return ok();
}

// Memory.

void HeapGuest::identify(PageNumber first, std::span<FrameId> frames) const {
  for (size_t i = 0; i < frames.size(); ++i) frames[i] = pages_.at(raw(first) + i).frame;
}

uint32_t HeapGuest::count_present(PageNumber first, uint32_t most) const {
  for (uint32_t count = 0; count < most; ++count) {
    const Page& page = pages_.at(raw(first) + count);
    if (page.own ? page.absent : store_.arena().absent(page.frame)) return count;
  }
  return most;
}

void HeapGuest::harvest(absl::FunctionRef<void(PageNumber)> visit) {
  for (const PageNumber page : std::exchange(dirty_, {})) visit(page);
}

PageView HeapGuest::bytes_of(PageNumber page) const {
  CHECK(present(page));
  return at(page).own ? PageView(*at(page).own) : store_.arena().read(at(page).frame);
}

std::unique_ptr<PageReader> HeapGuest::read(std::span<const PageNumber> pages) const {
  auto reader = std::make_unique<Reader>();
  for (const PageNumber page : pages) reader->copies.push_back(copy_of(bytes_of(page)));
  return reader;
}

bool HeapGuest::charge(Reservation& from, Reservation& to) {
  if (!from.grow_to(1)) return false;
  from.shrink_to(from.frames() - 1);
  return to.grow_to(to.frames() + 1);
}

void HeapGuest::replace(PageNumber page, Page with) {
  const Page old = std::exchange(at(page), std::move(with));
  old.own ? charged_.shrink_to(charged_.frames() - 1) : store_.release(old.frame);
}

void HeapGuest::map(PageNumber first, std::span<const FrameId> frames) {
  for (uint32_t i = 0; i < frames.size(); ++i) {
    if (frames[i] == kPrivatePage) continue;
    store_.retain(frames[i]);
    replace(PageNumber{raw(first) + i}, {frames[i]});
  }
}

Status HeapGuest::forget(std::span<const PageNumber> pages, Reservation& reservation) {
  for (const PageNumber page : pages) {
    const Page absent{kPrivatePage, std::make_shared<Bytes>(), true};
    if (at(page).own) {
      at(page) = absent;
    } else if (charge(reservation, charged_)) {
      replace(page, absent);
    } else {
      return out_of_frames();
    }
  }
  return ok();
}

Result<std::unique_ptr<PageWriter>> HeapGuest::install(std::span<const PageNumber> pages,
                                                       Reservation& reservation) {
  RETURN_IF_ERROR(forget(pages, reservation));
  auto writer = std::make_unique<Writer>(*this);
  for (const PageNumber page : pages) writer->add(page);
  return writer;
}

bool HeapGuest::serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) {
  if (fault_ && resolve(*fault_, Access::kWrite)) fault_.reset();
  return !fault_;
}

GuestMemory::Grant HeapGuest::allow_write(PageNumber page, Access, Reservation& reservation) {
  const bool split = !at(page).own;
  if (split && !charge(reservation, charged_)) return Grant::kNoFrame;
  if (split) replace(page, {kPrivatePage, copy_of(bytes_of(page))});
  at(page).writable = true;
  mark_dirty(page);
  return split ? Grant::kSplit : Grant::kInPlace;
}

void HeapGuest::unprotect(std::span<const PageNumber> pages) {
  for (const PageNumber page : pages) {
    CHECK(!at(page).absent);
    if (at(page).own) at(page).writable = true;
  }
}

void HeapGuest::protect(PageNumber first, uint32_t count) {
  for (uint32_t i = 0; i < count; ++i) at(PageNumber{raw(first) + i}).writable = false;
}

FrameId HeapGuest::frame_held(PageNumber page) const {
  return at(page).own ? kZeroFrame : at(page).frame;
}

bool HeapGuest::release_some(uint32_t most) {
  for (; most > 0 && held_ > 0; --most) replace(PageNumber{--held_}, {});
  return held_ > 0;
}

uint32_t HeapGuest::count_some(References& references, uint32_t) {
  for (uint32_t page = 0; page < held_; ++page) ++references[frame_held(PageNumber{page})];
  counted_ = true;
  return 0;
}

// Lending.

Checkpoint HeapGuest::take_checkpoint() {
  Checkpoint checkpoint{.state = save_state()};
  harvest([&](PageNumber page) { checkpoint.written.push_back(page); });
  return checkpoint;
}

Result<std::unique_ptr<StagedCheckpoint>> HeapGuest::stage(std::span<const PageNumber> written,
                                                           std::string_view state, Excerpt replies,
                                                           Reservation& reservation) {
  if (state.size() != state_.size()) return invalid("a state of {} bytes", state.size());
  auto staged = std::make_unique<Staged>(*this, written, state, replies.end());
  if (!staged->charge(reservation)) return out_of_frames();
  return staged;
}

}  // namespace caravan

#include "migration/prepared/tracker.h"

#include <algorithm>
#include <array>

namespace caravan {
namespace {

using Use = Slots::Use;

// Each harvest has a real guest fault once more on every page that it writes.
Duration harvest_interval(const Vm& vm) { return vm.memory().mapped_by_kernel() ? 1s : 100ms; }

bool runs_here(const Vm& vm) { return vm.is<copy_state::Resident>() && vm.alive(); }

// Whatever else has a VM takes its dirty log itself, or is changing its table.
bool is_free(const Vm& vm) { return vm.idle() || vm.activity == Activity::kDumping; }

}  // namespace

class Tracker::Guest final : public MemoryWatcher {
 public:
  Guest(Tracker& tracker, uint32_t number, std::shared_ptr<Vm> followed)
      : number(number), vm(std::move(followed)), tracker_(tracker) {
    watcher_ = this;
    walk_again();
  }
  ~Guest() override {
    if (!left) watcher_ = nullptr;
  }

  void written(PageNumber page) override { tracker_.note_written(*this, page); }
  void forking() override { walk_again(); }
  void leaving() override {
    if (std::exchange(left, true)) return;
    watcher_ = nullptr;
    walk_again();
  }
  void walk_again() {
    walked = 0;
    tracker_.unfinished_.insert(number);
  }

  const uint32_t number;
  const std::shared_ptr<Vm> vm;
  GuestMemory& memory = vm->instance().memory_and_disk();
  const uint32_t first_block = memory.memory_pages();
  Bitmap blocks{memory.disk_pages()};  // Those that it has written.
  const int pid = vm->pid();           // Another process would have other memory.
  SparseArray<PageNumber, Slot> slots{memory.pages()};
  uint32_t walked = 0;  // Or released, once it has left.
  bool left = false;
  Instant harvest_at{};

 private:
  Tracker& tracker_;
  MemoryWatcher*& watcher_ = vm->instance().memory().watcher;
};

Tracker::Tracker(Hypervisor& host, std::set<std::string> excepted)
    : host_(host), excepted_(std::move(excepted)) {}

Tracker::~Tracker() = default;

std::vector<SparseArray<PageNumber, Slot>> Tracker::close() {
  std::vector<SparseArray<PageNumber, Slot>> tables;
  for (const auto& [number, guest] : std::exchange(guests_, {}))
    tables.push_back(std::move(guest->slots));
  unfinished_.clear();
  return tables;
}

Tracker::Guest* Tracker::guest_of(const Vm& vm) const {
  auto* const guest = static_cast<Guest*>(vm.instance().memory().watcher);
  const auto found = guest != nullptr ? guests_.find(guest->number) : guests_.end();
  return found != guests_.end() && found->second.get() == guest ? guest : nullptr;
}

std::vector<const Vm*> Tracker::vms() const {
  std::vector<const Vm*> vms;
  for (const auto& [name, vm] : host_.vms()) {
    if (follows(*vm)) vms.push_back(vm.get());
  }
  return vms;
}

bool Tracker::complete() const {
  return !awaits_templates_ && unfinished_.empty() && to_sweep_ == 0 && !starting_again();
}

void Tracker::tick() {
  constexpr Duration kLongestTurn = 2ms;
  const Instant now = host_.environment().now();
  std::vector<Guest*> due;
  for (const auto& [number, guest] : guests_) {
    if (!runs_here(*guest->vm) || guest->vm->pid() != guest->pid) guest->leaving();
    if (!guest->left && is_free(*guest->vm) && guest->harvest_at <= now) due.push_back(guest.get());
  }
  std::ranges::stable_sort(due, {}, &Guest::harvest_at);
  for (Guest* guest : due) {
    if (host_.environment().now() - now > kLongestTurn) break;
    guest->memory.harvest([](PageNumber) {});
    guest->harvest_at = now + harvest_interval(*guest->vm);
  }
  welcome_new_vms();
  sweep_slice();
}

void Tracker::welcome_new_vms() {
  for (const auto& [name, vm] : host_.vms()) {
    if (vm->instance().memory().watcher != nullptr || !is_free(*vm) || !runs_here(*vm) ||
        excepted_.contains(name))
      continue;
    guests_[next_number_] = std::make_unique<Guest>(*this, next_number_, vm);
    ++next_number_;
    awaits_templates_ = true;
  }
}

void Tracker::note_written(Guest& guest, PageNumber page) {
  Slot& slot = guest.slots[page];
  if (slot == kNoSlot || !slots_.waits(slot)) ++pages_dirtied_;
  if (slot != kNoSlot) return slots_.resend(slot);
  note_private(guest, page);
}

void Tracker::note_private(Guest& guest, PageNumber page) {
  const bool is_block = raw(page) >= guest.first_block;
  if (is_block) guest.blocks.insert(raw(page) - guest.first_block);
  const bool wanted = !is_block || keeps_disks_;
  Slot& slot = guest.slots[page];
  if (wanted && slot == kNoSlot) slot = slots_.take({guest.number, raw(page)});
  if (!wanted && slot != kNoSlot) slots_.release(std::exchange(slot, kNoSlot));
}

uint64_t Tracker::disk_blocks() const {
  uint64_t blocks = 0;
  for (const auto& [number, guest] : guests_) blocks += guest->blocks.count();
  return blocks;
}

void Tracker::leave_disks_out() {
  keeps_disks_ = false;
  for (const auto& [number, guest] : guests_) guest->walk_again();
}

// Templates.

void Tracker::ask_about_templates(wire::Feed& feed) {
  constexpr int kMostAtOnce = 64;
  if (!awaits_templates_) return;
  for (const auto& [slot, entry] : store_.templates().entries()) {
    if (templates_[entry.identity].there || feed.templates_size() == kMostAtOnce) continue;
    wire::Offer::Template& asked = *feed.add_templates();
    asked.set_name(entry.identity.name);
    asked.set_digest(entry.identity.digest);
    asked.set_pages(entry.identity.pages);
  }
  awaits_templates_ = !feed.templates().empty();
}

Status Tracker::hear_of_template(const wire::Offer::Template& there) {
  const auto known = templates_.find({there.name(), there.digest(), there.pages()});
  if (known == templates_.end()) return ok();  // The last agent may have asked.
  if (!there.mapped().empty() && !fits_bits(there.mapped(), there.pages()))
    return protocol_error("template '{}' is malformed", there.name());
  if (known->second.there.value_or(there.mapped()) != there.mapped()) {
    for (const auto& [number, guest] : guests_) guest->walk_again();
  }
  known->second.there = there.mapped();
  return ok();
}

Tracker::Template& Tracker::template_at(TemplateSlot slot) {
  if (last_template_.second == nullptr || last_template_.first != slot)
    last_template_ = {slot, &templates_[store_.templates().entries().at(slot).identity]};
  return *last_template_.second;
}

bool Tracker::is_there(FrameId frame) {
  const auto origin = store_.templates().origin_or_claim(frame);
  if (!origin) return false;
  const std::optional<std::string>& there = template_at(origin->slot).there;
  return there && !there->empty() && get_bit(*there, raw(origin->page));
}

// Walks.

bool Tracker::work() {
  if (starting_again()) {
    requeue_slice();
    return true;
  }
  for (const uint32_t number : unfinished_) {
    Guest& guest = *guests_.at(number);
    if (guest.left) {
      release_slice(guest);
      return true;
    }
    if (awaits_templates_ || !is_free(*guest.vm) || !runs_here(*guest.vm)) continue;
    // A page that was written and then forked must wait before its slot passes to the frame.
    if (guest.walked == 0) guest.memory.harvest([](PageNumber) {});
    walk_slice(guest);
    return true;
  }
  if (to_sweep_ > 0) sweep_slice();
  return to_sweep_ > 0;
}

bool Tracker::catch_up(const Vm& vm) {
  Guest* const guest = guest_of(vm);
  if (guest == nullptr || !unfinished_.contains(guest->number)) return false;
  walk_slice(*guest);
  return true;
}

void Tracker::walk_slice(Guest& guest) {
  const uint32_t end = std::min<size_t>(guest.walked + kSliceEntries, guest.slots.size());
  std::array<FrameId, kEntriesPerHold> buffer{};
  last_template_ = {};
  while (guest.walked < end) {
    const std::span frames = std::span(buffer).first(std::min(kEntriesPerHold, end - guest.walked));
    const FramesLocked locked(store_);
    guest.memory.identify(PageNumber{guest.walked}, frames);
    for (const FrameId frame : frames) {
      const PageNumber page{guest.walked++};
      if (frame == kZeroFrame) continue;
      const bool shared =
          frame != kPrivatePage && (store_.references(frame) > 1 || slot_of(frame) != kNoSlot ||
                                    store_.templates().origin_or_claim(frame));
      if (shared) {
        note_shared(guest, page, frame);
      } else {
        note_private(guest, page);
      }
    }
  }
  if (guest.walked == guest.slots.size()) unfinished_.erase(guest.number);
}

// A page that a fork has shared keeps its slot, and so is not sent again. But a guest that the
// kernel maps needs its shared frames in step with its pages.
void Tracker::note_shared(Guest& guest, PageNumber page, FrameId frame) {
  const Slot known = slot_of(frame);
  Slot slot = guest.slots[page] != kNoSlot ? std::exchange(guest.slots[page], kNoSlot) : kNoSlot;
  if (slot != kNoSlot && (known == kNoSlot || slots_.waits(known)) &&
      !guest.memory.mapped_by_kernel()) {
    slots_.reassign(slot, {Use::kShared, raw(frame)});
  } else {
    slots_.release(std::exchange(slot, kNoSlot));
    if (known != kNoSlot || is_there(frame)) return;
  }
  slots_.release(shares_[frame].slot);
  shares_[frame] = {slot != kNoSlot ? slot : take_for(frame), store_.identity(frame).generation};
}

// A template's slots keep step with its pages, and the destination's frames with the slots.
Slot Tracker::take_for(FrameId frame) {
  const Use use{Use::kShared, raw(frame)};
  const auto origin = store_.templates().origin_or_claim(frame);
  if (!origin) return slots_.take_next(use);
  std::optional<Slot>& first = template_at(origin->slot).first;
  if (!first)
    first = slots_.set_aside(store_.templates().entries().at(origin->slot).identity.pages);
  if (*first == kNoSlot) return slots_.take_next(use);
  return slots_.take_at(Slot{raw(*first) + raw(origin->page)}, use);
}

std::span<const Slot> Tracker::slots_of(const Vm& vm) const { return guest_of(vm)->slots.slots(); }

Slot Tracker::slot_of(FrameId frame) const {
  if (frame == kPrivatePage) return kNoSlot;
  const Share share = shares_[frame];
  return store_.current({frame, share.generation}) ? share.slot : kNoSlot;
}

void Tracker::release_slice(Guest& guest) {
  const uint32_t end = std::min<size_t>(guest.walked + kSliceEntries, guest.slots.size());
  for (; guest.walked < end; ++guest.walked) {
    Slot& slot = guest.slots[PageNumber{guest.walked}];
    if (slot != kNoSlot) slots_.release(std::exchange(slot, kNoSlot));
  }
  if (guest.walked < guest.slots.size()) return;
  const uint32_t number = guest.number;
  unfinished_.erase(number);
  guests_.erase(number);
  to_sweep_ = slots_.end();
}

// Nothing tells of a shared frame that the last VM has let go, so the slots are looked over in
// turn: all at once when a VM has left, and otherwise a few on every tick.
void Tracker::sweep_slice() {
  const auto needed = [&](FrameId frame) REQUIRES(frames_lock) {
    if (slot_of(frame) == kNoSlot) return false;
    const auto origin = store_.templates().origin(frame);
    return !is_there(frame) &&
           (store_.references(frame) > 1 || !origin || !store_.templates().held(origin->slot));
  };
  last_template_ = {};
  const uint32_t count = std::min(kSliceEntries / 2, slots_.end());
  to_sweep_ -= std::min(to_sweep_, count);
  for (uint32_t done = 0; done < count;) {
    const FramesLocked locked(store_);
    for (const uint32_t end = std::min(done + kEntriesPerHold, count); done < end; ++done) {
      if (++sweep_cursor_ >= slots_.end()) sweep_cursor_ = 0;
      const Use use = slots_.use(Slot{sweep_cursor_});
      if (use.owner == Use::kShared && !needed(FrameId{use.index}))
        slots_.release(std::exchange(shares_[FrameId{use.index}].slot, kNoSlot));
    }
  }
}

void Tracker::requeue_slice() {
  uint32_t& next = *unqueued_from_;
  for (const uint32_t end = std::min(next + kSliceEntries, slots_.end()); next < end; ++next) {
    if (slots_.use(Slot{next}).owner != Use::kNobody) slots_.resend(Slot{next});
  }
  if (next == slots_.end()) unqueued_from_.reset();
}

// A page that is written meanwhile is marked dirty, and its torn copy goes stale.
void Tracker::read(std::span<const uint32_t> slots, Payload& payload) {
  struct Part {
    std::shared_ptr<Vm> vm;
    std::vector<PageNumber> pages;
    std::vector<size_t> places;
    std::unique_ptr<PageReader> reader;
  };
  std::map<uint32_t, Part> parts;
  Pins shared(store_);
  std::vector<size_t> places_of_shared;
  {
    const FramesLocked locked(store_);
    for (size_t place = 0; place < slots.size(); ++place) {
      const Use use = slots_.use(Slot{slots[place]});
      if (use.owner == Use::kShared || guests_.at(use.owner)->left) {
        // A frame that has died is never asked for, and its bytes may be another VM's by now.
        const bool lives = use.owner == Use::kShared && slot_of(FrameId{use.index}) != kNoSlot;
        shared.add(lives ? FrameId{use.index} : kZeroFrame);
        places_of_shared.push_back(place);
      } else {
        Part& part = parts[use.owner];
        part.pages.push_back(PageNumber{use.index});
        part.places.push_back(place);
      }
    }
  }
  for (auto& [number, part] : parts) {
    part.vm = guests_.at(number)->vm;
    part.reader = part.vm->instance().memory_and_disk().read(part.pages);
  }
  host_.environment().unlocked([&] {
    payload.resize(slots.size() * kPageBytes);
    const auto copy_to = [&](const std::vector<size_t>& places) {
      return
          [&](size_t i, PageView bytes) { copy_page(bytes, payload.pages(places[i], 1).data()); };
    };
    store_.arena().visit(shared.frames(), copy_to(places_of_shared));
    for (const auto& [number, part] : parts) part.reader->visit(copy_to(part.places));
  });
  for (const auto& [number, part] : parts) {
    if (part.reader->failed() && guests_.contains(number)) guests_.at(number)->leaving();
  }
}

}  // namespace caravan

#include "migration/transfer/audit.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/trace.h"
namespace caravan {
namespace {

constexpr uint32_t kWordPages = 64;
static_assert(Audit::kBlockPages % kWordPages == 0);

// Either takes under a millisecond.
constexpr uint32_t kHashesPerSweep = 2048;
constexpr uint32_t kMostPagesPerSweep = 16 * kSliceEntries;

uint64_t bit_of(PageNumber page) { return uint64_t{1} << raw(page) % kWordPages; }

// Of the pages from `first_page` on that have a bit in `pages`.
Digest fold(uint32_t first_page, uint64_t pages, std::span<const uint64_t> hashes) {
  Digest digest;
  for (; pages != 0; pages &= pages - 1) {
    const uint32_t i = std::countr_zero(pages);
    digest.add(PageNumber{first_page + i}, hashes[i]);
  }
  return digest;
}

}  // namespace

struct Audit::Sweep {
  uint32_t hashed() const { return private_hashed + shared_hashed; }

  GuestIndex guest;
  uint32_t loan;
  uint32_t handover;   // The guest's.
  uint32_t handovers;  // How many there had been before it hashed anything.
  bool with_shares;
  uint32_t first_page;
  uint32_t end_page;
  uint32_t next_page = first_page;
  bool met_absent = false;  // At `next_page`.
  uint32_t private_hashed = 0;
  uint32_t shared_hashed = 0;
};

struct Audit::Step {
  void set(PageNumber page, uint64_t hash) {
    const uint32_t i = raw(page) - first_page;
    hashes[i] = hash;
    known[i / kWordPages] |= uint64_t{1} << i % kWordPages;
  }

  uint32_t first_page;
  std::span<uint64_t> hashes;                                // By page, from the first.
  std::array<uint64_t, kSliceEntries / kWordPages> known{};  // A bit for each of those.
  // Those that have to be hashed.
  std::vector<PageNumber> shared_pages;
  std::vector<PageNumber> private_pages;
};

Audit::Audit(Hypervisor& host, const Group& group, uint64_t seed, Keeps keeps)
    : host_(host),
      group_(group),
      seed_(seed),
      keeps_(keeps),
      guests_(group.size()),
      remembered_(std::make_unique<FrameHashes>(store_)) {}

void Audit::prepare(GuestIndex guest) {
  host_.environment().yield();
  clear(guest);
}

void Audit::clear(GuestIndex guest) {
  Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  state.pages_left = group_[guest]->memory().pages();
  state.captured.assign(state.pages_left / kWordPages + 1, 0);
  state.blocks.assign(blocks(guest), {});
  state.unswept = Bitmap::full(blocks(guest));
  state.awaited = {};
  state.loan = 0;
  state.complete = false;
}

void Audit::begin(GuestIndex guest, uint32_t loan) {
  Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  if (keeps_ == Keeps::kHashes)
    state.hashes =
        std::make_shared<SparseArray<PageNumber, uint64_t>>(group_[guest]->memory().pages());
  state.loan = loan;
  to_sweep_.push_back(guest);
  ++begun_;
  begun_at_ = host_.environment().now();
  state.handover = ++handovers_;
}

void Audit::end(GuestIndex guest) {
  if (loan(guest) == 0) return;
  clear(guest);
  to_sweep_.remove(guest);
  --begun_;
}

wire::Digests Audit::digests(GuestIndex guest) const {
  wire::Digests digests;
  digests.set_guest(raw(guest));
  digests.set_loan(loan(guest));
  const Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  for (const Digest& block : state.blocks) *digests.add_blocks() = to_wire(block);
  return digests;
}

std::optional<Mismatch> Audit::compare(GuestIndex guest, const wire::Digests& theirs) const {
  const Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  for (int block = 0; block < theirs.blocks_size(); ++block) {
    const Digest& here = state.blocks[block];
    const Digest there = from_wire(theirs.blocks(block));
    if (here == there) continue;
    const uint32_t first = block * kBlockPages;
    const uint32_t end = std::min(first + kBlockPages, group_[guest]->memory().pages());
    return Mismatch::locate(guest, std::views::iota(first, end), here, there);
  }
  return std::nullopt;
}

void Audit::capture(GuestIndex guest, std::span<const PageNumber> pages) {
  Guest& state = guests_[guest];
  if (state.complete || state.loan == 0) return;
  const MutexLock lock(state.mutex);
  std::vector<PageNumber> fresh;
  for (const PageNumber page : pages) {
    if (!state.has(page)) fresh.push_back(page);
  }
  if (fresh.empty()) return;
  group_[guest]->memory().read(fresh)->visit(
      [&](size_t i, PageView bytes) REQUIRES(state.mutex) { state.record(fresh[i], hash(bytes)); });
}

// Before the last handover they may add a quarter to the work. That finds damage early, and leaves
// less for the end. And nothing is gained by waiting for a handover that is not about to come.
bool Audit::shares_are_due() const {
  constexpr Duration kLull = 1s;
  static const uint64_t kPart = knob("SHARES", 4);
  return !puts_shares_off_ || begun_ == guests_.size() || shared_hashed_ <= private_hashed_ / kPart ||
         host_.environment().now() - begun_at_ > kLull;
}

bool Audit::wants_more_threads() const {
  static const uint32_t kBeside = knob("SWA", 99), kAfter = knob("SWB", 99);
  if (begun_ == guests_.size()) return !to_sweep_.empty() && sweeping_ < kAfter;
  return to_sweep_.size() > (puts_shares_off_ ? 1 : 0) && sweeping_ < kBeside;
}

void Audit::take_up_shares() {
  const uint32_t due_before = std::exchange(shares_due_to_, handovers_);
  const auto put_off = [&](GuestIndex guest) { return guests_[guest].handover > due_before; };
  to_sweep_.remove_if(put_off);
  for (const GuestIndex guest : group_.indexes()) {
    if (loan(guest) == 0 || !put_off(guest)) continue;
    guests_[guest].unswept = Bitmap::full(blocks(guest));
    to_sweep_.push_back(guest);
  }
}

std::optional<GuestIndex> Audit::next_guest() {
  if (shares_due_to_ < handovers_ && shares_are_due()) take_up_shares();
  for (const GuestIndex guest : to_sweep_) {
    if (group_[guest]->memory().present(guests_[guest].awaited)) return guest;
  }
  return std::nullopt;
}

std::optional<GuestIndex> Audit::sweep_some(Swept swept) {
  const std::optional<GuestIndex> guest = next_guest();
  if (!guest || (sweeping_ > 0 && !wants_more_threads())) return std::nullopt;
  Sweep sweep = claim(*guest);
  ++sweeping_;
  host_.environment().concurrently([&] {
    std::vector<uint64_t> hashes(std::min(kSliceEntries, sweep.end_page - sweep.first_page));
    while (sweep.next_page < sweep.end_page && !sweep.met_absent &&
           sweep.hashed() < 2 * kHashesPerSweep && loan(*guest) == sweep.loan) {
      Step step{sweep.next_page, hashes};
      walk(sweep, step);
      hash_frames(sweep, step);
      record(sweep, step, swept);
    }
  });
  --sweeping_;
  settle(sweep);
  return guest;
}

Audit::Sweep Audit::claim(GuestIndex guest) {
  Guest& state = guests_[guest];
  const uint32_t first = state.unswept.next(0).value();
  const uint32_t most = std::max(stride_pages_, kHashesPerSweep) / kBlockPages;
  uint32_t end = first;
  while (end < std::min(first + most, state.unswept.size()) && state.unswept.erase(end)) ++end;
  if (state.unswept.empty()) to_sweep_.erase(std::ranges::find(to_sweep_, guest));
  return {.guest = guest,
          .loan = state.loan,
          .handover = state.handover,
          .handovers = handovers_,
          .with_shares = state.handover <= shares_due_to_,
          .first_page = first * kBlockPages,
          .end_page = std::min(end * kBlockPages, group_[guest]->memory().pages())};
}

void Audit::settle(const Sweep& sweep) {
  private_hashed_ += sweep.private_hashed;
  shared_hashed_ += sweep.shared_hashed;
  const uint64_t walked = sweep.next_page - sweep.first_page;
  stride_pages_ = std::min<uint64_t>(walked * kHashesPerSweep / std::max(sweep.hashed(), 1U),
                                     kMostPagesPerSweep);

  Guest& state = guests_[sweep.guest];
  if (state.loan != sweep.loan || sweep.next_page == sweep.end_page) return;
  if (state.unswept.empty()) to_sweep_.push_front(sweep.guest);
  for (uint32_t block = sweep.next_page / kBlockPages; block * kBlockPages < sweep.end_page;
       ++block)
    state.unswept.insert(block);
  if (sweep.met_absent) state.awaited = PageNumber{sweep.next_page};
}

// A page that changes meanwhile has been captured first, so what is found of it here is ignored.
void Audit::walk(Sweep& sweep, Step& step) const {
  const GuestMemory& memory = group_[sweep.guest]->memory();
  const uint32_t first = step.first_page;
  const uint32_t end = std::min(first + kSliceEntries, sweep.end_page);
  decltype(step.known) captured{};
  {
    const Guest& state = guests_[sweep.guest];
    const MutexLock lock(state.mutex);
    for (uint32_t page = first; page < end; page += kWordPages)
      captured[(page - first) / kWordPages] = state.captured[page / kWordPages];
  }

  const uint64_t zeros_hash = hash(store_.arena().read(kZeroFrame));
  const FrameHashes& remembered = *remembered_;
  std::array<FrameId, kBlockPages> buffer{};
  while (sweep.next_page < end && !sweep.met_absent &&
         step.private_pages.size() + step.shared_pages.size() <= kEntriesPerHold - kBlockPages) {
    uint32_t number = sweep.next_page;
    const uint32_t pages = std::min(kBlockPages, end - number);
    const std::span frames =
        std::span(buffer).first(memory.count_present(PageNumber{number}, pages));
    sweep.met_absent = frames.size() < pages;
    sweep.next_page += frames.size();
    memory.identify(PageNumber{number}, frames);
    for (const FrameId frame : frames) {
      const PageNumber page{number++};
      if ((captured[(raw(page) - first) / kWordPages] & bit_of(page)) != 0) continue;
      if (frame == kZeroFrame) {
        step.set(page, zeros_hash);
      } else if (frame == kPrivatePage || store_.references(frame) == 1) {
        step.private_pages.push_back(page);
      } else if (const std::optional<uint64_t> known = remembered.recall(frame, sweep.handover)) {
        step.set(page, *known);
      } else if (sweep.with_shares) {
        step.shared_pages.push_back(page);
      }
    }
  }
}

void Audit::hash_frames(Sweep& sweep, Step& step) {
  const GuestMemory& memory = group_[sweep.guest]->memory();
  Pins shared(store_);
  if (!step.shared_pages.empty()) {
    std::vector<PageNumber> pages = std::exchange(step.shared_pages, {});
    step.shared_pages.reserve(pages.size());
    shared.reserve(pages.size());
    for (const PageNumber page : pages) {
      shared.add_mapped([&] {
        const FrameId frame = memory.identify(page);
        return frame == kPrivatePage ? kZeroFrame : frame;
      });
      const bool is_shared = shared.frames().back() != kZeroFrame;
      if (!is_shared) shared.drop(1);
      (is_shared ? step.shared_pages : step.private_pages).push_back(page);
    }
  }
  if (step.shared_pages.empty() && step.private_pages.empty()) return;

  const std::unique_ptr<PageReader> reader = memory.read(step.private_pages);
  std::vector<uint64_t> shared_hashes(shared.size());
  host_.environment().preemptible([&] {
    store_.arena().visit(shared.frames(), [&](size_t i, PageView page) {
      step.set(step.shared_pages[i], shared_hashes[i] = hash(page));
    });
    reader->visit([&](size_t i, PageView page) { step.set(step.private_pages[i], hash(page)); });
  });
  if (shared.size() > 0) remembered_->remember(shared, shared_hashes, sweep.handovers);
  sweep.shared_hashed += shared.size();
  sweep.private_hashed += step.private_pages.size();
}

// Nothing is pinned by now, or `swept` could not make it writable.
void Audit::record(const Sweep& sweep, const Step& step, Swept swept) {
  const auto fold_word = [&](uint32_t word, uint64_t pages) {
    return fold(step.first_page + word * kWordPages, pages, step.hashes.subspan(word * kWordPages));
  };
  std::vector<Digest> digests((sweep.next_page - step.first_page + kWordPages - 1) / kWordPages);
  for (uint32_t word = 0; word < digests.size(); ++word)
    digests[word] = fold_word(word, step.known[word]);

  Guest& state = guests_[sweep.guest];
  const MutexLock lock(state.mutex);
  if (state.loan != sweep.loan) return;
  for (const PageNumber page : step.private_pages) {
    if (state.hashes && !state.has(page))
      state.kept(page).store(step.hashes[raw(page) - step.first_page], std::memory_order_relaxed);
  }
  for (uint32_t word = 0; word < digests.size(); ++word) {
    const uint32_t page = step.first_page + word * kWordPages;
    const uint64_t fresh = state.mark(page / kWordPages, step.known[word]);
    state.blocks[page / kBlockPages] +=
        fresh == step.known[word] ? digests[word] : fold_word(word, fresh);
  }
  if (!step.private_pages.empty()) swept(sweep.guest, step.first_page, sweep.next_page);
}

bool Audit::Guest::has(PageNumber page) const {
  return (captured[raw(page) / kWordPages] & bit_of(page)) != 0;
}

uint64_t Audit::Guest::mark(uint32_t word, uint64_t pages) {
  const uint64_t fresh = pages & ~std::exchange(captured[word], captured[word] | pages);
  pages_left -= std::popcount(fresh);
  if (pages_left == 0) complete = true;
  return fresh;
}

void Audit::Guest::record(PageNumber page, uint64_t hash) {
  if (mark(raw(page) / kWordPages, bit_of(page)) == 0) return;
  blocks[raw(page) / kBlockPages].add(page, hash);
  if (hashes) kept(page).store(hash, std::memory_order_relaxed);
}

}  // namespace caravan

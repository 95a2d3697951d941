#include "migration/transfer/audit.h"

#include <array>
#include <utility>

namespace caravan {

Audit::Audit(Hypervisor& host, const Group& group, uint64_t seed, Keeps keeps)
    : host_(host),
      group_(group),
      seed_(seed),
      keeps_(keeps),
      guests_(group.size()),
      remembered_(store_.capacity() + 1UL) {}

void Audit::prepare(GuestIndex guest) {
  host_.environment().yield();
  clear(guest);
}

void Audit::clear(GuestIndex guest) {
  Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  state.captured = Bitmap(group_[guest]->memory().pages());
  state.blocks.assign(blocks(guest), {});
  state.next_page = state.loan = 0;
  state.complete = false;
}

void Audit::begin(GuestIndex guest, uint32_t loan) {
  Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  if (keeps_ == Keeps::kHashes) state.hashes.emplace(group_[guest]->memory().pages());
  state.loan = loan;
  to_sweep_.push_back(guest);
  ++begun_;
  const FramesLocked locked(store_);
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
    if (!state.captured.contains(raw(page))) fresh.push_back(page);
  }
  if (fresh.empty()) return;
  group_[guest]->memory().read(fresh)->visit(
      [&](size_t i, PageView bytes) REQUIRES(state.mutex) { state.record(fresh[i], hash(bytes)); });
}

std::optional<GuestIndex> Audit::next_guest() {
  std::erase_if(to_sweep_, [&](GuestIndex guest) {
    return guests_[guest].next_page == group_[guest]->memory().pages();
  });
  for (const GuestIndex guest : to_sweep_) {
    const GuestMemory& memory = group_[guest]->memory();
    const uint32_t next = guests_[guest].next_page;
    if (next < memory.pages() && memory.present(PageNumber{next})) return guest;
  }
  return std::nullopt;
}

std::optional<GuestIndex> Audit::sweep_some(Swept swept) {
  constexpr int kStepsPerSweep = 4;
  const std::optional<GuestIndex> guest = next_guest();
  if (!guest || (sweeping_ > 0 && !wants_more_threads())) return std::nullopt;
  ++sweeping_;
  host_.environment().concurrently([&] {
    for (int steps = 0; steps < kStepsPerSweep; ++steps) {
      Step step{Pins(store_)};
      claim(*guest, step);
      if (step.end_page == step.first_page) return;
      capture(*guest, step, swept);
    }
  });
  --sweeping_;
  return guest;
}

void Audit::claim(GuestIndex guest, Step& step) {
  const GuestMemory& memory = group_[guest]->memory();
  Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  step.loan = state.loan;
  if (step.loan == 0) return;
  step.first_page = state.next_page;
  std::array<FrameId, kEntriesPerHold> buffer{};
  const std::span frames = std::span(buffer).first(memory.count_present(
      PageNumber{step.first_page}, std::min(kEntriesPerHold, memory.pages() - step.first_page)));
  state.next_page = step.end_page = step.first_page + frames.size();

  const FramesLocked locked(store_);
  step.handovers = handovers_;
  memory.identify(PageNumber{step.first_page}, frames);
  for (uint32_t number = step.first_page; const FrameId frame : frames) {
    const PageNumber page{number++};
    if (state.captured.contains(raw(page))) continue;
    // A shared frame is hashed once, for all the guests that had been handed over by then.
    if (frame == kPrivatePage || store_.references(frame) == 1) {
      step.private_pages.push_back(page);
    } else if (const std::optional<uint64_t> known = recall(frame, state.handover)) {
      state.record(page, *known);
    } else {
      step.shared_frames.add(frame);
      step.shared_pages.push_back(page);
    }
  }
}

// A page that changes meanwhile has been captured first, so what is found in it here is ignored.
void Audit::capture(GuestIndex guest, const Step& step, Swept swept) {
  std::unique_ptr<PageReader> reader = group_[guest]->memory().read(step.private_pages);
  std::vector<uint64_t> shared_hashes(step.shared_pages.size());
  std::vector<uint64_t> private_hashes(step.private_pages.size());
  host_.environment().preemptible([&] {
    store_.arena().visit(step.shared_frames.frames(),
                         [&](size_t i, PageView page) { shared_hashes[i] = hash(page); });
    reader->visit([&](size_t i, PageView page) { private_hashes[i] = hash(page); });
  });
  reader.reset();  // `swept` could not make a page writable that was still pinned.

  Guest& state = guests_[guest];
  const MutexLock lock(state.mutex);
  if (state.loan != step.loan) return;
  for (size_t i = 0; i < private_hashes.size(); ++i)
    state.record(step.private_pages[i], private_hashes[i]);
  for (size_t i = 0; i < shared_hashes.size(); ++i)
    state.record(step.shared_pages[i], shared_hashes[i]);
  swept(guest, step.first_page, step.end_page);
  if (shared_hashes.empty()) return;
  const FramesLocked locked(store_);
  for (size_t i = 0; i < shared_hashes.size(); ++i) {
    const FrameIdentity identity = store_.identity(step.shared_frames[i]);
    remembered_[identity.frame] = {shared_hashes[i], identity.generation, step.handovers};
  }
}

std::optional<uint64_t> Audit::recall(FrameId frame, uint32_t handover) const {
  const Remembered& remembered = remembered_[frame];
  if (remembered.handovers < handover || !store_.current({frame, remembered.generation}))
    return std::nullopt;
  return remembered.hash;
}

uint64_t Audit::kept(GuestIndex guest, PageNumber page) const {
  const Guest& state = guests_[guest];
  // If a page of the table were first touched by a read, the write that follows would have to
  // interrupt every processor that runs one of the agent's threads.
  return state.complete ? state.kept(page).load() : state.kept(page).fetch_or(0);
}

void Audit::Guest::record(PageNumber page, uint64_t hash) {
  if (!captured.insert(raw(page))) return;
  blocks[raw(page) / kBlockPages].add(page, hash);
  if (hashes) kept(page).store(hash, std::memory_order_relaxed);
  if (captured.count() == captured.size()) complete = true;
}

}  // namespace caravan

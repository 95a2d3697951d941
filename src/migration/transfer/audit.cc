#include "migration/transfer/audit.h"

#include "base/random.h"

namespace caravan {

Audit::Audit(Hypervisor& host, const Group& group, uint64_t seed)
    : host_(host),
      group_(group),
      seed_(seed),
      guests_(group.size()),
      remembered_(store_.capacity() + 1UL) {}

void Audit::prepare(GuestIndex guest) {
  const uint32_t pages = group_[guest]->memory().pages();
  guests_[guest] = {.captured = Bitmap(pages),
                    .blocks = std::vector<Digest>((pages - 1) / kBlockPages + 1)};
  host_.environment().yield();
}

void Audit::begin(GuestIndex guest) {
  to_sweep_.push_back(guest);
  ++begun_;
}

bool Audit::complete(GuestIndex guest) const {
  return guests_[guest].captured.count() == group_[guest]->memory().pages();
}

wire::Digests Audit::digests(GuestIndex guest) const {
  wire::Digests digests;
  digests.set_guest(raw(guest));
  for (const Digest& block : guests_[guest].blocks) *digests.add_blocks() = to_wire(block);
  return digests;
}

std::optional<Mismatch> Audit::compare(GuestIndex guest, const wire::Digests& theirs) const {
  for (int block = 0; block < theirs.blocks_size(); ++block) {
    const Digest& here = guests_[guest].blocks[block];
    const Digest there = from_wire(theirs.blocks(block));
    if (here == there) continue;
    const uint32_t first = block * kBlockPages;
    const uint32_t end = std::min(first + kBlockPages, group_[guest]->memory().pages());
    return Mismatch::locate(guest, std::views::iota(first, end), here, there);
  }
  return std::nullopt;
}

void Audit::capture(GuestIndex guest, PageNumber page) {
  if (guests_[guest].captured.contains(raw(page))) return;
  record(guest, page, hash(group_[guest]->memory().at(page).frame));
}

std::optional<GuestIndex> Audit::next_guest() {
  for (const GuestIndex guest : to_sweep_) {
    const Mapping next = group_[guest]->memory().at(PageNumber{guests_[guest].next_page});
    if (!store_.arena().absent(next.frame)) return guest;
  }
  return std::nullopt;
}

std::optional<Audit::Sweep> Audit::sweep_some() {
  constexpr size_t kFramesPerSweep = 512;
  constexpr uint32_t kPrefetchPages = 48;
  if (sweeping_ > 0 && !wants_more_threads()) return std::nullopt;
  const std::optional<GuestIndex> guest = next_guest();
  if (!guest) return std::nullopt;
  const AddressSpace& memory = group_[*guest]->memory();
  Guest& state = guests_[*guest];

  Sweep sweep{*guest, state.next_page, state.next_page};
  const uint32_t limit = std::min(memory.pages(), sweep.first_page + kSliceEntries / 2);
  Pins frames(store_);
  std::vector<PageNumber> pages;
  for (; sweep.end_page < limit && pages.size() < kFramesPerSweep; ++sweep.end_page) {
    const PageNumber page{sweep.end_page};
    store_.prefetch(memory.at(PageNumber{std::min(raw(page) + kPrefetchPages, limit - 1)}).frame);
    const FrameId frame = memory.at(page).frame;
    if (store_.arena().absent(frame)) break;
    if (state.captured.contains(raw(page))) continue;
    // A shared frame is hashed once, for all of its pages.
    if (const auto known = store_.references(frame) != 1 ? recall(frame) : std::nullopt) {
      record(*guest, page, *known);
    } else {
      frames.add(frame);
      pages.push_back(page);
    }
  }
  state.next_page = sweep.end_page;
  if (state.next_page == memory.pages()) to_sweep_.remove(*guest);

  std::vector<uint64_t> hashes(pages.size());
  ++sweeping_;
  host_.environment().unlocked([&] {
    for (size_t i = 0; i < pages.size(); ++i) hashes[i] = hash(frames[i]);
  });
  --sweeping_;

  for (size_t i = 0; i < pages.size(); ++i) {
    if (store_.references(frames[i]) != 1) remember(frames[i], hashes[i]);
    record(*guest, pages[i], hashes[i]);
  }
  return sweep;
}

uint64_t Audit::hash(FrameId frame) const { return hash_bytes(store_.arena().read(frame), seed_); }

void Audit::remember(FrameId frame, uint64_t hash) {
  remembered_[frame] = {hash, store_.identity(frame).generation + 1UL};
}

std::optional<uint64_t> Audit::recall(FrameId frame) const {
  const Remembered& remembered = remembered_[frame];
  if (remembered.generation_plus_one != store_.identity(frame).generation + 1UL)
    return std::nullopt;
  return remembered.hash;
}

void Audit::record(GuestIndex guest, PageNumber page, uint64_t hash) {
  Guest& state = guests_[guest];
  if (state.captured.insert(raw(page))) state.blocks[raw(page) / kBlockPages].add(page, hash);
}

}  // namespace caravan

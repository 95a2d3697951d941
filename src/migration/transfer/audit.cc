#include "migration/transfer/audit.h"

#include <array>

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

void Audit::capture(GuestIndex guest, std::span<const PageNumber> pages) {
  std::vector<PageNumber> fresh;
  for (const PageNumber page : pages) {
    if (!guests_[guest].captured.contains(raw(page))) fresh.push_back(page);
  }
  if (fresh.empty()) return;
  group_[guest]->memory().read(fresh)->visit(
      [&](size_t i, PageView bytes) { record(guest, fresh[i], hash(bytes)); });
}

std::optional<GuestIndex> Audit::next_guest() {
  for (const GuestIndex guest : to_sweep_) {
    if (group_[guest]->memory().present(PageNumber{guests_[guest].next_page})) return guest;
  }
  return std::nullopt;
}

bool Audit::extend(Sweep& sweep, Unknown& unknown) {
  constexpr uint32_t kStepPages = 128;
  const GuestMemory& memory = group_[sweep.guest]->memory();
  const PageNumber first{sweep.end_page};
  std::array<FrameId, kStepPages> buffer{};
  const std::span frames = std::span(buffer).first(
      memory.count_present(first, std::min(kStepPages, memory.pages() - sweep.end_page)));
  memory.identify(first, frames);

  for (const FrameId frame : frames) {
    const PageNumber page{sweep.end_page++};
    if (guests_[sweep.guest].captured.contains(raw(page))) continue;
    // A shared frame is hashed once, for all of its pages.
    if (frame == kPrivatePage || store_.references(frame) == 1) {
      unknown.private_pages.push_back(page);
    } else if (const std::optional<uint64_t> known = recall(frame)) {
      record(sweep.guest, page, *known);
    } else {
      unknown.shared_frames.add(frame);
      unknown.shared_pages.push_back(page);
    }
  }
  return frames.size() == kStepPages && sweep.end_page < memory.pages();
}

std::optional<Audit::Sweep> Audit::sweep_some() {
  constexpr size_t kHashesPerSweep = 512;
  if (sweeping_ > 0 && !wants_more_threads()) return std::nullopt;
  const std::optional<GuestIndex> guest = next_guest();
  if (!guest) return std::nullopt;

  const GuestMemory& memory = group_[*guest]->memory();
  Guest& state = guests_[*guest];
  Sweep sweep{*guest, state.next_page, state.next_page};
  Unknown unknown{Pins(store_)};
  while (extend(sweep, unknown) && sweep.end_page - sweep.first_page < kSliceEntries / 2 &&
         unknown.shared_pages.size() + unknown.private_pages.size() < kHashesPerSweep) {
  }
  state.next_page = sweep.end_page;
  if (state.next_page == memory.pages()) to_sweep_.remove(*guest);

  const std::unique_ptr<PageReader> reader = memory.read(unknown.private_pages);
  std::vector<uint64_t> shared_hashes(unknown.shared_pages.size());
  std::vector<uint64_t> private_hashes(unknown.private_pages.size());
  ++sweeping_;
  host_.environment().unlocked([&] {
    for (size_t i = 0; i < shared_hashes.size(); ++i)
      shared_hashes[i] = hash(store_.arena().read(unknown.shared_frames[i]));
    reader->visit([&](size_t i, PageView page) { private_hashes[i] = hash(page); });
  });
  --sweeping_;

  for (size_t i = 0; i < shared_hashes.size(); ++i) {
    const FrameIdentity identity = store_.identity(unknown.shared_frames[i]);
    remembered_[identity.frame] = {shared_hashes[i], identity.generation + 1UL};
    record(*guest, unknown.shared_pages[i], shared_hashes[i]);
  }
  for (size_t i = 0; i < private_hashes.size(); ++i)
    record(*guest, unknown.private_pages[i], private_hashes[i]);
  return sweep;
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

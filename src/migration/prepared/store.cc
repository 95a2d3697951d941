#include "migration/prepared/store.h"

#include <algorithm>

namespace caravan {

bool PreparedStore::begin(uint64_t copy) {
  if (held_ > 0 || claimed_) return false;
  copy_ = copy;
  gave_way_ = false;
  untidy_blocks_ = 0;
  const FramesLocked locked(store_);
  cursor_ = kZeroFrame;
  return true;
}

PreparedStore::Block* PreparedStore::block_of(uint32_t slot) const {
  Block* const block = slot / kBlock < blocks_.size() ? blocks_[slot / kBlock].get() : nullptr;
  return block != nullptr && block->frames[slot % kBlock] != kZeroFrame ? block : nullptr;
}

// A guest that the kernel maps needs a mapping wherever its frames do not keep step with its pages.
std::optional<FrameId> PreparedStore::frame_for(uint32_t slot, Reservation& reservation) {
  if (const Block* const block = block_of(slot)) return block->frames[slot % kBlock];
  blocks_.resize(std::max<size_t>(blocks_.size(), slot / kBlock + 1));
  std::unique_ptr<Block>& block = blocks_[slot / kBlock];
  std::optional<FrameId> first = block ? block->first : std::nullopt;
  if (!block && (first = store_.free_list().next_whole_block(cursor_)))
    cursor_ = FrameId{raw(*first) + kBlock};
  const std::optional<FrameId> frame = reservation.allocate_pinned(
      first ? std::optional(FrameId{raw(*first) + slot % kBlock}) : std::nullopt);
  if (!frame) return std::nullopt;
  if (!block) block = std::make_unique<Block>(Block{.first = first});
  block->frames[slot % kBlock] = *frame;
  ++block->count;
  ++held_;
  return frame;
}

void PreparedStore::free(uint32_t slot) {
  Block* const block = block_of(slot);
  if (block == nullptr) return;
  const uint32_t i = slot % kBlock;
  store_.unpin(std::exchange(block->frames[i], kZeroFrame));
  if (block->for_shares[i] || block->for_pages[i]) --marked_;
  block->for_shares[i] = block->for_pages[i] = false;
  --held_;
  if (--block->count == 0) blocks_[slot / kBlock].reset();
}

Status PreparedStore::land(const wire::Fill& fill, const Payload& payload) {
  if (payload.size() != fill.slots_size() * kPageBytes ||
      std::cmp_greater(fill.slots_size() + fill.freed_size(), kSliceEntries))
    return protocol_error("slots without their bytes, or too many at once");
  Reservation unreserved(store_);
  Pins frames(store_);
  {
    const FramesLocked locked(store_);
    const auto is_barred = [&](uint32_t slot) REQUIRES(frames_lock) {
      const Block* const block = block_of(slot);
      return slot >= kMostSlots ||
             (block != nullptr && (block->for_shares | block->for_pages)[slot % kBlock]);
    };
    if (std::ranges::any_of(fill.slots(), is_barred) ||
        std::ranges::any_of(fill.freed(), is_barred))
      return protocol_error("a slot that does not exist, or that a drain has claimed");
    for (const uint32_t slot : fill.freed()) free(slot);
    for (const uint32_t slot : fill.slots()) {
      const std::optional<FrameId> frame = frame_for(slot, unreserved);
      if (!frame) break;
      frames.add(*frame);
      store_.arena().set_absent(*frame, true);  // No drain can claim it meanwhile.
    }
  }
  if (std::cmp_less(frames.size(), fill.slots_size())) {
    give_way();
    return ok();
  }
  host_.environment().unlocked([&] { store_.arena().copy_in(frames.frames(), payload.bytes()); });
  for (const FrameId frame : frames.frames()) store_.arena().set_absent(frame, false);
  return ok();
}

// Giving way.

void PreparedStore::discard() {
  copy_ = 0;
  const FramesLocked locked(store_);
  untidy_blocks_ = blocks_.size();
}

bool PreparedStore::tidy_some() {
  if (marking_) return false;
  for (uint32_t done = 0; untidy_blocks_ > 0 && done < kSliceEntries; ++done) {
    const FramesLocked locked(store_);
    const size_t index = --untidy_blocks_;
    for (uint32_t i = 0; i < kBlock && blocks_[index]; ++i, ++done) {
      if (!blocks_[index]->for_pages[i]) free(index * kBlock + i);
    }
  }
  return untidy_blocks_ > 0;
}

bool PreparedStore::give_way() {
  if (copy_ != 0) {
    gave_way_ = true;
    discard();
  }
  const uint64_t before = held_;
  while (tidy_some() && held_ == before) {
  }
  return held_ < before;
}

// They still count while they are being freed, so that nobody else is made to give way meanwhile.
uint64_t PreparedStore::idle_frames() const {
  const FramesLocked locked(store_);
  return marking_ ? 0 : held_ - marked_;
}

// A drain's claim.

bool PreparedStore::mark(uint32_t slot, std::bitset<kBlock> Block::*use) {
  Block* const block = block_of(slot);
  const uint32_t i = slot % kBlock;
  if (block == nullptr || block->for_shares[i] || block->for_pages[i] ||
      store_.arena().absent(block->frames[i]))
    return false;
  (block->*use)[i] = true;
  marked_.store(marked_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  return true;
}

bool PreparedStore::mark_pages(const std::string& slots) {
  if (slots.size() > kMostSlots / 8) return false;
  for (uint32_t slot = 0; slot < slots.size() * 8;) {
    if (slot % (4 * kSliceEntries) == 0) host_.environment().yield();
    const FramesLocked locked(store_);
    for (const size_t end = std::min<size_t>(slot + kBlock, slots.size() * 8); slot < end; ++slot) {
      if (get_bit(slots, slot) && !mark(slot, &Block::for_pages)) return false;
    }
  }
  return true;
}

bool PreparedStore::each_share(const wire::Claim& claim,
                               absl::FunctionRef<bool(ShareId, uint32_t)> visit) {
  const int runs = claim.lengths_size();
  if (claim.share_gaps_size() != runs || claim.slot_gaps_size() != runs) return false;
  uint32_t share = 0;
  uint32_t slot = 0;
  uint32_t left = 0;  // Of the run before this one.
  for (int run = 0, holds = 0; run < runs || left > 0;) {
    if (++holds % (kSliceEntries / kEntriesPerHold) == 0) host_.environment().yield();
    const FramesLocked locked(store_);
    for (uint32_t done = 0; done < kEntriesPerHold && (run < runs || left > 0); ++done) {
      if (left == 0) {
        share += claim.share_gaps(run);
        slot += static_cast<uint32_t>(claim.slot_gaps(run));
        left = claim.lengths(run++);
        continue;
      }
      --left;
      if (!visit(ShareId{share++}, slot++)) return false;
    }
  }
  return true;
}

std::optional<uint64_t> PreparedStore::claim(const wire::Claim& claim, Link link) {
  if (copy_ == 0 || claim.copy() != copy_ || claimed_) return std::nullopt;
  claimed_ = marking_ = true;
  bool whole = mark_pages(claim.private_slots());
  uint64_t spared = marked_;
  whole = whole && each_share(claim, [&](ShareId, uint32_t slot) REQUIRES(frames_lock) {
            return mark(slot, &Block::for_shares);
          });
  whole = whole && each_share(claim, [&](ShareId share, uint32_t slot) REQUIRES(frames_lock) {
            if (link(share, block_of(slot)->frames[slot % kBlock])) ++spared;
            return true;
          });
  marking_ = false;
  if (whole) return spared;
  discard();  // Its source is wrong about it.
  release();
  return std::nullopt;
}

Result<std::vector<PageNumber>> PreparedStore::adopt(const wire::Map& map, GuestMemory& memory,
                                                     std::vector<PageNumber>& private_pages) {
  std::vector<PageNumber> pages;
  const uint32_t first_block = memory.pages();
  if (fits_bits(map.kept(), kSliceEntries)) {
    std::erase_if(private_pages, [&](PageNumber page) {
      const bool kept = get_bit(map.kept(), raw(page) - map.first_page());
      if (kept) pages.push_back(page);
      return kept && raw(page) < first_block;
    });
  }
  if (std::ssize(pages) != map.slot_steps_size())
    return protocol_error("pages without their slots");
  uint32_t slot = 0;
  for (size_t i = 0; i < pages.size();) {
    Batch* batch = nullptr;
    const FramesLocked locked(store_);
    for (const size_t end = std::min(i + kEntriesPerHold, pages.size()); i < end; ++i) {
      slot += static_cast<uint32_t>(map.slot_steps(static_cast<int>(i)));
      const Block* const block = block_of(slot);
      if (block == nullptr || !block->for_pages[slot % kBlock] ||
          (raw(pages[i]) < first_block && !memory.adopt(pages[i], block->frames[slot % kBlock])))
        return protocol_error("slot {} is not to be had for page {}", slot, raw(pages[i]));
      raw(pages[i]) < first_block ? free(slot) : put_off(map, pages[i], slot, batch);
    }
  }
  std::erase_if(pages, [&](PageNumber page) { return raw(page) >= first_block; });
  return pages;
}

void PreparedStore::put_off(const wire::Map& map, PageNumber block, uint32_t slot, Batch*& batch) {
  if (batch == nullptr) {
    batch = &for_disks_.emplace(GuestIndex{map.guest()}, Batch())->second;
    batch->frames.set_stamp(map.stamp());
    batch->frames.add_private_pages()->set_guest(map.guest());
    ++batches_;
  }
  batch->frames.mutable_private_pages(0)->add_pages(raw(block));
  batch->slots.push_back(slot);
}

bool PreparedStore::has_blocks(GuestIndex guest) const {
  if (!has_blocks()) return false;
  const FramesLocked locked(store_);
  return for_disks_.contains(guest);
}

bool PreparedStore::pack_blocks(GuestIndex guest, Message& message) {
  Pins frames(store_);
  {
    const FramesLocked locked(store_);
    auto batch = for_disks_.extract(guest);
    if (!batch) return false;
    --batches_;
    *message.header.mutable_frames() = std::move(batch.mapped().frames);
    for (const uint32_t slot : batch.mapped().slots) {
      const Block* const block =
          block_of(slot);  // The audit will find a slot that was named twice.
      frames.add(block != nullptr ? block->frames[slot % kBlock] : kZeroFrame);
      free(slot);
    }
  }
  host_.environment().unlocked([&] {
    message.payload.resize(frames.size() * kPageBytes);
    store_.arena().visit(frames.frames(), [&](size_t i, PageView bytes) {
      copy_page(bytes, message.payload.pages(i, 1).data());
    });
  });
  return true;
}

void PreparedStore::release() {
  claimed_ = false;
  if (copy_ == 0) discard();
  const FramesLocked locked(store_);
  for_disks_.clear();
  batches_ = 0;
  if (marked_.exchange(0) == 0) return;
  for (const std::unique_ptr<Block>& block : blocks_) {
    if (block) block->for_shares = block->for_pages = {};
  }
}

}  // namespace caravan

#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/ids.h"

namespace caravan {

// Where a page is. A writable page is its frame's only user; the converse need not hold.
struct Mapping {
  FrameId frame = kZeroFrame;
  bool writable = false;
};

// A view of a guest's page table. Only the agent writes it, so a killed guest cannot corrupt it.
//
// The agent may grant more at any time. It takes access away, or moves a writable page, only while
// the guest is outside its Gate. A guest does not keep a Mapping across a fault that it posts.
class PageTable {
 public:
  using Entry = std::atomic<uint32_t>;

  explicit PageTable(std::span<Entry> entries) : entries_(entries) {}

  uint32_t pages() const { return static_cast<uint32_t>(entries_.size()); }
  std::span<Entry> entries() const { return entries_; }

  Mapping get(PageNumber page) const {
    const uint32_t entry = entries_[raw(page)].load(std::memory_order_acquire);
    return {.frame = FrameId{entry >> 1}, .writable = (entry & 1) != 0};
  }

  void set(PageNumber page, Mapping mapping) const {
    entries_[raw(page)].store(raw(mapping.frame) << 1 | (mapping.writable ? 1 : 0),
                              std::memory_order_release);
  }

 private:
  std::span<Entry> entries_;
};

}  // namespace caravan

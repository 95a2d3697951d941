#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <unordered_map>

#include "hypervisor/memory/arena.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/simulated/guest/line_log.h"
#include "hypervisor/simulated/guest/memory.h"

namespace caravan {

// A guest's memory through its page table, dirty log and read set. Use it only inside the gate.
//
// On loan, every use of a page is hashed until the guest has written it, and a read is given the
// very bytes that were hashed. So a page that was sound at its first use cannot go bad unseen.
// A page is also compared with what it was before each write, for the LineLog.
class Mmu final : public Memory {
 public:
  Mmu(const GuestRegion& region, const Arena& arena)
      : arena_(arena),
        table_(region.page_table()),
        dirty_log_(region.dirty_log()),
        read_set_(region.read_set()),
        line_log_(region),
        pages_dirtied_(region.control().pages_dirtied) {}

  uint32_t pages() const { return table_.pages(); }

  const std::byte* readable(PageNumber page) override;
  std::byte* writable(PageNumber page) override;
  void mark_written(PageNumber page) override;
  // Whether the page is here, and only needs leave to be written.
  bool is_protected(PageNumber page) const {
    const Mapping mapping = table_.get(page);
    return !mapping.writable && !arena_.absent(mapping.frame);
  }

  // Reads a page that the agent may be moving this very moment, to answer a fault on the other
  // FaultLine. False if the read faults.
  [[nodiscard]] bool copy(PageNumber page, MutablePageView out);

 private:
  void note_use(PageNumber page, PageView bytes);

  const Arena& arena_;
  PageTable table_;
  DirtyLog dirty_log_;
  ReadSet read_set_;
  LineLog line_log_;
  std::atomic<uint64_t>& pages_dirtied_;
  // The hashes of the read set's pages that are yet to be written.
  std::unordered_map<uint32_t, uint64_t> unwritten_;
  std::array<std::byte, kPageBytes> last_read_{};
  std::array<std::byte, kPageBytes> before_write_{};
};

}  // namespace caravan

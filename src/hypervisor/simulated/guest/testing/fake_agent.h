#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "hypervisor/memory/arena.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/simulated/guest/line_log.h"
#include "hypervisor/simulated/guest/twin.h"

namespace caravan {

// The least agent that a guest can run on. Page p starts read-only on frame 1 + p, and is given
// frame 1 + pages + p to write. The gate starts open.
class FakeAgent {
 public:
  static constexpr uint64_t kTemplateSeed = 7;

  FakeAgent(uint32_t pages, std::string_view boot)
      : origin(Origin::generated(pages, kTemplateSeed, 0)),
        arena(*Arena::map(*create_memory_file("frames", Arena::frames_file_bytes(2 * pages)),
                          *create_memory_file("ledger", Arena::flags_bytes(2 * pages)))),
        region(*GuestRegion::create(pages, boot, LineLog::kBytes)) {
    for (uint32_t page = 0; page < pages; ++page) {
      origin.load(page, arena.write(FrameId{1 + page}));
      table.set(PageNumber{page}, {.frame = FrameId{1 + page}});
    }
    open_gate();
  }

  // These two return whether the guest must be rung.
  bool open_gate() { return control.gate.open_and_ring(); }
  bool answer_faults() {
    const bool workload = answer(control.workload_faults);
    return answer(control.client_faults) || workload;
  }

  void set_absent(uint32_t page) { arena.set_absent(table.get(PageNumber{page}).frame, true); }

  // Copies a page to its private frame, unless it is there.
  MutablePageView make_writable(PageNumber page) {
    const FrameId own{1 + region.pages() + raw(page)};
    if (!table.get(page).writable) std::ranges::copy(read(page), arena.write(own).begin());
    table.set(page, {.frame = own, .writable = true});
    return arena.write(own);
  }

  PageView read(PageNumber page) const { return arena.read(table.get(page).frame); }

  std::vector<uint32_t> harvest() const {
    std::vector<uint32_t> pages;
    region.dirty_log().harvest([&](PageNumber page) { pages.push_back(raw(page)); });
    return pages;
  }

  const Origin origin;
  const Arena arena;
  const GuestRegion region;
  ControlBlock& control = region.control();
  const PageTable table = region.page_table();

 private:
  bool answer(FaultLine& line) {
    if (line.count == 0) return false;
    for (const PageNumber page : std::span(line.pages).first(line.count)) {
      arena.set_absent(table.get(page).frame, false);
      if (line.access != Access::kRead) make_writable(page);
    }
    line.count = 0;
    return true;
  }
};

}  // namespace caravan

#pragma once

#include <string>
#include <vector>

#include "hypervisor/guest_memory.h"
#include "migration/transfer/backlog.h"
#include "migration/transfer/layout.h"
#include "migration/transfer/share_map.h"

namespace caravan {

// What a walk of one guest's page table finds.
struct Survey {
  // Enters the guest's shared frames in `shares`, and takes frames_lock only for those that are not
  // there yet. Several guests may be walked at once, and while they run: what is said of a page
  // that changes meanwhile may be wrong, but that page is in the dirty log.
  static Survey of(GuestIndex guest, const GuestMemory& memory, ShareMap* shares);

  Breaks breaks;
  Backlog backlog;                // Its private pages. Without a ShareMap, all of its memory is.
  std::vector<std::string> maps;  // Encoded, which takes an eighth of the room.
  uint32_t disk_pages = 0;        // Among those of the backlog.
};

}  // namespace caravan

#pragma once

// Promise P7, from page maps alone: two pages share a frame afterwards exactly when they did before
// and neither was written.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace caravan {

// The frame of each page of a guest or a template.
using PageMap = std::vector<FrameId>;

// What became of the pages of one guest, or of one template.
struct PageHistory {
  std::string name;
  // The numbers may be another host's. All that matters is which are equal, and which are the zero
  // frame.
  PageMap before;
  PageMap after;
  std::vector<bool> written;
  // A guest can be stopped after it is given its own copy of a page and before it writes to it.
  bool may_be_about_to_write = false;
};

// `histories` are of all that is on one host. Gives how many frames they map between them.
Result<uint64_t> check_sharing(std::span<const PageHistory> histories);

}  // namespace caravan

#pragma once

#include <algorithm>
#include <ranges>

#include "hypervisor/digest.h"
#include "migration/transfer/message.h"

namespace caravan {

// Where a guest's memory differs between the two hosts. That is one page, or else at least two of
// the pages from the first to the last.
struct Mismatch {
  GuestIndex guest;
  PageNumber first_page;
  PageNumber last_page;

  // From two unequal digests of the same pages, of which there must be some.
  static Mismatch locate(GuestIndex guest, const std::ranges::range auto& pages, const Digest& here,
                         const Digest& there) {
    for (const uint32_t number : pages) {
      if (const PageNumber page{number}; here.differs_only_in(page, there))
        return {guest, page, page};
    }
    const auto [first, last] = std::ranges::minmax(pages);
    return {guest, PageNumber{first}, PageNumber{last}};
  }
};

}  // namespace caravan

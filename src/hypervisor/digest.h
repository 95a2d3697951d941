#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/random.h"

namespace caravan {

// Stands for the contents of a set of pages. It is made of sums, so pages may be added in any
// order. The second sum is weighted by page number, as the second syndrome of RAID 6 is by disk:
// if two digests differ in one page only, they say which.
struct Digest {
  uint64_t sum = 0;
  uint64_t weighted_sum = 0;

  void add(PageNumber page, uint64_t hash) {
    const uint64_t term = mix(hash, raw(page));
    sum += term;
    weighted_sum += term * raw(page);
  }

  // For another set of pages.
  void operator+=(const Digest& other) {
    sum += other.sum;
    weighted_sum += other.weighted_sum;
  }

  // Whether this page alone accounts for the difference.
  bool differs_only_in(PageNumber page, const Digest& other) const {
    return sum != other.sum && weighted_sum - other.weighted_sum == (sum - other.sum) * raw(page);
  }

  bool operator==(const Digest&) const = default;
};

}  // namespace caravan

#pragma once

#include <cstdint>
#include <vector>

namespace caravan {

// Draws ranks from [0, size), rank r with a chance in proportion to 1 / (r + 1)^skew.
//
// Ranks are put in bands, each a sixteenth wider than the last, and are equally likely within one.
// That is exact for the 32 hottest and within 3% for the rest at a skew of 1, and 64 GiB of pages
// need some 250 bands. Draws come out the same on every processor.
class Zipf {
 public:
  Zipf(uint32_t size, double skew);

  uint32_t draw(uint64_t random_bits) const;  // `size` must not be 0.

 private:
  std::vector<uint32_t> starts_;  // Of each band, and then `size`.
  std::vector<double> weight_up_to_;
};

}  // namespace caravan

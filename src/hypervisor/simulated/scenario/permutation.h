#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/check.h"
#include "base/random.h"

namespace caravan {

// A seeded shuffle of [0, size) that needs no table.
//
// It scrambles the smallest power of two that covers the range, with steps that can each be undone,
// and scrambles again whenever the result falls outside: under twice on average.
class Permutation {
 public:
  Permutation(uint64_t size, uint64_t seed)
      : size_(size), mask_(std::bit_ceil(size) - 1), shift_(std::bit_width(mask_) / 2 + 1) {
    for (size_t i = 0; i < keys_.size(); ++i) keys_[i] = mix(seed, i);
  }

  uint64_t operator()(uint64_t index) const {
    CHECK(index < size_);
    do {
      for (const uint64_t key : keys_) {
        index = (index * (key | 1) + (key >> 32)) & mask_;
        index ^= index >> shift_;
      }
    } while (index >= size_);
    return index;
  }

 private:
  uint64_t size_;
  uint64_t mask_;
  uint64_t shift_;
  std::array<uint64_t, 4> keys_{};
};

}  // namespace caravan

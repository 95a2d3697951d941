#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "base/bitmap.h"

namespace caravan {

// Neighbouring pages or shares: a bit for each of the numbers from 64 times `index` on.
struct NumberRun {
  static NumberRun of(uint32_t n) { return {n / 64, uint64_t{1} << n % 64}; }
  bool empty() const { return bits == 0; }
  bool contains(uint32_t n) const { return n / 64 == index && (bits >> n % 64 & 1) != 0; }
  uint32_t count() const { return std::popcount(bits); }
  uint32_t last() const { return index * 64 + 63 - std::countl_zero(bits); }
  // Removes and returns the least.
  uint32_t take() { return index * 64 + std::countr_zero(std::exchange(bits, bits & (bits - 1))); }

  uint32_t index = 0;
  uint64_t bits = 0;
};

// Like Bitmap::take, with the members that follow in the same word, up to `most` in all.
inline NumberRun take_run(Bitmap& set, uint32_t from, uint32_t most) {
  const std::optional<uint32_t> first = set.take(from);
  if (!first) return {};
  NumberRun taken = NumberRun::of(*first);
  NumberRun rest{taken.index, set.word(taken.index) & ~(taken.bits - 1)};
  taken.bits |= rest.bits;
  while (--most > 0 && !rest.empty()) set.erase(rest.take());
  taken.bits &= ~rest.bits;
  return taken;
}

}  // namespace caravan

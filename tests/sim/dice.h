#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/clock.h"
#include "base/random.h"

namespace caravan::sim {

// The only source of chance in a simulation.
class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(seed) {}

  uint64_t bits() { return mix(seed_, throws_++); }
  bool chance(double probability) { return to_fraction(bits()) < probability; }
  uint32_t between(uint32_t least, uint32_t most) {
    return least + static_cast<uint32_t>(to_range(bits(), most - least + 1UL));
  }
  double real(double least, double most) { return least + to_fraction(bits()) * (most - least); }

  // Every order of magnitude is as likely as any other.
  double scale(double least, double most) { return least * std::pow(most / least, real(0, 1)); }
  Duration scale(Duration least, Duration most) {
    return from_seconds(scale(to_seconds(least), to_seconds(most)));
  }

  template <typename Range>
  auto& pick(Range& range) {
    return *std::next(std::begin(range), to_range(bits(), std::size(range)));
  }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return pick(choices);
  }

 private:
  uint64_t seed_;
  uint64_t throws_ = 0;
};

}  // namespace caravan::sim

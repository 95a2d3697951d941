#include "hypervisor/simulated/guest/zipf.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"

namespace caravan {
namespace {

// std::pow rounds differently from one processor to the next; products and square roots do not.
double power(double base, double exponent) {
  double result = 1;
  for (; exponent >= 1; --exponent) result *= base;
  for (int bit = 0; bit < 16; ++bit) {
    base = std::sqrt(base);
    exponent *= 2;
    if (exponent >= 1) {
      result *= base;
      --exponent;
    }
  }
  return result;
}

}  // namespace

Zipf::Zipf(uint32_t size, double skew) : starts_{0} {
  double weight = 0;
  for (uint32_t start = 0; start < size; start = starts_.back()) {
    const uint32_t width = std::clamp(start / 16, 1U, size - start);
    weight += width / power(start + (width + 1) / 2.0, skew);
    starts_.push_back(start + width);
    weight_up_to_.push_back(weight);
  }
}

uint32_t Zipf::draw(uint64_t random_bits) const {
  const double point = to_fraction(random_bits) * weight_up_to_.back();
  const auto band = std::ranges::lower_bound(weight_up_to_, point) - weight_up_to_.begin();
  return starts_[band] + to_range(mix(random_bits), starts_[band + 1] - starts_[band]);
}

}  // namespace caravan

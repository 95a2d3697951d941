#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace caravan {

// The least value that at least `share` of `values` do not exceed, or 0 if there are none.
template <typename T>
double quantile(std::vector<T> values, double share) {
  if (values.empty()) return 0;
  const auto rank = static_cast<ptrdiff_t>(std::ceil(share * static_cast<double>(values.size())));
  const auto chosen = values.begin() + std::max<ptrdiff_t>(rank - 1, 0);
  std::nth_element(values.begin(), chosen, values.end());
  return *chosen;
}

}  // namespace caravan

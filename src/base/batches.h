#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace caravan {

// Cuts `items` into runs of at most `size`, for what would not fit one request.
template <typename Item>
std::vector<std::span<const Item>> batches_of(std::span<const Item> items, size_t size) {
  std::vector<std::span<const Item>> batches;
  for (; !items.empty(); items = items.subspan(batches.back().size())) {
    batches.push_back(items.first(std::min(size, items.size())));
  }
  return batches;
}

}  // namespace caravan

#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <system_error>
#include <thread>
#include <type_traits>
#include <vector>

namespace caravan {

// Gives `function` of each item, in order. It is for calls that wait on other hosts, so the number
// of threads has nothing to do with the number of processors.
template <typename Item, typename Function>
auto map_in_parallel(const std::vector<Item>& items, const Function& function) {
  constexpr size_t kMaxThreads = 64;
  std::vector<std::invoke_result_t<Function, const Item&>> results(items.size());
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t i = next++; i < items.size(); i = next++) results[i] = function(items[i]);
  };
  std::vector<std::jthread> threads(std::min(items.size(), kMaxThreads));
  try {
    for (std::jthread& thread : threads) thread = std::jthread(work);
  } catch (const std::system_error&) {
    work();  // The system has no more threads.
  }
  threads.clear();
  return results;
}

}  // namespace caravan

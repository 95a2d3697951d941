#pragma once

#include <functional>

namespace caravan::sim {

// Calls back after each change of a page table, in the thread that made it and under the host's
// lock, so that an agent can be killed where it never yields. One may exist at a time.
//
// Every such change ends by releasing the old frame, and the linker routes that call through here.
class TableWatch {
 public:
  explicit TableWatch(std::function<void()> changed);
  TableWatch(const TableWatch&) = delete;
  TableWatch& operator=(const TableWatch&) = delete;
  ~TableWatch();
};

}  // namespace caravan::sim

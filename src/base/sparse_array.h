#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <span>
#include <type_traits>

#include "base/check.h"
#include "base/ids.h"

namespace caravan {

// An array that starts as zeros, is made in constant time, and takes memory only where it is
// written. It suits tables with a slot for every frame of a host.
template <typename Index, typename T>
requires std::is_trivially_copyable_v<T>
class SparseArray {
 public:
  explicit SparseArray(size_t size)
      : size_(size), slots_(static_cast<T*>(std::calloc(size + 1, sizeof(T)))) {
    CHECK(slots_ != nullptr);
  }

  size_t size() const { return size_; }
  std::span<T> slots() const { return {slots_.get(), size_}; }
  T& operator[](Index index) { return slots_[checked(index)]; }
  const T& operator[](Index index) const { return slots_[checked(index)]; }

 private:
  struct Free {
    void operator()(T* slots) const { std::free(slots); }
  };

  size_t checked(Index index) const {
    CHECK(raw(index) < size_);
    return raw(index);
  }

  size_t size_;
  std::unique_ptr<T[], Free> slots_;
};

}  // namespace caravan

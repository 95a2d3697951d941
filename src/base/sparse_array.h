#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>

#include "base/check.h"
#include "base/ids.h"

namespace caravan {

// Bytes that start as zeros, and are had in constant time however many they are.
class ZeroedMemory {
 public:
  explicit ZeroedMemory(size_t bytes);

  void* start() const { return start_.get(); }

 private:
  struct Free {
    size_t bytes;
    void operator()(void* start) const;
  };

  std::unique_ptr<void, Free> start_;
};

// An array that starts as zeros, is made in constant time, and takes memory only where it is
// written. It suits tables with a slot for every frame of a host.
template <typename Index, typename T>
requires std::is_trivially_copyable_v<T>
class SparseArray {
 public:
  explicit SparseArray(size_t size) : size_(size), memory_(size * sizeof(T)) {}

  size_t size() const { return size_; }
  std::span<T> slots() const { return {static_cast<T*>(memory_.start()), size_}; }
  T& operator[](Index index) { return slots()[checked(index)]; }
  const T& operator[](Index index) const { return slots()[checked(index)]; }

 private:
  size_t checked(Index index) const {
    CHECK(raw(index) < size_);
    return raw(index);
  }

  size_t size_;
  ZeroedMemory memory_;
};

}  // namespace caravan

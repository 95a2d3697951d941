#pragma once

#include <atomic>
#include <cstdint>

#include "base/sparse_array.h"

namespace caravan {

// A SparseArray of words, which threads read without a lock while others write.
//
// It never reads a page of itself that has not been written. The kernel would map its page of zeros
// there, and the write that follows would interrupt every processor that runs one of our threads.
template <typename Index>
class AtomicArray {
 public:
  explicit AtomicArray(size_t size) : words_(size), written_(size / kWordsPerPage + 1) {}

  uint64_t load(Index index) const {
    if (!written(index).load(std::memory_order_relaxed)) return 0;
    return std::atomic_ref(words_[index]).load(std::memory_order_acquire);
  }
  void store(Index index, uint64_t word) {
    prefault(index);
    std::atomic_ref(words_[index]).store(word, std::memory_order_release);
  }
  // Takes the page fault of a `store` now.
  void prefault(Index index) {
    if (written(index).load(std::memory_order_relaxed)) return;
    uint64_t zero = 0;
    std::atomic_ref(words_[index]).compare_exchange_strong(zero, 0);
    written(index).store(true, std::memory_order_relaxed);
  }

 private:
  static constexpr uint32_t kWordsPerPage = kPageBytes / sizeof(uint64_t);

  std::atomic_ref<bool> written(Index index) const {
    return std::atomic_ref(written_[Index{raw(index) / kWordsPerPage}]);
  }

  mutable SparseArray<Index, uint64_t> words_;
  mutable SparseArray<Index, bool> written_;
};

}  // namespace caravan

#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

namespace caravan {

// A set of the numbers below its size. A summary bit for each word keeps searches short even
// when the set is huge and nearly empty.
class Bitmap {
 public:
  Bitmap() = default;
  explicit Bitmap(uint32_t size) { grow_to(size); }

  static Bitmap full(uint32_t size) {
    Bitmap all(size);
    for (uint32_t word = 0; word < all.words_.size(); ++word) {
      all.words_[word] = ~uint64_t{0} >> (64 - std::min(size - word * 64, 64U));
      all.summary_[word / 64] |= bit(word);
    }
    all.count_ = size;
    return all;
  }

  // So that `grow_to`, up to this size, takes time only for what it adds.
  void reserve(uint32_t size) { words_.reserve((size + 63UL) / 64); }
  void grow_to(uint32_t size) {
    size_ = size;
    words_.resize((size + 63UL) / 64);
    summary_.resize((words_.size() + 63) / 64);
  }

  uint32_t size() const { return size_; }
  uint32_t count() const { return count_; }
  bool empty() const { return count_ == 0; }
  bool contains(uint32_t n) const { return (words_[n / 64] & bit(n)) != 0; }

  // A bit for each of the numbers from 64 times `index` on.
  uint64_t word(uint32_t index) const { return words_[index]; }

  // These return whether the set changed.
  bool insert(uint32_t n) {
    if (contains(n)) return false;
    words_[n / 64] |= bit(n);
    summary_[n / 4096] |= bit(n / 64);
    ++count_;
    return true;
  }
  bool erase(uint32_t n) {
    if (!contains(n)) return false;
    if ((words_[n / 64] &= ~bit(n)) == 0) summary_[n / 4096] &= ~bit(n / 64);
    --count_;
    return true;
  }

  // The least member that is `from` or more.
  std::optional<uint32_t> next(uint32_t from) const {
    if (from >= size_ || empty()) return std::nullopt;
    if (const uint64_t rest = words_[from / 64] >> from % 64) return from + std::countr_zero(rest);
    for (uint32_t word = from / 64 + 1; word < words_.size(); word = (word / 64 + 1) * 64) {
      if (const uint64_t rest = summary_[word / 64] >> word % 64) {
        word += std::countr_zero(rest);
        return word * 64 + std::countr_zero(words_[word]);
      }
    }
    return std::nullopt;
  }

  // Removes and returns the next member from `from` on, going round at the end.
  std::optional<uint32_t> take(uint32_t from) {
    std::optional<uint32_t> found = next(from);
    if (!found) found = next(0);
    if (found) erase(*found);
    return found;
  }

 private:
  static uint64_t bit(uint32_t n) { return uint64_t{1} << n % 64; }

  uint32_t size_ = 0;
  uint32_t count_ = 0;
  std::vector<uint64_t> words_;
  std::vector<uint64_t> summary_;
};

}  // namespace caravan

#pragma once

#include <atomic>
#include <cstdint>
#include <span>

namespace caravan::disk {

// A view of a set of blocks, with a bit for each, in memory that processes may share.
class BlockSet {
 public:
  using Word = std::atomic<uint64_t>;

  static constexpr size_t words_for(uint64_t blocks) { return (blocks + 63) / 64; }

  explicit BlockSet(std::span<Word> words) : words_(words) {}

  std::span<Word> words() const { return words_; }
  bool contains(uint64_t block) const { return (words_[block / 64] & bit(block)) != 0; }
  // These return whether the set changed.
  bool insert(uint64_t block) const {
    return (words_[block / 64].fetch_or(bit(block)) & bit(block)) == 0;
  }
  bool erase(uint64_t block) const {
    return (words_[block / 64].fetch_and(~bit(block)) & bit(block)) != 0;
  }

 private:
  static uint64_t bit(uint64_t block) { return uint64_t{1} << block % 64; }

  std::span<Word> words_;
};

}  // namespace caravan::disk

#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "base/ids.h"

namespace caravan {

// A view of the pages that a guest has written since the agent last looked.
//
// The guest marks a page after it writes, and the agent clears the mark before it copies. A write
// that races a copy therefore always leaves a mark behind.
//
// There is a bit for each page, and a summary bit for each word of those, so a harvest costs little
// more than what it finds, however large the guest.
class DirtyLog {
 public:
  using Word = std::atomic<uint64_t>;

  static constexpr size_t words_for(uint32_t pages) {
    return leaf_words(pages) + (leaf_words(pages) + 63) / 64;
  }

  DirtyLog(Word* words, uint32_t pages)
      : pages_(pages),
        leaves_(words, leaf_words(pages)),
        summary_(words + leaves_.size(), words_for(pages) - leaves_.size()) {}

  // Returns whether the page was clean.
  bool mark(PageNumber page) const {
    const size_t leaf = raw(page) / 64;
    const uint64_t bit = uint64_t{1} << raw(page) % 64;
    const uint64_t before = leaves_[leaf].fetch_or(bit);
    const uint64_t summary_bit = uint64_t{1} << leaf % 64;
    if ((summary_[leaf / 64].load() & summary_bit) == 0) summary_[leaf / 64].fetch_or(summary_bit);
    return (before & bit) == 0;
  }

  // Clears every mark, and calls `visit` with each page that had one, in rising order.
  template <typename Visit>
  void harvest(Visit visit) const {
    drain(summary_, 0, summary_.size(), [&](size_t leaf) {
      if (leaf >= leaves_.size()) return;
      drain(leaves_, leaf, leaf + 1, [&](size_t page) {
        if (page < pages_) visit(PageNumber{static_cast<uint32_t>(page)});
      });
    });
  }

 private:
  static constexpr size_t leaf_words(uint32_t pages) { return (pages + 63UL) / 64; }

  template <typename Visit>
  static void drain(std::span<Word> words, size_t begin, size_t end, Visit visit) {
    for (size_t i = begin; i < end; ++i) {
      if (words[i].load() == 0) continue;
      for (uint64_t bits = words[i].exchange(0); bits != 0; bits &= bits - 1) {
        visit(i * 64 + std::countr_zero(bits));
      }
    }
  }

  uint32_t pages_;
  std::span<Word> leaves_;
  std::span<Word> summary_;
};

}  // namespace caravan

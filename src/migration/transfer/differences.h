#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace caravan {

// Packs one guest's checkpoints as their differences from those before. A real guest changes a few
// bytes of its large state, and of much the same pages, from one to the next.
//
// Each host has one, and the two remember alike as long as they see the same checkpoints in the
// same order. If they do not, the next one fails to unpack.
class Differences {
 public:
  struct Checkpoint {
    std::string state;
    std::string bytes;  // Of its pages.
  };

  std::string pack(std::span<const PageNumber> pages, std::string_view state,
                   std::span<const std::byte> bytes);
  std::optional<Checkpoint> unpack(std::span<const PageNumber> pages, std::string_view packed);

 private:
  static constexpr size_t kRememberedPages = 256;
  static constexpr size_t kMostStateBytes = 4 << 20;

  // Both take the pages' bytes and then the state. The first is its own inverse.
  void subtract(std::span<const PageNumber> pages, std::span<char> whole) const;
  void remember(std::span<const PageNumber> pages, std::string_view whole);

  std::string state_;
  std::map<PageNumber, std::string> pages_;
  std::deque<PageNumber> oldest_first_;
};

}  // namespace caravan

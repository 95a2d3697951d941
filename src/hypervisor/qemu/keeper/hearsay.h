#pragma once

// For what a sealed QEMU or its guest says, which cannot be trusted.

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"

namespace caravan::qemu {

inline constexpr size_t kLongestQuote = 4 * kKiB;

// Makes it fit for a log or a terminal.
inline std::string printable(std::string said) {
  said.resize(std::min(said.size(), kLongestQuote));
  std::ranges::replace_if(
      said, [](char letter) { return letter < ' ' || letter > '~'; }, ' ');
  return said;
}

// Leaves out whatever lies so deep that to copy it could overflow the stack.
inline nlohmann::json parse_shallow(std::string_view text) {
  constexpr int kDeepest = 32;
  return nlohmann::json::parse(
      text, [](int depth, auto, const auto&) { return depth <= kDeepest; },
      /*allow_exceptions=*/false);
}

}  // namespace caravan::qemu

#pragma once

#include <cstdint>
#include <cstring>

#include "base/ids.h"

namespace caravan {

// Parts of a page, as a bit for each sixty-fourth of it.
using Lines = uint64_t;
inline constexpr Lines kAllLines = ~Lines{0};
inline constexpr size_t kLineBytes = kPageBytes / 64;

inline Lines lines_that_differ(PageView one, PageView other) {
  Lines lines = 0;
  for (size_t at = 0; at < kPageBytes; at += kLineBytes) {
    if (std::memcmp(&one[at], &other[at], kLineBytes) != 0) lines |= Lines{1} << at / kLineBytes;
  }
  return lines;
}

}  // namespace caravan

#pragma once

// A page as the words of 8 bytes in which it differs from a base:
//
//   | a bit for each line that differs: u64 | for each of those, a bit for each word: u8 | words |

#include <cstddef>
#include <optional>
#include <span>

#include "base/ids.h"
#include "hypervisor/lines.h"

namespace caravan {

// A larger difference is not worth the reading of its base.
inline constexpr size_t kMostDifferenceBytes = kPageBytes * 3 / 4;

// A guess from a few words, so that a page that is wholly new costs next to nothing.
bool resembles(PageView page, PageView base);

// Returns the size of the difference, or nothing if that is too large. `out` may overlap the page.
std::optional<size_t> encode_words(PageView page, PageView base, std::byte* out);
// The same for a base that is known to differ in no other lines.
std::optional<size_t> encode_lines(PageView page, Lines lines, std::byte* out);

// Takes one difference off the front of `bytes`, and makes the page. False if it is cut short.
[[nodiscard]] bool decode_words(std::span<const std::byte>& bytes, PageView base,
                                MutablePageView page);

}  // namespace caravan

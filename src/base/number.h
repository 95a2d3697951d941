#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace caravan {

// All of `text` as a decimal number: no spaces, no plus sign, nothing left over.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const char* const end = text.data() + text.size();
  const auto [rest, failure] = std::from_chars(text.data(), end, number);
  return failure == std::errc() && rest == end ? std::optional(number) : std::nullopt;
}

}  // namespace caravan

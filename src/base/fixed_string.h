#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <string>
#include <string_view>

#include "base/check.h"

namespace caravan {

// A short string that can live in shared memory. All zeros is the empty string.
template <size_t kMaxBytes>
class FixedString {
 public:
  FixedString& operator=(std::string_view text) {
    CHECK(text.size() <= kMaxBytes);
    std::fill(std::copy(text.begin(), text.end(), bytes_.begin()), bytes_.end(), '\0');
    return *this;
  }

  std::string str() const { return {bytes_.data(), ::strnlen(bytes_.data(), kMaxBytes)}; }
  bool empty() const { return bytes_[0] == '\0'; }

 private:
  std::array<char, kMaxBytes> bytes_{};
};

}  // namespace caravan

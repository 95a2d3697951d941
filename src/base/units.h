#pragma once

// Sizes, rates and times as people write and read them.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

Result<uint64_t> parse_bytes(std::string_view text);       // "256MiB", "1.5GiB", "4096"
Result<uint64_t> parse_bits_per_s(std::string_view text);  // "500mbit", "2.5gbit"
Result<Duration> parse_duration(std::string_view text);    // "50ms", "30m"

std::string format_bytes(uint64_t bytes);          // "71.7 GiB"
std::string format_frames(uint64_t frames);        // The same, of their size.
std::string format_bits_per_s(double bits_per_s);  // "954 Mbit/s"
std::string format_duration(Duration duration);    // "12 ms", "41.3 s", "10 min 46 s"
std::string format_utc(int64_t unix_ms);           // "2027-01-04T15:50:12Z"

}  // namespace caravan

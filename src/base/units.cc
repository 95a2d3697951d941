#include "base/units.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <strings.h>

#include <charconv>
#include <cmath>
#include <initializer_list>
#include <optional>

#include "base/ids.h"

namespace caravan {
namespace {

constexpr uint64_t kLargest = uint64_t{1} << 62;

struct Unit {
  const char* suffix;
  double factor;
};

std::optional<uint64_t> parse_quantity(std::string_view text, std::initializer_list<Unit> units) {
  double number = 0;
  const char* const end = text.data() + text.size();
  const auto [rest, failure] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (failure != std::errc() || !(number >= 0)) return std::nullopt;

  const std::string suffix(rest != end && *rest == ' ' ? rest + 1 : rest, end);
  for (const Unit& unit : units) {
    if (::strcasecmp(suffix.c_str(), unit.suffix) == 0 && number * unit.factor < kLargest) {
      return std::llround(number * unit.factor);
    }
  }
  return std::nullopt;
}

// Three significant digits, in the largest unit that leaves a whole part.
std::string format_quantity(double value, std::initializer_list<Unit> units) {
  const Unit* best = units.begin();
  for (const Unit& unit : units) {
    if (value >= unit.factor) best = &unit;
  }
  const double scaled = value / best->factor;
  const int decimals = scaled >= 100 || best == units.begin() ? 0 : scaled >= 10 ? 1 : 2;
  return fmt::format("{:.{}f} {}", scaled, decimals, best->suffix);
}

}  // namespace

Result<uint64_t> parse_bytes(std::string_view text) {
  // Memory is sold in powers of two however it is spelt, so MB, Mi and M are all MiB.
  std::string spelling = absl::AsciiStrToUpper(std::string(text));
  absl::StripAsciiWhitespace(&spelling);
  if (spelling.ends_with('B')) spelling.pop_back();
  const auto bytes = parse_quantity(spelling, {{"", 1},
                                               {"K", 0x1p10},
                                               {"Ki", 0x1p10},
                                               {"M", 0x1p20},
                                               {"Mi", 0x1p20},
                                               {"G", 0x1p30},
                                               {"Gi", 0x1p30},
                                               {"T", 0x1p40},
                                               {"Ti", 0x1p40}});
  if (!bytes) return invalid("'{}' is not a size: try one like 256MiB or 4GiB", text);
  return *bytes;
}

Result<uint64_t> parse_bits_per_s(std::string_view text) {
  std::string spelling(text);
  // "MBps" and "MB/s" are bytes to some and bits to others, so only a small b will do.
  for (const std::string_view ending : {"bps", "b/s", "bit/s"}) {
    if (text.ends_with(ending)) spelling.replace(text.size() - ending.size(), ending.size(), "bit");
  }
  const auto rate =
      parse_quantity(spelling, {{"bit", 1}, {"kbit", 1e3}, {"mbit", 1e6}, {"gbit", 1e9}});
  if (!rate) return invalid("'{}' is not a rate in bits: try one like 500mbit or 10Gbps", text);
  return *rate;
}

Result<Duration> parse_duration(std::string_view text) {
  constexpr std::string_view kNumerals = "0123456789.";
  if (text.ends_with('M') && text.find_first_not_of("0123456789. ") == text.size() - 1)
    return invalid("'{}' may be minutes or months: try one like 3min or 90d", text);
  uint64_t sum = 0;
  std::string_view rest = text;
  do {
    std::string_view term =
        rest.substr(0, rest.find_first_of(kNumerals, rest.find_first_not_of(kNumerals)));
    rest.remove_prefix(term.size());
    if (term.ends_with(' ')) term.remove_suffix(1);
    const auto nanoseconds = parse_quantity(term, {{"us", 1e3},
                                                   {"ms", 1e6},
                                                   {"s", 1e9},
                                                   {"m", 60e9},
                                                   {"min", 60e9},
                                                   {"h", 3600e9},
                                                   {"d", 86400e9}});
    if (!nanoseconds || sum + *nanoseconds >= kLargest)
      return invalid("'{}' is not a duration: try one like 50ms, 10s or 1h30m", text);
    sum += *nanoseconds;
  } while (!rest.empty());
  return Duration(sum);
}

std::string format_bytes(uint64_t bytes) {
  return format_quantity(
      static_cast<double>(bytes),
      {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}});
}

std::string format_frames(uint64_t frames) { return format_bytes(frames * kPageBytes); }

std::string format_bits_per_s(double bits_per_s) {
  return format_quantity(bits_per_s,
                         {{"bit/s", 1}, {"kbit/s", 1e3}, {"Mbit/s", 1e6}, {"Gbit/s", 1e9}});
}

std::string format_duration(Duration duration) {
  if (duration < 2min) return format_quantity(to_seconds(duration), {{"ms", 1e-3}, {"s", 1}});
  if (duration < 2h) return fmt::format("{} min {} s", duration / 1min, duration % 1min / 1s);
  return fmt::format("{} h {} min", duration / 1h, duration % 1h / 1min);
}

std::string format_utc(int64_t unix_ms) {
  const std::time_t seconds = unix_ms / 1000;
  std::tm parts{};
  ::gmtime_r(&seconds, &parts);
  return fmt::format("{:%FT%T}Z", parts);
}

}  // namespace caravan

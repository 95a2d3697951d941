#include "control/roll/window.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/number.h"

namespace caravan {
namespace {

constexpr int kDayMinutes = 24 * 60;
constexpr std::array<std::string_view, 7> kDays = {"monday", "tuesday",  "wednesday", "thursday",
                                                   "friday", "saturday", "sunday"};

using Pair = std::pair<std::string, std::string>;

Pair halves_of(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

std::optional<size_t> parse_day(const std::string& text) {
  const std::string name = absl::AsciiStrToLower(text);
  for (size_t day = 0; day < kDays.size(); ++day) {
    if (name.size() >= 3 && kDays[day].starts_with(name)) return day;
  }
  return std::nullopt;
}

std::optional<std::bitset<7>> parse_days(const std::string& text) {
  std::bitset<7> days;
  const std::vector<std::string> ranges = absl::StrSplit(text, ',');
  for (const std::string& range : ranges) {
    const auto [from, to] = halves_of(range, '-');
    const std::optional<size_t> first = parse_day(from);
    const std::optional<size_t> last = from == range ? first : parse_day(to);
    if (!first || !last) return std::nullopt;
    for (size_t day = *first; day != *last; day = (day + 1) % kDays.size()) days.set(day);
    days.set(*last);
  }
  return days;
}

std::optional<int> parse_minute(const std::string& text) {
  const auto [hours, minutes] = halves_of(text, ':');
  const auto hour = parse_number<uint8_t>(hours);
  const auto minute = parse_number<uint8_t>(minutes);
  if (!hour || !minute || *minute >= 60 || *hour * 60 + *minute > kDayMinutes) return std::nullopt;
  return *hour * 60 + *minute;
}

// A zone's name becomes a path, and may come from etcd.
bool load_zone(const std::string& name, absl::TimeZone& zone) {
  return absl::ascii_isupper(name.front()) && name.find('.') == std::string::npos &&
         absl::LoadTimeZone(name, &zone);
}

}  // namespace

Result<Window> Window::parse(std::string_view text) {
  Window window;
  if (text.empty()) return window;
  const Status malformed = invalid(
      "'{}' is not a window: try one like 22:00-06:00 or 'Sat,Sun 01:00-05:00 Europe/Oslo'", text);
  std::deque<std::string> words = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  if (const auto days = words.empty() ? std::nullopt : parse_days(words.front())) {
    window.days_ = *days;
    words.pop_front();
  }
  if (words.empty() || words.size() > 2) return malformed;

  const auto [opening, closing] = halves_of(words.front(), '-');
  const std::optional<int> from = parse_minute(opening);
  const std::optional<int> to = parse_minute(closing);
  if (!from || !to || *from == *to || *from == kDayMinutes) return malformed;
  window.from_minute_ = *from;
  window.to_minute_ = *to > *from ? *to : *to + kDayMinutes;
  if (words.size() == 1 || load_zone(words.back(), window.zone_)) return window;
  return invalid("this machine knows no time zone '{}': try one like Europe/Oslo, from tzdata",
                 words.back());
}

int64_t Window::opens_at(int64_t now_ms) const {
  const auto time_of = [&](absl::CivilDay day, int minute) {
    return absl::ToUnixMillis(absl::FromCivil(absl::CivilMinute(day) + minute, zone_));
  };
  for (auto day = absl::ToCivilDay(absl::FromUnixMillis(now_ms), zone_) - 1;; ++day) {
    const int64_t opens_ms = std::max(now_ms, time_of(day, from_minute_));
    if (days_[static_cast<size_t>(absl::GetWeekday(day))] && opens_ms < time_of(day, to_minute_))
      return opens_ms;
  }
}

}  // namespace caravan

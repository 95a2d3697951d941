#pragma once

#include <absl/time/time.h>

#include <bitset>
#include <string_view>

#include "base/status.h"

namespace caravan {

// The hours of the week in which a roll may begin hosts.
class Window {
 public:
  // "[DAYS] FROM-TO [ZONE]", such as "22:00-06:00" or "Mon-Thu,Sat 01:00-05:00 Europe/Oslo". The
  // days are those on which it opens, and the zone is UTC unless one is named. Empty is always.
  static Result<Window> parse(std::string_view text);

  // The first time from `now_ms` on at which it is open.
  int64_t opens_at(int64_t now_ms) const;

 private:
  std::bitset<7> days_ = ~0ULL;  // From Monday.
  int from_minute_ = 0;
  int to_minute_ = 24 * 60;  // Of the day on which it opens, so it may be more than a day has.
  absl::TimeZone zone_;
};

}  // namespace caravan

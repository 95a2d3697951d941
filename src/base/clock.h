#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace caravan {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// CLOCK_BOOTTIME: the same in every process of a host, and it keeps counting while the host is
// suspended, so a lease cannot be slept through.
struct Clock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
};

using Instant = Clock::time_point;
inline constexpr Instant kNever = Instant::max();

// The calendar's time, for records that other machines read. Nothing that must be safe uses it.
inline int64_t unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) { return to_seconds(duration) * 1e3; }

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

struct Span {
  Instant since{};
  Instant until{};
};

}  // namespace caravan

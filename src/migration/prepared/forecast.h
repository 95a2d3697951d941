#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace caravan {

// What a drain would have to do if it were ordered now.
struct DrainWork {
  uint64_t guests = 0;
  uint64_t real_guests = 0;
  uint64_t pages = 0;        // Of all its guests: each is surveyed, mapped and audited.
  uint64_t frames = 0;       // Each is hashed on both hosts.
  uint64_t disk_blocks = 0;  // Each is written and synced there, and read on both hosts.
  uint64_t frames_to_send = 0;
  double link_pages_per_s = 1;
  double stale_pages_per_s = 0;  // How fast writes add to the frames to send.
  Duration round_trip{};
  unsigned processors = 1;  // Of the smaller host.
};

// From the order until the host may be switched off. journal/prepared-copy.md compares these
// estimates with measured drains.
inline double seconds_to_drain(const DrainWork& work) {
  constexpr double kCommandSeconds = 0.2;
  constexpr double kRoundTrips = 12;
  constexpr double kSecondsPerGuest = 0.002;
  constexpr double kSecondsPerRealGuest = 0.15;
  constexpr double kSecondsPerBlock = 10e-6;
  constexpr double kSecondsPerPage = 50e-9;
  constexpr double kCoreSecondsPerFrame = 1e-6;
  constexpr unsigned kMostProcessors = 16;  // Memory is no faster than so many.
  // Guests go on writing until they are lent, which on average is halfway, or sooner if they are
  // busy.
  const double gain_per_s =
      work.link_pages_per_s - std::min(work.stale_pages_per_s / 2, work.link_pages_per_s / 4);
  const auto times = [](uint64_t count, double each) { return static_cast<double>(count) * each; };
  return kCommandSeconds + kRoundTrips * to_seconds(work.round_trip) +
         times(work.guests, kSecondsPerGuest) + times(work.real_guests, kSecondsPerRealGuest) +
         times(work.pages, kSecondsPerPage) + times(work.disk_blocks, kSecondsPerBlock) +
         times(work.frames, kCoreSecondsPerFrame / std::min(work.processors, kMostProcessors)) +
         // A table takes about a byte for each page, and a slot two.
         times(work.frames_to_send + (work.pages + 2 * work.frames) / 4096, 1 / gain_per_s);
}

}  // namespace caravan

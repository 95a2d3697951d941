#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace caravan {

// Finds out what the link would carry for a drain, from how fast messages land that were sent back
// to back. A drain has its own `--bandwidth`, so the copy's limit must not hide that. Now and then
// a *burst* goes without the limit, between two pauses that make up for it.
class LinkMeter {
 public:
  explicit LinkMeter(uint64_t bits_per_s) : limit_bits_per_s_(bits_per_s) {}

  // The operator's limit, and the one to hold the link to just now. 0 is none.
  void set_limit(uint64_t bits_per_s) { limit_bits_per_s_ = bits_per_s; }
  uint64_t limit() const { return limit_bits_per_s_; }
  uint64_t limit_at(Instant now) const {
    return burst_left_ > 0 || now < paused_until_ ? 0 : limit_bits_per_s_;
  }

  // For the next message. Call `sent` after each, with no pages if there was nothing to send.
  struct Turn {
    uint32_t pages;  // At most.
    bool timed;      // Only the link has kept it from following the last at once.
  };
  Turn turn(Instant now) const;
  void sent(uint32_t pages, uint32_t pages_waiting, Instant now);
  void landed(uint32_t pages, Duration peers_clock, bool timed);

  std::optional<double> pages_per_s() const;

 private:
  double limit_pages_per_s() const;

  uint64_t limit_bits_per_s_;
  bool busy_ = false;
  uint32_t burst_left_ = 0;
  Instant next_burst_at_{};
  Instant paused_until_{};
  double last_landed_s_ = 0;
  double pages_ = 0;  // These two fade.
  double seconds_ = 0;
};

}  // namespace caravan

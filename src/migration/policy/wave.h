#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "migration/policy/situation.h"

namespace caravan::policy {

// Guests that are copied together, their coldest pages first, and then handed over together.
class Wave {
 public:
  Wave() = default;
  explicit Wave(Guests guests) : guests_(std::move(guests)) {}

  const Guests& guests() const { return guests_; }
  bool empty() const { return guests_.empty(); }
  void add(const Guests& more) { guests_.insert(guests_.end(), more.begin(), more.end()); }
  // It leaves a new, empty wave.
  Guests take() { return std::exchange(*this, {}).guests_; }
  void forget_those_who_left(const Situation& now);
  // Puts the first guest last.
  void rotate();

  // Pages that nobody has been seen to write.
  bool has_cold_pages(const Situation& now) const;
  bool lacks_at_most(const Situation& now, double frames) const;
  // Those that a message of so many pages may take them from. It is called for each message, so it
  // passes over the first guests once their cold pages have gone.
  std::span<const GuestIndex> next_up(const Situation& now, size_t room);
  // No more is left than will always be: next to nothing, or what one harvest brings.
  bool converged(const Situation& now) const;
  // Call it on every review in which the wave should be shrinking. It gives true after a
  // *setback*: a while in which the wave hardly shrank, although pages were sent.
  bool set_back(const Situation& now, double frames_left);

 private:
  struct Sample {
    Duration at;
    double frames_left;
    uint64_t pages_sent;
  };

  Guests guests_;
  size_t without_cold_pages_ = 0;  // At its head, since the last review.
  std::optional<Sample> last_;
};

}  // namespace caravan::policy

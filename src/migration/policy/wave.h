#pragma once

#include <cstdint>
#include <optional>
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
  std::optional<Sample> last_;
};

}  // namespace caravan::policy

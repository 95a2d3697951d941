#pragma once

#include <optional>

#include "base/clock.h"
#include "migration/transfer/group.h"

namespace caravan {

// Slows guests that outrun the link, by rationing what costs it: pages that join the backlog.
// Writing a page that is in the backlog already is free. The ration is split max-min fairly, so a
// guest that writes less than its share is not slowed at all.
class Throttle {
 public:
  explicit Throttle(const Group& group) : group_(group), credit_(group.size()) {}

  void charge(GuestIndex guest, uint32_t pages) { credit_[guest] -= pages; }
  // Call after each harvest, with the ration for all guests together. Empty lifts it.
  void apply(std::optional<double> pages_per_s, Instant now);
  uint32_t guests_slowed() const { return slowed_; }

 private:
  const Group& group_;
  PerGuest<double> credit_;
  std::optional<Instant> last_applied_;
  uint32_t slowed_ = 0;
};

}  // namespace caravan

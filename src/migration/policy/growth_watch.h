#pragma once

#include <cstdint>
#include <string>

#include "migration/policy/admission.h"
#include "migration/transfer/group.h"
#include "migration/transfer/sender.h"

namespace caravan {

// The source's forecast of growth, once it has measured the link. It ends a drain that is bound to
// fill the destination before that has cost most of the copy.
class GrowthWatch {
 public:
  GrowthWatch(const Group& group, const Sender& sender) : group_(group), sender_(sender) {}

  // Once the group has been surveyed: adds its growth to the offer.
  void describe(wire::Offer& offer);
  void accepted(const wire::Capacity& capacity);

  // The verdict of a dry run.
  Status check_offer(double link_pages_per_s, const std::string& host) const;
  // With each report of the destination's room. A burst of writes or a hiccup of the link proves
  // nothing, so this takes the link at its best, and fails only when several reports agree.
  Status check_copy(const wire::Capacity& room, double link_pages_per_s, const std::string& host);

 private:
  wire::Growth growth(GuestIndex guest) const;

  const Group& group_;
  const Sender& sender_;
  PerGuest<uint64_t> once_shared_;
  wire::Offer offer_;  // Only its figures.
  wire::Capacity capacity_;
  double best_pages_per_s_ = 0;
  int warnings_ = 0;
};

}  // namespace caravan

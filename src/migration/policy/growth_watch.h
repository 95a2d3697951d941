#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "migration/policy/admission.h"

namespace caravan::policy {

// The source's forecast of growth, once it has measured the link. It ends a drain that is bound to
// fill the destination before that has cost most of the copy.
class GrowthWatch {
 public:
  struct Progress {
    uint64_t frames_left = 0;
    double link_pages_per_s = 0;
    std::vector<wire::Growth> group;  // As it is now.
  };

  // With what was offered, and the room that the destination had for it.
  GrowthWatch(wire::Offer offer, wire::Capacity capacity)
      : offer_(std::move(offer)), capacity_(std::move(capacity)) {}

  // The verdict of a dry run.
  Status check_offer(double link_pages_per_s, const std::string& host) const;
  // With each report of the destination's room. A burst of writes or a hiccup of the link proves
  // nothing, so this takes the link at its best, and fails only when several reports agree.
  Status check_copy(const wire::Capacity& room, Progress progress, const std::string& host);

 private:
  wire::Offer offer_;
  wire::Capacity capacity_;
  double best_pages_per_s_ = 0;
  int warnings_ = 0;
};

}  // namespace caravan::policy

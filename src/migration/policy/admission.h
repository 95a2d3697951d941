#pragma once

// Whether a group fits, and how much to set aside for it. Figures go in, and decisions come out.
//
// What a group needs at the start is known to the frame. Its growth on the way can only be
// forecast, so that counts against it only as far as it is all but sure. The same forecast is made
// at admission, at the end of a dry run, and throughout the copy, with what is known of the link.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/wire.pb.h"

namespace caravan::policy {

// Of a guest that has split `splits` of the `once_shared` pages that it began with.
wire::Growth growth_of(double splits_per_s, uint64_t splits, uint64_t once_shared);
// Of one of the destination's own guests, unless it grows too little to matter.
std::optional<wire::Growth> growth_of_resident(double splits_per_s, uint64_t splits,
                                               uint64_t pages);

struct Prospect {
  uint64_t spare_frames = 0;  // On the destination, beyond what the group needs as it is now.
  double seconds = 0;         // The least that the rest of the copy can take.
  // What the group would gain if it split every page. A share's last user needs no new frame.
  uint64_t frames_saved_by_sharing = 0;
  std::vector<wire::Growth> group;
  std::vector<wire::Growth> residents;
};

// With the part of `capacity` that the group does not need, and the growth of both.
Prospect prospect_of(const wire::Offer& offer, const wire::Capacity& capacity, double pages_per_s);

// Fails, with the figures, if growth clearly will not fit on `host`, or would leave its residents
// without a reserve for the time of the commit.
Status check_growth(const Prospect& prospect, const std::string& host);

// What a refusal says of the destination's frames, besides how many are free.
struct StoreFigures {
  uint64_t capacity = 0;
  uint64_t reserved = 0;
  bool short_of_disk = false;
};

// The frames to reserve. That is exactly what the group needs, plus as much of its expected growth
// as there is room for. Fails, with the figures, if the former does not fit or the latter clearly
// will not, on the fastest link that the offer allows.
Result<uint64_t> admit(const wire::Offer& offer, const wire::Capacity& capacity,
                       const StoreFigures& store, const std::string& host);

// The spare frames to keep in hand while the group grows at this rate.
uint64_t headroom(double frames_per_s);

std::string reason_for_giving_way(const std::string& host);

}  // namespace caravan::policy

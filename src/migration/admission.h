#pragma once

// Whether a group fits, and how much to set aside for it.

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "memory/frame_store.h"
#include "proto/wire.pb.h"

namespace caravan {

// The frames to reserve, given that `linked` of the offer's are here already. That is exactly what
// the group needs, plus as much of its expected growth as there is room for. Fails, with the
// figures, if the former does not fit or the latter clearly will not.
Result<uint64_t> admit(const wire::Offer& offer, uint64_t linked, const FrameStore& store,
                       const std::string& host);

// The spare frames to keep in hand while the group grows at this rate.
uint64_t headroom(double frames_per_s);

std::string reason_for_giving_way(const std::string& host);

// What checkpoints can hope for on the way back, if the way there carries this. They have one
// stream, which by default can have only a few megabytes under way.
double return_pages_per_s(double link_pages_per_s, Duration round_trip);

// What to assume of a link before it has been measured.
double assumed_pages_per_s(uint64_t bandwidth_bits_per_s);

}  // namespace caravan

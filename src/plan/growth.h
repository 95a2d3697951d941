#pragma once

// How a host's room stands against the growth of its VMs. A VM grows by a frame whenever it first
// writes a page that it shares, and waits if its host has none. See
// journal/placement-and-growth.md.

#include <cstdint>
#include <string>

#include "proto/model.pb.h"

namespace caravan {

// What is neither used nor reserved.
uint64_t free_bytes(const api::Host& host);
// What admission would find: that, and the frames that would give way.
uint64_t room_bytes(const api::Host& host);

// Much of what a VM shares is never written, so an operator is warned only if there is room for
// less than this share of its growth. Choices go by all of it.
inline constexpr double kExpectedGrowth = 1.0 / 3;

struct Headroom {
  uint64_t spare_bytes = 0;
  uint64_t growth_bytes = 0;  // What the VMs would add if each came to share nothing.

  // The share of that growth for which there is room, from 0 to 1.
  double cover() const;
  bool is_tight() const { return cover() < kExpectedGrowth; }
  // 0 if all of it fits. It rises in steps, so that hosts which are about as safe count as equal.
  uint32_t risk() const;
  // Once VMs have come that need so much, and would take so much unshared.
  Headroom with(uint64_t need_bytes, uint64_t unshared_bytes) const;
};

// Of `host`, once it has taken VMs that need so much there, and would take so much unshared.
Headroom headroom_of(const api::Host& host, uint64_t need_bytes = 0, uint64_t unshared_bytes = 0);

// Such as "2 MiB to spare, but its VMs are expected to grow by 5 MiB".
std::string format_headroom(const Headroom& headroom);

}  // namespace caravan

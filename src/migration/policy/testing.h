#pragma once

// Situations, written down briefly.

#include <initializer_list>
#include <numeric>

#include "migration/policy/situation.h"

namespace caravan::policy {

inline Guests guests(std::initializer_list<uint32_t> numbers) {
  Guests list;
  for (const uint32_t number : numbers) list.push_back(GuestIndex{number});
  return list;
}

// Ten seconds into a copy, on a link that carries 10,000 pages a second either way. Each guest's
// backlog is added up from its heats.
inline Situation situation(std::initializer_list<GuestFigures> group) {
  Situation now{.watched = 10s,
                .max_stall = 50ms,
                .link = {.pages_per_s = 10'000},
                .back = {.pages_per_s = 10'000},
                .staging = Staging::kAmple,
                .guests = group,
                .footprint = 100'000};
  for (GuestFigures& guest : now.guests)
    guest.backlog = std::reduce(guest.by_heat.begin(), guest.by_heat.end());
  return now;
}

}  // namespace caravan::policy

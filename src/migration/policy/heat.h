#pragma once

// A page's heat grows by one each time that the number of harvests that found it dirty doubles.
// Heat 0 has not been seen written at all.

#include <array>
#include <cstdint>

namespace caravan {

inline constexpr int kHeats = 7;
inline constexpr int kHottest = kHeats - 1;

using PagesByHeat = std::array<uint32_t, kHeats>;

}  // namespace caravan

#pragma once

// The ids of an order's legs follow from its own, so whoever knows that finds them all in the
// registry, without the agent.

#include <cstdint>
#include <optional>
#include <string>

namespace caravan {

// `order` must be a migration's id. It is that of leg 0 too.
std::string leg_id(const std::string& order, uint32_t number);
std::optional<uint32_t> leg_number(const std::string& order, const std::string& id);

// The registry opens no further leg once this proviso has a value.
inline std::string called_off_proviso(const std::string& order) { return "called-off/" + order; }

}  // namespace caravan

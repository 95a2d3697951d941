#pragma once

#include <functional>
#include <optional>
#include <stop_token>

namespace caravan {

// Looks for any one of `count` hosts of which `suits` is true. They are asked in order, but one
// that is slow holds up no other: the next is then asked too. `stop` must end a call that is
// needless.
std::optional<size_t> first_of(
    size_t count, const std::function<bool(size_t index, const std::stop_token& stop)>& suits);

}  // namespace caravan

#pragma once

// How `fleet roll` comes by the roll that it runs.

#include <functional>
#include <optional>

#include "control/client/client.h"
#include "proto/fleet.pb.h"

namespace caravan {

// The head of the open roll that has the same selector and hook, if there is one.
Result<std::optional<api::Roll>> find_same_roll(Store& store, const api::RollOptions& options);

// Stores a new roll, and returns it. If the same one has been started meanwhile, that is returned.
Result<api::Roll> start_roll(const Client& client, api::Roll roll);

// Gives an open roll, whose selector and hook must be as `ordered`, the options that `amend` makes
// of its own. A runner under the same key follows them at once. While there is one under another
// key, they are refused.
using Amendment = std::function<api::RollOptions(const api::RollOptions&)>;
Result<api::Roll> amend_roll(const Client& client, const std::string& id,
                             const api::RollOptions& ordered, const Amendment& amend);

}  // namespace caravan

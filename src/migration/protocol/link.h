#pragma once

// The rules of the link, which are the same at both ends. Its states are in turn.h, because the
// other machines read them.

#include "migration/protocol/turn.h"

namespace caravan::protocol::link {

std::optional<State> react(const State& state, const Event& event, Turn& turn);
std::optional<Request> request(const State& state);

}  // namespace caravan::protocol::link

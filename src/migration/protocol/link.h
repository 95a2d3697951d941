#pragma once

// The rules of the link, which are the same at both ends. Its states are in reaction.h, because the
// other machines read them.

#include "migration/protocol/reaction.h"

namespace caravan::protocol::link {

// What is left of an event in this state. A dial may be answered by an agent that does not have the
// migration, and knows nothing of its commit. So the peer speaks only by the first link, or by one
// on which it has shown that it is the same, or by repeating its last word. Of what anybody else
// says, an Abort shows only that no more is to come, and the rest counts for nothing. A word is
// true whoever gives it.
std::optional<Event> admit(const State& state, const Event& event);
std::optional<State> react(const State& state, const Event& event, Reaction& reaction);
std::optional<Request> request(const State& state);

}  // namespace caravan::protocol::link

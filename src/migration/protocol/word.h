#pragma once

// The word: what a host says of its guests once the list of arrivals is settled. The rules are the
// same at both ends. It speaks over the link, and in etcd in case that fails, and each time only of
// what it has at that moment.
//
// This machine outlives the migration, until etcd has the word and no copy here is in quarantine
// for want of the peer's. That ends the copies of guests that the peer has, and lets those that it
// refuses run again.

#include "migration/protocol/reaction.h"

namespace caravan::protocol::word {

// clang-format off
// A word is `owed` to etcd. `dead` are the others of that round, of which this host had no copy left.
// The `refused` are in quarantine here, and the peer's word in etcd says that it never ran them.
struct State { std::optional<Settled> last; bool owed = false; Guests dead; Guests refused; };
// clang-format on

std::optional<State> react(const State& state, const Event& event, Reaction& reaction);
std::optional<Request> request(const State& state, Look look);

}  // namespace caravan::protocol::word

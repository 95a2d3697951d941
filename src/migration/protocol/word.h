#pragma once

// The word: what a host says of its guests once the list of arrivals is settled. The rules are the
// same at both ends. It speaks over the link, and in etcd in case that fails, and each time only of
// what it has at that moment.
//
// A *mortal* guest's memory dies with its process, so the source may lose it at any moment of a
// loan, and the destination may not hear of that. So for such a guest the rule holds before the
// commit too. The destination keeps a whole copy as a *spare*, in quarantine, unless it has the
// *parting word* that the source gives when the migration is aborted.
//
// This machine outlives the migration, until etcd has the word and no copy here is in quarantine
// for want of the peer's.

#include "migration/protocol/turn.h"

namespace caravan::protocol::word {

// clang-format off
struct State { std::optional<Settled> last; bool owed = false; bool parting_owed = false; };  // To etcd.
// clang-format on

std::optional<State> react(const State& state, const Event& event, Turn& turn);
std::optional<Request> request(const State& state, const Terms& terms, Look look);

}  // namespace caravan::protocol::word

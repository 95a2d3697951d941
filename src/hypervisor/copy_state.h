#pragma once

// Where a host's copy of a VM stands, as one value.
//
//   Creating ─▶ Resident ◀─▶ Lent ─▶ Ahead        Arriving ◀─▶ InDoubt ─▶ Resident
//
// Ahead leads back to Resident. Quarantined follows any state in which the copy is whole, and leads
// to Resident. Saved follows Resident or Arriving, and leads to Resident. A copy that a file has in
// quarantine goes from Saved to Quarantined, and back when it is revived. Any state leads to Gone.

#include <variant>

#include "hypervisor/metadata.h"

namespace caravan::copy_state {

// clang-format off

// See Standing and Metadata for what each means.
struct Creating {};
struct Resident {};
struct Lent { bool before_leave = false; bool committed = false; };
struct Ahead { bool committed = false; };  // Lent, and let run, since no other copy ever can.
struct Arriving {};
struct InDoubt { bool committed = false; };
// Kept stopped for an operator, also under a later agent.
struct Quarantined { bool arrived = false; bool ran_ahead = false; bool committed = false; };
struct Gone {};
// It has its memory only on its way into a file, or out of one (agent/saves).
struct Saved {};

// clang-format on

using State =
    std::variant<Creating, Resident, Lent, Ahead, Arriving, InDoubt, Quarantined, Gone, Saved>;

// Any state that an agent can have left, even in the middle of a change.
State of(const Metadata& metadata);
bool may_follow(const State& from, const State& to);
// The only way in which it changes. An agent that dies within this leaves the old state or the new.
// A copy that is gone stays so, since orders for it may still be on their way.
void change(Metadata& metadata, const State& to);

}  // namespace caravan::copy_state

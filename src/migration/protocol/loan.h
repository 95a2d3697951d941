#pragma once

// One guest's loan: who may execute it, and what its clients may see. There is one of these
// machines at either end for each guest.
//
// The guest executes on the destination only under a lease, and its output leaves only once the
// source has the checkpoint that it depends on. It executes on the source again only when the
// destination has returned it, or the last lease that was granted is surely over.

#include "migration/protocol/turn.h"

namespace caravan::protocol {

// clang-format off

//   Home ─▶ Pausing ─▶ Lent ─▶ Parked ─▶ Gone, from either of the last two
//    └─────────┼────────┴────────┴─▶ Recalling
//              └─▶ Stayed ◀─────────────┘
namespace source_loan {

struct Home {};
struct Pausing { Instant stuck_at; };
struct Lent { Instant lease_over_at; bool has_leave = false; uint64_t checkpoints = 0; };
// Its checkpoints cannot be applied, for want of frames, so it stands still there until the commit.
struct Parked { Instant lease_over_at; bool has_leave = false; Instant give_up_at; };
struct Recalling { Instant lease_over_at; };
struct Stayed {};
struct Gone { bool moved; };  // Or else deleted.

using State = std::variant<Home, Pausing, Lent, Parked, Recalling, Stayed, Gone>;
std::optional<State> react(const State& state, GuestIndex guest, const Event& event, Turn& turn);
inline bool at_end(const State& state) { return is<Stayed, Gone>(state); }
bool has_leave(const State& state);

}  // namespace source_loan

//   Awaited ─▶ Arriving ─▶ Borrowed ─▶ Resident
//      │          └───────────┴─▶ Stopping ─▶ Dropped
//      └─────────────────────────────────────────▲
namespace destination_loan {

struct Awaited {};  // It has no copy here yet.
struct Arriving { Instant lease_end; };
struct Borrowed {
  bool on_loan = false;  // If not, it stands still until the commit.
  bool has_leave = false;
  uint64_t checkpoints_taken = 0;
  uint64_t checkpoints_applied = 0;
};
struct Resident {};
struct Stopping { std::string reason; };  // It has been ended, but may still be executing.
struct Dropped {};

using State = std::variant<Awaited, Arriving, Borrowed, Resident, Stopping, Dropped>;
std::optional<State> react(const State& state, GuestIndex guest, const Event& event, Turn& turn);
inline bool at_end(const State& state) { return is<Resident, Dropped>(state); }

}  // namespace destination_loan

// clang-format on

}  // namespace caravan::protocol

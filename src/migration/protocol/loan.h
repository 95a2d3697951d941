#pragma once

// One guest's loan: who may execute it, and what its clients may see. There is one of these
// machines at either end for each guest.
//
// The guest executes on the destination only under a lease. It executes on the source again only
// when the destination has returned it, or the last lease that was granted is surely over.
//
// Until the guest has leave to commit, either end may end its loan at any time, and the migration
// goes on. The destination then says which pages the source may not have seen it write. Those are
// sent again, and the guest can be lent anew.
//
// Its clients stay with the source (hypervisor/request_queue.h), and the destination serves none of
// its own until the guest is its resident. The source sends them on when it hears of that, or has
// given leave and then heard nothing for too long.

#include "migration/protocol/reaction.h"

namespace caravan::protocol {

// clang-format off

//   Home ─▶ Pausing ─▶ Lent ─▶ Gone
//    ▲ ▲───────┘        ▼ └─▶ Ahead ─▶ Reconciling or Gone
//    └─ Reconciling ◀─ Recalling
namespace source_loan {

struct Home { uint32_t loans = 0; Instant rests_until{}; };
struct Pausing { uint32_t loan; bool on_loan; Instant stuck_at; };
struct Lent {
  uint32_t loan = 0;
  bool has_leave = false;
  uint64_t checkpoint = 0;  // The last that was applied.
  // Without a loan, or once a checkpoint could not be applied, it stands still until the commit, but
  // no longer than this.
  std::optional<Instant> standing_until;
  bool redirecting = false;  // Its leave may yet be taken, so its clients may have to follow.
};
// Its copy on the destination has died with its leave, so whatever etcd comes to say, no other can
// ever run. It runs here meanwhile, and its round is settled as if it were still lent.
struct Ahead { uint32_t loan; };
struct Recalling { uint32_t loan; Instant lease_over_at; std::optional<uint64_t> checkpoint; };
// It runs here, and the destination has yet to say what it wrote there.
struct Reconciling { uint32_t loan; Instant rests_until{}; };
struct Gone { bool moved; };  // Or else deleted.

using State = std::variant<Home, Pausing, Lent, Ahead, Recalling, Reconciling, Gone>;
std::optional<State> react(const State& state, GuestIndex guest, const Event& event, Reaction& reaction);
inline bool at_end(const State& state) { return is<Home, Reconciling, Gone>(state); }
// The loan whose checkpoints are applied just now, if any.
std::optional<uint32_t> checkpointing(const State& state);

}  // namespace source_loan

//                ┌─────────── Revoking ◀─┐
//                ▼               ▲       │
//   Awaited ─▶ Arriving ─▶ Borrowed ─▶ Returning
//      │                         └─▶ Resident
//      └─▶ Dropped ◀─ Stopping ◀─ any other state
namespace destination_loan {

struct Checkpoints { uint64_t taken = 0; uint64_t applied = 0; };

struct Awaited {};  // It has no copy here yet.
struct Arriving { uint32_t loans = 0; };
struct Borrowed {
  uint32_t loan = 0;
  bool on_loan = false;  // If not, it stands still until the commit.
  bool has_leave = false;
  Instant revoke_at;  // Unless it has leave.
  Checkpoints checkpoints;
  // In spite of its leave. The source may run it, so later leases are only for the others. It is
  // kept until etcd has spoken, since a recall may follow a take-back as well as an `abort`.
  bool recalled = false;
};
// It has been recalled gently, and waits for its last checkpoint's receipt.
struct Returning { uint32_t loan; Instant revoke_at; Checkpoints checkpoints; bool last_taken; };
struct Revoking { uint32_t loan; Instant stuck_at; };  // It is being paused, to be rolled back.
struct Resident {};
struct Stopping { uint32_t loan; };  // It has been ended or quarantined, but may still be executing.
struct Dropped {};

using State =
    std::variant<Awaited, Arriving, Borrowed, Returning, Revoking, Resident, Stopping, Dropped>;
std::optional<State> react(const State& state, GuestIndex guest, const Event& event, Reaction& reaction);
inline bool at_end(const State& state) { return is<Resident, Dropped>(state); }
// Whether giving the migration up would leave it as it is.
bool stays(const State& state);

}  // namespace destination_loan

// clang-format on

}  // namespace caravan::protocol

#pragma once

// The commit: whose the guests are. Two keys in etcd settle a round, and the first to write each
// wins.
//
// The *outcome* is `commit` or `abort`. Nobody writes `commit` before the source has given leave.
// So until then either end aborts by itself, and that is final. After that an end does only what
// etcd or its peer says, however long that takes.
//
// After a commit, the *arrivals* list the guests that the destination takes over. The destination
// writes those that have shown life. If it is slow to, the source writes an empty list. The source
// frees the guests that are listed and takes the others back. Until then the loan goes on. A list
// that the source only reads in etcd counts once the destination has answered for it.

#include "migration/protocol/turn.h"

namespace caravan::protocol {

// clang-format off

// What is carried from one round to the next.
struct Progress {
  uint32_t rounds = 0;
  uint32_t guests_moved = 0;
  Guests audited;  // Those that are in no round yet.
  // The destination's: in case it was lost with a link, and what came before it was ready.
  std::optional<Confirmed> last_confirmed;
  std::optional<Leave> next_leave;
};

//     ┌───────────────────────┬───────────┬────────────┬──────────────┐  the round has arrived
//     ▼                       │           │            │              │
//   Open ─▶ Recording ─▶ InDoubt ─▶ Aborting ─▶ Unconfirmed ─▶ TakingBack
//     ▲         ▼             │                    ▲
//     └─── Abandoning ◀───────┘      Conceding ────┘        Any state leads to Over.
namespace source_commit {

struct Open { Progress progress; };
// Doubt lasts for as long as etcd is away, so leave is given only when etcd has just answered.
struct Recording { Progress progress; Round round; Instant since; };
// One of its guests has come home before the destination took the leave.
struct Abandoning { Progress progress; Round round; };
struct InDoubt { Progress progress; Round round; };
struct Aborting { Progress progress; Round round; };  // In doubt, and proposing `abort`.
// A new agent lacks some of the round's guests, and an `abort` would end their only copies. So it
// proposes `commit`, after which each guest can go to whichever host has it.
struct Conceding { Progress progress; Round round; };
// The commit has won. From here on the round has only the guests that are still kept.
struct Unconfirmed { Progress progress; Round round; Instant take_back_at; };
struct TakingBack { Progress progress; Round round; };
struct Over { Ended end; };

using State = std::variant<
    Open, Recording, Abandoning, InDoubt, Aborting, Conceding, Unconfirmed, TakingBack, Over>;
std::optional<State> react(const State& state, const Event& event, Turn& turn);
std::optional<Request> request(const State& state);
inline bool at_end(const State& state) { return is<Over>(state); }

}  // namespace source_commit

//     ┌──────────────────────────────────┐  guests are left for a later round
//     ▼                                  │
//   Open ─▶ Proposing ─▶ Pinging ─▶ Confirming ─▶ Over, as from any other state
namespace destination_commit {

struct Open { Progress progress; };
// The copies here may be the only ones, so no trouble makes this end propose `abort`.
struct Proposing { Progress progress; Round round; };
// The commit has won. A process that was killed can look alive for seconds, so each must answer.
struct Pinging { Progress progress; Round round; Guests silent; Guests alive; Instant until; };
struct Confirming { Progress progress; Round round; Guests alive; std::optional<Instant> not_before; };
struct Over { Ended end; };

using State = std::variant<Open, Proposing, Pinging, Confirming, Over>;
std::optional<State> react(const State& state, const Event& event, Turn& turn);
std::optional<Request> request(const State& state);
inline bool at_end(const State& state) { return is<Over>(state); }

}  // namespace destination_commit

// clang-format on

}  // namespace caravan::protocol

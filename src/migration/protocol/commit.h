#pragma once

// The commit: whose the guests are. Two keys in etcd say who may run a round's guests, and the
// first to write each wins.
//
// The *outcome* is `commit` or `abort`. Nobody writes `commit` before the source has given leave.
// So until then either end aborts by itself, and that is final. After that an end does only what
// etcd or its peer says, however long that takes. An `abort` of the whole group ends the migration.
// That of a round of `--commit each` only sends its guests home, to go with a later round.
//
// So a source that only wants its whole group home *retracts* the leave, and writes no outcome. A
// retraction and a `commit` of the same attempt shut each other out, and to that attempt's copies a
// retraction is an `abort`. The guests are then lent and audited anew, for the next attempt.
//
// After a commit, the *arrivals* list the guests that the destination runs, and the source runs the
// rest. Whichever host writes the list claims every guest that it holds. The source waits a while
// before it does, and until then the loan goes on.
//
// A guest may fail while the destination's list is on its way. The destination then takes none over
// and *withdraws* the list, which it can do once, so that the source can take the group back whole.
// It withdraws only a list of the whole round, since the source may have acted on any other.
// A source that an operator tells to wait no longer first *seals* the list, which forbids that.
//
// The source also *reclaims* a guest that is on the list, if the destination has told it that its
// copy died first. It does so once the list is final, and notes it in etcd for the reports' sake.
//
// A host that is going down cannot wait for all that. It puts its copies in quarantine and says
// nothing of the outcome, so the other host goes on as if this one's agent had died.
//
// One rule says who may end a copy. Once `commit` has won, a host ends a whole copy only on the
// other host's word (word.h) that it has that guest alive. A list is not a word, and nor is
// silence.

#include "migration/protocol/reaction.h"

namespace caravan::protocol {

// clang-format off

// What is carried from one round to the next.
struct Progress {
  uint32_t rounds = 0;
  uint32_t guests_moved = 0;
  Guests audited;  // Those that are in no round yet.
  Guests kept;     // Those of this round whose copies here still wait for their fate.
  uint16_t attempt = 0;  // The source's, at the whole group's round.
};

//     ┌───────────────────────┬───────────┬────────────┬─────────────┐  the round is over
//     ▼                       │           │            │             │
//   Open ─▶ Recording ─▶ InDoubt ─▶ Deciding ─▶ Unconfirmed ─▶ Settling
//     ▲         ▼             │
//     └─── Abandoning ◀───────┘                             Any state leads to Over.
namespace source_commit {

struct Open { Progress progress; };
// Doubt lasts for as long as etcd is away, so leave is given only when etcd has just answered.
struct Recording { Progress progress; Round round; Instant since; };
// One of its guests has come home before the destination took the leave.
struct Abandoning { Progress progress; Round round; Instant since; };
struct InDoubt { Progress progress; Round round; };
// It asks etcd for the outcome. A host that holds none of the guests has no say in that, and one
// that loses a guest meanwhile asks for `abort` no more.
struct Deciding { Progress progress; Round round; std::optional<Outcome> proposal; };
// The commit has won.
struct Unconfirmed { Progress progress; Round round; std::optional<Instant> list_at; bool cancelled = false; };
// `refused` is there once the list is final: the destination's word is in etcd, or it is sealed.
struct Settling { Progress progress; Round round; Guests arrivals; std::optional<Guests> refused; bool cancelled = false; };
struct Over { Ended end; };

using State = std::variant<Open, Recording, Abandoning, InDoubt, Deciding, Unconfirmed, Settling, Over>;
Deciding decide(const Progress& progress, const Round& round, Look look);
std::optional<State> react(const State& state, const Event& event, Reaction& reaction);
std::optional<Request> request(const State& state, const Facts& facts, Look look);
inline bool at_end(const State& state) { return is<Over>(state); }

}  // namespace source_commit

//     ┌────────────────────┬───────────┬───────────┐  guests are left for a later round
//     ▼                    │           │           │
//   Open ─▶ Proposing ─▶ Listing ─▶ Checking ─▶ Withdrawing     Any state leads to Over.
//                          ▲───────────────────────┘
namespace destination_commit {

struct Open { Progress progress; };
// The copies here may be the only ones, so no trouble makes a host that has any propose `abort`.
struct Proposing { Progress progress; Round round; };
struct Listing { Progress progress; Round round; };  // The commit has won.
// A guest may have been stopped while the list was on its way, so each is called once more.
struct Checking { Progress progress; Round round; Listed listed; };
// Its request may take effect at any time, so it takes no guest over until that is answered.
struct Withdrawing { Progress progress; Round round; };
struct Over { Ended end; };

using State = std::variant<Open, Proposing, Listing, Checking, Withdrawing, Over>;
std::optional<State> react(const State& state, const Event& event, Reaction& reaction);
std::optional<Request> request(const State& state, const Facts& facts, Look look);
inline bool at_end(const State& state) { return is<Over>(state); }

}  // namespace destination_commit

// clang-format on

}  // namespace caravan::protocol

// The source's rules for the commit.

#include <algorithm>

#include "migration/protocol/commit.h"
#include "migration/protocol/rounds.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol::source_commit {

using namespace rounds;

// An `abort` would have the destination end its copies, which may be the only ones of guests that
// this host has lost. After a `commit`, each guest can go to whichever host has it.
Deciding decide(const Progress& progress, const Round& round, Look look) {
  const Guests held = runnable(round.guests, look);
  const bool leave_is_void = !std::ranges::includes(progress.kept, held);  // One has come home.
  if (held == round.guests || leave_is_void) return {progress, round, Outcome::kAbort};
  if (held.empty()) return {progress, round, std::nullopt};
  return {progress, round, Outcome::kCommit};
}

namespace {

using Next = std::optional<State>;

template <typename S>
concept GaveLeave = In<S, InDoubt, Deciding, Unconfirmed, Settling>;

Next on(const auto& state, const auto& event, Reaction&) {
  return follow_audits<State>(state, event);
}

// Up to the leave.

State between_rounds(const Progress& progress, Reaction& reaction) {
  if (const std::optional<Ended> ending = end_if_due(progress, reaction)) return Over{*ending};
  const bool each = reaction.terms.commit_each;
  if (progress.audited.size() < (each ? 1 : reaction.terms.vms.size())) return Open{progress};
  const Round round{each ? progress.rounds + 1 : 0, progress.audited, progress.attempt};
  return Recording{progress, round, reaction.now};
}

Next on(Open state, Audited audited, Reaction& reaction) {
  insert(state.progress.audited, audited.guest);
  return between_rounds(state.progress, reaction);
}

// The whole group's round has no record of its own, and can be tried again.
State abandon(Progress progress, const Round& round, Reaction& reaction) {
  progress.kept.clear();
  if (round.number == 0) return between_rounds(progress, reaction);
  progress.rounds = round.number;
  return Abandoning{progress, round, reaction.now};
}

Next on(Recording state, LoanEnded ended, Reaction& reaction) {
  std::erase(state.progress.audited, ended.guest);
  if (!contains(state.round.guests, ended.guest)) return state;
  return abandon(state.progress, state.round, reaction);
}

Next on(Abandoning state, Decided decided, Reaction& reaction) {
  if (state.round.number == 0 && !decided.retracted) return Over{abort(reaction)};
  if (decided.retracted) ++state.progress.attempt;
  return between_rounds(state.progress, reaction);
}

Next on(const In<Recording, Abandoning> auto& state, Tick, Reaction& reaction) {
  if (reaction.now - state.since > kRegistryWait) reaction.raise(RegistryAway{});
  return kStay;
}

Next on(const In<Open, Recording, Abandoning> auto&, const GiveUp&, Reaction& reaction) {
  return Over{abort(reaction)};
}

// An agent that has stood still has an old answer, and guests that are due at home.
Next on(Recording state, Recorded, Reaction& reaction) {
  if (reaction.facts.peer_lacks_registry) return kStay;
  if (reaction.now >= reaction.facts.lease_end) {
    reaction.raise(Tick{});
    return kStay;
  }
  enrol(state.round, state.progress, reaction);
  reaction.send(Leave{state.round});
  return InDoubt{state.progress, state.round};
}

// Up to the outcome.

// It may have been lost with the last link, or its answer may have.
Next on(const In<InDoubt, Deciding> auto& state, const Reconnected&, Reaction& reaction) {
  reaction.send(Leave{state.round});
  return kStay;
}

Next on(const InDoubt& state, Declined, Reaction& reaction) {
  unenrol(state.round, reaction);
  return abandon(state.progress, state.round, reaction);
}

Next on(const InDoubt& state, const GiveUp&, Reaction& reaction) {
  return decide(state.progress, state.round, reaction.look);
}

// The guests have stopped for want of a lease, and only etcd can let them run anywhere.
Next on(const InDoubt& state, Tick, Reaction& reaction) {
  if (reaction.now < reaction.facts.lease_end) return kStay;
  return decide(state.progress, state.round, reaction.look);
}

// A mortal guest can die for as long as etcd takes to answer.
bool regrets_abort(const Deciding& state, const Facts& facts, Look look) {
  return state.proposal == Outcome::kAbort && !facts.never_gave_leave &&
         decide(state.progress, state.round, look).proposal != Outcome::kAbort;
}

// Only another write can settle the one that may have left, even if no guest is held here any more.
Next on(const Deciding& state, const In<Tick, Reachable> auto&, Reaction& reaction) {
  if (!regrets_abort(state, reaction.facts, reaction.look)) return kStay;
  return Deciding{state.progress, state.round, Outcome::kCommit};
}

// The destination will never propose `commit`, so unless this end has, there is no more doubt.
// A retraction may be on its way, so that is seen through before there is another attempt.
Next on(Deciding state, Declined, Reaction& reaction) {
  if (state.proposal == Outcome::kCommit) return kStay;
  if (!outlives_abort_of(state.round, reaction) && !may_retry(state.round, reaction.facts))
    return Over{abort(reaction)};
  unenrol(state.round, reaction);
  state.progress.kept.clear();
  return Abandoning{state.progress, state.round, reaction.now};
}

Unconfirmed await_list(const Progress& progress, const Round& round, const Reaction& reaction) {
  return {progress, round, reaction.now + kConfirmationWait};
}

Next on(In<InDoubt, Deciding> auto state, const Decided& decided, Reaction& reaction) {
  if (decided.outcome == Outcome::kCommit) {
    note_commit(state.progress, reaction);
    return await_list(state.progress, state.round, reaction);
  }
  if (!outlives(decided, state.round, reaction)) return Over{abort(reaction)};
  unenrol(state.round, reaction);
  state.progress.kept.clear();
  if (decided.retracted) ++state.progress.attempt;
  return between_rounds(state.progress, reaction);
}

// A destination that has ended without this leave gives its word only once it is rid of the link.
Next on(const In<Unconfirmed, Settling> auto& state, const Abort& last_word, Reaction& reaction) {
  if (last_word.won != state.round.number) reaction.order(HangUp{});
  return kStay;
}

// The destination may have committed before etcd forgot, and a later restore may bring that back.
// So the guests run on in an epoch that outranks it.
void outrank_forgotten_commit(const Abort& last_word, const Progress& progress,
                              Reaction& reaction) {
  if (!last_word.reason.ends_with(kForgotten)) return;
  for (const GuestIndex guest : progress.kept) reaction.order(NoteEpoch{guest});
}

// It never had the leave, has seen the outcome in etcd, or has found that etcd has forgotten it.
template <In<InDoubt, Deciding> S>
Next on(const S& state, const Abort& last_word, Reaction& reaction) {
  if (last_word.won == state.round.number)
    return on(state, Decided{state.round.number, Outcome::kCommit}, reaction);
  if constexpr (std::same_as<S, Deciding>) {
    if (state.proposal != Outcome::kCommit)
      outrank_forgotten_commit(last_word, state.progress, reaction);
    if (state.proposal == Outcome::kCommit) reaction.order(HangUp{});
    return on(state, Declined{}, reaction);
  }
  outrank_forgotten_commit(last_word, state.progress, reaction);
  return Over{abort(reaction)};
}

// After the commit.

// Without a lease the guests run nowhere, so P4's second leaves no time to wait for a list. But if
// that is over already, as after an outage of etcd, the destination gets its chance to catch up. So
// it does if some guest could not come home.
bool are_due_home(const Unconfirmed& state, const Reaction& reaction) {
  const Duration stopped_for = reaction.now - reaction.facts.lease_end;
  return stopped_for >= 0s && stopped_for < 1s &&
         runnable(state.progress.kept, reaction.look) == state.round.guests;
}

// A destination that has lost one of a whole group holds its list back, so none is worth waiting
// for.
Next on(Unconfirmed state, Tick, Reaction& reaction) {
  const bool held_back = state.round.number == 0 && reaction.facts.peer_failing;
  if (!state.list_at ||
      (reaction.now < *state.list_at && !held_back && !are_due_home(state, reaction)))
    return kStay;
  state.list_at.reset();
  return state;
}

// The destination has said that it will never run these, though not in etcd.
Guests reclaimed(const Settling& state, const Facts& facts) {
  if (!state.refused) return {};
  return without(among(state.arrivals, facts.dead_there), *state.refused);
}

// Those, the guests that the list leaves here, and those that the destination has refused.
Guests home_bound(const Settling& state, const Facts& facts) {
  return with(
      without(state.round.guests, without(state.arrivals, state.refused.value_or(Guests{}))),
      reclaimed(state, facts));
}

Guests to_take_back(const Settling& state, const Facts& facts) {
  return among(state.progress.kept, home_bound(state, facts));
}

State settle(Settling state, Reaction& reaction) {
  if (!to_take_back(state, reaction.facts).empty()) return state;
  reaction.raise(Settled{state.round, without(state.round.guests, state.arrivals)});
  if (!state.progress.kept.empty()) {
    if (!state.refused) return state;
    reaction.give_up("{} has not said that it runs VM {}", reaction.terms.destination,
                     reaction.terms.name(state.progress.kept.front()));
    let_go<Unvouched>(state.round.guests, state.progress, reaction);
    if (state.cancelled) return Over{end({Conclusion::kUnconfirmed}, reaction)};
  }
  const Guests back = home_bound(state, reaction.facts);
  if (back.empty()) return between_rounds(state.progress, reaction);
  const std::string reason =
      fmt::format("{}{} did not confirm that it runs {} of the VMs, so {} took them back",
                  reaction.facts.trouble ? reaction.facts.trouble->reason + "; " : "",
                  reaction.terms.destination, back.size(), reaction.terms.source);
  return Over{end({Conclusion::kAborted, reason}, reaction)};
}

// This is the only place where the source frees the copy of a guest that still exists.
void hear(const Word& word, Progress& progress, Reaction& reaction) {
  let_go<Moved>(word.alive, progress, reaction);
}

// A word for the whole round, which is how nearly every round ends, leaves nothing to ask of etcd.
Next on(const In<InDoubt, Deciding, Unconfirmed> auto& state, const Word& word,
        Reaction& reaction) {
  Unconfirmed next{state.progress, state.round};
  hear(word, next.progress, reaction);
  if (next.progress.kept.empty()) return between_rounds(next.progress, reaction);
  note_commit(next.progress, reaction);
  return next;
}

Next on(Settling state, const Word& word, Reaction& reaction) {
  hear(word, state.progress, reaction);
  return settle(state, reaction);
}

template <GaveLeave S>
Next on(const S& state, const Listed& listed, Reaction& reaction) {
  Settling next{state.progress, state.round, listed.arrivals};
  if constexpr (requires { state.refused; }) next.refused = state.refused;
  if constexpr (requires { state.cancelled; }) next.cancelled = state.cancelled;
  if (listed.sealed && !next.refused) next.refused.emplace();
  // What becomes of the others goes by the word in etcd alone, from which every report is made.
  if (listed.peers_word) {
    hear(*listed.peers_word, next.progress, reaction);
    next.refused = listed.peers_word->refused;
  }
  const Guests gone =
      among(next.progress.kept, without(listed.gone, home_bound(next, reaction.facts)));
  if (listed.peers_word) {
    let_go<Moved>(gone, next.progress, reaction);
  } else if (!gone.empty()) {  // Nothing says that the destination ever ran them.
    reaction.give_up("VM {} was deleted before {} had said that it runs it",
                     reaction.terms.name(gone.front()), reaction.terms.destination);
    for (const GuestIndex guest : gone) reaction.raise(Deleted{guest});
    next.progress.kept = without(next.progress.kept, gone);
  }
  return settle(next, reaction);
}

Next on(const Settling& state, const Withdrawn&, Reaction& reaction) {
  Unconfirmed next = await_list(state.progress, state.round, reaction);
  next.cancelled = state.cancelled;
  return next;
}

// With no copy left to take back it writes no list, and the destination may be gone for good.
Next on(const Unconfirmed& state, const Withdrawn& withdrawn, Reaction& reaction) {
  if (!state.progress.kept.empty()) return kStay;
  return on(state, Listed{withdrawn.round, state.round.guests, withdrawn.gone}, reaction);
}

Next on(const Deciding& state, const Withdrawn& withdrawn, Reaction& reaction) {
  return on(state, Decided{withdrawn.round, Outcome::kCommit}, reaction);
}

Next on(Settling state, const TakenBack& back, Reaction& reaction) {
  state.progress.kept = without(state.progress.kept, back.guests);
  for (const GuestIndex guest : back.guests) {
    if (back.epochs.contains(guest)) {
      reaction.order(NoteEpoch{guest, back.epochs.at(guest)});
      reaction.raise(Unenrolled{guest});
    } else {
      reaction.raise(Deleted{guest});
    }
  }
  return settle(state, reaction);
}

// The operator takes a destination that is out of reach to have said all that it will.
template <In<Unconfirmed, Settling> S>
Next on(const S& state, const Cancelled&, Reaction& reaction) {
  if (reaction.facts.peer_present()) return kStay;
  S next = state;
  next.cancelled = true;
  return next;
}

Next on(const GaveLeave auto& state, Forgotten, Reaction& reaction) {
  return Over{leave_unsettled(state.round, state.progress, kForgotten, reaction)};
}

Next on(const GaveLeave auto& state, const GoingDown& down, Reaction& reaction) {
  return Over{leave_unsettled(state.round, state.progress, down.reason, reaction)};
}

Next on(const In<Open, Recording, Abandoning> auto&, Forgotten, Reaction& reaction) {
  reaction.raise(GiveUp{kForgotten});
  return kStay;
}

}  // namespace

Next react(const State& state, const Event& event, Reaction& reaction) {
  return std::visit(
      [&](const auto& s, const auto& e) { return is_stale(s, e) ? kStay : on(s, e, reaction); },
      state, event);
}

std::optional<Request> request(const State& state, const Facts& facts, Look look) {
  if (const auto* s = std::get_if<Recording>(&state)) return Record{s->round};
  if (const auto* s = std::get_if<Abandoning>(&state)) {
    if (s->round.number > 0) return Abandon{s->round};
    return Decide{s->round, Outcome::kAbort, /*retry=*/true};
  }
  if (const auto* s = std::get_if<Deciding>(&state)) {
    if (!s->proposal || regrets_abort(*s, facts, look)) return Read{s->round};
    return Decide{s->round, *s->proposal,
                  s->proposal == Outcome::kAbort && may_retry(s->round, facts)};
  }
  if (const auto* s = std::get_if<Unconfirmed>(&state)) {
    if (s->list_at || s->progress.kept.empty()) return Read{s->round};
    return List{s->round, without(s->round.guests, runnable(s->progress.kept, look))};
  }
  if (const auto* s = std::get_if<Settling>(&state)) {
    if (const Guests back = to_take_back(*s, facts); !back.empty())
      return TakeBack{s->round, back, among(back, reclaimed(*s, facts))};
    if (s->cancelled) return Seal{s->round};
    return Read{s->round};
  }
  return std::nullopt;
}

}  // namespace caravan::protocol::source_commit

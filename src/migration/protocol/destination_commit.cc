// The destination's rules for the commit.

#include <algorithm>

#include "migration/protocol/commit.h"
#include "migration/protocol/rounds.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol::destination_commit {

using namespace rounds;

namespace {

using Next = std::optional<State>;

template <typename S>
concept HasLeave = In<S, Proposing, Listing, Checking, Withdrawing>;

Next on(const auto& state, const auto& event, Reaction&) {
  return follow_audits<State>(state, event);
}

Next on(const Open&, const GiveUp&, Reaction& reaction) { return Over{abort(reaction)}; }

// The source has committed for the sake of a guest that it had lost, by a leave that was never
// taken here. It waits for a word, which this host gives from the record once the migration is
// over.
Next on(const Open& state, const Word& word, Reaction& reaction) {
  if (word.round == 0 || word.round > state.progress.rounds)
    reaction.give_up("{} has settled a commit that {} had no leave for", reaction.terms.source,
                     reaction.terms.destination);
  return kStay;
}

// A leave may have crossed a Returned, or be said again on a new link.
template <In<Open, Proposing, Listing, Checking, Withdrawing> S>
Next on(const S& state, const Leave& leave, Reaction& reaction) {
  const auto& [number, guests, attempt] = leave.round;
  if (number == state.progress.rounds && (number > 0 || HasLeave<S>)) return kStay;
  const bool in_turn =
      number == 0 ? guests.size() == reaction.terms.vms.size() : number > state.progress.rounds;
  if (HasLeave<S> || !in_turn || guests.empty() ||
      !std::ranges::includes(state.progress.audited, guests)) {
    reaction.send(Declined{number, attempt});
    return kStay;
  }
  Proposing next{state.progress, leave.round};
  enrol(next.round, next.progress, reaction);
  return next;
}

Failing failing(const Progress& progress, const Reaction& reaction) {
  return {reaction.facts.trouble->reason, held_as(Holding::kNothing, progress.kept, reaction.look)};
}

// The source may reach etcd sooner, and has guests to take home meanwhile.
Next on(const HasLeave auto& state, const In<GiveUp, Reconnected> auto&, Reaction& reaction) {
  if (reaction.facts.trouble) reaction.send(failing(state.progress, reaction));
  return kStay;
}

// A copy that is only stopped might yet be taken over, so the source cannot run its own until etcd
// has spoken. If that takes too long, the source's fresh word lets it be ended. It has then died,
// as any may at any moment. The rest of a whole group ends with it, since a source that falls
// silent could not take that back.
Next on(const HasLeave auto& state, const Held& held, Reaction& reaction) {
  const Guests spares = runnable(among(state.progress.kept, held.guests), reaction.look);
  if (reaction.now > held.until || held.silent_for <= kRegistryWait ||
      !contains(spares, held.silent))
    return kStay;
  reaction.order(Kill{held.silent});
  if (state.round.number == 0) {
    for (const GuestIndex guest : without(spares, {held.silent})) reaction.order(Kill{guest});
  }
  reaction.raise(Overdue{held.silent});
  return kStay;
}

void call(const Guests& guests, Reaction& reaction) {
  for (const GuestIndex guest : guests) reaction.order(Call{guest});
  reaction.raise(Called{guests});
}

Next on(Proposing state, Decided decided, Reaction& reaction) {
  if (decided.outcome == Outcome::kAbort) {
    if (!outlives(decided, state.round, reaction)) return Over{abort(reaction)};
    unenrol(state.round, reaction);
    state.progress.kept.clear();
    return Open{state.progress};
  }
  note_commit(state.progress, reaction);
  call(state.progress.kept, reaction);
  // A process can take seconds to exit, and the source should not wait for that.
  const Guests& kept = state.progress.kept;
  for (const GuestIndex guest : without(kept, runnable(kept, reaction.look)))
    reaction.raise(Died{guest});
  return Listing{state.progress, state.round};
}

Next on(const Proposing& state, const Abort& last_word, Reaction& reaction) {
  const bool won = last_word.won == state.round.number;
  return on(state, Decided{state.round.number, won ? Outcome::kCommit : Outcome::kAbort}, reaction);
}

Ended end_taken_back(GuestIndex guest, Reaction& reaction) {
  if (reaction.facts.trouble) return abort(reaction);
  return end(
      {Conclusion::kAborted, fmt::format("{} did not confirm in time that it runs VM {}",
                                         reaction.terms.destination, reaction.terms.name(guest))},
      reaction);
}

// The end of the migration ends every copy that is still borrowed, so these two rules must leave
// none but those that the source has alive.

template <HasLeave S>
Next on(const S& state, const Word& word, Reaction& reaction) {
  if (word.alive == state.round.guests) return Over{end_taken_back(word.alive.front(), reaction)};
  for (const GuestIndex guest : among(state.progress.kept, word.alive))
    reaction.raise(Deleted{guest});
  return kStay;
}

State take_over(Listing state, const Listed& listed, Reaction& reaction) {
  Progress& progress = state.progress;
  const Guests spares = without(without(progress.kept, listed.arrivals), listed.gone);
  const Guests vouched = listed.peers_word ? listed.peers_word->alive : Guests{};
  for (const GuestIndex guest : runnable(without(spares, vouched), reaction.look))
    reaction.raise(Unvouched{guest});

  let_go<Deleted>(among(listed.gone, listed.arrivals), progress, reaction);
  const Guests arriving = among(progress.kept, listed.arrivals);
  const Guests refused = without(arriving, runnable(arriving, reaction.look));
  let_go<Moved>(without(arriving, refused), progress, reaction);
  reaction.raise(Settled{state.round, without(listed.arrivals, refused), refused});

  if (!progress.kept.empty()) return Over{end_taken_back(progress.kept.front(), reaction)};
  if (const std::optional<Ended> ending = end_if_due(progress, reaction)) return Over{*ending};
  return Open{progress};
}

// Only a list of the whole round can be withdrawn, and only for a source that is there.
Next on(const Listing& state, const Listed& listed, Reaction& reaction) {
  if (listed.arrivals != state.round.guests || !reaction.facts.peer_present())
    return take_over(state, listed, reaction);
  call(state.progress.kept, reaction);
  return Checking{state.progress, state.round, listed};
}

// Until all have answered or one has failed, or the source could no longer take them back. It would
// have held this list back, had it known then what it knows now.
Next on(const Checking& state, const In<Called, Answered, Silent, Died, LinkLost, Tick> auto&,
        Reaction& reaction) {
  const Listing listing{state.progress, state.round};
  if (!reaction.facts.peer_present()) return take_over(listing, state.listed, reaction);
  const Guests unanswered = among(state.progress.kept, reaction.facts.signs.unanswered);
  const Guests unheard = among(unanswered, reaction.facts.signs.silent);
  if (!unanswered.empty() && unheard.empty() && runnable(unanswered, reaction.look) == unanswered)
    return kStay;

  const Guests guests = without(state.progress.kept, state.listed.gone);
  const Guests dead = held_as(Holding::kNothing, guests, reaction.look);
  const Guests silent = among(guests, unheard);
  if (silent.empty() && (dead.empty() || state.round.number > 0))
    return take_over(listing, state.listed, reaction);
  for (const GuestIndex guest : dead) reaction.raise(Died{guest});
  for (const GuestIndex guest : silent) reaction.raise(Overdue{guest});
  return Withdrawing{state.progress, state.round};
}

Next on(const Withdrawing& state, const Withdrawn&, Reaction&) {
  return Listing{state.progress, state.round};
}

// This list is the source's, or the second.
Next on(const Withdrawing& state, const Listed& listed, Reaction& reaction) {
  return take_over({state.progress, state.round}, listed, reaction);
}

// It takes none over, so a source that hears its last word may run them. Or the source may be dead.
Next on(const HasLeave auto& state, Forgotten, Reaction& reaction) {
  for (const GuestIndex guest : runnable(state.progress.kept, reaction.look))
    reaction.raise(Unvouched{guest});
  return Over{end({Conclusion::kAborted, kForgotten}, reaction)};
}

// Its `commit` or its list may be in etcd, or on the way there.
Next on(const HasLeave auto& state, const GoingDown& down, Reaction& reaction) {
  return Over{leave_unsettled(state.round, state.progress, down.reason, reaction)};
}

Next on(const Open&, Forgotten, Reaction& reaction) {
  reaction.raise(GiveUp{kForgotten});
  return kStay;
}

}  // namespace

Next react(const State& state, const Event& event, Reaction& reaction) {
  if (is<Open>(state) && is<Word>(event))
    return on(std::get<Open>(state), std::get<Word>(event), reaction);
  return std::visit(
      [&](const auto& s, const auto& e) { return is_stale(s, e) ? kStay : on(s, e, reaction); },
      state, event);
}

std::optional<Request> request(const State& state, const Facts& facts, Look look) {
  if (const auto* s = std::get_if<Proposing>(&state))
    return Decide{s->round, s->progress.kept.empty() ? Outcome::kAbort : Outcome::kCommit,
                  may_retry(s->round, facts)};
  if (const auto* s = std::get_if<Listing>(&state)) {
    // The list is held back for a whole group that has lost a guest, or for a guest that has shown
    // no life since its commit won, so that the source takes them back. That is not done for a
    // source that may be dead, since the copies here may then be the only ones.
    const Guests held = runnable(s->progress.kept, look);
    if (!facts.in_touch()) return List{s->round, held};
    if (s->round.number == 0 && held != s->round.guests) return Read{s->round};
    if (among(held, facts.signs.unanswered).empty()) return List{s->round, held};
    if (facts.trouble) return Read{s->round};
  }
  if (const auto* s = std::get_if<Withdrawing>(&state)) return Withdraw{s->round};
  return std::nullopt;
}

}  // namespace caravan::protocol::destination_commit

#include "migration/protocol/commit.h"

#include <algorithm>
#include <utility>

#include "migration/protocol/timing.h"

namespace caravan::protocol {
namespace {

bool contains(const Guests& guests, GuestIndex guest) {
  return std::ranges::find(guests, guest) != guests.end();
}

void insert(Guests& guests, GuestIndex guest) {
  guests.insert(std::ranges::upper_bound(guests, guest), guest);
}

Ended end(Ended ending, const Progress& progress, Turn& turn) {
  if (ending.verdict != Verdict::kCommitted) turn.send(Abort{ending.reason, progress.guests_moved});
  turn.raise(ending);
  return ending;
}

Ended abort(const Progress& progress, Turn& turn) {
  if (const auto& trouble = turn.facts.trouble)
    return end({trouble->verdict, trouble->reason}, progress, turn);
  const auto* const suspended = std::get_if<link::Suspended>(&turn.facts.link);
  const std::string cause = suspended != nullptr ? suspended->cause.reason : "the lease ran out";
  return end({Verdict::kAborted, cause + ", just as the VMs were to commit"}, progress, turn);
}

// Between two rounds: whether that was the last.
std::optional<Ended> end_if_due(const Progress& progress, Turn& turn) {
  if (progress.guests_moved == turn.terms.vms.size())
    return end({Verdict::kCommitted}, progress, turn);
  if (turn.facts.trouble) return abort(progress, turn);
  return std::nullopt;
}

void enrol(const Round& round, Progress& progress, Turn& turn) {
  progress.rounds = round.number;
  std::erase_if(progress.audited, [&](GuestIndex guest) { return contains(round.guests, guest); });
  for (const GuestIndex guest : round.guests) {
    turn.order(NoteRound{guest, round.number});
    turn.raise(Enrolled{guest});
  }
}

// Takes the guests that etcd lists as arrived out of the round.
void settle(const Arrived& arrived, Round& round, Progress& progress, Turn& turn) {
  std::erase_if(round.guests, [&](GuestIndex guest) {
    if (!contains(arrived.guests, guest)) return false;
    ++progress.guests_moved;
    turn.raise(contains(arrived.deleted, guest) ? Event(Deleted{guest}) : Event(Moved{guest}));
    return true;
  });
}

std::optional<uint32_t> number_of(const auto& state) {
  if constexpr (requires { state.round; }) return state.round.number;
  return std::nullopt;
}

// An answer may come after its round has been settled in some other way.
bool is_stale(const auto& state, const auto& event) {
  if constexpr (requires { uint32_t{event.round}; }) return number_of(state) != event.round;
  return false;
}

void note_commit(const Round& round, Turn& turn) {
  for (const GuestIndex guest : round.guests) turn.order(NoteCommit{guest});
}

}  // namespace

namespace source_commit {
namespace {

using Next = std::optional<State>;

template <typename S>
concept GaveLeave = In<S, InDoubt, Aborting, Unconfirmed, TakingBack>;

Next on(const auto&, const auto&, Turn&) { return kStay; }

State between_rounds(const Progress& progress, Turn& turn) {
  if (const std::optional<Ended> ending = end_if_due(progress, turn)) return Over{*ending};
  const bool each = turn.terms.commit_each;
  if (progress.audited.size() < (each ? 1 : turn.terms.vms.size())) return Open{progress};
  return Recording{progress, {each ? progress.rounds + 1 : 0, progress.audited}, turn.now};
}

Next on(Open state, Audited audited, Turn& turn) {
  insert(state.progress.audited, audited.guest);
  return between_rounds(state.progress, turn);
}

template <In<Recording, Abandoning, InDoubt, Aborting, Unconfirmed, TakingBack> S>
Next on(const S& state, const Audited& audited, Turn&) {
  S next = state;
  insert(next.progress.audited, audited.guest);
  return next;
}

template <In<Open, Abandoning, InDoubt, Aborting, Unconfirmed, TakingBack> S>
Next on(const S& state, const LoanEnded& ended, Turn&) {
  S next = state;
  std::erase(next.progress.audited, ended.guest);
  return next;
}

// The whole group's round has no record of its own, and can be tried again.
State abandon(Progress progress, const Round& round, Turn& turn) {
  if (round.number == 0) return between_rounds(progress, turn);
  progress.rounds = round.number;
  return Abandoning{progress, round};
}

Next on(Recording state, LoanEnded ended, Turn& turn) {
  std::erase(state.progress.audited, ended.guest);
  if (!contains(state.round.guests, ended.guest)) return state;
  return abandon(state.progress, state.round, turn);
}

Next on(const Abandoning& state, Decided, Turn& turn) {
  return between_rounds(state.progress, turn);
}

Next on(const Recording& state, Tick, Turn& turn) {
  if (turn.now - state.since > kRegistryWait) turn.raise(RegistryAway{});
  return kStay;
}

Next on(Recording state, Recorded, Turn& turn) {
  enrol(state.round, state.progress, turn);
  turn.send(Leave{state.round});
  return InDoubt{state.progress, state.round};
}

// It may have been lost with the last link, or its answer may have.
Next on(const GaveLeave auto& state, const Reconnected&, Turn& turn) {
  turn.send(Leave{state.round});
  return kStay;
}

Next on(const InDoubt& state, Declined, Turn& turn) {
  for (const GuestIndex guest : state.round.guests) turn.raise(Unenrolled{guest});
  return abandon(state.progress, state.round, turn);
}

// Aborting.

Next on(const In<Open, Recording, Abandoning> auto& state, const GiveUp&, Turn& turn) {
  return Over{abort(state.progress, turn)};
}

Next on(const InDoubt& state, const GiveUp&, Turn&) {
  return Aborting{state.progress, state.round};
}

// The guests have stopped for want of a lease, and only etcd can let them run anywhere.
Next on(const InDoubt& state, Tick, Turn& turn) {
  if (turn.now < turn.facts.lease_end) return kStay;
  return Aborting{state.progress, state.round};
}

// An `abort` may be on its way to etcd, so it is too late to go on.
Next on(const Aborting& state, Declined, Turn& turn) { return Over{abort(state.progress, turn)}; }

// The destination never had the leave, or has seen `abort` in etcd.
Next on(const In<InDoubt, Aborting> auto& state, const Abort&, Turn& turn) {
  return Over{abort(state.progress, turn)};
}

Next on(const In<Aborting, Conceding> auto& state, const Decided& decided, Turn& turn) {
  // A new agent may have found none of the round's copies, and then has no say in their fate.
  if (decided.outcome == Outcome::kAbort || state.round.guests.empty())
    return Over{abort(state.progress, turn)};
  note_commit(state.round, turn);
  return Unconfirmed{state.progress, state.round, turn.now + kConfirmationWait};
}

// Committing. The destination's word may be lost with the link, but it is in etcd too.

Next on(const GaveLeave auto& state, const Arrived& arrived, Turn& turn) {
  TakingBack rest{state.progress, state.round};
  settle(arrived, rest.round, rest.progress, turn);
  if (rest.round.guests.empty()) return between_rounds(rest.progress, turn);
  note_commit(rest.round, turn);
  return rest;
}

Next on(const GaveLeave auto& state, const Confirmed& confirmed, Turn& turn) {
  return on(state, Arrived{confirmed.round, confirmed.guests}, turn);
}

Next on(const Unconfirmed& state, Tick, Turn& turn) {
  if (turn.now < state.take_back_at) return kStay;
  return TakingBack{state.progress, state.round};
}

Next on(TakingBack state, const TakenBack& back, Turn& turn) {
  for (const GuestIndex guest : back.at_risk) turn.order(Quarantine{guest});
  settle({back.round, back.arrived}, state.round, state.progress, turn);
  if (state.round.guests.empty()) return between_rounds(state.progress, turn);
  for (const GuestIndex guest : state.round.guests) {
    if (back.epochs.contains(guest)) {
      turn.order(NoteEpoch{guest, back.epochs.at(guest)});
    } else {
      turn.raise(Deleted{guest});
    }
  }
  const std::string reason =
      fmt::format("{}{} did not confirm that it runs {} of the VMs, so {} took them back",
                  turn.facts.trouble ? turn.facts.trouble->reason + "; " : "",
                  turn.terms.destination, state.round.guests.size(), turn.terms.source);
  return Over{end({Verdict::kAborted, reason}, state.progress, turn)};
}

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit(
      [&](const auto& s, const auto& e) { return is_stale(s, e) ? kStay : on(s, e, turn); }, state,
      event);
}

std::optional<Request> request(const State& state) {
  if (const auto* s = std::get_if<Recording>(&state)) return Record{s->round};
  if (const auto* s = std::get_if<Abandoning>(&state)) return Abandon{s->round};
  if (const auto* s = std::get_if<Aborting>(&state)) return Decide{s->round, Outcome::kAbort};
  if (const auto* s = std::get_if<Conceding>(&state)) return Decide{s->round, Outcome::kCommit};
  if (const auto* s = std::get_if<Unconfirmed>(&state)) return ReadArrivals{s->round};
  if (const auto* s = std::get_if<TakingBack>(&state)) return TakeBack{s->round};
  return std::nullopt;
}

}  // namespace source_commit

namespace destination_commit {
namespace {

using Next = std::optional<State>;

template <typename S>
concept HasLeave = In<S, Proposing, Pinging, Confirming>;

Next on(const auto&, const auto&, Turn&) { return kStay; }

template <In<Open, Proposing, Pinging, Confirming> S>
Next on(const S& state, const Audited& audited, Turn&) {
  S next = state;
  insert(next.progress.audited, audited.guest);
  return next;
}

template <In<Open, Proposing, Pinging, Confirming> S>
Next on(const S& state, const LoanEnded& ended, Turn&) {
  S next = state;
  std::erase(next.progress.audited, ended.guest);
  return next;
}

// At once, since a last word that came first would be taken to mean that the round had not won.
Next on(const Open& state, Reconnected, Turn& turn) {
  if (state.progress.last_confirmed) turn.send(*state.progress.last_confirmed);
  return kStay;
}

// A leave may have crossed a Returned, or be said again on a new link.
Next on(Open state, const Leave& leave, Turn& turn) {
  const auto& [number, guests] = leave.round;
  const std::optional<Confirmed>& last = state.progress.last_confirmed;
  if (last && last->round == number) return kStay;
  const bool in_turn =
      number == 0 ? guests.size() == turn.terms.vms.size() : number > state.progress.rounds;
  if (!in_turn || guests.empty() || !std::ranges::includes(state.progress.audited, guests)) {
    turn.send(Declined{number});
    return kStay;
  }
  enrol(leave.round, state.progress, turn);
  return Proposing{state.progress, leave.round};
}

// The source may have read the end of this round in etcd, and gone on to the next.
template <HasLeave S>
Next on(const S& state, const Leave& leave, Turn&) {
  S next = state;
  if (leave.round.number != state.round.number) next.progress.next_leave = leave;
  return next;
}

// The source may reach etcd sooner, and has guests to take home meanwhile.
Next on(const HasLeave auto&, const In<GiveUp, Reconnected> auto&, Turn& turn) {
  if (turn.facts.trouble) turn.send(Failing{turn.facts.trouble->reason});
  return kStay;
}

Next on(const Proposing& state, Decided decided, Turn& turn) {
  if (decided.outcome == Outcome::kAbort) return Over{abort(state.progress, turn)};
  note_commit(state.round, turn);
  for (const GuestIndex guest : state.round.guests) turn.order(Ping{guest});
  return Pinging{state.progress, state.round, state.round.guests, {}, turn.now + kStuckLimit};
}

// A group that lacks a guest should go back whole, but only a source that lives can take it.
bool should_go_back(const Round& round, const Guests& alive, const Turn& turn) {
  return round.number == 0 && alive != round.guests && turn.facts.peer_present();
}

// That is left to the source, which has heard of the trouble. If the link fails first, it may be
// dead, and the guests that are here stay.
State confirm_if_answered(const Pinging& state, const Turn& turn) {
  if (!state.silent.empty() || should_go_back(state.round, state.alive, turn)) return state;
  return Confirming{state.progress, state.round, state.alive};
}

Next on(Pinging state, Answered answered, Turn& turn) {
  if (std::erase(state.silent, answered.guest) > 0) insert(state.alive, answered.guest);
  return confirm_if_answered(state, turn);
}

Next on(Pinging state, Died died, Turn& turn) {
  std::erase(state.silent, died.guest);
  std::erase(state.alive, died.guest);
  return confirm_if_answered(state, turn);
}

// One that neither answers nor exits is taken for dead in the end.
Next on(Pinging state, Tick, Turn& turn) {
  if (!state.silent.empty() && turn.now > state.until) {
    turn.give_up("VM {} does not answer on {}", turn.terms.name(state.silent.front()),
                 turn.terms.destination);
    state.silent.clear();
  }
  return confirm_if_answered(state, turn);
}

// A list may have been written already, and only writing another will tell. That one may be empty
// only once the link has outlived the death by so much that the source must have too.
Next on(Confirming state, Died died, Turn& turn) {
  std::erase(state.alive, died.guest);
  if (should_go_back(state.round, state.alive, turn)) state.not_before = turn.now + kSilenceLimit;
  return state;
}

Next on(Confirming state, Tick, Turn& turn) {
  const bool linked = turn.facts.peer_present();
  if (!state.not_before || (linked && turn.now <= *state.not_before)) return kStay;
  return Confirming{state.progress, state.round, linked ? Guests{} : state.alive};
}

Next on(Confirming state, const Arrived& arrived, Turn& turn) {
  state.progress.last_confirmed = {arrived.round, arrived.guests};
  turn.send(*state.progress.last_confirmed);
  settle(arrived, state.round, state.progress, turn);
  if (!state.round.guests.empty() && !turn.facts.trouble) {
    turn.give_up("{} did not confirm in time that it runs VM {}", turn.terms.destination,
                 turn.terms.name(state.round.guests.front()));
  }
  if (const std::optional<Ended> ending = end_if_due(state.progress, turn)) return Over{*ending};
  if (const auto leave = std::exchange(state.progress.next_leave, {})) turn.raise(*leave);
  return Open{state.progress};
}

Next on(const Open& state, const GiveUp&, Turn& turn) { return Over{abort(state.progress, turn)}; }

// The source says its last word only when it knows how the round has ended.
template <HasLeave S>
Next on(const S& state, const Abort& last_word, Turn& turn) {
  if (last_word.guests_moved <= state.progress.guests_moved)
    return Over{abort(state.progress, turn)};
  return on(state, Decided{state.round.number, Outcome::kCommit}, turn);
}

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit(
      [&](const auto& s, const auto& e) { return is_stale(s, e) ? kStay : on(s, e, turn); }, state,
      event);
}

std::optional<Request> request(const State& state) {
  if (const auto* s = std::get_if<Proposing>(&state)) return Decide{s->round, Outcome::kCommit};
  if (const auto* s = std::get_if<Confirming>(&state); s != nullptr && !s->not_before)
    return Confirm{s->round, s->alive};
  return std::nullopt;
}

}  // namespace destination_commit
}  // namespace caravan::protocol

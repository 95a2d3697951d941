#include "migration/protocol/commit.h"

#include <algorithm>
#include <limits>

#include "migration/protocol/timing.h"

namespace caravan::protocol {
namespace {

constexpr const char* kForgotten = "etcd has forgotten the migration";

void insert(Guests& guests, GuestIndex guest) {
  guests.insert(std::ranges::upper_bound(guests, guest), guest);
}

Ended end(Ended ending, Turn& turn) {
  turn.raise(ending);
  return ending;
}

Ended abort(Turn& turn) {
  if (const auto& trouble = turn.facts.trouble)
    return end({trouble->verdict, trouble->reason}, turn);
  const auto* const suspended = std::get_if<link::Suspended>(&turn.facts.link);
  const std::string cause = suspended != nullptr ? suspended->cause.reason : "the lease ran out";
  return end({Verdict::kAborted, cause + ", just as the VMs were to commit"}, turn);
}

// Between two rounds: whether that was the last.
std::optional<Ended> end_if_due(const Progress& progress, Turn& turn) {
  if (progress.guests_moved == turn.terms.vms.size()) return end({Verdict::kCommitted}, turn);
  if (turn.facts.trouble) return abort(turn);
  return std::nullopt;
}

void enrol(const Round& round, Progress& progress, Turn& turn) {
  progress.rounds = round.number;
  progress.audited = without(progress.audited, round.guests);
  progress.kept = round.guests;
  for (const GuestIndex guest : round.guests) {
    turn.order(NoteRound{guest, round.number, round.attempt});
    turn.raise(Enrolled{guest});
  }
}

void unenrol(const Round& round, Turn& turn) {
  for (const GuestIndex guest : round.guests) turn.raise(Unenrolled{guest});
}

// A round with a record of its own can be aborted alone, and its guests can join a later one.
bool outlives_abort_of(const Round& round, const Turn& turn) {
  return round.number > 0 && !turn.facts.trouble;
}

// The whole group's can be tried again only if it is not aborted, but has its leave retracted.
bool may_retry(const Round& round, const Facts& facts) {
  return round.number == 0 && !facts.trouble &&
         round.attempt < std::numeric_limits<decltype(round.attempt)>::max();
}

bool outlives(const Decided& aborted, const Round& round, const Turn& turn) {
  return aborted.retracted ? !turn.facts.trouble : outlives_abort_of(round, turn);
}

void note_commit(const Progress& progress, Turn& turn) {
  for (const GuestIndex guest : progress.kept) turn.order(NoteCommit{guest});
}

// Counts as moved those of `guests` that are still kept, and tells their loans this news.
template <typename News>
void let_go(const Guests& guests, Progress& progress, Turn& turn) {
  for (const GuestIndex guest : among(progress.kept, guests)) {
    ++progress.guests_moved;
    turn.raise(News{guest});
  }
  progress.kept = without(progress.kept, guests);
}

// What both ends do in every state but the last.
template <typename State>
std::optional<State> follow_audits(const auto& state, const auto& event) {
  using E = std::decay_t<decltype(event)>;
  if constexpr (requires { state.progress; } && In<E, Audited, LoanEnded>) {
    auto next = state;
    std::erase(next.progress.audited, event.guest);
    if (std::same_as<E, Audited>) insert(next.progress.audited, event.guest);
    return next;
  }
  return kStay;
}

std::optional<uint32_t> number_of(const auto& state) {
  if constexpr (requires { state.round; }) return state.round.number;
  return std::nullopt;
}

// An answer may come after its round has been settled in some other way.
bool is_stale(const auto& state, const auto& event) {
  if constexpr (requires { state.round.attempt != event.attempt; }) {
    if (state.round.attempt != event.attempt) return true;
  }
  if constexpr (requires { uint32_t{event.round}; }) return number_of(state) != event.round;
  return false;
}

}  // namespace

namespace source_commit {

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

Next on(const auto& state, const auto& event, Turn&) { return follow_audits<State>(state, event); }

// Up to the leave.

State between_rounds(const Progress& progress, Turn& turn) {
  if (const std::optional<Ended> ending = end_if_due(progress, turn)) return Over{*ending};
  const bool each = turn.terms.commit_each;
  if (progress.audited.size() < (each ? 1 : turn.terms.vms.size())) return Open{progress};
  const Round round{each ? progress.rounds + 1 : 0, progress.audited, progress.attempt};
  return Recording{progress, round, turn.now};
}

Next on(Open state, Audited audited, Turn& turn) {
  insert(state.progress.audited, audited.guest);
  return between_rounds(state.progress, turn);
}

// The whole group's round has no record of its own, and can be tried again.
State abandon(Progress progress, const Round& round, Turn& turn) {
  progress.kept.clear();
  if (round.number == 0) return between_rounds(progress, turn);
  progress.rounds = round.number;
  return Abandoning{progress, round, turn.now};
}

Next on(Recording state, LoanEnded ended, Turn& turn) {
  std::erase(state.progress.audited, ended.guest);
  if (!contains(state.round.guests, ended.guest)) return state;
  return abandon(state.progress, state.round, turn);
}

Next on(Abandoning state, Decided decided, Turn& turn) {
  if (state.round.number == 0 && !decided.retracted) return Over{abort(turn)};
  if (decided.retracted) ++state.progress.attempt;
  return between_rounds(state.progress, turn);
}

Next on(const In<Recording, Abandoning> auto& state, Tick, Turn& turn) {
  if (turn.now - state.since > kRegistryWait) turn.raise(RegistryAway{});
  return kStay;
}

Next on(const In<Open, Recording, Abandoning> auto&, const GiveUp&, Turn& turn) {
  return Over{abort(turn)};
}

// An agent that has stood still has an old answer, and guests that are due at home.
Next on(Recording state, Recorded, Turn& turn) {
  if (turn.facts.peer_lacks_registry) return kStay;
  if (turn.now >= turn.facts.lease_end) {
    turn.raise(Tick{});
    return kStay;
  }
  enrol(state.round, state.progress, turn);
  turn.send(Leave{state.round});
  return InDoubt{state.progress, state.round};
}

// Up to the outcome.

// It may have been lost with the last link, or its answer may have.
Next on(const In<InDoubt, Deciding> auto& state, const Reconnected&, Turn& turn) {
  turn.send(Leave{state.round});
  return kStay;
}

Next on(const InDoubt& state, Declined, Turn& turn) {
  unenrol(state.round, turn);
  return abandon(state.progress, state.round, turn);
}

Next on(const InDoubt& state, const GiveUp&, Turn& turn) {
  return decide(state.progress, state.round, turn.look);
}

// The guests have stopped for want of a lease, and only etcd can let them run anywhere.
Next on(const InDoubt& state, Tick, Turn& turn) {
  if (turn.now < turn.facts.lease_end) return kStay;
  return decide(state.progress, state.round, turn.look);
}

// The destination will never propose `commit`, so unless this end has, there is no more doubt.
// A retraction may be on its way, so that is seen through before there is another attempt.
Next on(Deciding state, Declined, Turn& turn) {
  if (state.proposal == Outcome::kCommit) return kStay;
  if (!outlives_abort_of(state.round, turn) && !may_retry(state.round, turn.facts))
    return Over{abort(turn)};
  unenrol(state.round, turn);
  state.progress.kept.clear();
  return Abandoning{state.progress, state.round, turn.now};
}

Unconfirmed await_list(const Progress& progress, const Round& round, const Turn& turn) {
  return {progress, round, turn.now + kConfirmationWait};
}

Next on(In<InDoubt, Deciding> auto state, const Decided& decided, Turn& turn) {
  if (decided.outcome == Outcome::kCommit) {
    note_commit(state.progress, turn);
    return await_list(state.progress, state.round, turn);
  }
  if (!outlives(decided, state.round, turn)) return Over{abort(turn)};
  unenrol(state.round, turn);
  state.progress.kept.clear();
  if (decided.retracted) ++state.progress.attempt;
  return between_rounds(state.progress, turn);
}

// A destination that has ended without this leave gives its word only once it is rid of the link.
Next on(const In<Unconfirmed, Settling> auto& state, const Abort& last_word, Turn& turn) {
  if (last_word.won != state.round.number) turn.order(HangUp{});
  return kStay;
}

// The destination may have committed before etcd forgot, and a later restore may bring that back.
// So the guests run on in an epoch that outranks it.
void outrank_forgotten_commit(const Abort& last_word, const Progress& progress, Turn& turn) {
  if (!last_word.reason.ends_with(kForgotten)) return;
  for (const GuestIndex guest : progress.kept) turn.order(NoteEpoch{guest});
}

// It never had the leave, has seen the outcome in etcd, or has found that etcd has forgotten it.
template <In<InDoubt, Deciding> S>
Next on(const S& state, const Abort& last_word, Turn& turn) {
  if (last_word.won == state.round.number)
    return on(state, Decided{state.round.number, Outcome::kCommit}, turn);
  if constexpr (std::same_as<S, Deciding>) {
    if (state.proposal != Outcome::kCommit)
      outrank_forgotten_commit(last_word, state.progress, turn);
    if (state.proposal == Outcome::kCommit) turn.order(HangUp{});
    return on(state, Declined{}, turn);
  }
  outrank_forgotten_commit(last_word, state.progress, turn);
  return Over{abort(turn)};
}

// After the commit.

// Without a lease the guests run nowhere, so P4's second leaves no time to wait for a list. But if
// that is over already, as after an outage of etcd, the destination gets its chance to catch up. So
// it does if some guest could not come home.
bool are_due_home(const Unconfirmed& state, const Turn& turn) {
  const Duration stopped_for = turn.now - turn.facts.lease_end;
  return stopped_for >= 0s && stopped_for < 1s &&
         runnable(state.progress.kept, turn.look) == state.round.guests;
}

// A destination that has lost one of a whole group holds its list back, so none is worth waiting
// for.
Next on(Unconfirmed state, Tick, Turn& turn) {
  const bool held_back = state.round.number == 0 && turn.facts.peer_failing;
  if (!state.list_at || (turn.now < *state.list_at && !held_back && !are_due_home(state, turn)))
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

State settle(Settling state, Turn& turn) {
  if (!to_take_back(state, turn.facts).empty()) return state;
  turn.raise(Settled{state.round, without(state.round.guests, state.arrivals)});
  if (!state.progress.kept.empty()) {
    if (!state.refused) return state;
    turn.give_up("{} has not said that it runs VM {}", turn.terms.destination,
                 turn.terms.name(state.progress.kept.front()));
    let_go<Unvouched>(state.round.guests, state.progress, turn);
    if (state.cancelled) return Over{end({Verdict::kUnconfirmed}, turn)};
  }
  const Guests back = home_bound(state, turn.facts);
  if (back.empty()) return between_rounds(state.progress, turn);
  const std::string reason =
      fmt::format("{}{} did not confirm that it runs {} of the VMs, so {} took them back",
                  turn.facts.trouble ? turn.facts.trouble->reason + "; " : "",
                  turn.terms.destination, back.size(), turn.terms.source);
  return Over{end({Verdict::kAborted, reason}, turn)};
}

// This is the only place where the source frees the copy of a guest that still exists.
void hear(const Word& word, Progress& progress, Turn& turn) {
  let_go<Moved>(word.alive, progress, turn);
}

// A word for the whole round, which is how nearly every round ends, leaves nothing to ask of etcd.
Next on(const In<InDoubt, Deciding, Unconfirmed> auto& state, const Word& word, Turn& turn) {
  Unconfirmed next{state.progress, state.round};
  hear(word, next.progress, turn);
  if (next.progress.kept.empty()) return between_rounds(next.progress, turn);
  note_commit(next.progress, turn);
  return next;
}

Next on(Settling state, const Word& word, Turn& turn) {
  hear(word, state.progress, turn);
  return settle(state, turn);
}

template <GaveLeave S>
Next on(const S& state, const Listed& listed, Turn& turn) {
  Settling next{state.progress, state.round, listed.arrivals};
  if constexpr (requires { state.refused; }) next.refused = state.refused;
  if constexpr (requires { state.cancelled; }) next.cancelled = state.cancelled;
  if (listed.sealed && !next.refused) next.refused.emplace();
  // What becomes of the others goes by the word in etcd alone, from which every report is made.
  if (listed.peers_word) {
    hear(*listed.peers_word, next.progress, turn);
    next.refused = listed.peers_word->refused;
  }
  const Guests gone = among(next.progress.kept, without(listed.gone, home_bound(next, turn.facts)));
  if (listed.peers_word) {
    let_go<Moved>(gone, next.progress, turn);
  } else if (!gone.empty()) {  // Nothing says that the destination ever ran them.
    turn.give_up("VM {} was deleted before {} had said that it runs it",
                 turn.terms.name(gone.front()), turn.terms.destination);
    for (const GuestIndex guest : gone) turn.raise(Deleted{guest});
    next.progress.kept = without(next.progress.kept, gone);
  }
  return settle(next, turn);
}

Next on(const Settling& state, const Withdrawn&, Turn& turn) {
  Unconfirmed next = await_list(state.progress, state.round, turn);
  next.cancelled = state.cancelled;
  return next;
}

// With no copy left to take back it writes no list, and the destination may be gone for good.
Next on(const Unconfirmed& state, const Withdrawn& withdrawn, Turn& turn) {
  if (!state.progress.kept.empty()) return kStay;
  return on(state, Listed{withdrawn.round, state.round.guests, withdrawn.gone}, turn);
}

Next on(const Deciding& state, const Withdrawn& withdrawn, Turn& turn) {
  return on(state, Decided{withdrawn.round, Outcome::kCommit}, turn);
}

Next on(Settling state, const TakenBack& back, Turn& turn) {
  state.progress.kept = without(state.progress.kept, back.guests);
  for (const GuestIndex guest : back.guests) {
    if (back.epochs.contains(guest)) {
      turn.order(NoteEpoch{guest, back.epochs.at(guest)});
      turn.raise(Unenrolled{guest});
    } else {
      turn.raise(Deleted{guest});
    }
  }
  return settle(state, turn);
}

// The operator takes a destination that is out of reach to have said all that it will.
template <In<Unconfirmed, Settling> S>
Next on(const S& state, const Cancelled&, Turn& turn) {
  if (turn.facts.peer_present()) return kStay;
  S next = state;
  next.cancelled = true;
  return next;
}

// Nothing can say any more whose the guests with leave are. A last word would have the destination
// end its copies, which may be the only ones.
Next on(GaveLeave auto state, Forgotten, Turn& turn) {
  turn.send(Failing{kForgotten});
  let_go<Unvouched>(state.round.guests, state.progress, turn);
  return Over{end({Verdict::kUnconfirmed, kForgotten}, turn)};
}

Next on(const In<Open, Recording, Abandoning> auto&, Forgotten, Turn& turn) {
  turn.raise(GiveUp{kForgotten});
  return kStay;
}

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit(
      [&](const auto& s, const auto& e) { return is_stale(s, e) ? kStay : on(s, e, turn); }, state,
      event);
}

std::optional<Request> request(const State& state, const Facts& facts, Look look) {
  if (const auto* s = std::get_if<Recording>(&state)) return Record{s->round};
  if (const auto* s = std::get_if<Abandoning>(&state)) {
    if (s->round.number > 0) return Abandon{s->round};
    return Decide{s->round, Outcome::kAbort, /*retry=*/true};
  }
  if (const auto* s = std::get_if<Deciding>(&state)) {
    if (!s->proposal) return Read{s->round};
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

}  // namespace source_commit

namespace destination_commit {
namespace {

using Next = std::optional<State>;

template <typename S>
concept HasLeave = In<S, Proposing, Listing, Checking, Withdrawing>;

Next on(const auto& state, const auto& event, Turn&) { return follow_audits<State>(state, event); }

Next on(const Open&, const GiveUp&, Turn& turn) { return Over{abort(turn)}; }

// The source has committed for the sake of a guest that it had lost, by a leave that was never
// taken here. It waits for a word, which this host gives from the record once the migration is
// over.
Next on(const Open& state, const Word& word, Turn& turn) {
  if (word.round == 0 || word.round > state.progress.rounds)
    turn.give_up("{} has settled a commit that {} had no leave for", turn.terms.source,
                 turn.terms.destination);
  return kStay;
}

// A leave may have crossed a Returned, or be said again on a new link.
template <In<Open, Proposing, Listing, Checking, Withdrawing> S>
Next on(const S& state, const Leave& leave, Turn& turn) {
  const auto& [number, guests, attempt] = leave.round;
  if (number == state.progress.rounds && (number > 0 || HasLeave<S>)) return kStay;
  const bool in_turn =
      number == 0 ? guests.size() == turn.terms.vms.size() : number > state.progress.rounds;
  if (HasLeave<S> || !in_turn || guests.empty() ||
      !std::ranges::includes(state.progress.audited, guests)) {
    turn.send(Declined{number, attempt});
    return kStay;
  }
  Proposing next{state.progress, leave.round};
  enrol(next.round, next.progress, turn);
  return next;
}

Failing failing(const Progress& progress, const Turn& turn) {
  return {turn.facts.trouble->reason, held_as(Holding::kNothing, progress.kept, turn.look)};
}

// The source may reach etcd sooner, and has guests to take home meanwhile.
Next on(const HasLeave auto& state, const In<GiveUp, Reconnected> auto&, Turn& turn) {
  if (turn.facts.trouble) turn.send(failing(state.progress, turn));
  return kStay;
}

// A copy that is only stopped might yet be taken over, so the source cannot run its own until etcd
// has spoken. If that takes too long, the source's fresh word lets it be ended. It has then died,
// as any may at any moment. The rest of a whole group ends with it, since a source that falls
// silent could not take that back.
Next on(const HasLeave auto& state, const Held& held, Turn& turn) {
  const Guests spares = runnable(among(state.progress.kept, held.guests), turn.look);
  if (turn.now > held.until || held.silent_for <= kRegistryWait || !contains(spares, held.silent))
    return kStay;
  turn.order(Kill{held.silent});
  if (state.round.number == 0) {
    for (const GuestIndex guest : without(spares, {held.silent})) turn.order(Kill{guest});
  }
  turn.raise(Overdue{held.silent});
  return kStay;
}

void call(const Guests& guests, Turn& turn) {
  for (const GuestIndex guest : guests) turn.order(Call{guest});
  turn.raise(Called{guests});
}

Next on(Proposing state, Decided decided, Turn& turn) {
  if (decided.outcome == Outcome::kAbort) {
    if (!outlives(decided, state.round, turn)) return Over{abort(turn)};
    unenrol(state.round, turn);
    state.progress.kept.clear();
    return Open{state.progress};
  }
  note_commit(state.progress, turn);
  call(state.progress.kept, turn);
  // A process can take seconds to exit, and the source should not wait for that.
  const Guests& kept = state.progress.kept;
  for (const GuestIndex guest : without(kept, runnable(kept, turn.look))) turn.raise(Died{guest});
  return Listing{state.progress, state.round};
}

Next on(const Proposing& state, const Abort& last_word, Turn& turn) {
  const bool won = last_word.won == state.round.number;
  return on(state, Decided{state.round.number, won ? Outcome::kCommit : Outcome::kAbort}, turn);
}

Ended end_taken_back(GuestIndex guest, Turn& turn) {
  if (turn.facts.trouble) return abort(turn);
  return end({Verdict::kAborted, fmt::format("{} did not confirm in time that it runs VM {}",
                                             turn.terms.destination, turn.terms.name(guest))},
             turn);
}

// The end of the migration ends every copy that is still borrowed, so these two rules must leave
// none but those that the source has alive.

template <HasLeave S>
Next on(const S& state, const Word& word, Turn& turn) {
  if (word.alive == state.round.guests) return Over{end_taken_back(word.alive.front(), turn)};
  for (const GuestIndex guest : among(state.progress.kept, word.alive)) turn.raise(Deleted{guest});
  return kStay;
}

State take_over(Listing state, const Listed& listed, Turn& turn) {
  Progress& progress = state.progress;
  const Guests spares = without(without(progress.kept, listed.arrivals), listed.gone);
  const Guests vouched = listed.peers_word ? listed.peers_word->alive : Guests{};
  for (const GuestIndex guest : runnable(without(spares, vouched), turn.look))
    turn.raise(Unvouched{guest});

  let_go<Deleted>(among(listed.gone, listed.arrivals), progress, turn);
  const Guests arriving = among(progress.kept, listed.arrivals);
  const Guests refused = without(arriving, runnable(arriving, turn.look));
  let_go<Moved>(without(arriving, refused), progress, turn);
  turn.raise(Settled{state.round, without(listed.arrivals, refused), refused});

  if (!progress.kept.empty()) return Over{end_taken_back(progress.kept.front(), turn)};
  if (const std::optional<Ended> ending = end_if_due(progress, turn)) return Over{*ending};
  return Open{progress};
}

// Only a list of the whole round can be withdrawn, and only for a source that is there.
Next on(const Listing& state, const Listed& listed, Turn& turn) {
  if (listed.arrivals != state.round.guests || !turn.facts.peer_present())
    return take_over(state, listed, turn);
  call(state.progress.kept, turn);
  return Checking{state.progress, state.round, listed};
}

// Until all have answered or one has failed, or the source could no longer take them back. It would
// have held this list back, had it known then what it knows now.
Next on(const Checking& state, const In<Called, Answered, Silent, Died, LinkLost, Tick> auto&,
        Turn& turn) {
  const Listing listing{state.progress, state.round};
  if (!turn.facts.peer_present()) return take_over(listing, state.listed, turn);
  const Guests unanswered = among(state.progress.kept, turn.facts.signs.unanswered);
  const Guests unheard = among(unanswered, turn.facts.signs.silent);
  if (!unanswered.empty() && unheard.empty() && runnable(unanswered, turn.look) == unanswered)
    return kStay;

  const Guests guests = without(state.progress.kept, state.listed.gone);
  const Guests dead = held_as(Holding::kNothing, guests, turn.look);
  const Guests silent = among(guests, unheard);
  if (silent.empty() && (dead.empty() || state.round.number > 0))
    return take_over(listing, state.listed, turn);
  for (const GuestIndex guest : dead) turn.raise(Died{guest});
  for (const GuestIndex guest : silent) turn.raise(Overdue{guest});
  return Withdrawing{state.progress, state.round};
}

Next on(const Withdrawing& state, const Withdrawn&, Turn&) {
  return Listing{state.progress, state.round};
}

// This list is the source's, or the second.
Next on(const Withdrawing& state, const Listed& listed, Turn& turn) {
  return take_over({state.progress, state.round}, listed, turn);
}

// It takes none over, so a source that hears its last word may run them. Or the source may be dead.
Next on(const HasLeave auto& state, Forgotten, Turn& turn) {
  for (const GuestIndex guest : runnable(state.progress.kept, turn.look))
    turn.raise(Unvouched{guest});
  return Over{end({Verdict::kAborted, kForgotten}, turn)};
}

Next on(const Open&, Forgotten, Turn& turn) {
  turn.raise(GiveUp{kForgotten});
  return kStay;
}

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  if (is<Open>(state) && is<Word>(event))
    return on(std::get<Open>(state), std::get<Word>(event), turn);
  return std::visit(
      [&](const auto& s, const auto& e) { return is_stale(s, e) ? kStay : on(s, e, turn); }, state,
      event);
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

}  // namespace destination_commit
}  // namespace caravan::protocol

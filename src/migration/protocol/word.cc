#include "migration/protocol/word.h"

namespace caravan::protocol::word {
namespace {

using Next = std::optional<State>;

Word word_on(const Settled& settled, Look look) {
  return {settled.round.number, runnable(settled.taken, look), settled.refused};
}

std::optional<uint32_t> last_round(const State& state) {
  return state.last ? std::optional(state.last->round.number) : std::nullopt;
}

Guests quarantined(const State& state, Look look) {
  return state.last ? held_as(Holding::kQuarantined,
                              without(state.last->round.guests, state.last->taken), look)
                    : Guests{};
}

// The look cannot see orders that have yet to be carried out.
void strike_out_ended(Guests& guests, const Turn& turn) {
  const auto strike = [&]<typename Order>(const Order& order) {
    if constexpr (In<Order, Destroy, Retire, Quarantine>) std::erase(guests, order.guest);
  };
  for (const Effect& effect : turn.effects) std::visit(strike, effect);
}

Next on(const State&, const auto&, Turn&) { return kStay; }

Next on(const State& state, const Settled& settled, Turn& turn) {
  if (last_round(state) == settled.round.number) return kStay;
  Word word = word_on(settled, turn.look);
  strike_out_ended(word.alive, turn);
  turn.send(word);
  return State{settled, !settled.taken.empty() || !settled.refused.empty()};
}

Next on(const State& state, const Reconnected&, Turn& turn) {
  if (state.last) turn.send(word_on(*state.last, turn.look));
  return kStay;
}

Next on(State state, const Vouched& vouched, Turn&) {
  if (last_round(state) != vouched.round) return kStay;
  state.owed = false;
  return state;
}

void discard(const State& state, uint32_t round, const Guests& guests, Turn& turn) {
  if (last_round(state) != round) return;
  for (const GuestIndex guest : among(quarantined(state, turn.look), guests))
    turn.order(Discard{guest});
}

Next on(const State& state, const Word& word, Turn& turn) {
  discard(state, word.round, word.alive, turn);
  return kStay;
}

Next on(const State& state, const Listed& listed, Turn& turn) {
  const Guests vouched = listed.peers_word ? listed.peers_word->alive : Guests{};
  discard(state, listed.round, vouched, turn);
  discard(state, listed.round, without(listed.gone, vouched), turn);
  return kStay;
}

// The parting word. After the whole group's commit, the word on that round does for it.

Next on(State state, const Ended& end, Turn& turn) {
  if (end.verdict == Verdict::kCommitted) return kStay;
  Guests alive = runnable(turn.terms.mortal, turn.look);
  strike_out_ended(alive, turn);
  turn.send(Abort{end.reason, last_round(state), alive});
  state.parting_owed = end.verdict == Verdict::kAborted && !alive.empty() && last_round(state) != 0;
  return state;
}

void discard_spares(const Guests& guests, Turn& turn) {
  for (const GuestIndex guest : held_as(Holding::kSpare, guests, turn.look))
    turn.order(Discard{guest});
}

Next on(const State&, const Abort& last_word, Turn& turn) {
  discard_spares(last_word.alive, turn);
  return kStay;
}

Next on(State state, const Claimed& claimed, Turn& turn) {
  discard_spares(claimed.alive, turn);
  discard_spares(without(claimed.gone, claimed.alive), turn);
  if (claimed.listed) on(state, *claimed.listed, turn);
  state.parting_owed = false;
  return state;
}

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit([&](const auto& each) { return on(state, each, turn); }, event);
}

std::optional<Request> request(const State& state, const Terms& terms, Look look) {
  if (state.owed) return Vouch{state.last->round, word_on(*state.last, look)};
  if (state.parting_owed) return Claim{runnable(terms.mortal, look)};
  std::optional<Round> awaited;
  if (!quarantined(state, look).empty()) awaited = state.last->round;
  if (!held_as(Holding::kSpare, terms.all_guests(), look).empty()) return Inquire{awaited};
  if (awaited) return Read{*awaited};
  return std::nullopt;
}

}  // namespace caravan::protocol::word

#include "migration/protocol/word.h"

#include <algorithm>
#include <utility>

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

Next on(const State&, const auto&, Reaction&) { return kStay; }

Next on(const State& state, const Settled& settled, Reaction& reaction) {
  // A word for no guest is not written to etcd, so another can follow if the list is withdrawn.
  if (last_round(state) == settled.round.number &&
      (!state.last->taken.empty() || settled.taken.empty()))
    return kStay;
  Word word = word_on(settled, reaction.look);
  // The look cannot see orders that have yet to be carried out.
  for (const Effect& effect : reaction.effects) {
    if (const auto* destroy = std::get_if<Destroy>(&effect)) std::erase(word.alive, destroy->guest);
    if (const auto* kept = std::get_if<Quarantine>(&effect)) std::erase(word.alive, kept->guest);
  }
  reaction.send(word);
  return State{
      settled, !settled.taken.empty() || !settled.refused.empty(),
      held_as(Holding::kNothing, without(settled.round.guests, settled.taken), reaction.look)};
}

Next on(const State& state, const Reconnected&, Reaction& reaction) {
  if (state.last) reaction.send(word_on(*state.last, reaction.look));
  return kStay;
}

Next on(const State& state, const Vouched& vouched, Reaction&) {
  if (last_round(state) != vouched.round) return kStay;
  return State{state.last, false, state.dead, state.refused};
}

Next on(const State& state, const Forgotten&, Reaction&) {
  return State{state.last, false, state.dead, state.refused};
}

void discard(const State& state, uint32_t round, const Guests& guests, Reaction& reaction) {
  if (last_round(state) != round) return;
  for (const GuestIndex guest : among(quarantined(state, reaction.look), guests))
    reaction.order(Discard{guest});
}

Next on(const State& state, const Word& word, Reaction& reaction) {
  discard(state, word.round, word.alive, reaction);
  return kStay;
}

Next on(const State& state, const Listed& listed, Reaction& reaction) {
  const Guests vouched = listed.peers_word ? listed.peers_word->alive : Guests{};
  discard(state, listed.round, vouched, reaction);
  discard(state, listed.round, without(listed.gone, vouched), reaction);
  if (last_round(state) != listed.round || !listed.peers_word) return kStay;
  State next = state;
  next.refused =
      among(quarantined(state, reaction.look), without(listed.peers_word->refused, listed.gone));
  return next;
}

// A cancel has put these in quarantine because the destination may have run the guests. It never
// has, so the copies are current, and are the only ones.
Next on(State state, const TakenBack& back, Reaction& reaction) {
  if (last_round(state) != back.round) return kStay;
  for (const GuestIndex guest : among(std::exchange(state.refused, {}), back.guests)) {
    if (back.epochs.contains(guest)) reaction.order(Reinstate{guest, back.epochs.at(guest)});
  }
  return state;
}

Next on(const State& state, const Withdrawn& withdrawn, Reaction& reaction) {
  discard(state, withdrawn.round, withdrawn.gone, reaction);
  return kStay;
}

bool is_failing(const Effect& effect) {
  const auto* const send = std::get_if<Send>(&effect);
  return send != nullptr && std::holds_alternative<Failing>(send->message);
}

// An end that comes with a `Failing` leaves the peer to go by etcd.
Next on(const State& state, const Ended& end, Reaction& reaction) {
  if (std::ranges::any_of(reaction.effects, is_failing)) return kStay;
  if (end.verdict != Conclusion::kCommitted) reaction.send(Abort{end.reason, last_round(state)});
  return kStay;
}

}  // namespace

Next react(const State& state, const Event& event, Reaction& reaction) {
  return std::visit([&](const auto& each) { return on(state, each, reaction); }, event);
}

std::optional<Request> request(const State& state, Look look) {
  if (state.owed) return Vouch{state.last->round, word_on(*state.last, look)};
  const Guests waiting = quarantined(state, look);
  if (const Guests back = among(waiting, state.refused); !back.empty())
    return TakeBack{state.last->round, back};
  if (!waiting.empty()) return Read{state.last->round};
  return std::nullopt;
}

}  // namespace caravan::protocol::word

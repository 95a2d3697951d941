#include "migration/protocol/copy.h"

#include <utility>

#include "base/units.h"

namespace caravan::protocol {
namespace source_copy {
namespace {

using Next = std::optional<State>;

template <typename S>
concept Active = In<S, Surveying, Offering, Probing, SendingMaps, Copying>;

Next on(const auto&, const auto&, Turn&) { return kStay; }

Next on(const Surveying&, Offered, Turn&) { return Offering{}; }

Next on(const Offering&, Admitted, Turn& turn) {
  if (turn.terms.dry_run) return Probing{};
  return SendingMaps{};
}

Next on(const SendingMaps&, Built, Turn&) { return Copying{}; }

Next on(Copying state, Renew renew, Turn& turn) {
  if (granted(renew) == 0s) return kStay;
  turn.send(Grant{renew.asked_at + granted(renew), renew.asked_at});
  state.granting = true;
  return state;
}

Next on(Copying state, const LinkLost&, Turn&) {
  state.granting = false;
  return state;
}

Next on(Copying state, const In<RegistryAway, ProbeWanted> auto&, Turn&) {
  state.awaits_registry = true;
  return state;
}

// The lease shows only that the control lane works, and a guest that does not run waits for no page
// or receipt that could be overdue. So such guests come home when nothing brings their commit
// nearer. A link that is merely very slow looks the same, and must not be tried for ever.
Next on(Copying state, Stranded stranded, Turn& turn) {
  constexpr int kMostStalls = 3;
  const bool same_stall = state.suspect_until == turn.now + kSilenceLimit;
  if (!same_stall && state.stalls == kMostStalls) return kStay;
  if (!same_stall) ++state.stalls;
  state.suspect_until = turn.now + kSilenceLimit;
  turn.raise(Wanted{stranded.guest});
  return state;
}

Next on(Copying state, Reconnected, Turn&) {
  state.stalls = 0;
  state.suspect_until = {};
  return state;
}

Next on(Copying state, Reachable, Turn& turn) {
  if (turn.facts.peer_lacks_registry) return kStay;
  state.awaits_registry = false;
  state.registry_seen_at = turn.now;
  return state;
}

Next on(Active auto state, const Remaining& remaining, Turn& turn) {
  if (!state.headway || remaining.left < state.headway->to_beat()) {
    state.headway = {remaining.left, remaining.left, turn.now + kPatience, turn.now,
                     turn.terms.resume_within};
    return state;
  }
  Headway& headway = *state.headway;
  headway.most_left = std::max(headway.most_left, remaining.left);
  const Duration passed = turn.now - std::exchange(headway.seen_at, turn.now);
  if (!turn.facts.peer_present()) {
    const Duration making_up = std::min(passed, headway.for_making_up);
    headway.for_making_up -= making_up;
    headway.give_up_at += passed + making_up;
  } else if (!headway.since_setback && headway.give_up_at - turn.now < kPatience - kSetbackTime) {
    headway.since_setback = {remaining.left, turn.now};
  } else if (headway.since_setback && remaining.left < headway.since_setback->left) {
    headway.give_up_at += std::min<Duration>(turn.now - headway.since_setback->at, kSteadyFall);
    headway.since_setback = {remaining.left, turn.now};
  } else if (turn.now > headway.give_up_at && !turn.facts.trouble) {
    turn.give_up("it came no nearer to its end for {}: {}", format_duration(kPatience),
                 remaining.obstacle);
  }
  return state;
}

Next on(Active auto state, Excused, Turn&) {
  state.headway.reset();
  return state;
}

Next on(const Active auto&, const Tick&, Turn& turn) {
  const Duration timeout = turn.terms.timeout;
  if (timeout > 0s && turn.now - turn.terms.started_at > timeout && !turn.facts.trouble)
    turn.give_up("timed out after {}", format_duration(timeout));
  return kStay;
}

Next on(const Active auto&, const Ended& end, Turn& turn) {
  if (end.verdict == Verdict::kCommitted) return Freeing{turn.now + kFreeingWait};
  if (!turn.facts.peer_present()) return Closed{};
  return Closing{turn.now + kSilenceLimit};
}

Next on(Freeing, Freed, Turn&) { return Closed{}; }

Next on(const In<Freeing, Closing> auto& state, const Tick&, Turn& turn) {
  if (turn.now < state.until) return kStay;
  return Closed{};
}

Next on(const Closing&, const In<Abort, LinkLost> auto&, Turn&) { return Closed{}; }

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, turn); }, state, event);
}

Duration stuck_for(const State& state, Instant now) {
  const auto* const copying = std::get_if<Copying>(&state);
  if (copying == nullptr || !copying->headway) return {};
  return std::max(kPatience - (copying->headway->give_up_at - now), Duration::zero());
}

std::optional<Request> request(const State& state) {
  const auto* const copying = std::get_if<Copying>(&state);
  if (copying != nullptr && copying->awaits_registry) return Probe{};
  return std::nullopt;
}

}  // namespace source_copy

namespace destination_copy {
namespace {

using Next = std::optional<State>;

Next on(const auto&, const auto&, Turn&) { return kStay; }

Next on(Waiting, Offered, Turn&) { return Admitting{}; }

Next on(Admitting, Admitted, Turn& turn) {
  return Building{turn.terms.all_guests(), turn.now + kStuckLimit};
}

// A slow machine may take any time over a large group, as long as one guest after another boots.
Next on(Building state, Booted booted, Turn& turn) {
  std::erase(state.unbooted, booted.guest);
  state.stuck_at = turn.now + kStuckLimit;
  return state;
}

Next on(const Building& state, Tick, Turn& turn) {
  if (state.unbooted.empty() || turn.now <= state.stuck_at) return kStay;
  turn.give_up("VM {} has not booted on {} after {}; see that host's load and guests.log",
               turn.terms.name(state.unbooted.front()), turn.terms.destination,
               format_duration(kStuckLimit));
  return kStay;
}

Next on(const Building&, Built, Turn&) { return Receiving{}; }

Next on(Receiving state, Tick tick, Turn& turn) {
  if (!turn.facts.peer_present() || turn.now < state.renew_at) return kStay;
  turn.send(Renew{turn.now, tick.lease, turn.facts.newest_lease.asked_at});
  return Receiving{turn.now + kRenewalInterval};
}

Next on(const auto&, const Ended&, Turn&) { return Closed{}; }

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, turn); }, state, event);
}

}  // namespace destination_copy
}  // namespace caravan::protocol

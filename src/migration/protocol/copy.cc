#include "migration/protocol/copy.h"

#include <utility>

#include "base/units.h"

namespace caravan::protocol {
namespace source_copy {
namespace {

using Next = std::optional<State>;

template <typename S>
concept Active = In<S, Surveying, Offering, Probing, SendingMaps, Copying>;

Next on(const auto&, const auto&, Reaction&) { return kStay; }

Next on(const Surveying&, Offered, Reaction&) { return Offering{}; }

Next on(const Offering&, Admitted, Reaction& reaction) {
  if (reaction.terms.dry_run) return Probing{};
  return SendingMaps{};
}

Next on(const SendingMaps&, Built, Reaction&) { return Copying{}; }

Next on(Copying state, Renew renew, Reaction& reaction) {
  if (granted(renew) == 0s) return kStay;
  reaction.send(Grant{renew.asked_at + granted(renew), renew.asked_at});
  state.granting = true;
  return state;
}

Next on(Copying state, const LinkLost&, Reaction&) {
  state.granting = false;
  return state;
}

Next on(Copying state, const In<RegistryAway, ProbeWanted> auto&, Reaction&) {
  state.awaits_registry = true;
  return state;
}

// The lease shows only that the control lane works, and a guest that does not run waits for no page
// or receipt that could be overdue. So such guests come home when nothing brings their commit
// nearer. A link that is merely very slow looks the same, and must not be tried for ever.
Next on(Copying state, Stranded stranded, Reaction& reaction) {
  constexpr int kMostStalls = 3;
  const bool same_stall = state.suspect_until == reaction.now + kSilenceLimit;
  if (!same_stall && state.stalls == kMostStalls) return kStay;
  if (!same_stall) ++state.stalls;
  state.suspect_until = reaction.now + kSilenceLimit;
  reaction.raise(Wanted{stranded.guest});
  return state;
}

Next on(Copying state, Reconnected, Reaction&) {
  state.stalls = 0;
  state.suspect_until = {};
  return state;
}

Next on(Copying state, Reachable, Reaction& reaction) {
  if (reaction.facts.peer_lacks_registry) return kStay;
  state.awaits_registry = false;
  state.registry_seen_at = reaction.now;
  return state;
}

Next on(Active auto state, const Remaining& remaining, Reaction& reaction) {
  if (!state.headway || remaining.left < state.headway->to_beat()) {
    state.headway = {remaining.left, remaining.left, reaction.now + kPatience, reaction.now,
                     reaction.terms.resume_within};
    return state;
  }
  Headway& headway = *state.headway;
  headway.most_left = std::max(headway.most_left, remaining.left);
  const Duration passed = reaction.now - std::exchange(headway.seen_at, reaction.now);
  if (!reaction.facts.peer_present()) {
    const Duration making_up = std::min(passed, headway.for_making_up);
    headway.for_making_up -= making_up;
    headway.give_up_at += passed + making_up;
  } else if (!headway.since_setback &&
             headway.give_up_at - reaction.now < kPatience - kSetbackTime) {
    headway.since_setback = {remaining.left, reaction.now};
  } else if (headway.since_setback && remaining.left < headway.since_setback->left) {
    headway.give_up_at += std::min<Duration>(reaction.now - headway.since_setback->at, kSteadyFall);
    headway.since_setback = {remaining.left, reaction.now};
  } else if (reaction.now > headway.give_up_at && !reaction.facts.trouble) {
    reaction.give_up("it came no nearer to its end for {}: {}", format_duration(kPatience),
                     remaining.obstacle);
  }
  return state;
}

Next on(Active auto state, Excused, Reaction&) {
  state.headway.reset();
  return state;
}

Next on(const Active auto&, const Tick&, Reaction& reaction) {
  const Duration timeout = reaction.terms.timeout;
  if (timeout > 0s && reaction.now - reaction.terms.started_at > timeout && !reaction.facts.trouble)
    reaction.give_up("timed out after {}", format_duration(timeout));
  return kStay;
}

Next on(const Active auto&, const Ended& end, Reaction& reaction) {
  if (end.verdict == Conclusion::kCommitted) return Freeing{reaction.now + kFreeingWait};
  if (!reaction.facts.peer_present()) return Closed{};
  return Closing{reaction.now + kSilenceLimit};
}

Next on(Freeing, Freed, Reaction&) { return Closed{}; }

Next on(const In<Freeing, Closing> auto& state, const Tick&, Reaction& reaction) {
  if (reaction.now < state.until) return kStay;
  return Closed{};
}

Next on(const Closing&, const In<Abort, LinkLost> auto&, Reaction&) { return Closed{}; }

}  // namespace

Next react(const State& state, const Event& event, Reaction& reaction) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, reaction); }, state, event);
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

Next on(const auto&, const auto&, Reaction&) { return kStay; }

Next on(Waiting, Offered, Reaction&) { return Admitting{}; }

Next on(Admitting, Admitted, Reaction& reaction) {
  return Building{reaction.terms.all_guests(), reaction.now + kStuckLimit};
}

// A slow machine may take any time over a large group, as long as one guest after another boots.
Next on(Building state, Booted booted, Reaction& reaction) {
  std::erase(state.unbooted, booted.guest);
  state.stuck_at = reaction.now + kStuckLimit;
  return state;
}

Next on(const Building& state, Tick, Reaction& reaction) {
  if (state.unbooted.empty() || reaction.now <= state.stuck_at) return kStay;
  reaction.give_up("VM {} has not booted on {} after {}; see that host's load and guests.log",
                   reaction.terms.name(state.unbooted.front()), reaction.terms.destination,
                   format_duration(kStuckLimit));
  return kStay;
}

Next on(const Building&, Built, Reaction&) { return Receiving{}; }

Next on(Receiving state, Tick tick, Reaction& reaction) {
  if (!reaction.facts.peer_present() || reaction.now < state.renew_at) return kStay;
  reaction.send(Renew{reaction.now, tick.lease, reaction.facts.newest_lease.asked_at});
  return Receiving{reaction.now + kRenewalInterval};
}

Next on(const auto&, const Ended&, Reaction&) { return Closed{}; }

}  // namespace

Next react(const State& state, const Event& event, Reaction& reaction) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, reaction); }, state, event);
}

}  // namespace destination_copy
}  // namespace caravan::protocol

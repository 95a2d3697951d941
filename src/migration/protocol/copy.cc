#include "migration/protocol/copy.h"

#include "base/units.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol {
namespace source_copy {
namespace {

using Next = std::optional<State>;

template <typename S>
concept Active = In<S, Surveying, Offering, Probing, SendingMaps, Copying>;

Next on(const auto&, const auto&, Turn&) { return kStay; }

Next on(Surveying, Offered, Turn&) { return Offering{}; }

Next on(Offering, Admitted, Turn& turn) {
  if (turn.terms.dry_run) return Probing{};
  return SendingMaps{};
}

Next on(SendingMaps, Built, Turn&) { return Copying{}; }

Next on(const In<SendingMaps, Copying> auto&, const Renew& renew, Turn& turn) {
  turn.send(Grant{renew.asked_at});
  return kStay;
}

Next on(Copying state, const In<ShortOfFrames, Rejected> auto&, Turn&) {
  state.short_of_frames = true;
  return state;
}

Next on(Copying state, Reachable, Turn& turn) {
  state.registry_seen_at = turn.now;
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
  if (!turn.facts.peer_present) return Closed{};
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

std::optional<Request> request(const State& state) {
  const auto* const copying = std::get_if<Copying>(&state);
  if (copying != nullptr && copying->short_of_frames) return Probe{};
  return std::nullopt;
}

bool may_hand_over(const State& state, Instant now) {
  const auto* const copying = std::get_if<Copying>(&state);
  if (copying == nullptr) return false;
  return !copying->short_of_frames ||
         (copying->registry_seen_at && now - *copying->registry_seen_at < kRegistryWait / 4);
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

Receiving renew(Turn& turn) {
  turn.send(Renew{turn.now});
  return {turn.now + kRenewalInterval};
}

// The grant then comes before the first handover does.
Next on(const Building&, Built, Turn& turn) { return renew(turn); }

Next on(Receiving state, Tick, Turn& turn) {
  if (!turn.facts.peer_present || turn.now < state.renew_at) return kStay;
  return renew(turn);
}

Next on(const auto&, const Ended&, Turn&) { return Closed{}; }

}  // namespace

Next react(const State& state, const Event& event, Turn& turn) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, turn); }, state, event);
}

}  // namespace destination_copy
}  // namespace caravan::protocol

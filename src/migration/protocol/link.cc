#include "migration/protocol/link.h"

#include "base/units.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol::link {
namespace {

using Next = std::optional<State>;

Next on(const auto&, const auto&, Reaction&) { return kStay; }

std::optional<Instant> if_ahead(std::optional<Instant> deadline, const Reaction& reaction) {
  return deadline > reaction.now ? deadline : std::nullopt;
}

// Even if the migration will not wait, a round that is in doubt has use for a new link.
Next on(Up state, const LinkLost& lost, Reaction& reaction) {
  if (reaction.terms.resume_within == 0s) reaction.raise(GiveUp{lost.reason, lost.verdict});
  return Suspended{state.give_up_at.value_or(reaction.now + reaction.terms.resume_within), lost,
                   state.give_up_at.has_value(),
                   lost.reset ? std::optional(reaction.now + kSilenceLimit) : std::nullopt,
                   if_ahead(lost.heard_at + kSilenceLimit, reaction)};
}

// A new connection has come up, and has not carried so much as its greeting.
Next on(Suspended state, const LinkLost&, Reaction&) {
  state.unproven = true;
  return state;
}

Next on(Suspended state, const DialFailed& failed, Reaction&) {
  state.dial_failure = failed.reason;
  return state;
}

std::string hint(const Suspended& state) {
  if (state.unproven) {
    return "; it connects but carries nothing, so check the path's MTU, that its round trip is "
           "under a second, and that neither agent is frozen";
  }
  return state.dial_failure.empty() ? "" : "; the last attempt failed: " + state.dial_failure;
}

Next on(Suspended state, Tick, Reaction& reaction) {
  if (reaction.now >= state.give_up_at && !reaction.facts.trouble) {
    reaction.raise(
        GiveUp{fmt::format("{}, and it did not come back within {}{}", state.cause.reason,
                           format_duration(reaction.terms.resume_within), hint(state)),
               state.cause.verdict});
  }
  state.reset_excused_until = if_ahead(state.reset_excused_until, reaction);
  state.in_touch_until = if_ahead(state.in_touch_until, reaction);
  return state;
}

Next on(const Suspended& state, Reconnected, Reaction& reaction) {
  on(state, Tick{}, reaction);
  return Up{state.give_up_at};
}

Next on(Up, Proven, Reaction&) { return Up{}; }

Next on(const auto&, const Failing& failing, Reaction& reaction) {
  reaction.raise(GiveUp{failing.reason});
  return kStay;
}

// In place of Resumed: the migration is over there, or unknown.
Next on(const Suspended&, const Failing& failing, Reaction& reaction) {
  reaction.order(HangUp{});
  reaction.raise(GiveUp{failing.reason});
  return Over{};
}

Next on(Up, const Abort& last_word, Reaction& reaction) {
  reaction.raise(GiveUp{last_word.reason});
  return Over{.lingers = true};
}

Next on(const Suspended&, const Abort& last_word, Reaction& reaction) {
  return on(Suspended{}, Failing{last_word.reason}, reaction);
}

Next on(Over, const LinkLost&, Reaction&) { return Over{}; }

Next on(const Suspended&, const Ended&, Reaction&) { return Over{}; }

}  // namespace

std::optional<Event> admit(const State& state, const Event& event) {
  const auto* const over = std::get_if<Over>(&state);
  if (is<Up>(state) || (over != nullptr && over->lingers)) return event;
  if (const auto* abort = std::get_if<Abort>(&event); abort != nullptr && !abort->repeated)
    return Failing{abort->reason};
  if (is<Renew, Grant, Running, Recall, Returned, Leave, Declined>(event)) return std::nullopt;
  return event;
}

Next react(const State& state, const Event& event, Reaction& reaction) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, reaction); }, state, event);
}

std::optional<Request> request(const State& state) {
  if (const auto* suspended = std::get_if<Suspended>(&state))
    return CheckPeer{suspended->cause.reset && !suspended->reset_excused_until,
                     suspended->cause.verdict};
  return std::nullopt;
}

}  // namespace caravan::protocol::link

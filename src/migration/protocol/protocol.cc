#include "migration/protocol/protocol.h"

#include "migration/protocol/timing.h"

namespace caravan::protocol {
namespace {

std::optional<GuestIndex> guest_named_by(const Event& event) {
  return std::visit(
      [](const auto& each) -> std::optional<GuestIndex> {
        if constexpr (requires { each.guest; }) return each.guest;
        return std::nullopt;
      },
      event);
}

Guests dead_named_by(const Event& event) {
  if (const auto* failing = std::get_if<Failing>(&event)) return failing->dead;
  if (const auto* word = std::get_if<Word>(&event)) return word->refused;
  if (const auto* last_word = std::get_if<Abort>(&event)) return last_word->dead;
  return {};
}

void note(const Event& event, Signs& signs) {
  if (const auto* silent = std::get_if<Silent>(&event)) signs.silent = silent->guests;
  if (const auto* called = std::get_if<Called>(&event))
    signs.unanswered = with(std::move(signs.unanswered), called->guests);
  if (const auto* answered = std::get_if<Answered>(&event))
    signs.unanswered = without(std::move(signs.unanswered), answered->guests);
}

// A destination that holds the newest lease has given up the earlier ones, which may have been
// longer.
void note(const Renew& renew, Facts& facts, Instant now) {
  if (granted(renew) == 0s) return;
  NewestLease& newest = facts.newest_lease;
  if (renew.holds && renew.holds == newest.asked_at) facts.lease_end = newest.surely_over_at;
  newest = {renew.asked_at, now + granted(renew) + kLeaseSlack};
  facts.lease_end = std::max(facts.lease_end, newest.surely_over_at);
}

void note(const Event& event, Facts& facts, Instant now) {
  if (const auto* renew = std::get_if<Renew>(&event)) note(*renew, facts, now);
  if (const auto* grant = std::get_if<Grant>(&event)) {
    facts.lease_end = std::min(grant->until, now + kLongestLease);
    facts.newest_lease.asked_at = grant->asked_at;
  }
  facts.peer_failing |= is<Failing>(event);
  facts.dead_there = with(std::move(facts.dead_there), dead_named_by(event));
  if (const auto* limit = std::get_if<StallLimit>(&event)) facts.max_stall = limit->max_stall;
  if (const auto* peers = std::get_if<PeerRegistry>(&event))
    facts.peer_lacks_registry = peers->away;
  note(event, facts.signs);
  if (facts.trouble) return;
  if (const auto* give_up = std::get_if<GiveUp>(&event)) facts.trouble = *give_up;
  if (const auto* last_word = std::get_if<Abort>(&event)) facts.trouble = GiveUp{last_word->reason};
}

template <typename State>
void advance(State& state, std::optional<State> next) {
  if (next) state = *std::move(next);
}

bool took_offer(const source_copy::State&) { return true; }
bool took_offer(const destination_copy::State& copy) {
  return !is<destination_copy::Waiting>(copy);
}

// A destination that has had no offer may be standing in for one that has committed. So it cannot
// say that no commit has won, except in answer to a source that has said so itself.
void withhold_last_word(std::vector<Effect>& effects) {
  for (Effect& effect : effects) {
    auto* const sent = std::get_if<Send>(&effect);
    if (sent != nullptr && is<Abort>(sent->message))
      sent->message = Failing{std::get<Abort>(sent->message).reason};
  }
}

Facts after_restart(const std::string& host, Instant lease_end) {
  return {link::Over{}, GiveUp{fmt::format("the agent on {} restarted", host)}, lease_end};
}

}  // namespace

template <typename Copy, typename Loan, typename Commit>
std::vector<Effect> Protocol<Copy, Loan, Commit>::step(const Event& event, Instant now, Look look) {
  Reaction reaction{*terms_, state_.facts, now, look};
  const std::optional<Event> admitted = link::admit(state_.facts.link, event);
  if (!admitted) return {};
  const bool has_say = took_offer(state_.copy) || is<Abort>(*admitted);
  dispatch(*admitted, reaction);
  for (size_t next = 0; next < reaction.raised.size(); ++next)
    dispatch(Event(reaction.raised[next]), reaction);
  if (!has_say) withhold_last_word(reaction.effects);
  return std::move(reaction.effects);
}

template <typename Copy, typename Loan, typename Commit>
void Protocol<Copy, Loan, Commit>::dispatch(const Event& event, Reaction& reaction) {
  note(event, state_.facts, reaction.now);
  advance(state_.facts.link, react(state_.facts.link, event, reaction));
  const auto tell_loan = [&](GuestIndex guest) {
    Loan& loan = state_.loans.at(raw(guest));
    advance(loan, react(loan, guest, event, reaction));
  };
  advance(state_.copy, react(state_.copy, event, reaction));
  if (const std::optional<GuestIndex> guest = guest_named_by(event)) {
    tell_loan(*guest);
  } else if (!is<Remaining>(event)) {
    for (uint32_t each = 0; each < state_.loans.size(); ++each) tell_loan(GuestIndex{each});
  }
  advance(state_.word, react(state_.word, event, reaction));
  advance(state_.commit, react(state_.commit, event, reaction));
}

template class Protocol<source_copy::State, source_loan::State, source_commit::State>;
template class Protocol<destination_copy::State, destination_loan::State,
                        destination_commit::State>;

Readiness readiness_for_handover(const SourceProtocol& source, Instant now) {
  const auto& [copy, loans, commit, word, facts] = source.state();
  const auto* const copying = std::get_if<source_copy::Copying>(&copy);
  if (copying == nullptr || !copying->granting || copying->awaits_registry || facts.trouble ||
      facts.lease_end - now < kShortestLease)
    return Readiness::kNone;
  if (now < copying->suspect_until) return Readiness::kOnlyForLoans;
  const bool just_seen =
      copying->registry_seen_at && now - *copying->registry_seen_at < kRegistryWait / 4;
  return just_seen ? Readiness::kForAny : Readiness::kForLoans;
}

Guests guests_held(const SourceProtocol& source, Look look) {
  const Guests& silent = source.state().facts.signs.silent;
  if (silent.empty()) return {};
  Guests held;
  for (uint32_t guest = 0; guest < source.state().loans.size(); ++guest) {
    const auto* const lent = std::get_if<source_loan::Lent>(&source.loan(GuestIndex{guest}));
    if (lent != nullptr && lent->has_leave) held.push_back(GuestIndex{guest});
  }
  return among(silent, held).empty() ? Guests{} : runnable(std::move(held), look);
}

std::optional<Abort> last_word_of(const DestinationProtocol& destination) {
  const auto* const over = std::get_if<destination_commit::Over>(&destination.state().commit);
  if (over == nullptr || over->end.verdict == Conclusion::kCommitted ||
      over->end.verdict == Conclusion::kUnconfirmed)
    return std::nullopt;
  const std::optional<Settled>& last = destination.state().word.last;
  return Abort{over->end.reason, last ? std::optional(last->round.number) : std::nullopt,
               /*repeated=*/true, destination.state().word.dead};
}

SourceProtocol recover_source(const Terms& terms, const Guests& kept, const Guests& ahead,
                              uint16_t attempt, bool leave, Instant now, Look look) {
  std::vector<source_loan::State> loans(terms.vms.size(), source_loan::Gone{});
  for (const GuestIndex guest : kept) loans.at(raw(guest)) = source_loan::Lent{.has_leave = true};
  for (const GuestIndex guest : ahead) loans.at(raw(guest)) = source_loan::Ahead{};
  Facts facts = after_restart(terms.source, now + kLeaseWait);
  facts.dead_there = ahead;
  facts.never_gave_leave = !leave;
  source_commit::Deciding commit =
      source_commit::decide({.kept = kept}, {0, terms.all_guests(), attempt}, look);
  if (!leave) commit.proposal = Outcome::kAbort;
  return {terms, {source_copy::Closed{}, loans, commit, {}, facts}};
}

DestinationProtocol recover_destination(const Terms& terms, const Guests& kept, uint16_t attempt) {
  std::vector<destination_loan::State> loans(terms.vms.size(), destination_loan::Dropped{});
  for (const GuestIndex guest : kept)
    loans.at(raw(guest)) = destination_loan::Borrowed{.has_leave = true};
  const destination_commit::Proposing commit{{.kept = kept}, {0, terms.all_guests(), attempt}};
  return {terms,
          {destination_copy::Closed{}, loans, commit, {}, after_restart(terms.destination, {})}};
}

}  // namespace caravan::protocol

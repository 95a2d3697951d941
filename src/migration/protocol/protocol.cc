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

// A lost link, a guest that is returned and the peer's last word are each a reason to give up.
std::optional<GiveUp> trouble_in(const Event& event) {
  if (const auto* give_up = std::get_if<GiveUp>(&event)) return *give_up;
  if (const auto* lost = std::get_if<LinkLost>(&event)) return GiveUp{lost->reason};
  if (const auto* returned = std::get_if<Returned>(&event)) return GiveUp{returned->reason};
  if (const auto* last_word = std::get_if<Abort>(&event)) return GiveUp{last_word->reason};
  return std::nullopt;
}

template <typename State>
void advance(State& state, std::optional<State> next) {
  if (next) state = *std::move(next);
}

Facts after_restart(const std::string& host) {
  return {.peer_present = false, .trouble = GiveUp{fmt::format("the agent on {} restarted", host)}};
}

}  // namespace

template <typename Copy, typename Loan, typename Commit>
std::vector<Effect> Protocol<Copy, Loan, Commit>::step(const Event& event, Instant now) {
  Turn turn{*terms_, state_.facts, now};
  dispatch(event, turn);
  for (size_t next = 0; next < turn.raised.size(); ++next) dispatch(Event(turn.raised[next]), turn);
  return std::move(turn.effects);
}

template <typename Copy, typename Loan, typename Commit>
void Protocol<Copy, Loan, Commit>::dispatch(const Event& event, Turn& turn) {
  if (is<LinkLost, Abort>(event)) state_.facts.peer_present = false;
  if (const std::optional<GiveUp> trouble = trouble_in(event)) {
    if (!state_.facts.trouble) state_.facts.trouble = trouble;
    if (!is<GiveUp>(event)) turn.raise(*trouble);
  }

  const auto tell_loan = [&](GuestIndex guest) {
    Loan& loan = state_.loans.at(raw(guest));
    advance(loan, react(loan, guest, event, turn));
  };
  advance(state_.copy, react(state_.copy, event, turn));
  if (const std::optional<GuestIndex> guest = guest_named_by(event)) {
    tell_loan(*guest);
  } else {
    for (uint32_t each = 0; each < state_.loans.size(); ++each) tell_loan(GuestIndex{each});
  }
  advance(state_.commit, react(state_.commit, event, turn));
}

template class Protocol<source_copy::State, source_loan::State, source_commit::State>;
template class Protocol<destination_copy::State, destination_loan::State,
                        destination_commit::State>;

SourceProtocol recover_source(const Terms& terms, const Guests& lent, Instant now) {
  std::vector<source_loan::State> loans(terms.vms.size());
  for (const GuestIndex guest : lent)
    loans.at(raw(guest)) = source_loan::Lent{now + kLeaseWait, /*has_leave=*/true};
  return {terms,
          {source_copy::Closed{}, loans, source_commit::Aborting{.round = {.guests = lent}},
           after_restart(terms.source)}};
}

DestinationProtocol recover_destination(const Terms& terms) {
  const destination_loan::State loan = destination_loan::Borrowed{.has_leave = true};
  const destination_commit::Proposing commit{.round = {.guests = terms.all_guests()},
                                             .proposal = Outcome::kCommit};
  return {terms,
          {destination_copy::Closed{}, std::vector(terms.vms.size(), loan), commit,
           after_restart(terms.destination)}};
}

}  // namespace caravan::protocol

#include "migration/protocol/loan.h"

#include <algorithm>

#include "base/units.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol {
namespace {

void give_up_on_frozen(GuestIndex guest, const std::string& host, Reaction& reaction) {
  reaction.give_up("VM {} has not stopped on {} after {}; see whether its process is frozen",
                   reaction.terms.name(guest), host, format_duration(kStuckLimit));
}

}  // namespace

namespace source_loan {
namespace {

using Next = std::optional<State>;

Next on(const auto&, const auto&, GuestIndex, Reaction&) { return kStay; }

// Returns the end of its rest.
Instant resume(GuestIndex guest, Reaction& reaction) {
  reaction.order(Resume{guest});
  return reaction.now + kRest;
}

// The way out.

// Trouble cannot end a migration while an earlier round is in doubt, but nobody sets out after it.
Next on(Home state, Due due, GuestIndex guest, Reaction& reaction) {
  if (reaction.now < state.rests_until || reaction.facts.trouble) return kStay;
  if (contains(reaction.facts.signs.silent, guest)) return kStay;
  reaction.order(Pause{guest});
  return Pausing{state.loans + 1, due.on_loan, reaction.now + kStuckLimit};
}

Next on(Pausing state, Tick, GuestIndex guest, Reaction& reaction) {
  if (reaction.now > state.stuck_at) give_up_on_frozen(guest, reaction.terms.source, reaction);
  return kStay;
}

Next on(Pausing state, Paused, GuestIndex guest, Reaction& reaction) {
  reaction.order(HandOver{guest, state.loan, state.on_loan});
  Lent lent{state.loan};
  if (!state.on_loan) lent.standing_until = reaction.now + longest_stop(reaction.facts.max_stall);
  return lent;
}

// It begins and ends by itself, since the destination needs no more of this agent to commit.
void redirect(const Lent& state, GuestIndex guest, Reaction& reaction) {
  if (!state.redirecting) return;
  reaction.order(
      Redirect{guest, reaction.facts.lease_end + kDoubtWait, reaction.now + kLongestRedirect});
}

Next on(const Lent& state, Renew, GuestIndex guest, Reaction& reaction) {
  redirect(state, guest, reaction);
  return kStay;
}

Next on(Pausing state, const In<Wanted, LinkLost, GiveUp, Ended> auto&, GuestIndex guest,
        Reaction& reaction) {
  return Home{state.loan - 1, resume(guest, reaction)};
}

// One that was handed over is whole without its process here, and is better off where it is.
Next on(const In<Home, Pausing, Reconciling> auto&, const Died&, GuestIndex guest,
        Reaction& reaction) {
  reaction.give_up("the process of VM {} died on {}", reaction.terms.name(guest),
                   reaction.terms.source);
  return kStay;
}

// While it is away. A checkpoint has all that was written since the last receipt that reached the
// destination, so those that were lost with a link leave no gap.

template <In<Lent, Recalling> S>
Next on(const S& state, const Checkpoint& checkpoint, GuestIndex guest, Reaction& reaction) {
  if (checkpointing(state) != checkpoint.loan || checkpoint.number <= state.checkpoint)
    return kStay;
  reaction.order(ApplyCheckpoint{guest});
  S next = state;
  next.checkpoint = checkpoint.number;
  return next;
}

Next on(Lent state, Enrolled, GuestIndex guest, Reaction& reaction) {
  state.has_leave = state.redirecting = true;
  redirect(state, guest, reaction);
  if (state.standing_until) state.standing_until = reaction.now + kRegistryWait;
  return state;
}

Next on(const In<Lent, Ahead> auto&, Moved, GuestIndex guest, Reaction& reaction) {
  reaction.order(Retire{guest});
  return Gone{.moved = true};
}

Next on(const In<Lent, Ahead> auto&, Unvouched, GuestIndex guest, Reaction& reaction) {
  reaction.order(Quarantine{guest});
  return Gone{.moved = true};
}

Next on(const In<Lent, Ahead> auto&, Deleted, GuestIndex guest, Reaction& reaction) {
  reaction.order(Destroy{guest});
  return Gone{.moved = false};
}

// The way home. A guest with leave takes it only when that leave is void.

// Grants that are sent after the Recall come after it, and so are not for this loan.
State recall(const Lent& state, bool gently, GuestIndex guest, Reaction& reaction) {
  reaction.send(Recall{guest, state.loan, gently});
  reaction.raise(LoanEnded{guest});
  const bool never_ran = state.standing_until && !state.has_leave;
  if (never_ran && reaction.now >= *state.standing_until) {
    // The next stop may well be as long, so it makes up for some of this one first.
    return Reconciling{state.loan, resume(guest, reaction) + 2 * longest_stop(kLongestStop)};
  }
  if (never_ran || reaction.now >= reaction.facts.lease_end)
    return Reconciling{state.loan, resume(guest, reaction)};
  reaction.order(HoldClients{guest});
  return Recalling{state.loan, reaction.facts.lease_end,
                   gently ? std::optional(state.checkpoint) : std::nullopt};
}

// One that has died here has no home to come to, and may yet commit.
Next on(const Lent& state, const In<Wanted, RegistryAway> auto&, GuestIndex guest,
        Reaction& reaction) {
  if (state.has_leave || reaction.look(guest) == Holding::kNothing) return kStay;
  return recall(state, /*gently=*/!state.standing_until, guest, reaction);
}

// The destination cannot return a guest that was stopped in the middle of a step.
Next on(const In<Pausing, Lent> auto& state, const Silent& silent, GuestIndex guest,
        Reaction& reaction) {
  if (!contains(silent.guests, guest)) return kStay;
  return on(state, Wanted{guest}, guest, reaction);
}

Next on(const Lent& state, Stalled, GuestIndex guest, Reaction& reaction) {
  if (state.standing_until && !state.has_leave) reaction.raise(Stranded{guest});
  return kStay;
}

Next on(const Lent& state, const In<Overdue, LinkLost, GiveUp> auto&, GuestIndex guest,
        Reaction& reaction) {
  if (state.has_leave) return kStay;
  return recall(state, /*gently=*/false, guest, reaction);
}

Next on(const Lent& state, const In<Unenrolled, Ended> auto&, GuestIndex guest,
        Reaction& reaction) {
  return recall(state, /*gently=*/false, guest, reaction);
}

Next on(const Lent& state, Tick, GuestIndex guest, Reaction& reaction) {
  if (!state.has_leave &&
      reaction.now >= std::min(reaction.facts.lease_end, state.standing_until.value_or(kNever)))
    return recall(state, /*gently=*/false, guest, reaction);
  // Without a lease it is the link that is at fault, and this end is asking etcd itself.
  if (state.has_leave && state.standing_until && reaction.now > *state.standing_until &&
      reaction.now < reaction.facts.lease_end && !reaction.facts.trouble) {
    reaction.give_up("VM {} has no loan, and stood still for {} while {} did not reach etcd",
                     reaction.terms.name(guest), format_duration(kRegistryWait),
                     reaction.terms.destination);
  }
  return kStay;
}

Next on(const Lent& state, const In<Failing, Word, Abort> auto&, GuestIndex guest,
        Reaction& reaction) {
  if (!state.has_leave || !contains(reaction.facts.dead_there, guest)) return kStay;
  reaction.order(RunAhead{guest});
  return Ahead{state.loan};
}

Next on(Ahead state, const In<Unenrolled, Ended> auto&, GuestIndex guest, Reaction& reaction) {
  reaction.send(Recall{guest, state.loan});
  reaction.raise(LoanEnded{guest});
  return Reconciling{state.loan, resume(guest, reaction)};
}

// No later checkpoint is applied either, so the copy here stays the last that any client saw.
Next on(Lent state, Rejected, GuestIndex guest, Reaction& reaction) {
  if (!state.has_leave) return recall(state, /*gently=*/false, guest, reaction);
  state.standing_until = reaction.now + kRegistryWait;
  return state;
}

Next on(Recalling state, const In<Rejected, Ended> auto&, GuestIndex guest, Reaction& reaction) {
  if (state.checkpoint) reaction.send(Recall{guest, state.loan});
  state.checkpoint.reset();
  return state;
}

Next on(const Recalling& state, Tick, GuestIndex guest, Reaction& reaction) {
  if (reaction.now < state.lease_over_at) return kStay;
  return Reconciling{state.loan, resume(guest, reaction)};
}

Next on(const In<Recalling, Reconciling> auto& state, const Reconnected&, GuestIndex guest,
        Reaction& reaction) {
  reaction.send(Recall{guest, state.loan});
  return kStay;
}

Next on(const Reconciling& state, Returned returned, GuestIndex guest, Reaction& reaction) {
  if (returned.loan != state.loan) return kStay;
  reaction.order(Resend{guest});
  return Home{state.loan, state.rests_until};
}

Next on(const Recalling& state, Returned returned, GuestIndex guest, Reaction& reaction) {
  if (returned.loan != state.loan) return kStay;
  return on(Reconciling{state.loan, resume(guest, reaction)}, returned, guest, reaction);
}

Next on(Lent state, Returned returned, GuestIndex guest, Reaction& reaction) {
  if (returned.loan != state.loan) return kStay;
  if (state.has_leave) {
    reaction.order(HoldClients{guest});  // The leave has crossed this, and will be declined.
    state.redirecting = false;
    return state;
  }
  reaction.raise(LoanEnded{guest});
  return on(Recalling{state.loan}, returned, guest, reaction);
}

Next on(const In<Home, Reconciling> auto&, const Ended&, GuestIndex guest, Reaction& reaction) {
  reaction.order(Resume{guest});  // It may have been throttled.
  return kStay;
}

}  // namespace

Next react(const State& state, GuestIndex guest, const Event& event, Reaction& reaction) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, guest, reaction); }, state,
                    event);
}

std::optional<uint32_t> checkpointing(const State& state) {
  if (const auto* s = std::get_if<Lent>(&state); s != nullptr && !s->standing_until) return s->loan;
  if (const auto* s = std::get_if<Recalling>(&state); s != nullptr && s->checkpoint) return s->loan;
  return std::nullopt;
}

}  // namespace source_loan

namespace destination_loan {
namespace {

using Next = std::optional<State>;

template <typename S>
concept Present = In<S, Arriving, Borrowed, Returning, Revoking>;

bool has_leave(const Borrowed& state) { return state.has_leave; }
bool has_leave(const auto&) { return false; }
uint32_t last_loan(Arriving state) { return state.loans; }
uint32_t last_loan(const auto& state) { return state.loan; }

Borrowed with_lease(Borrowed state, GuestIndex guest, Reaction& reaction) {
  // A lease that is over when it comes lets nobody run. To a guest without a loan it only shows
  // that the source is there.
  const Instant lease_end = state.on_loan
                                ? reaction.facts.lease_end
                                : std::max(reaction.facts.lease_end, reaction.now + kShortestLease);
  if (lease_end > reaction.now)
    state.revoke_at = std::max(state.revoke_at, lease_end + kLapseGrace);
  reaction.order(SetLease{guest, state.on_loan ? reaction.facts.lease_end : Instant{}});
  return state;
}

void put_off_expiry(GuestIndex guest, Reaction& reaction) {
  reaction.order(SetExpiry{guest, reaction.now + reaction.terms.resume_within + kOrphanLimit});
}

Next on(const auto&, const auto&, GuestIndex, Reaction&) { return kStay; }

// The way in.

Next on(Awaited, Admitted, GuestIndex guest, Reaction& reaction) {
  put_off_expiry(guest, reaction);
  return Arriving{};
}

Next on(Arriving, HandedOver handed, GuestIndex guest, Reaction& reaction) {
  reaction.order(Borrow{guest, handed.loan, handed.on_loan});
  reaction.send(Running{guest});
  return with_lease({handed.loan, handed.on_loan, false, reaction.now + kLapseGrace}, guest,
                    reaction);
}

Next on(const In<Borrowed, Returning, Revoking, Resident> auto&, const HandedOver&, GuestIndex,
        Reaction& reaction) {
  reaction.protocol_error("a VM was handed over twice");
  return kStay;
}

// While it is here.

Next on(const Borrowed& state, Grant, GuestIndex guest, Reaction& reaction) {
  if (state.recalled) return kStay;
  return with_lease(state, guest, reaction);
}

Next on(Borrowed state, Checkpoint checkpoint, GuestIndex, Reaction&) {
  state.checkpoints.taken = checkpoint.number;
  return state;
}

bool release(Checkpoints& checkpoints, Applied applied, Reaction& reaction) {
  if (applied.number <= checkpoints.applied || applied.number > checkpoints.taken) {
    reaction.protocol_error("a checkpoint was acknowledged out of turn");
    return false;
  }
  reaction.order(NoteReceipt{applied.guest, applied.number});
  checkpoints.applied = applied.number;
  return true;
}

Next on(Borrowed state, Applied applied, GuestIndex, Reaction& reaction) {
  release(state.checkpoints, applied, reaction);
  return state;
}

Next on(Borrowed state, Enrolled, GuestIndex guest, Reaction& reaction) {
  reaction.order(SetExpiry{guest, kNever});
  state.has_leave = true;
  return state;
}

// Only a guest with leave is still borrowed by then.
Next on(const Borrowed& state, Reconnected, GuestIndex guest, Reaction& reaction) {
  if (state.on_loan) reaction.order(RepeatCheckpoints{guest});
  return kStay;
}

Next on(const Present auto&, const Died&, GuestIndex guest, Reaction& reaction) {
  reaction.give_up("the process of VM {} died on {}", reaction.terms.name(guest),
                   reaction.terms.destination);
  return kStay;
}

// The way back. A guest with leave may have no other copy, so it stays until the commit has ended.

Revoking revoke(uint32_t loan, GuestIndex guest, Reaction& reaction) {
  reaction.order(Pause{guest});
  reaction.raise(LoanEnded{guest});
  return {loan, reaction.now + kStuckLimit};
}

Arriving give_back(uint32_t loan, GuestIndex guest, Reaction& reaction) {
  reaction.order(RollBack{guest});
  reaction.send(Returned{guest, loan});
  return {loan};
}

template <In<Borrowed, Returning> S, In<Overdue, LinkLost> E>
Next on(const S& state, const E&, GuestIndex guest, Reaction& reaction) {
  if (!has_leave(state)) return revoke(state.loan, guest, reaction);
  // The source goes on granting leases, so it has to be told. It may reach etcd sooner.
  if (std::same_as<E, Overdue> && !reaction.facts.trouble) {
    reaction.give_up("VM {} stood still on {} for a whole lease, while its commit waited",
                     reaction.terms.name(guest), reaction.terms.destination);
  }
  return kStay;
}

Next on(Arriving, Tick, GuestIndex guest, Reaction& reaction) {
  put_off_expiry(guest, reaction);
  return kStay;
}

Next on(const Borrowed& state, Tick, GuestIndex guest, Reaction& reaction) {
  if (state.has_leave) return kStay;
  put_off_expiry(guest, reaction);
  if (reaction.now < state.revoke_at) return kStay;
  return revoke(state.loan, guest, reaction);
}

Next on(const Returning& state, Tick, GuestIndex guest, Reaction& reaction) {
  if (reaction.now < state.revoke_at) return kStay;
  return revoke(state.loan, guest, reaction);
}

Next on(Revoking state, Tick, GuestIndex guest, Reaction& reaction) {
  if (reaction.now > state.stuck_at) give_up_on_frozen(guest, reaction.terms.destination, reaction);
  return kStay;
}

Next on(const Borrowed& state, Unenrolled, GuestIndex guest, Reaction& reaction) {
  put_off_expiry(guest, reaction);
  return revoke(state.loan, guest, reaction);
}

Next on(Borrowed state, Recall recall, GuestIndex guest, Reaction& reaction) {
  if (state.has_leave) {
    state.recalled = true;
    return state;
  }
  if (!recall.gently || !state.on_loan) return revoke(state.loan, guest, reaction);
  reaction.order(TakeLastCheckpoint{guest});
  reaction.raise(LoanEnded{guest});
  return Returning{state.loan, state.revoke_at, state.checkpoints, false};
}

Next on(const Returning& state, Recall, GuestIndex guest, Reaction& reaction) {
  return revoke(state.loan, guest, reaction);
}

Next on(Returning state, Checkpoint checkpoint, GuestIndex, Reaction&) {
  state.checkpoints.taken = checkpoint.number;
  state.last_taken = checkpoint.last;
  return state;
}

Next on(Returning state, Applied applied, GuestIndex guest, Reaction& reaction) {
  if (release(state.checkpoints, applied, reaction) && state.last_taken &&
      applied.number == state.checkpoints.taken)
    return give_back(state.loan, guest, reaction);
  return state;
}

Next on(Revoking state, Paused, GuestIndex guest, Reaction& reaction) {
  return give_back(state.loan, guest, reaction);
}

// Its handover, or the first Returned, was lost with a link.
Next on(const In<Arriving, Dropped> auto&, const Recall& recall, GuestIndex guest,
        Reaction& reaction) {
  reaction.send(Returned{guest, recall.loan});
  return kStay;
}

// The ways out.

Next on(const Borrowed&, Moved, GuestIndex guest, Reaction& reaction) {
  reaction.order(Resume{guest});
  return Resident{};
}

Next on(const Borrowed&, Deleted, GuestIndex guest, Reaction& reaction) {
  reaction.order(Destroy{guest});
  return Dropped{};
}

Next on(const Borrowed& state, Unvouched, GuestIndex guest, Reaction& reaction) {
  reaction.order(Quarantine{guest});
  return Stopping{state.loan};
}

template <Present S, In<GiveUp, Ended> E>
Next on(const S& state, const E&, GuestIndex guest, Reaction& reaction) {
  if (std::same_as<E, GiveUp> && has_leave(state)) return kStay;
  reaction.order(Destroy{guest});
  reaction.raise(LoanEnded{guest});
  return Stopping{last_loan(state)};
}

Next on(Awaited, const Ended&, GuestIndex, Reaction&) { return Dropped{}; }

Next on(Stopping, Recall recall, GuestIndex, Reaction&) { return Stopping{recall.loan}; }

Next on(Stopping state, Paused, GuestIndex guest, Reaction& reaction) {
  if (state.loan > 0) reaction.send(Returned{guest, state.loan});
  return Dropped{};
}

}  // namespace

Next react(const State& state, GuestIndex guest, const Event& event, Reaction& reaction) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, guest, reaction); }, state,
                    event);
}

bool stays(const State& state) {
  return at_end(state) || std::visit([](const auto& s) { return has_leave(s); }, state);
}

}  // namespace destination_loan
}  // namespace caravan::protocol

#include "migration/protocol/loan.h"

#include <algorithm>

#include "base/units.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol {
namespace source_loan {
namespace {

using Next = std::optional<State>;

template <typename S>
concept Away = In<S, Lent, Parked>;

Next on(const auto&, const auto&, GuestIndex, Turn&) { return kStay; }

// The way out.

Next on(Home, Due, GuestIndex guest, Turn& turn) {
  turn.order(Pause{guest});
  return Pausing{turn.now + kStuckLimit};
}

Next on(Pausing state, Tick, GuestIndex guest, Turn& turn) {
  if (turn.now <= state.stuck_at) return kStay;
  turn.give_up("VM {} has not stopped on {} after {}; see whether its process is frozen",
               turn.terms.name(guest), turn.terms.source, format_duration(kStuckLimit));
  return kStay;
}

// The destination starts it under the lease that it has, which was granted before now.
Next on(Pausing, Paused paused, GuestIndex guest, Turn& turn) {
  turn.order(HandOver{guest});
  if (paused.on_loan) return Lent{turn.now + kLeaseWait};
  return Parked{.lease_over_at = turn.now + kLeaseWait, .give_up_at = turn.now + kRegistryWait};
}

// One that was handed over is whole without its process here, and is better off where it is.
Next on(const In<Home, Pausing> auto&, const Died&, GuestIndex guest, Turn& turn) {
  turn.give_up("the process of VM {} died on {}", turn.terms.name(guest), turn.terms.source);
  return kStay;
}

// While it is away.

template <Away S>
Next on(const S& state, const Renew&, GuestIndex, Turn& turn) {
  S renewed = state;
  renewed.lease_over_at = turn.now + kLeaseWait;
  return renewed;
}

Next on(Lent state, Checkpoint checkpoint, GuestIndex guest, Turn& turn) {
  if (checkpoint.number != state.checkpoints + 1) {
    turn.protocol_error("a checkpoint is out of turn");
    return kStay;
  }
  turn.order(ApplyCheckpoint{guest});
  state.checkpoints = checkpoint.number;
  return state;
}

Next on(const In<Home, Pausing> auto&, const Checkpoint&, GuestIndex, Turn& turn) {
  turn.protocol_error("a checkpoint came before its handover");
  return kStay;
}

// No later checkpoint is applied either, so the copy here stays the last that any client saw.
Next on(Lent state, Rejected, GuestIndex, Turn& turn) {
  return Parked{state.lease_over_at, state.has_leave, turn.now + kRegistryWait};
}

// With leave it waits for the destination's way to etcd, of which ours says nothing.
Next on(Parked state, Reachable, GuestIndex, Turn& turn) {
  if (!state.has_leave) state.give_up_at = turn.now + kRegistryWait;
  return state;
}

Next on(Parked state, Tick, GuestIndex, Turn& turn) {
  if (turn.now <= state.give_up_at || turn.facts.trouble) return kStay;
  turn.give_up(
      "{} has no frames to spare for a loan, and its VMs stood still for {} while etcd did not "
      "answer both hosts",
      turn.terms.source, format_duration(kRegistryWait));
  return kStay;
}

template <Away S>
Next on(const S& state, const Enrolled&, GuestIndex, Turn&) {
  S enrolled = state;
  enrolled.has_leave = true;
  return enrolled;
}

// The ways on.

Next on(const Away auto&, const Moved&, GuestIndex guest, Turn& turn) {
  turn.order(Retire{guest});
  return Gone{.moved = true};
}

Next on(const Away auto&, const Deleted&, GuestIndex guest, Turn& turn) {
  turn.order(Destroy{guest});
  return Gone{.moved = false};
}

// The ways home. A guest with leave takes them only when the commit has ended.

Stayed resume(GuestIndex guest, Turn& turn) {
  turn.order(Resume{guest});
  return {};
}

State recall(Instant lease_over_at, GuestIndex guest, Turn& turn) {
  if (turn.now >= lease_over_at) return resume(guest, turn);
  turn.order(HoldClients{guest});
  return Recalling{lease_over_at};
}

Next on(const In<Home, Pausing> auto&, const Ended&, GuestIndex guest, Turn& turn) {
  return resume(guest, turn);
}

Next on(const Away auto& state, const Ended&, GuestIndex guest, Turn& turn) {
  return recall(state.lease_over_at, guest, turn);
}

Next on(const Away auto& state, const LinkLost&, GuestIndex guest, Turn& turn) {
  if (state.has_leave) return kStay;
  return recall(state.lease_over_at, guest, turn);
}

template <Away S>
Next on(const S& state, const Returned&, GuestIndex guest, Turn& turn) {
  if (!state.has_leave) return resume(guest, turn);
  S returned = state;
  returned.lease_over_at = turn.now;
  return returned;
}

Next on(const In<Pausing, Recalling> auto&, const Returned&, GuestIndex guest, Turn& turn) {
  return resume(guest, turn);
}

Next on(Recalling state, Tick, GuestIndex guest, Turn& turn) {
  if (turn.now < state.lease_over_at) return kStay;
  return resume(guest, turn);
}

}  // namespace

Next react(const State& state, GuestIndex guest, const Event& event, Turn& turn) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, guest, turn); }, state,
                    event);
}

bool has_leave(const State& state) {
  if (const auto* lent = std::get_if<Lent>(&state)) return lent->has_leave;
  return is<Parked>(state) && std::get<Parked>(state).has_leave;
}

}  // namespace source_loan

namespace destination_loan {
namespace {

using Next = std::optional<State>;

Next on(const auto&, const auto&, GuestIndex, Turn&) { return kStay; }

// The way in.

Next on(Awaited, Admitted, GuestIndex guest, Turn& turn) {
  turn.order(SetExpiry{guest, turn.now + kOrphanLimit});
  return Arriving{};
}

// A lease counts from when it was asked for, because its grant may have been long on the way.
Instant lease_end(Grant grant, const Turn& turn) {
  return std::min(grant.asked_at, turn.now) + kLease;
}

Next on(Arriving, Grant grant, GuestIndex, Turn& turn) { return Arriving{lease_end(grant, turn)}; }

Next on(Arriving state, HandedOver handed, GuestIndex guest, Turn& turn) {
  turn.order(Borrow{guest, handed.on_loan});
  if (handed.on_loan) turn.order(SetLease{guest, state.lease_end});
  return Borrowed{.on_loan = handed.on_loan};
}

Next on(const In<Borrowed, Resident> auto&, const HandedOver&, GuestIndex, Turn& turn) {
  turn.protocol_error("a VM was handed over twice");
  return kStay;
}

// While it is here.

Next on(Borrowed state, Grant grant, GuestIndex guest, Turn& turn) {
  if (state.on_loan) turn.order(SetLease{guest, lease_end(grant, turn)});
  return kStay;
}

Next on(Borrowed state, Checkpoint checkpoint, GuestIndex, Turn&) {
  state.checkpoints_taken = checkpoint.number;
  return state;
}

Next on(Borrowed state, Applied applied, GuestIndex guest, Turn& turn) {
  if (applied.number != state.checkpoints_applied + 1 || applied.number > state.checkpoints_taken) {
    turn.protocol_error("a checkpoint was acknowledged out of turn");
    return kStay;
  }
  turn.order(ReleaseOutput{guest, applied.number});
  state.checkpoints_applied = applied.number;
  return state;
}

bool has_leave(Arriving) { return false; }
bool has_leave(const Borrowed& state) { return state.has_leave; }

Next on(const In<Arriving, Borrowed> auto& state, const Tick&, GuestIndex guest, Turn& turn) {
  if (!has_leave(state)) turn.order(SetExpiry{guest, turn.now + kOrphanLimit});
  return kStay;
}

Next on(Borrowed state, Enrolled, GuestIndex guest, Turn& turn) {
  turn.order(SetExpiry{guest, kNever});
  state.has_leave = true;
  return state;
}

// With leave it is not for this end to abort alone, and the source may reach etcd sooner.
Next on(const In<Arriving, Borrowed> auto& state, const Died&, GuestIndex guest, Turn& turn) {
  const std::string reason = fmt::format("the process of VM {} died on {}", turn.terms.name(guest),
                                         turn.terms.destination);
  if (has_leave(state)) turn.send(Returned{guest, reason});
  turn.raise(GiveUp{reason});
  return kStay;
}

// The ways on. A guest with leave may have no other copy, so it stays until the commit has ended.

Next on(Borrowed, Moved, GuestIndex guest, Turn& turn) {
  turn.order(Resume{guest});
  return Resident{};
}

Next on(Borrowed, Deleted, GuestIndex guest, Turn& turn) {
  turn.order(Destroy{guest});
  return Dropped{};
}

Stopping stop(const std::string& reason, GuestIndex guest, Turn& turn) {
  turn.order(Destroy{guest});
  return {reason};
}

Next on(const In<Arriving, Borrowed> auto& state, const GiveUp& give_up, GuestIndex guest,
        Turn& turn) {
  if (has_leave(state)) return kStay;
  return stop(give_up.reason, guest, turn);
}

Next on(const In<Arriving, Borrowed> auto&, const Ended& end, GuestIndex guest, Turn& turn) {
  return stop(end.reason, guest, turn);
}

Next on(Awaited, const Ended&, GuestIndex, Turn&) { return Dropped{}; }

Next on(const Stopping& state, Paused, GuestIndex guest, Turn& turn) {
  turn.send(Returned{guest, state.reason});
  return Dropped{};
}

}  // namespace

Next react(const State& state, GuestIndex guest, const Event& event, Turn& turn) {
  return std::visit([&](const auto& s, const auto& e) { return on(s, e, guest, turn); }, state,
                    event);
}

}  // namespace destination_loan
}  // namespace caravan::protocol

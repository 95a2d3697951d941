#include "migration/clients.h"

#include <algorithm>

namespace caravan {
namespace {

using namespace protocol;

// P4's second, less the time for which the source waits after a lease, and as much again to spare.
constexpr Duration kLongestWaitNearby = 1s - 2 * kLeaseSlack;

}  // namespace

Clients::Clients(Participant& destination, const DestinationProtocol& protocol,
                 const Importer& importer, Borrower& borrower)
    : destination_(destination), protocol_(protocol), importer_(importer), borrower_(borrower) {
  for (const GuestIndex guest : group_.indexes()) name_home(guest);
}

// What happens.

void Clients::tick() {
  count_leases();
  report_overdue();
  send_home_those_due();
  renew_redirections();
  keep_clients();
  abandon_replies_due();
}

void Clients::on_new_link() {
  for (auto& [guest, unasked] : unasked_) unasked.returned_at = kNever;
}

void Clients::hear_last_receipt(GuestIndex guest, uint32_t loan, uint64_t number) {
  if (borrower_.hear_last_receipt(guest, loan, number) && unasked_.erase(guest) > 0)
    send_home(guest);
}

// What the protocol orders.

void Clients::welcome(GuestIndex guest) {
  group_[guest]->execution().set_lease(Instant{}, kNever);  // The last loan's would turn them away.
  group_[guest]->output().stop_redirecting();
  forget(guest);
}

void Clients::obey(SetLease lease) {
  const Instant turn_away_at =
      std::max(patient_until(lease.turn_away_at), hopeful_until(lease.guest));
  group_[lease.guest]->execution().set_lease(lease.until, turn_away_at);
  borrower_.note_lease(lease.guest, lease.until, turn_away_at);
}

void Clients::obey(SendHome home) {
  unasked_.erase(home.guest);
  send_home(home.guest);
}

// By then a source that is cut off is running the guest, and to hold its clients only stalls them.
void Clients::obey(RollBack roll_back) {
  const GuestIndex guest = roll_back.guest;
  const Vm& vm = *group_[guest];
  const Instant turn_away_at =
      std::max(patient_until(protocol_.state().facts.lease_end + kLapseGrace) - kLeaseSlack / 2,
               hopeful_until(guest));
  vm.execution().set_lease(Instant{}, turn_away_at);
  borrower_.note_departure(guest, turn_away_at);
  if (vm.output().redirected()) borrower_.note_sent_home(guest);
  borrower_.roll_back(guest);
  unsettled_[guest] = {now(), turn_away_at};
  if (!vm.output().redirected()) unasked_[guest] = {now(), count_leases() + kLeaseSlack};
}

void Clients::forget(GuestIndex guest) {
  unasked_.erase(guest);
  unsettled_.erase(guest);
}

// The clocks.

// The lease shows that the control lane works. This shows that the others do, and fast enough.
void Clients::report_overdue() {
  // A guest that is returned waits on, while the news crosses whatever queue the way back has. But
  // an agent that stands still looks like such a queue, and gets as long as the shortest lease.
  const Duration longest =
      std::max(destination_.longest_lease() - destination_.unanswered_for(), kShortestLease);
  const Instant limit = now() - std::min(destination_.lease(), longest) -
                        std::min<Duration>(borrower_.max_stall(), kLeaseSlack);
  // A client's whole wait counts too. Nearby, it must end before it has used up the others' leases.
  const Instant clients_limit =
      now() - (destination_.may_be_nearby() ? kLongestWaitNearby - kLapseGrace : 2 * kLongestLease);
  // With leave this costs the migration, so a sound commit is given time. A lease that runs out is
  // something that the source sees for itself.
  if (now() >= protocol_.state().facts.lease_end) leased_since_ = now();
  const bool commit_is_late = now() - leased_since_ > destination_.lease() - kLeaseSlack;
  for (const GuestIndex guest : group_.indexes()) {
    const destination_loan::State& loan = protocol_.loan(guest);
    if (destination_loan::stays(loan) && !commit_is_late) continue;
    // One that the source has recalled gets no more pages or receipts, and nobody waits for it.
    const auto* const borrowed = std::get_if<destination_loan::Borrowed>(&loan);
    if (borrowed != nullptr && borrowed->recalled) continue;
    if (contains(protocol_.state().facts.signs.silent, guest) || waiting_since(guest) < limit ||
        client_waiting_since(guest) < clients_limit)
      destination_.tell(Overdue{guest});
  }
}

// The news of a return may be held up in a queue, and the source then waits for the last lease that
// it granted. So on a short path no lease is asked for that would keep a client waiting too long.
Duration Clients::lease_wanted() const {
  if (!destination_.may_be_nearby()) return destination_.lease();
  Instant since = now();
  for (const GuestIndex guest : group_.indexes())
    since = std::min(since, client_waiting_since(guest));
  return std::min(
      {destination_.lease(), destination_.longest_lease(), since + kLongestWaitNearby - now()});
}

// Only of a loan that can be ended. A request may wait for a page, a lease and a receipt in turn.
Instant Clients::client_waiting_since(GuestIndex guest) const {
  const destination_loan::State& loan = protocol_.loan(guest);
  const auto* const borrowed = std::get_if<destination_loan::Borrowed>(&loan);
  if (borrowed != nullptr ? borrowed->has_leave || !borrowed->on_loan
                          : !is<destination_loan::Returning>(loan))
    return kNever;
  return borrower_.client_waiting_since(guest);
}

Instant Clients::waiting_since(GuestIndex guest) const {
  return std::min(importer_.waiting_since(guest).value_or(kNever),
                  borrower_.waiting_since(guest).value_or(kNever));
}

// The source counts each lease from no later than the last that this host has heard from it. One
// may outlast the next, which can be shorter.
Instant Clients::count_leases() {
  return leases_over_at_ =
             std::max(leases_over_at_, destination_.heard_at() + destination_.lease());
}

// A source that has answered a later heartbeat has had the Returned, which was on the same lane.
// One that is silent stops sending clients here with its lease, unless it has given leave.
void Clients::send_home_those_due() {
  std::erase_if(unasked_, [&](const auto& entry) {
    const auto& [guest, unasked] = entry;
    const bool due = now() - destination_.unanswered_for() > unasked.returned_at ||
                     (now() >= unasked.lease_over_at && !importer_.may_have_leave(guest));
    if (due) send_home(guest);
    return due;
  });
}

// A source that has had the Returned has sent its last receipt, unless it has a leave to take back
// first.
void Clients::abandon_replies_due() {
  std::erase_if(unsettled_, [&](const auto& entry) {
    const auto& [guest, unsettled] = entry;
    const bool due = !destination_.link_up() || now() >= unsettled.turn_away_at ||
                     (now() - destination_.unanswered_for() > unsettled.returned_at &&
                      !importer_.may_have_leave(guest));
    if (due) borrower_.abandon_replies(guest);
    return due;
  });
}

// Late answers shorten a lease twice over. But a source that does answer will say what has become
// of each request, so clients are turned away only once it has not for as long as a whole lease.
Instant Clients::patient_until(Instant lapse) const {
  return destination_.link_up() ? std::max(lapse, now() - destination_.unanswered_for() +
                                                      destination_.lease() + kLapseGrace)
                                : lapse;
}

// So will one whose answers still come, however late. A broken request is worse than a late one, so
// that is waited for as long as P4 lets a client wait on any path. One that is only heard may be
// deaf, and gets no longer than P4 allows on this path.
Instant Clients::hopeful_until(GuestIndex guest) const {
  if (!destination_.link_up() || destination_loan::stays(protocol_.loan(guest))) return {};
  constexpr Duration kLongestWait = 3 * kLongestLease;
  const Duration longest =
      destination_.may_be_nearby() ? kLongestWaitNearby + kLeaseSlack : kLongestWait;
  const Instant since = std::min(now(), borrower_.client_waiting_since(guest));
  const Instant answers_until =
      destination_.answer_came_at() + destination_.lease() + kLapseGrace - kLeaseSlack / 2;
  return std::max(std::min(answers_until, since + kLongestWait),
                  std::min(destination_.heard_at() + kShortestLease, since + longest));
}

// Of guests whose leases are over, and which are about to turn their clients away.
void Clients::keep_clients() {
  const Instant soonest = now();
  for (const GuestIndex guest : group_.indexes()) {
    const Instant due_at = borrower_.turn_away_at(guest);
    if (due_at <= soonest || due_at > soonest + kLeaseSlack) continue;
    const auto unsettled = unsettled_.find(guest);
    if (unsettled == unsettled_.end() && is<destination_loan::Arriving>(protocol_.loan(guest)))
      continue;
    const Instant turn_away_at = hopeful_until(guest);
    if (turn_away_at <= due_at) continue;
    group_[guest]->execution().set_lease(Instant{}, turn_away_at);
    borrower_.note_lease(guest, Instant{}, turn_away_at);
    if (unsettled != unsettled_.end()) unsettled->second.turn_away_at = turn_away_at;
  }
}

void Clients::send_home(GuestIndex guest) {
  name_home(guest);
  borrower_.note_sent_home(guest);
}

// Once the source no longer answers, the guest may leave it, and its address go to another VM.
void Clients::name_home(GuestIndex guest) {
  const Instant answered_at = now() - destination_.unanswered_for();
  group_[guest]->output().redirect(importer_.home_of(guest), answered_at + kLongestRedirect);
}

void Clients::renew_redirections() {
  if (now() - redirections_renewed_at_ < 1s) return;
  redirections_renewed_at_ = now();
  for (const GuestIndex guest : group_.indexes()) {
    if (!destination_loan::at_end(protocol_.loan(guest)) && group_[guest]->output().redirected())
      name_home(guest);
  }
}

}  // namespace caravan

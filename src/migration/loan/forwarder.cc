#include "migration/loan/forwarder.h"

#include <algorithm>

#include "base/units.h"
#include "migration/protocol/timing.h"

#include "base/trace.h"
namespace caravan {
namespace {

using namespace protocol;
using namespace protocol::source_loan;

// P4's second, less the time for which the source waits after a lease, and as much again to spare.
constexpr Duration kLongestWaitNearby = 1s - 2 * kLeaseSlack;
constexpr Duration kLongestWait = 2 * kLongestLease;
static_assert(kLongestWait + kLeaseWait < kLongestStop, "P10 leaves room for a lease after it");

// Leases and fetched pages take the same lane.
constexpr int64_t kMostMessageBytes = 32 * kKiB;

// Requests swamp a loan if they have waited for so long, and need the link for as long again.
constexpr Duration kSwampedAfter = 300ms;
// A link that has stalled seems to carry nothing, which is not the fault of a few requests.
constexpr double kLeastSwampingBytes = 32 * kKiB;

}  // namespace

// The clients of a paused VM wait however it fares, which is no reason to end its loan.
void Forwarder::lend(GuestIndex guest, wire::Handover::Guest& handover) {
  Guest& state = guests_[guest];
  state = {.was_swamped = state.was_swamped, .in_line = state.in_line};
  if (!handover.on_loan() || group_[guest]->paused()) return;
  state.loan = handover.loan();
  state.lent_at = source_.now();
  state.last_resort = clients_outrun_link_;
  *handover.mutable_replies() = to_wire(group_[guest]->lending()->queue().lend());
  guest_signalled(guest);
}

void Forwarder::guest_signalled(GuestIndex guest) {
  if (guests_[guest].loan == 0) return;
  trace('G', group_[guest]->name());
  guests_[guest].quiet = false;
  if (!std::exchange(guests_[guest].in_line, true)) line_.push_back(guest);
  source_.wake(Duty::kSendControl);
}

void Forwarder::on_new_link() {
  for (const GuestIndex guest : group_.indexes()) {
    guests_[guest].sent = guests_[guest].replies_told = 0;
    guest_signalled(guest);
  }
}

// Nearby, one guest's wait must end before it has used up the others' leases.
void Forwarder::tick() {
  size_t waiting_bytes = 0;
  rota_.advance(group_.size());
  for (const GuestIndex guest : group_.indexes()) {
    // A request that finds no room in the queue rings nobody.
    if (rota_.is_turn_of(guest)) guests_[guest].quiet = false;
    guests_[guest].quiet = !waiting_since(guest);
    if (!guests_[guest].quiet) waiting_bytes += group_[guest]->lending()->queue().waiting_bytes();
  }
  const double swamping_bytes =
      std::max(exporter_.link_bytes_per_s() * to_seconds(kSwampedAfter), kLeastSwampingBytes);
  const bool backed_up = static_cast<double>(waiting_bytes) > swamping_bytes;
  // These cannot be answered in time. To wait and see would risk a leave, after which nothing could
  // bring them home. The first measurements can be far too low, so the operator's limit counts too,
  // for as long as it keeps the leave away.
  const double limit_bytes =
      static_cast<double>(exporter_.bandwidth_bits_per_s()) / 8 * to_seconds(kSwampedAfter);
  const bool leave_is_far =
      static_cast<double>(exporter_.sender().frames_left() * kPageBytes) > limit_bytes;
  const double hopeless_bytes = 2 * std::max(swamping_bytes, leave_is_far ? limit_bytes : 0);
  const bool hopeless = !exporter_.capped() && source_.may_be_nearby() &&
                        static_cast<double>(waiting_bytes) > hopeless_bytes;
  for (const GuestIndex guest : group_.indexes()) {
    const Instant since = waiting_since(guest).value_or(kNever);
    const bool doomed =
        hopeless && !guests_[guest].last_resort && since < source_.now() - 2 * kTickInterval;
    const bool behind = since != kNever && falls_behind(guest);
    const bool ends = doomed || (behind && guests_[guest].swamped);
    const bool swamped = doomed || behind || (backed_up && since < source_.now() - kSwampedAfter);
    // One such end may be due to a pause of either host, but a hopeless loan is not tried again.
    guests_[guest].was_swamped |= doomed;
    if (std::exchange(guests_[guest].swamped, swamped) && !is_away(guest))
      clients_outrun_link_ |= std::exchange(guests_[guest].was_swamped, true);
    if (since == kNever) continue;
    const Instant overdue_at =
        source_.may_be_nearby() ? since + kLongestWaitNearby - kLapseGrace : since + kLongestWait;
    if (ends || overdue_at < source_.now()) source_.tell(Overdue{guest});
  }
  if (clients_outrun_link_) exporter_.note_clients_outrun_link();
  if (!line_.empty()) source_.wake(Duty::kSendControl);
}

// The queue holds little, and what does not fit waits in its client's socket. So each request may
// be answered soon after its turn has come, while a whole pipeline takes seconds. A loan that
// merely stands still answers nobody.
bool Forwarder::falls_behind(GuestIndex guest) const {
  const std::optional<Instant> sent_at = client_waits_since(guest);
  return sent_at && !guests_[guest].last_resort &&
         guests_[guest].answered_at - *sent_at > kSwampedAfter + 4 * source_.round_trip();
}

bool Forwarder::pack(Message& message) {
  if (line_.empty() || !protocol_.state().facts.peer_present()) return false;

  wire::Excerpts requests;
  int64_t bytes = 0;
  for (size_t turns = line_.size(); turns > 0 && bytes < kMostMessageBytes; --turns) {
    const GuestIndex guest = line_.front();
    line_.pop_front();
    guests_[guest].in_line = false;
    bytes += pack(guest, kMostMessageBytes - bytes, requests);
  }
  if (requests.guests().empty()) return false;
  *message.header.mutable_requests() = std::move(requests);
  return true;
}

int64_t Forwarder::pack(GuestIndex guest, int64_t most_bytes, wire::Excerpts& requests) {
  Guest& state = guests_[guest];
  if (!is<Lent>(protocol_.loan(guest)) || checkpointing(protocol_.loan(guest)) != state.loan)
    return 0;
  Excerpt excerpt = group_[guest]->lending()->queue().requests(state.sent, most_bytes);
  const int64_t bytes = std::ssize(excerpt.bytes);
  const bool answered = std::exchange(state.replies_told, excerpt.consumed) != excerpt.consumed;
  if (!answered && bytes == 0) return 0;
  if (answered) state.answered_at = source_.now();
  if (bytes > 0) trace('F', group_[guest]->name());
  state.sent = excerpt.end();
  exporter_.note_requests(guest, bytes);
  if (bytes == most_bytes) guest_signalled(guest);
  add_excerpt(requests, guest, state.loan, std::move(excerpt));
  return bytes;
}

// Only a guest with leave can have been taken over. Any other may yet run here, on a copy that
// lacks what these replies acknowledge.
Status Forwarder::take_last_replies(const wire::Excerpts& replies) {
  last_replies_came_at_ = source_.now();
  for (const wire::Excerpts::Guest& each : replies.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(each.guest()));
    if (!is_away(guest) || each.loan() != guests_[guest].loan) continue;
    const auto* const lent = std::get_if<Lent>(&protocol_.loan(guest));
    if (lent != nullptr ? !lent->has_leave : !is<Gone>(protocol_.loan(guest)))
      return protocol_error("VM {} has no leave to stay", source_.terms().name(guest));
    const Status taken =
        group_[guest]->lending()->queue().take_last_replies(from_wire(each.excerpt()));
    if (!taken.ok()) return protocol_error("{}", message_of(taken));
    guests_[guest].loan = 0;
  }
  return ok();
}

// They go ahead of the word, unless that was read in etcd, or a request was just being executed.
bool Forwarder::awaits_last_replies() const {
  const Instant since = last_replies_coming_at().value_or(protocol_.state().facts.lease_end);
  if (source_.now() >= since + kDoubtWait) return false;
  return std::ranges::any_of(source_.terms().all_guests(), [&](GuestIndex guest) {
    return is<Gone>(protocol_.loan(guest)) && waiting_since(guest).has_value();
  });
}

std::optional<Instant> Forwarder::last_replies_coming_at() const {
  const Instant at = std::max(last_replies_came_at_, source_.part_came_at());
  return at > protocol_.state().facts.lease_end ? std::optional(at) : std::nullopt;
}

bool Forwarder::is_away(GuestIndex guest) const {
  const auto* const gone = std::get_if<Gone>(&protocol_.loan(guest));
  return guests_[guest].loan != 0 &&
         (gone != nullptr ? gone->moved : is<Lent, Recalling>(protocol_.loan(guest)));
}

std::optional<Instant> Forwarder::waiting_since(GuestIndex guest) const {
  // One that has moved rings nobody.
  if (!is_away(guest) || (guests_[guest].quiet && !is<Gone>(protocol_.loan(guest))))
    return std::nullopt;
  const std::optional<Instant> since = group_[guest]->lending()->queue().waiting_since();
  return since ? std::optional(std::max(*since, guests_[guest].lent_at)) : std::nullopt;
}

std::optional<Instant> Forwarder::client_waits_since(GuestIndex guest) const {
  const std::optional<Instant> since = waiting_since(guest);
  if (!since) return std::nullopt;
  return std::max(*since - group_[guest]->lending()->queue().wait_in_pipeline(),
                  guests_[guest].lent_at);
}

// Of the loans that can be ended.
Duration Forwarder::longest_grant() const {
  if (!source_.may_be_nearby()) return kLongestLease;
  Duration longest = kLongestLease;
  for (const GuestIndex guest : group_.indexes()) {
    const auto* const lent = std::get_if<Lent>(&protocol_.loan(guest));
    if (lent == nullptr || lent->has_leave) continue;
    if (const std::optional<Instant> since = waiting_since(guest))
      longest = std::min(longest, *since + kLongestWaitNearby - source_.now());
  }
  return longest;
}

}  // namespace caravan

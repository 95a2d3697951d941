#include "migration/loan/stalls.h"

#include <algorithm>

namespace caravan {
namespace {

// The last news of a guest that has moved is always a little old.
constexpr Duration kMostDoubt = kShortestLease / 2;

// These two keep what a peer says from overflowing.
Duration duration_of(uint64_t us) { return std::min<uint64_t>(us, 24h / 1us) * 1us; }
Instant instant_of(int64_t ns) {
  return Instant{Duration(std::clamp<int64_t>(ns, 0, int64_t{1} << 61))};
}

}  // namespace

void Stalls::pause(GuestIndex guest, Instant now) {
  guests_[guest] = {Trip{now}, longest(guests_[guest], now).most};
}

void Stalls::hand_over(GuestIndex guest, uint32_t loan, Instant now) {
  Trip& trip = *guests_[guest].trip;
  if (std::exchange(trip.loan, loan) != loan) trip.handed_at = now;
}

void Stalls::run_there(GuestIndex guest, Instant now) {
  Trip& trip = *guests_[guest].trip;
  trip.running_at = trip.running_at.value_or(now);
}

// One that was queued as the loan began had been waiting for that.
void Stalls::wait(GuestIndex guest, Instant since, Instant now) {
  Guest& state = guests_[guest];
  if (since <= state.trip->handed_at + kTickInterval / 10) since = state.trip->paused_at;
  state.longest = std::max(state.longest, now - since);
}

void Stalls::settle(GuestIndex guest, Instant now) {
  std::optional<Trip>& trip = guests_[guest].trip;
  if (!trip || trip->settled_at) return;
  trip->settled_at = now;
  trip->clock_offset = clock_offset_;
}

// It was sent after the one that it answers had come, and before it came itself. A queue on either
// way only widens that span, so it cannot spoil the estimate.
void Stalls::hear(const wire::Heartbeat& heartbeat, Instant now, Duration round_trip) {
  const Instant sent = instant_of(heartbeat.sent_ns());
  const Instant answered = instant_of(heartbeat.echo_ns());
  const Duration held = instant_of(heartbeat.held_ns()).time_since_epoch();
  const Duration most = now - round_trip / 2 - sent;
  const Duration least =
      heartbeat.echo_ns() == 0 ? Duration::min() : answered + held + round_trip / 2 - sent;
  clock_offset_ = std::min(std::max(clock_offset_.value_or(most), least), most);
}

void Stalls::hear(const wire::Waits& waits, bool of_all, Instant now) {
  const auto sent_at = [&](std::optional<Duration> offset) {
    return offset ? std::min(instant_of(waits.at_ns()) + *offset, now) : now;
  };
  if (of_all) news_at_ = sent_at(clock_offset_);
  for (const wire::Waits::Guest& news : waits.guests()) {
    if (news.guest() >= guests_.size()) continue;
    Guest& guest = guests_[GuestIndex{news.guest()}];
    if (!guest.trip || guest.trip->loan != news.loan()) continue;
    Trip& trip = *guest.trip;
    // One that was never known to run there has stood still throughout, or until it was taken over.
    const bool stood = !trip.running_at && news.over();
    if (stood && (news.has_waiting_for_us() || !news.has_longest())) continue;

    const Instant at = sent_at(trip.clock_offset ? trip.clock_offset : clock_offset_);
    if (news.has_longest()) {
      const Instant since = at - duration_of(news.longest().began_us_ago());
      const Instant until = std::min(since + duration_of(news.longest().lasted_us()),
                                     trip.settled_at.value_or(kNever));
      guest.longest = std::max(guest.longest, until - trip.start_of(since));
      if (stood) trip.running_at = until;
    }
    trip.accounted_for = news.over();
    trip.waiting_since.reset();
    if (news.has_waiting_for_us()) trip.waiting_since = at - duration_of(news.waiting_for_us());
  }
}

Stalls::Range Stalls::longest(const Guest& guest, Instant now) const {
  if (!guest.trip || guest.left_out) return {};
  const Trip& trip = *guest.trip;
  const Instant end = trip.settled_at.value_or(now);
  const Duration known = std::max(guest.longest, trip.running_at.value_or(end) - trip.paused_at);
  if (trip.accounted_for && !trip.waiting_since) return {known, known};

  const Instant heard_at = trip.accounted_for ? end : std::clamp(news_at_, trip.paused_at, end);
  if (!trip.running_at) return {std::max(guest.longest, heard_at - trip.paused_at), known};
  const Instant since = trip.start_of(trip.waiting_since.value_or(heard_at));
  return {std::max(known, trip.waiting_since ? heard_at - since : Duration{}),
          std::max(known, end - since)};
}

void Stalls::describe(api::Migration& status, Instant now, bool on_lease,
                      absl::FunctionRef<bool(GuestIndex)> may_run_there) const {
  std::vector<Duration> stalls;
  Duration surely{};
  for (uint32_t index = 0; index < guests_.size(); ++index) {
    const Guest& guest = guests_[GuestIndex{index}];
    const auto [least, most] = longest(guest, now);
    const Duration stall = on_lease && guest.trip && !guest.trip->settled_at ? least : most;
    if (stall > 0s) stalls.push_back(stall);
    surely = std::max(surely, may_run_there(GuestIndex{index}) ? least : stall);
  }
  if (stalls.empty()) stalls.emplace_back();
  std::ranges::sort(stalls);
  if (stalls.back() - surely > kMostDoubt) return status.clear_stall_ms();
  status.mutable_stall_ms()->set_median(to_milliseconds(stalls[stalls.size() / 2]));
  status.mutable_stall_ms()->set_max(to_milliseconds(stalls.back()));
}

}  // namespace caravan

#include "migration/stalls.h"

#include <algorithm>

#include "migration/protocol/timing.h"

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

void Stalls::redirect(GuestIndex guest, Instant now, Duration round_trip) {
  Trip& trip = *guests_[guest].trip;
  if (trip.redirected_at) return;
  trip.redirected_at = now;
  trip.followed_by = now + 2 * round_trip + kTickInterval;  // It has to connect first.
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
    // A client that was never sent there has waited here.
    if (!trip.redirected_at && news.over()) continue;

    const Instant at = sent_at(trip.clock_offset ? trip.clock_offset : clock_offset_);
    // Clients take a moment to find a guest that has come home. A destination that is frozen, or
    // slow to hear of that, may hold them for longer, but it has stopped no guest.
    const Instant end = trip.settled_at ? *trip.settled_at + kLapseGrace : kNever;
    // Returns when it began there.
    const auto note = [&](const wire::Waits::Span& wait) {
      const Instant since = at - duration_of(wait.began_us_ago());
      const Instant until = std::min(since + duration_of(wait.lasted_us()), end);
      guest.longest = std::max(guest.longest, until - trip.start_of(since));
      return since;
    };
    // Once a reply has left, later requests are new ones.
    if (news.has_first())
      trip.followed_by = std::min(trip.followed_by, note(news.first()) + kTickInterval / 10);
    if (news.has_longest()) note(news.longest());
    trip.accounted_for = news.over();
    trip.waiting_since.reset();
    if (news.has_waiting_for_us()) trip.waiting_since = at - duration_of(news.waiting_for_us());
  }
}

Stalls::Range Stalls::longest(const Guest& guest, Instant now) const {
  if (!guest.trip || guest.left_out) return {};
  const Trip& trip = *guest.trip;
  const Instant end = trip.settled_at.value_or(now);
  const Duration known = std::max(guest.longest, trip.redirected_at.value_or(end) - trip.paused_at);
  if (!trip.redirected_at || (trip.accounted_for && !trip.waiting_since)) return {known, known};

  const Instant heard_at = trip.accounted_for ? end : std::clamp(news_at_, trip.paused_at, end);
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

#include "migration/policy/forecast.h"

#include <algorithm>
#include <map>

#include "migration/policy/deadline_planner.h"
#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {
namespace {

// What will cross in a guest's turn, if that begins in `wait_s`: what it lacks now, the frames that
// it splits until then, and what it writes again during its turn.
double frames_in_turn(const GuestFigures& guest, double wait_s, double pages_per_s) {
  if (guest.place == Place::kAway || guest.place == Place::kSettled)
    return guest.shares + guest.backlog;
  const double own = std::min<double>(
      guest.pages, guest.backlog + guest.splits_per_s * (wait_s + guest.shares / pages_per_s));
  return guest.shares + own * (1 + std::min(1.0, guest.writes_per_s / pages_per_s));
}

}  // namespace

// Each guest passes three stages, one guest after another: the link, the audit and the commit.
PerGuest<Duration> times_to_commit(const Situation& now, const Pace& pace) {
  const double rate = kSteadyShare * pace.pages_per_s;
  PerGuest<double> begins_s(now.guests.size());
  PerGuest<double> sent_s(now.guests.size());
  std::map<int64_t, double> priority_sent_s;
  // Each guest's own cost is counted as if the link had to wait for it. The rate may have been
  // measured while only shares flowed, and then says nothing of that.
  double frames = 0;
  for (const GuestIndex index : now.order) {
    const GuestFigures& guest = now.guests[index];
    const double ahead = guest.place == Place::kAway ? 0 : guest.frames_ahead;
    begins_s[index] = (ahead + frames) / rate;
    frames += frames_in_turn(guest, begins_s[index], rate);
    if (guest.place == Place::kHome) frames += to_seconds(kGuestTime) * rate;
    sent_s[index] = (ahead + frames) / rate;
    priority_sent_s[guest.priority] = std::max(priority_sent_s[guest.priority], sent_s[index]);
  }

  const double wave_s = kWaveShare * to_seconds(horizon(now));
  const Duration commit = kCommitTime + kCommitCalls * (pace.registry_round_trip + now.round_trip);
  PerGuest<Duration> times(now.guests.size());
  double audited_s = 0;
  for (const GuestIndex index : now.order) {
    const GuestFigures& guest = now.guests[index];
    if (guest.place == Place::kSettled) continue;
    const double wave_sent_s =
        std::clamp(begins_s[index] + (guest.place == Place::kAway ? 0 : wave_s), sent_s[index],
                   priority_sent_s[guest.priority]);
    // Guests that are audited together hash what they share only once, but each waits for all of
    // it.
    audited_s = std::max(wave_sent_s, audited_s + guest.backlog / kAuditPagesPerS);
    const Duration own_audit = from_seconds(guest.pages / kAuditPagesPerS);
    const bool stays = !guest.lendable && own_audit > longest_stop(now.max_stall);
    times[index] = stays ? Duration::max() : from_seconds(audited_s) + own_audit + commit;
  }
  return times;
}

}  // namespace caravan::policy

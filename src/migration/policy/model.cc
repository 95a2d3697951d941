#include "migration/policy/model.h"

#include <algorithm>

#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {
namespace {

// What the way back carries, in the pages that guests write at home.
double capacity(const Situation& now) { return now.back.pages_per_s / now.back.cost; }

double bearable(const Situation& now) { return (1 + kUsualBudget.to_way_back) * capacity(now); }

// The share of the whole migration that the rest of these guests' copy takes.
double share_left(const Situation& now, const Guests& guests) {
  const double left_s = to_seconds(time_to_send(now, frames_of(now, guests)));
  return left_s > 0 ? left_s / (to_seconds(now.watched) + left_s) : 0;
}

// While the link mostly waits for the hosts, its rate shows by how much they are slower than the
// prices say.
double slowness(const Situation& now) {
  return now.link.busy_share < 0.5 ? std::max(1.0, kAuditPagesPerS / now.link.pages_per_s) : 1;
}

bool outrun(const Situation& now) {
  return writes_of(now, now.guests.all()) > 2 * now.link.pages_per_s;
}

// On loan its requests take the way there, and at home at most its writes do.
double burden(const Situation& now, GuestIndex guest) {
  return std::max(now.guests[guest].requests_per_s - now.guests[guest].writes_per_s, 0.0);
}

// Takes out of `guests` those whose burdens do not fit in `room`, and returns them.
Guests take_burdensome(const Situation& now, Guests& guests, double room) {
  const auto burden_of = [&](GuestIndex guest) { return burden(now, guest); };
  Guests taken = guests;
  std::erase_if(taken, [&](GuestIndex guest) { return burden_of(guest) == 0; });
  std::ranges::stable_sort(taken, {}, burden_of);
  std::erase_if(taken, [&](GuestIndex guest) { return (room -= burden_of(guest)) >= 0; });
  std::ranges::sort(taken);
  std::erase_if(guests, [&](GuestIndex guest) { return std::ranges::binary_search(taken, guest); });
  return taken;
}

}  // namespace

double frames_of(const Situation& now, const Guests& guests) {
  uint64_t frames = 0;
  for (const GuestIndex guest : guests) frames += now.guests[guest].backlog;
  return static_cast<double>(frames);
}

double writes_of(const Situation& now, const Guests& guests) {
  return now.total(&GuestFigures::writes_per_s, guests);
}

void sort_lightest_first(const Situation& now, Guests& guests) {
  std::ranges::stable_sort(guests, {},
                           [&](GuestIndex guest) { return now.guests[guest].writes_per_s; });
}

Duration time_to_send(const Situation& now, double frames) {
  return frames > 0 ? from_seconds(frames / now.link.pages_per_s) : 0s;
}

Duration time_to_audit(double frames) { return from_seconds(frames / kAuditPagesPerS); }

double negligible_frames(const Situation& now) {
  return now.link.pages_per_s * to_seconds(std::min(now.max_stall, kDefaultMaxStall) / 10);
}

bool short_of_processors(const Situation& now) {
  return now.link.busy_share < 0.25 && now.link.pages_per_s < kProcessorPagesPerS;
}

double least_way_back(const Situation& now) {
  constexpr double kRepliesPerS = 4;
  double pages_per_s = 0;
  for (const GuestFigures& guest : now.guests)
    pages_per_s += std::min(guest.writes_per_s, kRepliesPerS);
  return pages_per_s;
}

Loans loans(const Situation& now) {
  // On a slower way back, the least credit and the queues that TCP needs use up the stall budget.
  constexpr double kLeastReturnPagesPerS = 300;
  if (now.staging == Staging::kNone || now.round_trip > kLongestPathForLoans) return Loans::kNone;
  if (now.back.measured) {
    if (now.back.pages_per_s < least_way_back(now)) return Loans::kStarved;
    if (now.back.pages_per_s < kLeastReturnPagesPerS) return Loans::kBrief;
  }
  return now.staging == Staging::kAmple ? Loans::kLong : Loans::kBrief;
}

bool loans_pay(const Situation& now) {
  const Guests home = now.at(Place::kHome);
  const double frames = frames_of(now, home);
  return writes_of(now, home) > kNegligibleShare * now.link.pages_per_s ||
         time_to_audit(frames) > kDefaultMaxStall + kNegligibleShare * time_to_send(now, frames);
}

// On average half of them are on loan, and half of the writes at home fall on pages that were sent.
bool loans_drag(const Situation& now, double frames) {
  if (short_of_processors(now)) return true;
  const double resent = writes_of(now, now.guests.all()) / 2 / now.link.pages_per_s;
  const Duration saved = time_to_send(now, resent * frames) +
                         std::max<Duration>(time_to_audit(frames) - kDefaultMaxStall, 0s);
  const double lent = static_cast<double>(now.guests.size()) / 2;
  return frames * lent * slowness(now) * to_seconds(kLoanDrag) > to_seconds(saved + kTickInterval);
}

// What a second of its wait adds to the drain, for each page by which it would hold up the others.
// Those that are better off waiting go the cheapest first, however much of them has been copied.
double urgency(const Situation& now, GuestIndex guest) {
  const GuestFigures& figures = now.guests[guest];
  const double at_home = figures.splits_per_s / now.link.pages_per_s;
  const double on_loan = figures.writes_per_s * to_seconds(kLentWriteTime);
  return (at_home - on_loan) / (at_home > on_loan ? 1.0 + figures.backlog : 1.0);
}

Guests lendable(const Situation& now, const Guests& guests) {
  if (loans(now) < Loans::kLong) return {};
  Guests lightest = guests;
  const Guests departed = now.departed();
  double room_there = kNegligibleShare * now.link.pages_per_s;
  for (const GuestIndex guest : departed) room_there -= burden(now, guest);
  take_burdensome(now, lightest, room_there);
  sort_lightest_first(now, lightest);
  double room = bearable(now) - writes_of(now, departed);
  std::erase_if(lightest,
                [&](GuestIndex guest) { return (room -= now.guests[guest].writes_per_s) < 0; });
  return lightest;
}

Guests excess(const Situation& now) {
  const Loans allowed = loans(now);
  if (allowed != Loans::kStarved && share_left(now, now.at(Place::kHome)) <= kNegligibleShare)
    return {};
  Guests lent = now.at(Place::kAway);
  if (allowed < Loans::kLong) return lent;
  // A recall costs too, so each way bears more than a loan was allowed to add.
  Guests heaviest = take_burdensome(now, lent, 2 * kNegligibleShare * now.link.pages_per_s);
  double load = writes_of(now, lent);
  if (load * (1 - kBudgetIfOutrun.to_way_back) <= capacity(now)) return heaviest;
  sort_lightest_first(now, lent);
  for (; !lent.empty() && load > bearable(now); lent.pop_back()) {
    load -= now.guests[lent.back()].writes_per_s;
    heaviest.push_back(lent.back());
  }
  return heaviest;
}

bool affordable(const Situation& now, const Guests& wave) {
  const double writes = writes_of(now, now.at(Place::kAway)) + writes_of(now, wave);
  if (writes <= capacity(now)) return true;
  return (1 - capacity(now) / writes) * share_left(now, wave) <=
         (outrun(now) ? kBudgetIfOutrun : kUsualBudget).to_way_back;
}

bool worth_a_crawl(const Situation& now, const Guests& wave) {
  return outrun(now) && now.total(&GuestFigures::resends_per_s, wave) > now.link.pages_per_s / 2 &&
         share_left(now, wave) <= kBudgetIfOutrun.to_faults;
}

Duration stop_time(const Situation& now, const Guests& guests, double pages_per_s) {
  const double frames =
      std::min(now.total(&GuestFigures::pages, guests), static_cast<double>(now.footprint));
  const double left = now.shares_left + frames_of(now, guests);
  return from_seconds(left > 0 ? left / kSureShare / pages_per_s : 0) +
         from_seconds(frames / std::max(kAuditPagesPerS, now.audit_pages_per_s)) +
         2 * now.round_trip;
}

}  // namespace caravan::policy

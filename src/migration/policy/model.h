#pragma once

// What a choice would cost, by a model of three rates: what the link carries, what the way back
// carries, and what the hosts' processors allow.
//
//   at home    A guest loses no work, but each page that it writes after the copy is sent again.
//   on loan    Nothing is sent twice, but all that it writes takes the way back, and some of the
//              hosts' time. If the way back is too small, lent guests lose work in proportion. A
//              crowd on loan slows a copy that needs the same processors.
//   lacking    On loan with pages missing, it may do no work at all until they have come.
//   stopped    Without a loan, it stands still for the rest of its copy, its audit and the commit.
//
// These are plain functions of a Situation, five prices and the work that guests are promised. The
// planners choose among them. journal/planner.md has the measurements.

#include "migration/policy/situation.h"

namespace caravan::policy {

// ---- The prices

// What a host is reckoned to audit in a second. One with a few processors to spare does more.
inline constexpr double kAuditPagesPerS = 1.5e6;
// A host that sends less, while the link waits for it, has not even one processor for the copy.
inline constexpr double kProcessorPagesPerS = 50'000;
// What a lent guest's write takes from the copy, where the two compete for the processors.
inline constexpr Duration kLentWriteTime = 500ns;
// What each lent guest adds to the time that a page of the copy takes the hosts, by its clients'
// requests and its checkpoints. Only a fast link leaves them so little to spare that it shows.
inline constexpr Duration kLoanDrag = 2ns;
// What it takes to start, hand over and commit a guest, however small.
inline constexpr Duration kGuestTime = 2ms;

// ---- What may be spent

// So small a share of the link, of the drain or of the guests' work is not worth a change of plan.
inline constexpr double kNegligibleShare = 0.02;

// The share of their work that guests may lose, in one way or the other.
struct WorkBudget {
  double to_way_back;  // To one that is too small. That saves sending far more twice.
  double to_faults;    // By running with pages missing, for this share of the migration.
};
inline constexpr WorkBudget kUsualBudget{kNegligibleShare, 0.035};  // They are promised 95%.
inline constexpr WorkBudget kBudgetIfOutrun{0.2, 0.17};  // 80%, if they write twice the link.

// ---- The model

// What the destination lacks of these guests.
double frames_of(const Situation& now, const Guests& guests);
double writes_of(const Situation& now, const Guests& guests);
void sort_lightest_first(const Situation& now, Guests& guests);

Duration time_to_send(const Situation& now, double frames);
Duration time_to_audit(double frames);
// So few are gone before anybody has waited for them.
double negligible_frames(const Situation& now);

// Whether the copy is slow for want of processors. Then no loan pays, since it needs the same ones,
// and to slow the guests makes the copy faster as well as shorter.
bool short_of_processors(const Situation& now);

// The pages a second that replies need: one for each guest that writes, a few times a second.
double least_way_back(const Situation& now);

// What the hosts and the way back allow, from the worst to the best.
enum class Loans {
  kNone,     // There are no frames for checkpoints, or no lease covers the path.
  kStarved,  // The way back could not even carry what replies wait for.
  kBrief,    // Only for the audit and the commit.
  kLong,
};
Loans loans(const Situation& now);

// Whether to keep all guests at home until the end would lengthen the drain noticeably, by the
// pages that are sent twice or by an audit that cannot begin before then.
bool loans_pay(const Situation& now);

// Whether the hosts, and not the link, would be the limit if the guests were lent during a copy of
// so many private frames: they would slow it by more than that saves.
bool loans_drag(const Situation& now, double frames);

// The order that ends soonest takes the highest first. It is negative for a guest whose loan costs
// the hosts more than its wait costs the link, so on a fast link the busiest go last.
double urgency(const Situation& now, GuestIndex guest);

// As many of these guests as the way back has room for, the lightest first. Those whose clients'
// requests would hold the copy up are left out.
Guests lendable(const Situation& now, const Guests& guests);

// The lent guests that either way has no room for, the heaviest first. Near the end there are none,
// unless the way back is so starved that the end has to wait.
Guests excess(const Situation& now);

// Whether the guests would keep the work that they are promised, if this wave joined those on loan
// now. Until its last page has come, they would all write only what the way back carries.
bool affordable(const Situation& now, const Guests& wave);

// Whether the guests outrun the link, so that this wave's copy is mostly in vain, and so little of
// it is left that they can afford to do no work until it has come.
bool worth_a_crawl(const Situation& now, const Guests& wave);

// How long these guests would stand still if they were handed over now without a loan, and the
// rest of their copy went at this rate.
Duration stop_time(const Situation& now, const Guests& guests, double pages_per_s);

}  // namespace caravan::policy

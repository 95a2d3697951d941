#include "migration/loan/waits.h"

#include <algorithm>
#include <utility>

#include "migration/protocol/timing.h"

namespace caravan {
namespace {

// An agent that is not held up itself sees within this time what a guest has done.
constexpr Duration kMoment = 2 * kTickInterval;
// One that has not looked for this long has stood still, and no reply can have left meanwhile.
constexpr Duration kStandstill = kShortestLease / 2;

void describe(Span wait, Instant now, wire::Waits::Span& described) {
  described.set_began_us_ago((now - wait.since) / 1us);
  described.set_lasted_us((wait.until - wait.since) / 1us);
}

}  // namespace

void Waits::look(Instant now, std::optional<Instant> hindered_since) {
  if (over_) return;
  const Instant before = std::exchange(looked_at_, now);
  const Instant since = std::min({hindered_since_.value_or(kNever), hindered_since.value_or(kNever),
                                  now - before > kStandstill ? before : kNever});
  hindered_since_ = hindered_since ? std::optional(since) : std::nullopt;
  if (!hindered_since && since != kNever) note({since, now});
}

void Waits::end_here(Instant now) {
  look(now, std::nullopt);
  over_ = true;
}

void Waits::note(Span wait) {
  if (!longest_ || wait.until - wait.since > longest_->until - longest_->since) longest_ = wait;
}

bool Waits::tell(wire::Waits::Guest& news, Instant now) {
  Account account{hindered_since_, longest_, over_};
  // Most waits are over before the news of their start would be of use.
  if (!over_ && account.since > now - kMoment) account.since.reset();
  if (loan_ == 0 || account == told_) return false;

  const Account told = std::exchange(told_, account).value_or(Account{});
  news.set_loan(loan_);
  news.set_over(over_);
  if (account.since) news.set_waiting_for_us((now - *account.since) / 1us);
  if (longest_ && longest_ != told.longest) describe(*longest_, now, *news.mutable_longest());
  return true;
}

}  // namespace caravan

#include "migration/waits.h"

#include <algorithm>

#include "migration/protocol/timing.h"

namespace caravan {
namespace {

// An agent that is not held up itself sees within this time what a guest has done.
constexpr Duration kMoment = 2 * kTickInterval;
// One that has not looked for this long has stood still, and no reply can have left meanwhile.
constexpr Duration kStandstill = kShortestLease / 2;

Instant counted_from(Instant since, std::optional<Span> standstill) {
  return standstill && since <= standstill->until ? std::min(since, standstill->since) : since;
}

void describe(Span wait, Instant now, wire::Waits::Span& described) {
  described.set_began_us_ago((now - wait.since) / 1us);
  described.set_lasted_us((wait.until - wait.since) / 1us);
}

}  // namespace

// A request that a hindrance has held up shows just after it, as a reply or as the next hindrance.
void Waits::look(Instant now, std::optional<Instant> hindered_since, bool reply) {
  if (over_) return;
  const Instant noticed_at = now - looked_at_ > kMoment ? looked_at_ : now;
  looked_at_ = now;
  if (hindrance_ && hindrance_->until < noticed_at - kMoment) hindrance_.reset();
  if (now - noticed_at > kStandstill) {
    standstill_ = {noticed_at, now};
    // A guest that is still hindered may have sent its clients home meanwhile.
    if (!hindered_since) note(*standstill_);
  }
  if (hindrance_ && hindrance_->until == kNever && !hindered_since) {
    hindrance_->until = now;
    note(*hindrance_);
  }
  if (reply) {
    open_ = std::min(open_.value_or(noticed_at), hindrance_ ? hindrance_->since : kNever);
    if (hindrance_ && hindrance_->until != kNever) hindrance_.reset();
  }
  if (hindered_since)
    hindrance_ = {std::min(hindrance_ ? hindrance_->since : kNever, *hindered_since), kNever};
}

void Waits::release(Instant now) {
  if (over_) return;
  if (const std::optional<Instant> since = sealed_.front()) {
    first_ = first_.value_or(Span{*since, now});
    note({*since, now});
  }
  sealed_.pop_front();
}

void Waits::end_here(Instant now) {
  end_unanswered();
  send_home(now);
  hindrance_.reset();
  open_.reset();
  sealed_.clear();
}

void Waits::send_home(Instant at) {
  if (const std::optional<Instant> since = lingering_since()) note({*since, std::max(*since, at)});
  lingering_ = false;
}

std::optional<Instant> Waits::oldest() const {
  Instant since = open_.value_or(kNever);
  if (hindrance_ && hindrance_->until == kNever) since = std::min(since, hindrance_->since);
  for (const std::optional<Instant>& batch : sealed_)
    since = std::min(since, batch.value_or(kNever));
  return since == kNever ? std::nullopt : std::optional(since);
}

void Waits::note(Span wait) {
  wait.since = counted_from(wait.since, standstill_);
  if (!longest_ || wait.until - wait.since > longest_->until - longest_->since) longest_ = wait;
}

bool Waits::tell(wire::Waits::Guest& news, Instant now) {
  Account account{oldest(), first_, longest_, over_};
  // Most waits are over before the news of their start would be of use.
  if (!over_ && account.since > now - kMoment) account.since.reset();
  if (loan_ == 0 || account == told_) return false;

  const Account told = std::exchange(told_, account).value_or(Account{});
  news.set_loan(loan_);
  news.set_over(over_);
  if (account.since)
    news.set_waiting_for_us((now - counted_from(*account.since, standstill_)) / 1us);
  if (first_ && !told.first) describe(*first_, now, *news.mutable_first());
  if (longest_ && longest_ != told.longest) describe(*longest_, now, *news.mutable_longest());
  return true;
}

}  // namespace caravan

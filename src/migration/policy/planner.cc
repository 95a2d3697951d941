#include "migration/policy/planner.h"

#include <algorithm>
#include <array>

#include "migration/protocol/timing.h"

namespace caravan {
namespace {

using Options = api::MigrationOptions;

// All of these are shares of the link's rate.

// What pre-copy lets guests use up after each setback. Past the last, it gives up on converging.
constexpr std::array kRations = {0.5, 0.1};
// Resending less than this is not worth a loan, or within one wave, not worth faults.
constexpr double kWasteForLoan = 0.02;
constexpr double kWasteForFaults = 0.008;
// What lent guests may write in all. The rest of the way back keeps its queue short.
constexpr double kLendableLoad = 0.88;

// If not every guest can be lent, one may take this many times its fair part of the way back.
constexpr double kMostAppetite = 4;
// How long a guest may run with pages missing, as a share of the whole migration.
constexpr double kCrawlShare = 0.035;
// Above this, pages are worth copying even if most of them will have to be copied again.
constexpr double kMostWorkAtStake = 0.2;

constexpr Duration kLongestPathForHeadStart = 1500us;

}  // namespace

Planner::Planner(const Options& options, Duration max_stall, const Group& group, Sender& sender)
    : automatic_(options.mode() == Options::AUTO),
      commit_each_(options.commit_each()),
      mode_(automatic_ ? Options::PRECOPY : options.mode()),
      max_stall_(max_stall),
      group_(group),
      sender_(sender),
      guests_(group.size()),
      waiting_(group.all()) {}

void Planner::update(const Conditions& conditions, Instant now) {
  conditions_ = conditions;
  if (!watching_since_) watching_since_ = now;
  watched_ = now - *watching_since_;
  for (const GuestIndex guest : group_.indexes()) {
    // One that has left is taken to go on as it did.
    if (group_[guest]->notes().standing != Standing::kResident) continue;
    guests_[guest].writes.sample(group_[guest]->control().pages_dirtied, now);
    guests_[guest].resends.sample(sender_.backlog(guest).rejoined(), now);
  }
  choose_mode();
  // What made it the last wave may have been a hiccup.
  if (last_wave_ && !lendable(wave_).empty()) dissolve_wave();
  if (!wave_.empty() && coldest_heat(wave_) != 0) {
    convergence_.observe(backlog_of(wave_), sender_.counts().pages_sent, now);
  }
}

void Planner::choose_mode() {
  // Without a loan, a guest stands still from its handover until the commit.
  if (!conditions_.can_lend) mode_ = Options::PRECOPY;
  if (!automatic_ || !conditions_.can_lend || mode_ == Options::RELAY) return;
  const double writes = rate_of(waiting_, &Guest::writes) + rate_of(wave_, &Guest::writes);
  if (writes > kWasteForLoan * conditions_.link_pages_per_s) {
    mode_ = Options::RELAY;
    dissolve_wave();
  }
}

void Planner::dissolve_wave() {
  waiting_.insert(waiting_.end(), wave_.begin(), wave_.end());
  wave_.clear();
  last_wave_ = false;
}

void Planner::form_wave() {
  convergence_ = {};
  // Committing each is pointless unless guests arrive one by one, whatever they write.
  const bool singly = commit_each_ && mode_ != Options::POSTCOPY;
  const Guests candidates = singly                    ? waiting_
                            : mode_ == Options::RELAY ? lendable(waiting_)
                                                      : Guests{};
  if (candidates.empty()) {
    last_wave_ = mode_ == Options::RELAY;
    wave_ = std::exchange(waiting_, {});
    return;
  }
  // While a guest waits, each frame that it splits is one more to send. The order that makes the
  // fewest takes first whoever splits most for the time that it holds up the others.
  const GuestIndex next = std::ranges::max(candidates, {}, [&](GuestIndex guest) {
    return group_[guest]->splits_per_s() / (1.0 + sender_.backlog(guest).size());
  });
  std::erase(waiting_, next);
  wave_ = {next};
}

// As many of these guests as the way back has room for.
Planner::Guests Planner::lendable(const Guests& guests) const {
  if (conditions_.loan_strained) return {};
  Guests lightest = guests;
  const auto writes = [&](GuestIndex guest) { return guests_[guest].writes.per_second(); };
  std::ranges::stable_sort(lightest, {}, writes);
  double room = kLendableLoad * conditions_.return_pages_per_s - conditions_.checkpoint_pages_per_s;
  if (rate_of(guests, &Guest::writes) <= room) return lightest;

  const double fair_per_page =
      conditions_.link_pages_per_s / static_cast<double>(sender_.footprint());
  std::erase_if(lightest, [&](GuestIndex guest) {
    const double fair = fair_per_page * sender_.backlog(guest).size();
    return writes(guest) > kMostAppetite * fair || (room -= writes(guest)) < 0;
  });
  return lightest;
}

std::vector<GuestIndex> Planner::take_due() {
  const bool at_once = mode_ == Options::POSTCOPY;
  // Shares are never resent, so they cost nothing to send early, and spare every guest its faults.
  if (!at_once && sender_.shares_left() > 0) return {};
  if (wave_.empty() && ready_.empty() && !waiting_.empty()) form_wave();
  if (!wave_.empty() && (at_once || wave_is_ready())) {
    // The busiest have the most to lose on loan, so they go last.
    std::ranges::stable_sort(wave_, {},
                             [&](GuestIndex guest) { return guests_[guest].writes.per_second(); });
    ready_.assign(wave_.begin(), wave_.end());
    wave_.clear();
  }

  // A guest is better off at home than waiting its turn for the link.
  Guests due;
  std::erase_if(urgent_, [&](GuestIndex guest) { return sender_.backlog(guest).size() == 0; });
  auto ahead = static_cast<double>(backlog_of(urgent_));
  for (; !ready_.empty() && (at_once || !conditions_.can_lend || ahead <= negligible_pages());
       ready_.pop_front()) {
    ahead += sender_.backlog(ready_.front()).size();
    due.push_back(ready_.front());
  }
  return due;
}

void Planner::handed_over(GuestIndex guest) {
  urgent_.push_back(guest);
  // On a longer path the control lane's connection, which is mostly idle, takes many round trips
  // over such a burst, and every lent guest's acknowledgements wait behind it.
  head_start_due_ = conditions_.round_trip < kLongestPathForHeadStart;
  sender_.seek(guest, PageNumber{0});
}

bool Planner::wave_is_ready() const {
  const auto backlog = static_cast<double>(backlog_of(wave_));
  // Between two harvests the backlog cannot be expected to fall below what one of them brings.
  const double floor = std::min(rate_of(wave_, &Guest::resends), conditions_.link_pages_per_s) *
                       to_seconds(kTickInterval);
  if (backlog <= std::max(negligible_pages(), floor)) return true;
  if (mode_ == Options::PRECOPY) return convergence_.setbacks() > kRations.size();

  const bool wasteful =
      rate_of(wave_, &Guest::resends) > kWasteForFaults * conditions_.link_pages_per_s;
  if (wasteful && backlog <= kCrawlShare * static_cast<double>(sender_.footprint())) return true;
  if (convergence_.setbacks() > 0 || coldest_heat(wave_) == Backlog::kHeats - 1) return true;
  return copying_is_futile() && work_at_stake() <= kMostWorkAtStake;
}

// The share of their work that lent guests would lose if the wave were handed over now: until the
// last page has come, they would all write only what the way back carries.
double Planner::work_at_stake() const {
  const Guests lent =
      group_.where([](const auto& vm) { return vm->notes().standing == Standing::kLent; });
  const double writes = rate_of(lent, &Guest::writes) + rate_of(wave_, &Guest::writes);
  if (writes <= conditions_.return_pages_per_s) return 0;
  const double left_s = static_cast<double>(backlog_of(wave_)) / conditions_.link_pages_per_s;
  return (1 - conditions_.return_pages_per_s / writes) * left_s / (to_seconds(watched_) + left_s);
}

// Whether even the coldest pages that are left would mostly be written again before the handover.
bool Planner::copying_is_futile() const {
  const int heat = coldest_heat(wave_).value_or(0);
  if (heat == 0) return false;
  const double writes_per_s = Backlog::writes_at(heat) / to_seconds(watched_);
  return writes_per_s * static_cast<double>(backlog_of(wave_)) > conditions_.link_pages_per_s;
}

std::optional<double> Planner::ration() const {
  if (mode_ != Options::PRECOPY || wave_.empty() || convergence_.setbacks() == 0)
    return std::nullopt;
  return kRations[std::min(convergence_.setbacks(), kRations.size()) - 1] *
         conditions_.link_pages_per_s;
}

void Planner::fill(Sender::Batch& batch) {
  if (head_start_due_) return;
  if (!urgent_.empty()) fill_urgently(batch);
  batch.add_shares();
  for (int heat = 0; heat < Backlog::kHeats; ++heat) fill_with(batch, wave_, heat);
}

bool Planner::fill_head_start(Sender::Batch& batch) {
  if (!std::exchange(head_start_due_, false)) return false;
  fill_with_hot(batch);
  return true;
}

void Planner::fill_with_hot(Sender::Batch& batch) const {
  for (int heat = Backlog::kHeats - 1; heat > 0; --heat) fill_with(batch, urgent_, heat);
}

// What lent guests are most likely to wait for goes first.
void Planner::fill_urgently(Sender::Batch& batch) {
  fill_with_hot(batch);
  followed_last_ = last_fault_ && !followed_last_;
  if (followed_last_) {
    const auto [guest, page] = *std::exchange(last_fault_, std::nullopt);
    sender_.seek(guest, page);
    if (!sender_.is_shared(guest, page)) batch.add_pages(guest, 0);
  }
  batch.add_shares();
  fill_with(batch, urgent_, 0);
}

void Planner::fill_with(Sender::Batch& batch, const Guests& guests, int heat) const {
  for (const GuestIndex guest : guests) {
    if (batch.full()) return;
    batch.add_pages(guest, heat);
  }
}

uint64_t Planner::backlog_of(const Guests& guests) const {
  uint64_t pages = 0;
  for (const GuestIndex guest : guests) pages += sender_.backlog(guest).size();
  return pages;
}

std::optional<int> Planner::coldest_heat(const Guests& guests) const {
  for (int heat = 0; heat < Backlog::kHeats; ++heat) {
    if (std::ranges::any_of(
            guests, [&](GuestIndex guest) { return sender_.backlog(guest).count(heat) > 0; }))
      return heat;
  }
  return std::nullopt;
}

double Planner::rate_of(const Guests& guests, RateMeter Guest::*meter) const {
  double rate = 0;
  for (const GuestIndex guest : guests) rate += (guests_[guest].*meter).per_second();
  return rate;
}

std::string Planner::strategy() const {
  if (!conditions_.can_lend) {
    return "the source has no frames to spare for a loan, so VMs stop for the audit and the "
           "commit";
  }
  if (mode_ == Options::POSTCOPY) return "VMs run on loan while their memory follows";
  double writes = 0;
  for (const Guest& guest : guests_) writes += guest.writes.per_second();
  const std::string load = fmt::format("VMs write {:.0f}% of what the link carries",
                                       100 * writes / conditions_.link_pages_per_s);
  if (mode_ == Options::RELAY) {
    return load + (last_wave_ ? ": the busiest are lent last and briefly, after their cold pages"
                              : ": they are lent one at a time, so that little is sent twice");
  }
  if (convergence_.setbacks() > kRations.size())
    return load + ": pre-copy did not converge, so it finishes as a post-copy";
  if (convergence_.setbacks() > 0)
    return load + ": the busiest are slowed until pre-copy converges";
  return load + ": they are handed over together, after a copy of the coldest pages first";
}

Duration Planner::time_left() const {
  const double link = conditions_.link_pages_per_s;
  if (link == 0) return {};  // Nothing is known of it before the first update.
  double growth = 0;
  if (mode_ == Options::PRECOPY) {
    // On average, half of a guest's writes fall on pages that have been sent.
    growth = (rate_of(waiting_, &Guest::writes) + rate_of(wave_, &Guest::writes)) / 2;
  } else if (mode_ == Options::RELAY) {
    for (const GuestIndex guest : waiting_) growth += group_[guest]->splits_per_s() / 2;
  }
  return from_seconds(static_cast<double>(sender_.frames_left()) /
                      (link - std::min(growth, link / 2)));
}

}  // namespace caravan

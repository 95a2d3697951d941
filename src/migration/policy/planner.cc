#include "migration/policy/planner.h"

#include <algorithm>

#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {
namespace {

using Options = api::MigrationOptions;

double backlog_of(const Situation& now, const Guests& guests) {
  return now.total(&GuestFigures::backlog, guests);
}

double writes_of(const Situation& now, const Guests& guests) {
  return now.total(&GuestFigures::writes_per_s, guests);
}

void sort_lightest_first(const Situation& now, Guests& guests) {
  std::ranges::stable_sort(guests, {},
                           [&](GuestIndex guest) { return now.guests[guest].writes_per_s; });
}

std::optional<int> coldest_heat(const Situation& now, const Guests& guests) {
  for (int heat = 0; heat <= kHottest; ++heat) {
    const auto has_some = [&](GuestIndex guest) { return now.guests[guest].by_heat[heat] > 0; };
    if (std::ranges::any_of(guests, has_some)) return heat;
  }
  return std::nullopt;
}

// Whether even the coldest pages that are left would mostly be written again before the handover.
bool copying_is_futile(const Situation& now, const Guests& wave) {
  const int heat = coldest_heat(now, wave).value_or(0);
  if (heat == 0) return false;
  const double writes_per_s = writes_at(heat) / to_seconds(now.watched);
  return writes_per_s * backlog_of(now, wave) > now.link.pages_per_s;
}

// While a guest waits, each frame that it splits is one more to send. The order that makes the
// fewest takes first whoever splits most for the time that it holds up the others.
GuestIndex most_pressing(const Situation& now, const Guests& guests) {
  return std::ranges::max(guests, {}, [&](GuestIndex guest) {
    return now.guests[guest].splits_per_s / (1.0 + now.guests[guest].backlog);
  });
}

}  // namespace

Guests lendable(const Situation& now, const Guests& guests) {
  if (now.link.strained) return {};
  Guests lightest = guests;
  sort_lightest_first(now, lightest);
  double room = kLendableLoad * now.link.return_pages_per_s - now.link.checkpoint_pages_per_s;
  if (writes_of(now, guests) <= room) return lightest;

  const double fair_per_page = now.link.pages_per_s / static_cast<double>(now.footprint);
  std::erase_if(lightest, [&](GuestIndex guest) {
    const double writes = now.guests[guest].writes_per_s;
    const double fair = fair_per_page * now.guests[guest].backlog;
    return writes > kMostAppetite * fair || (room -= writes) < 0;
  });
  return lightest;
}

double work_at_stake(const Situation& now, const Guests& wave) {
  const double writes = writes_of(now, now.at(Place::kAway)) + writes_of(now, wave);
  if (writes <= now.link.return_pages_per_s) return 0;
  const double left_s = backlog_of(now, wave) / now.link.pages_per_s;
  return (1 - now.link.return_pages_per_s / writes) * left_s / (to_seconds(now.watched) + left_s);
}

Duration rest_after(uint32_t loans) {
  return kFirstRest * (1 << std::min(loans - 1, kMostRestDoublings));
}

Planner::Planner(Mode mode, bool commit_each, Duration max_stall)
    : automatic_(mode == Options::AUTO),
      commit_each_(commit_each),
      mode_(automatic_ ? Options::PRECOPY : mode),
      max_stall_(max_stall) {}

void Planner::forget_those_who_left(const Situation& now) {
  const auto has_left = [&](GuestIndex guest) { return now.guests[guest].place != Place::kHome; };
  std::erase_if(wave_, has_left);
  std::erase_if(ready_, has_left);
}

void Planner::review(const Situation& now) {
  forget_those_who_left(now);
  choose_mode(now);
  // What made it the last wave may have been a hiccup.
  if (last_wave_ && !lendable(now, wave_).empty()) dissolve_wave();
  if (!wave_.empty() && coldest_heat(now, wave_) != 0)
    convergence_.observe(backlog_of(now, wave_), now.pages_sent, now.watched);
}

void Planner::choose_mode(const Situation& now) {
  // Without a loan, a guest stands still from its handover until the commit.
  if (!now.can_lend) mode_ = Options::PRECOPY;
  if (!automatic_ || !now.can_lend || mode_ == Options::RELAY) return;
  if (writes_of(now, waiting(now)) + writes_of(now, wave_) > kWasteForLoan * now.link.pages_per_s) {
    mode_ = Options::RELAY;
    dissolve_wave();
  }
}

Guests Planner::waiting(const Situation& now) const {
  Guests home = now.at(Place::kHome);
  if (home.empty()) return home;
  PerGuest<char> planned(now.guests.size());
  for (const GuestIndex guest : wave_) planned[guest] = 1;
  for (const GuestIndex guest : ready_) planned[guest] = 1;
  std::erase_if(home, [&](GuestIndex guest) { return planned[guest] != 0; });
  return home;
}

void Planner::dissolve_wave() {
  wave_.clear();
  last_wave_ = false;
}

void Planner::form_wave(const Situation& now) {
  const Guests all = waiting(now);
  if (all.empty()) return;
  convergence_ = {};
  // Committing each is pointless unless guests arrive one by one, whatever they write.
  const bool singly = commit_each_ && mode_ != Options::POSTCOPY;
  const Guests candidates = singly ? all : mode_ == Options::RELAY ? lendable(now, all) : Guests{};
  last_wave_ = candidates.empty() && mode_ == Options::RELAY;
  wave_ = candidates.empty() ? all : Guests{most_pressing(now, candidates)};
}

Guests Planner::due(const Situation& now) {
  forget_those_who_left(now);
  const bool at_once = mode_ == Options::POSTCOPY;
  // Shares are never resent, so they cost nothing to send early, and spare every guest its faults.
  if (!at_once && now.shares_left > 0) return {};
  if (wave_.empty() && ready_.empty()) form_wave(now);
  if (!now.may_hand_over) {
    wave_.insert(wave_.end(), ready_.begin(), ready_.end());  // Their copy must be kept up.
    ready_.clear();
    return {};
  }
  if (!wave_.empty() && (at_once || wave_is_ready(now))) {
    // The busiest have the most to lose on loan, so they go last.
    sort_lightest_first(now, wave_);
    ready_.assign(wave_.begin(), wave_.end());
    wave_.clear();
  }
  if (ready_.empty()) return {};

  // A guest is better off at home than waiting its turn for the link.
  Guests due;
  double ahead = backlog_of(now, now.at(Place::kAway));
  for (const GuestIndex guest : ready_) {
    if (!at_once && now.can_lend && ahead > negligible_pages(now)) break;
    ahead += now.guests[guest].backlog;
    due.push_back(guest);
  }
  return due;
}

bool Planner::wave_is_ready(const Situation& now) const {
  const double backlog = backlog_of(now, wave_);
  const double resends = now.total(&GuestFigures::resends_per_s, wave_);
  // Between two harvests the backlog cannot be expected to fall below what one of them brings.
  const double floor = std::min(resends, now.link.pages_per_s) * to_seconds(kTickInterval);
  if (backlog <= std::max(negligible_pages(now), floor)) return true;
  if (mode_ == Options::PRECOPY) return convergence_.setbacks() > kRations.size();

  const bool wasteful = resends > kWasteForFaults * now.link.pages_per_s;
  if (wasteful && backlog <= kCrawlShare * static_cast<double>(now.footprint)) return true;
  if (convergence_.setbacks() > 0 || coldest_heat(now, wave_) == kHottest) return true;
  return copying_is_futile(now, wave_) && work_at_stake(now, wave_) <= kMostWorkAtStake;
}

double Planner::negligible_pages(const Situation& now) const {
  return now.link.pages_per_s *
         to_seconds(std::min(max_stall_ / kNegligiblePartOfStall, kNegligibleTime));
}

PageSources Planner::next_pages(const Situation& now, size_t room) {
  // Only every other message follows a fault, so that the copy gets on elsewhere too.
  PageSources sources = policy::next_pages(now, wave_, room, /*follow_fault=*/!followed_fault_);
  followed_fault_ = std::ranges::any_of(
      sources, [](const PageSource& source) { return std::holds_alternative<Fault>(source); });
  return sources;
}

std::optional<double> Planner::ration(const Situation& now) const {
  if (mode_ != Options::PRECOPY || wave_.empty() || convergence_.setbacks() == 0)
    return std::nullopt;
  return kRations[std::min(convergence_.setbacks(), kRations.size()) - 1] * now.link.pages_per_s;
}

std::string Planner::strategy(const Situation& now) const {
  if (now.link.pages_per_s == 0) return "";
  if (!now.can_lend) {
    return "the source has no frames to spare for a loan, so VMs stop for the audit and the "
           "commit";
  }
  if (mode_ == Options::POSTCOPY) return "VMs run on loan while their memory follows";
  const std::string load =
      fmt::format("VMs write {:.0f}% of what the link carries",
                  100 * writes_of(now, now.guests.all()) / now.link.pages_per_s);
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

Duration Planner::time_left(const Situation& now) const {
  const double link = now.link.pages_per_s;
  if (link == 0) return {};
  double growth = 0;
  if (mode_ == Options::PRECOPY) {
    // On average, half of a guest's writes fall on pages that have been sent.
    growth = (writes_of(now, waiting(now)) + writes_of(now, wave_)) / 2;
  } else if (mode_ == Options::RELAY) {
    growth = now.total(&GuestFigures::splits_per_s, waiting(now)) / 2;
  }
  const double frames_left = now.shares_left + backlog_of(now, now.guests.all());
  return from_seconds(frames_left / (link - std::min(growth, link / 2)));
}

}  // namespace caravan::policy

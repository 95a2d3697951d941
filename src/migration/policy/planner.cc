#include "migration/policy/planner.h"

#include <algorithm>

#include "base/units.h"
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

// While a guest waits, each frame that it splits is one more to send. The order that makes the
// fewest takes first whoever splits most for the time that it holds up the others.
GuestIndex most_pressing(const Situation& now, const Guests& guests) {
  return std::ranges::max(guests, {}, [&](GuestIndex guest) {
    return now.guests[guest].splits_per_s / (1.0 + now.guests[guest].backlog);
  });
}

// What the way back carries, in the pages that guests write at home.
double capacity(const Situation& now) { return now.back.pages_per_s / now.back.cost; }

// A backlog that is gone before anybody has waited for it.
double negligible_pages(const Situation& now) {
  return now.link.pages_per_s *
         to_seconds(std::min(now.max_stall / kNegligiblePartOfStall, kNegligibleTime));
}

std::string advice_on_stop(const Situation& now, Duration stop) {
  return fmt::format(
      "without a loan the VMs would stand still for about {}, and they may for {}; allow that with "
      "--max-stall {}s",
      format_duration(stop), format_duration(std::max(now.max_stall, kLongestStop)),
      (2 * stop) / 1s + 1);
}

double share_left(const Situation& now, const Guests& guests) {
  const double left_s = backlog_of(now, guests) / now.link.pages_per_s;
  return left_s > 0 ? left_s / (to_seconds(now.watched) + left_s) : 0;
}

bool affordable(const Situation& now, const Guests& wave) {
  const bool outrun = writes_of(now, now.guests.all()) > kOutrunning * now.link.pages_per_s;
  return work_at_stake(now, wave) <= (outrun ? kMostWorkAtStakeIfOutrun : kMostWorkAtStake);
}

}  // namespace

Loans loans(const Situation& now) {
  if (now.staging == Staging::kNone || now.round_trip > kLongestPathForLoans) return Loans::kNone;
  if (now.back.measured) {
    double needed = 0;
    for (const GuestFigures& guest : now.guests)
      needed += std::min(guest.writes_per_s, 1 / to_seconds(kStarvedTime));
    if (now.back.pages_per_s < needed) return Loans::kStarved;
    if (now.back.pages_per_s < kLeastReturnPagesPerS) return Loans::kBrief;
  }
  return now.staging == Staging::kAmple ? Loans::kLong : Loans::kBrief;
}

Guests lendable(const Situation& now, const Guests& guests) {
  if (loans(now) < Loans::kLong) return {};
  Guests lightest = guests;
  sort_lightest_first(now, lightest);
  double room = kLendableLoad * capacity(now) - writes_of(now, now.departed());
  std::erase_if(lightest,
                [&](GuestIndex guest) { return (room -= now.guests[guest].writes_per_s) < 0; });
  return lightest;
}

Guests excess(const Situation& now) {
  Guests lent = now.at(Place::kAway);
  if (loans(now) < Loans::kLong) return lent;
  double load = writes_of(now, lent);
  if (load <= kUnbearableLoad * capacity(now)) return {};
  sort_lightest_first(now, lent);
  Guests heaviest;
  for (; !lent.empty() && load > kLendableLoad * capacity(now); lent.pop_back()) {
    load -= now.guests[lent.back()].writes_per_s;
    heaviest.push_back(lent.back());
  }
  return heaviest;
}

double work_at_stake(const Situation& now, const Guests& wave) {
  const double writes = writes_of(now, now.at(Place::kAway)) + writes_of(now, wave);
  return writes > capacity(now) ? (1 - capacity(now) / writes) * share_left(now, wave) : 0;
}

Duration stop_time(const Situation& now, const Guests& guests) {
  const double to_send = now.shares_left + backlog_of(now, guests);
  const double to_audit =
      std::min(now.total(&GuestFigures::pages, guests), static_cast<double>(now.footprint));
  return from_seconds((to_send > 0 ? to_send / (kSureShare * now.link.pages_per_s) : 0) +
                      to_audit / kAuditPagesPerS) +
         2 * now.round_trip;
}

Planner::Planner(Mode mode, bool commit_each)
    : asked_(mode),
      commit_each_(commit_each),
      mode_(mode == Options::AUTO ? Options::PRECOPY : mode) {}

void Planner::forget_those_who_left(const Situation& now) {
  const auto has_left = [&](GuestIndex guest) { return now.guests[guest].place != Place::kHome; };
  std::erase_if(wave_, has_left);
  std::erase_if(ready_, has_left);
}

Guests Planner::review(const Situation& now) {
  forget_those_who_left(now);
  take_step(now);
  choose_mode(now);
  if (mode_ == Options::RELAY && !commit_each_ && !wave_.empty()) {
    // The last wave is of all that cannot be lent, and any other is of one that can.
    if (last_wave_ == !lendable(now, wave_).empty()) dissolve_wave();
  }
  if (!wave_.empty() && in_last_wave()) {
    for (const GuestIndex guest : waiting(now)) wave_.push_back(guest);
  }
  return recalls(now);
}

Guests Planner::recalls(const Situation& now) {
  // Once the last guests are leaving, the quickest relief is the commit.
  const bool ending = in_last_wave() && wave_.empty();
  const bool worth_it = lends(now) && mode_ != Options::POSTCOPY && !commit_each_ && !ending &&
                        share_left(now, now.at(Place::kHome)) > kMostWorkAtStake;
  Guests guests;
  if (worth_it) guests = excess(now);
  overloaded_reviews_ = guests.empty() ? 0 : overloaded_reviews_ + 1;
  return overloaded_reviews_ >= kReviewsBeforeRecall ? guests : Guests{};
}

void Planner::take_step(const Situation& now) {
  const double rate = std::min(now.link.pages_per_s, now.back.pages_per_s);
  const bool had_stepped = step_ != Step::kLend;
  // With little left to send, a burst would pass for a fast link.
  const bool busy = backlog_of(now, now.guests.all()) > rate * to_seconds(kDeliveryWindow);
  if (busy && rate > 2 * rate_at_step_) step_ = Step::kLend;
  const Step before = step_;
  const bool watched = !wave_.empty() && coldest_heat(now, wave_) != 0 && now.may_hand_over;
  if (watched && convergence_.set_back(backlog_of(now, wave_), now.pages_sent, now.watched,
                                       2 * kLeastRationSaved * static_cast<double>(wave_.size()))) {
    set_back_ = true;
    if (must_converge(now) && step_ < Step::kFetch) step_ = Step{raw(step_) + 1};
  }
  const bool failed = last_wave_left_ && std::ranges::any_of(now.guests, &GuestFigures::rests);
  if (failed) step_ = std::max(step_, Step::kSlow);
  if (now.stuck_for > kStuckUntilSlowed) step_ = std::max(step_, Step::kSlower);
  if (now.stuck_for > kStuckUntilStopped) step_ = Step::kStop;
  if (step_ != before) rate_at_step_ = std::min(rate, had_stepped ? rate_at_step_ : rate);
}

void Planner::choose_mode(const Situation& now) {
  Mode mode = asked_;
  if (!lends(now) || step_ > Step::kLend || now.clients_outrun_link ||
      (asked_ == Options::AUTO && loans(now) < Loans::kLong)) {
    mode = Options::PRECOPY;
  } else if (asked_ == Options::AUTO) {
    const bool wasteful =
        writes_of(now, now.at(Place::kHome)) > kWasteForLoan * now.link.pages_per_s;
    mode = wasteful ? Options::RELAY : mode_;
  }
  if (std::exchange(mode_, mode) != mode) dissolve_wave();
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
  set_back_ = false;
  // Committing each is pointless unless guests arrive one by one, whatever they write.
  const bool singly = commit_each_ && mode_ != Options::POSTCOPY;
  if (singly && now.stuck_for < kStuckUntilSlowed) step_ = Step::kLend;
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
  if (holds_back(now)) {
    wave_.insert(wave_.end(), ready_.begin(), ready_.end());  // Their copy must be kept up.
    ready_.clear();
    return {};
  }
  if (!wave_.empty() && (at_once || wave_is_ready(now))) {
    // The busiest have the most to lose on loan, so they go last.
    sort_lightest_first(now, wave_);
    last_wave_left_ = in_last_wave();
    ready_.assign(wave_.begin(), wave_.end());
    wave_.clear();
  }
  if (ready_.empty()) return {};

  // A guest is better off at home than waiting its turn for the link.
  Guests due;
  double ahead = backlog_of(now, now.departed());
  for (const GuestIndex guest : ready_) {
    if (now.guests[guest].rests) break;
    if (!at_once && lends(now) && ahead > negligible_pages(now)) break;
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
  if (must_converge(now))
    return step_ == Step::kFetch || (step_ == Step::kStop && (set_back_ || !lends(now)));

  const bool wasteful = resends > kWasteForLoan * now.link.pages_per_s;
  if (!affordable(now, wave_)) return set_back_;
  if (wasteful && backlog <= kCrawlShare * static_cast<double>(now.footprint)) return true;
  return set_back_ || coldest_heat(now, wave_) == kHottest;
}

// Whether the wave's guests are better off rationed at home than lent with pages missing.
bool Planner::must_converge(const Situation& now) const {
  if (mode_ == Options::PRECOPY || (last_wave_ && loans(now) < Loans::kLong)) return true;
  return last_wave_ && now.back.pages_per_s < kRations.front() * now.link.pages_per_s &&
         !affordable(now, wave_);
}

// The commit needs every guest away at once, so nobody leaves for it before that can work.
bool Planner::holds_back(const Situation& now) const {
  if (!now.may_hand_over || (!lends(now) && !can_stop(now))) return true;
  if (!in_last_wave()) return false;
  const auto unfit = [](const GuestFigures& guest) {
    return guest.rests || guest.place == Place::kReturning;
  };
  return std::ranges::any_of(now.guests, unfit) ||
         (loans(now) == Loans::kStarved && step_ < Step::kStop);
}

bool Planner::lends(const Situation& now) const {
  const bool loans_fail = step_ == Step::kStop || now.clients_outrun_link;
  return loans(now) != Loans::kNone && !(loans_fail && can_stop(now));
}

// Those that stand still together are the whole group, or else the one whose turn it is.
Guests Planner::next_to_stop(const Situation& now) const {
  if (!commit_each_) return now.guests.all();
  Guests guests = now.departed();
  guests.insert(guests.end(), wave_.begin(), wave_.end());
  guests.insert(guests.end(), ready_.begin(), ready_.end());
  return guests;
}

bool Planner::can_stop(const Situation& now) const {
  return stop_time(now, next_to_stop(now)) < longest_stop(now.max_stall);
}

Status Planner::check_stop(const Situation& now, std::string_view why_not_lent) const {
  Guests guests = now.guests.all();
  if (commit_each_)
    guests = {
        std::ranges::max(guests, {}, [&](GuestIndex guest) { return now.guests[guest].pages; })};
  const Duration stop = stop_time(now, guests);
  if (stop < longest_stop(now.max_stall)) return ok();
  return error(Code::kFailedPrecondition, "{}, and {}{}", why_not_lent, advice_on_stop(now, stop),
               commit_each_ ? "" : ", or use --commit each");
}

std::string Planner::obstacle(const Situation& now) const {
  if (!now.may_hand_over) return "answers come too late for a handover";
  const Duration stop = stop_time(now, next_to_stop(now));
  return fmt::format("the VMs write {} a second; pause the busiest, or allow more --bandwidth{}",
                     format_frames(static_cast<uint64_t>(writes_of(now, now.guests.all()))),
                     can_stop(now) ? " or --max-stall" : "; " + advice_on_stop(now, stop));
}

PageSources Planner::next_pages(const Situation& now, size_t room) {
  // Only every other message follows a fault, so that the copy gets on elsewhere too.
  PageSources sources = policy::next_pages(now, wave_, room, /*follow_fault=*/!followed_fault_);
  followed_fault_ = std::ranges::any_of(
      sources, [](const PageSource& source) { return std::holds_alternative<Fault>(source); });
  // The hottest pages come back as fast as they go, and the first guest's would keep out all
  // others.
  const auto* const last = sources.empty() ? nullptr : std::get_if<PrivatePages>(&sources.back());
  if (last != nullptr && last->heat == kHottest && !wave_.empty())
    std::ranges::rotate(wave_, wave_.begin() + 1);
  return sources;
}

std::optional<double> Planner::ration(const Situation& now) const {
  if (step_ == Step::kLend) return std::nullopt;
  return (step_ == Step::kSlow ? kRations.front() : kRations.back()) * now.link.pages_per_s;
}

std::string Planner::strategy(const Situation& now) const {
  if (now.link.pages_per_s == 0) return "";
  if (!lends(now)) {
    return fmt::format("{}, so VMs stop for the audit and the commit",
                       now.staging == Staging::kNone
                           ? "the source lacks the frames for a loan, or its VMs cannot be lent"
                       : now.clients_outrun_link ? "clients ask for more than a loan can carry"
                                                 : "loans do not work on this link");
  }
  if (mode_ == Options::POSTCOPY) return "VMs run on loan while their memory follows";
  const std::string load =
      fmt::format("VMs write {:.0f}% of what the link carries",
                  100 * writes_of(now, now.guests.all()) / now.link.pages_per_s);
  if (loans(now) == Loans::kStarved)
    return load + ": they stay at home while the way back carries next to nothing";
  if (now.staging == Staging::kDwindling)
    return load + ": the source is short of frames, so they are lent only for the commit";
  if (mode_ == Options::RELAY) {
    return load + (last_wave_ ? ": the busiest are lent last and briefly, after their cold pages"
                              : ": they are lent one at a time, so that little is sent twice");
  }
  if (step_ >= Step::kFetch)
    return load + ": pre-copy did not converge, so it finishes as a post-copy";
  if (step_ > Step::kLend) return load + ": the busiest are slowed until pre-copy converges";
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

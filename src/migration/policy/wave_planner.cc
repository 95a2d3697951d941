#include "migration/policy/wave_planner.h"

#include <algorithm>
#include <limits>

#include "base/units.h"
#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {
namespace {

using Options = api::MigrationOptions;
using Step = Ladder::Step;

// More guests on loan commit no sooner. They cost both hosts processor time, and overtake each
// other.
constexpr size_t kMostAwayInOrder = 128;

std::string advice_on_stop(const Situation& now, Duration stop) {
  return fmt::format(
      "without a loan the VMs would stand still for about {}, and they may for {}; allow that with "
      "--max-stall {}s",
      format_duration(stop), format_duration(std::max(now.max_stall, kLongestStop)),
      (2 * stop) / 1s + 1);
}

}  // namespace

std::unique_ptr<Planner> make_wave_planner(Mode mode, bool commit_each) {
  return std::make_unique<WavePlanner>(mode, commit_each);
}

std::unique_ptr<Planner> make_orderly_planner(Mode mode, bool commit_each) {
  return std::make_unique<WavePlanner>(mode, commit_each, /*in_order=*/true);
}

WavePlanner::WavePlanner(Mode mode, bool commit_each, bool in_order)
    : asked_(mode),
      commit_each_(commit_each),
      in_order_(in_order),
      mode_(mode == Options::AUTO ? Options::PRECOPY : mode) {}

Guests WavePlanner::review(const Situation& now) {
  follow_places(now);
  wave_.forget_those_who_left(now);
  lacking_ = incomplete(now);
  std::ranges::copy(now.at(Place::kLeaving), std::back_inserter(lacking_));
  line_is_fresh_ = false;
  handovers_ = 0;
  // A guest that has come home from a loan keeps its place in the order.
  if (const Guests home = in_order_ && !ready_.empty() ? waiting(now) : Guests();
      !home.empty() && home.front() < ready_.back())
    ready_.clear();

  // Cold pages must go in any case. But a host that is short of processors sends them no faster
  // than the guests allow.
  const bool judged = wave_.has_cold_pages(now)
                          ? short_of_processors(now) && ladder_.step() < Step::kSlower
                          : now.may_hand_over;
  const bool setback =
      !wave_.empty() && judged && wave_.set_back(now, frames_of(now, wave_.guests()));
  set_back_ |= setback;
  ladder_.review(now, {.diverges = setback && must_converge(now),
                       .loan_failed = last_wave_left_ &&
                                      std::ranges::any_of(now.guests, &GuestFigures::rests)});
  choose_mode(now);
  if (!wave_.empty() && last_wave_) wave_.add(waiting(now));
  may_lack_ = may_lack(now);
  return recalls(now);
}

void WavePlanner::follow_places(const Situation& now) {
  handovers_ += std::erase_if(ready_, [&](GuestIndex guest) {
    if (now.guests[guest].place == Place::kHome) return false;
    lacking_.push_back(guest);
    return true;
  });
  std::erase_if(lacking_, [&](GuestIndex guest) {
    const GuestFigures& figures = now.guests[guest];
    return figures.place == Place::kAway ? figures.backlog == 0 : figures.place != Place::kLeaving;
  });
}

void WavePlanner::choose_mode(const Situation& now) {
  const bool loans_fail = ladder_.step() == Step::kStop || now.clients_outrun_link;
  lends_ = loans(now) != Loans::kNone && !(loans_fail && can_stop(now));
  Mode mode = asked_;
  if (!lends_ || ladder_.step() > Step::kFree || now.clients_outrun_link ||
      (asked_ == Options::AUTO && (loans(now) < Loans::kLong || now.heavy))) {
    mode = Options::PRECOPY;
  } else if (asked_ == Options::AUTO) {
    private_frames_ = std::max(private_frames_, frames_of(now, now.guests.all()));
    const bool pays = mode_ == Options::RELAY || loans_pay(now);
    mode = pays && (commit_each_ || !loans_drag(now, private_frames_)) ? Options::RELAY
                                                                       : Options::PRECOPY;
  }
  // The last wave is of all that cannot be lent, and any other is of some that can.
  const bool miscut = mode == Options::RELAY && !commit_each_ && !wave_.empty() &&
                      last_wave_ != lendable(now, wave_.guests()).empty();
  if (std::exchange(mode_, mode) == mode && !miscut) return;
  wave_ = {};
  last_wave_ = mode == Options::PRECOPY && !commit_each_;
}

Guests WavePlanner::recalls(const Situation& now) {
  // Once the last guests are leaving, the quickest relief is the commit.
  const bool commits_soon = commit_each_ || (last_wave_ && wave_.empty());
  const Guests guests =
      lends_ && mode_ != Options::POSTCOPY && !commits_soon ? excess(now) : Guests{};
  overloaded_reviews_ = guests.empty() ? 0 : overloaded_reviews_ + 1;
  const int64_t to_lend_again = std::ssize(guests) * kGuestTime / kTickInterval;
  return overloaded_reviews_ >= std::max<int64_t>(kReviewsBeforeRecall, to_lend_again) ? guests
                                                                                       : Guests{};
}

Guests WavePlanner::waiting(const Situation& now) const {
  Guests home = now.at(Place::kHome);
  if (home.empty()) return home;
  PerGuest<char> planned(now.guests.size());
  for (const GuestIndex guest : wave_.guests()) planned[guest] = 1;
  for (const GuestIndex guest : ready_) planned[guest] = 1;
  std::erase_if(home, [&](GuestIndex guest) { return planned[guest] != 0; });
  return home;
}

void WavePlanner::form_line(const Situation& now) {
  line_ = waiting(now);
  line_is_fresh_ = true;
  // Committing each is pointless unless guests arrive one by one, whatever they write.
  const bool singly = commit_each_ && mode_ != Options::POSTCOPY;
  Guests early = singly ? line_ : mode_ == Options::RELAY ? lendable(now, line_) : Guests{};
  early_ = early.size();
  if (singly && in_order_) return;

  PerGuest<double> rank(now.guests.size(), std::numeric_limits<double>::lowest());
  for (const GuestIndex guest : early) rank[guest] = urgency(now, guest);
  std::ranges::stable_sort(line_, std::greater(), [&](GuestIndex guest) { return rank[guest]; });
}

void WavePlanner::form_wave(const Situation& now) {
  if (!line_is_fresh_) form_line(now);
  if (line_.empty()) return;
  size_t size = early_ == 0 ? line_.size() : 0;
  for (double frames = 0, writes = 0; size < early_; ++size) {
    frames += now.guests[line_[size]].backlog;
    writes += now.guests[line_[size]].writes_per_s;
    if (size > 0 && (frames > kNegligibleShare * static_cast<double>(now.footprint) ||
                     writes > kNegligibleShare * now.link.pages_per_s))
      break;
  }
  last_wave_ = early_ == 0 && mode_ != Options::POSTCOPY;
  early_ -= std::min(early_, size);
  const auto end = line_.begin() + static_cast<ptrdiff_t>(size);
  wave_ = Wave({line_.begin(), end});
  line_.erase(line_.begin(), end);
  if (commit_each_ && mode_ != Options::POSTCOPY) ladder_.start_again(now);
  set_back_ = false;
  may_lack_ = may_lack(now);
}

Guests WavePlanner::due(const Situation& now) {
  follow_places(now);
  const bool at_once = mode_ == Options::POSTCOPY;
  // Shares are never resent, so they cost nothing to send early, and spare every guest its faults.
  if (now.link.pages_per_s == 0 || ((!at_once || now.heavy) && now.shares_left > 0)) return {};
  if (wave_.empty() && ready_.empty()) form_wave(now);
  const bool copied =
      !wave_.empty() && (wave_.lacks_at_most(now, may_lack_) || wave_.converged(now));
  if (!copied && ready_.empty()) return {};
  // A guest is better off at home than waiting its turn for the link, or for the hosts.
  // Without a loan all stand still from the first on, so they go as fast as leases allow: thousands
  // at once would hold the host's lock until those had run out.
  const size_t most = lends_ ? kMostHandoversInATick : 16 * kMostHandoversInATick;
  if (!copied && handovers_ >= most) return {};
  if (holds_back(now)) {
    wave_.add(std::exchange(ready_, {}));  // Their copy must be kept up.
    return {};
  }
  if (copied) {
    wave_.forget_those_who_left(now);
    ready_ = wave_.take();
    if (in_order_) {
      std::ranges::sort(ready_);
    } else {
      sort_lightest_first(now, ready_);  // The busiest have the most to lose on loan.
    }
    last_wave_left_ = last_wave_;
  }

  if (!now.may_hand_over) return {};
  Guests due;
  double ahead = frames_of(now, lacking_);
  const size_t away = in_order_ ? now.departed().size() : 0;
  for (const GuestIndex guest : ready_) {
    if (in_order_ && away + due.size() >= kMostAwayInOrder) break;
    const bool would_wait = lends_ && !at_once && ahead > negligible_frames(now);
    if (now.guests[guest].rests || would_wait || handovers_ + due.size() >= most) break;
    ahead += now.guests[guest].backlog;
    due.push_back(guest);
  }
  return due;
}

double WavePlanner::may_lack(const Situation& now) const {
  constexpr double kAll = std::numeric_limits<double>::infinity();
  if (mode_ == Options::POSTCOPY) return kAll;
  if (must_converge(now)) {
    const Step step = ladder_.step();
    return step == Step::kFetch || (step == Step::kStop && (set_back_ || !lends_)) ? kAll : 0;
  }
  if (set_back_ || worth_a_crawl(now, wave_.guests())) return kAll;
  const bool wasteful = now.total(&GuestFigures::resends_per_s, wave_.guests()) >
                        kNegligibleShare * now.link.pages_per_s;
  if (!wasteful || !affordable(now, wave_.guests())) return 0;
  double hottest = 0;  // These are written again as soon as they are sent.
  for (const GuestIndex guest : wave_.guests()) hottest += now.guests[guest].by_heat[kHottest];
  return std::max(hottest, kUsualBudget.to_faults * static_cast<double>(now.footprint));
}

// Whether the wave's guests are better off rationed at home than lent with pages missing.
bool WavePlanner::must_converge(const Situation& now) const {
  if (mode_ == Options::PRECOPY || (last_wave_ && loans(now) < Loans::kLong)) return true;
  return last_wave_ && now.back.pages_per_s < Ladder::kRations.front() * now.link.pages_per_s &&
         !affordable(now, wave_.guests());
}

// The commit needs every guest away at once, so nobody leaves for it before that can work. Once
// they are leaving, only a loan that fails stops them: a crowd's handovers keep the hosts so busy
// that a lease comes late and the way back seems starved, and it would seem so for as long as half
// of them waited on loan.
bool WavePlanner::holds_back(const Situation& now) const {
  const auto away = [](const GuestFigures& guest) { return guest.place == Place::kAway; };
  const bool leaving = lends_ && last_wave_ && !ready_.empty();
  if (!now.may_hand_over && !(leaving && std::ranges::any_of(now.guests, away))) return true;
  if (!lends_ && !can_stop(now)) return true;
  if (!last_wave_) return false;
  const auto unfit = [](const GuestFigures& guest) {
    return guest.rests || guest.place == Place::kReturning;
  };
  return std::ranges::any_of(now.guests, unfit) ||
         (ready_.empty() && loans(now) == Loans::kStarved && ladder_.step() < Step::kStop);
}

// Those that stand still together are all that have no loan, or else the one whose turn it is.
Guests WavePlanner::next_to_stop(const Situation& now) const {
  if (!commit_each_) return now.guests.all();
  Guests guests = now.departed();
  guests.insert(guests.end(), wave_.guests().begin(), wave_.guests().end());
  guests.insert(guests.end(), ready_.begin(), ready_.end());
  return guests;
}

bool WavePlanner::can_stop(const Situation& now) const {
  return stop_time(now, next_to_stop(now), ladder_.rate_in_a_stop(now)) <
         longest_stop(now.max_stall);
}

PageSources WavePlanner::next_pages(const Situation& now, size_t room) {
  follow_places(now);
  // Only every other message follows a fault, so that the copy gets on elsewhere too.
  PageSources sources =
      policy::next_pages(now,
                         {.lacking = lacking_,
                          .wave = wave_.empty() ? ready_ : wave_.next_up(now, room),
                          .line = line_},
                         room, /*follow_fault=*/!followed_fault_);
  followed_fault_ = std::ranges::any_of(
      sources, [](const PageSource& source) { return std::holds_alternative<Fault>(source); });
  // The hottest pages come back as fast as they go, and the first guest's would keep out all
  // others.
  const auto* const last = sources.empty() ? nullptr : std::get_if<PrivatePages>(&sources.back());
  if (last != nullptr && last->heat == kHottest) wave_.rotate();
  return sources;
}

Status WavePlanner::check_stop(const Situation& now, std::string_view why_not_lent) const {
  Guests guests = now.guests.all();
  if (commit_each_)
    guests = {
        std::ranges::max(guests, {}, [&](GuestIndex guest) { return now.guests[guest].pages; })};
  const Duration stop = stop_time(now, guests, now.link.pages_per_s);
  if (stop < longest_stop(now.max_stall)) return ok();
  return error(Code::kFailedPrecondition, "{}, and {}{}", why_not_lent, advice_on_stop(now, stop),
               commit_each_ ? "" : ", or use --commit each");
}

std::string WavePlanner::obstacle(const Situation& now) const {
  if (!now.may_hand_over) return "answers come too late for a handover";
  const Duration stop = stop_time(now, next_to_stop(now), ladder_.rate_in_a_stop(now));
  return fmt::format("the VMs write {} a second; pause the busiest, or allow more --bandwidth{}",
                     format_frames(static_cast<uint64_t>(writes_of(now, now.guests.all()))),
                     can_stop(now) ? " or --max-stall" : "; " + advice_on_stop(now, stop));
}

std::string WavePlanner::strategy(const Situation& now) const {
  if (now.link.pages_per_s == 0) return "";
  if (!lends_) {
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
  if (mode_ == Options::PRECOPY && short_of_processors(now))
    return load + ": the source is short of processors, so they are lent only for the commit";
  if (mode_ == Options::RELAY) {
    return load + (last_wave_ ? ": the busiest are lent last and briefly, after their cold pages"
                              : ": they are lent in waves, so that little is sent twice");
  }
  if (ladder_.step() >= Step::kFetch)
    return load + ": pre-copy did not converge, so it finishes as a post-copy";
  if (ladder_.step() > Step::kFree)
    return load + ": the busiest are slowed until pre-copy converges";
  return load + ": they are handed over together, after a copy of the coldest pages first";
}

Duration WavePlanner::time_left(const Situation& now) const {
  const double link = now.link.pages_per_s;
  if (link == 0) return {};
  double growth = 0;
  if (mode_ == Options::PRECOPY) {
    // On average, half of a guest's writes fall on pages that have been sent.
    growth = (writes_of(now, waiting(now)) + writes_of(now, wave_.guests())) / 2;
  } else if (mode_ == Options::RELAY) {
    growth = now.total(&GuestFigures::splits_per_s, waiting(now)) / 2;
  }
  const double frames_left = now.shares_left + frames_of(now, now.guests.all());
  return from_seconds(frames_left / (link - std::min(growth, link / 2)));
}

}  // namespace caravan::policy

#include "migration/policy/deadline_planner.h"

#include <algorithm>

#include "base/units.h"
#include "migration/policy/model.h"
#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {
namespace {

using Options = api::MigrationOptions;

// How long it would stand still without a loan, if it had the link and the audit to itself.
Duration stop_of(const Situation& now, GuestIndex guest) {
  return time_to_send(now, frames_of(now, {guest}) / kSureShare) +
         time_to_audit(now.guests[guest].pages);
}

Duration stop_allowed(const Situation& now) {
  return longest_stop(now.max_stall) - 2 * now.round_trip;
}

}  // namespace

Duration horizon(const Situation& now) {
  const Duration to_end = time_to_send(now, frames_of(now, now.order));
  return now.watched + std::clamp<Duration>(now.to_deadline, 0s, to_end);
}

void DeadlinePlanner::follow_places(const Situation& now) {
  std::optional<GuestIndex> first;
  for (const GuestIndex guest : now.order) {
    if (now.guests[guest].place != Place::kHome) {
      turns_[guest] = {.has_left =
                           turns_[guest].has_left || now.guests[guest].place == Place::kAway};
    } else if (!first && !turns_[guest].ready) {
      first = guest;
    }
  }
  // A guest that has come home takes its place in the order again.
  if (wave_.empty() || (first == wave_.guests().front() && !now.guests[*first].held())) return;
  for (const GuestIndex guest : wave_.take()) turns_[guest].slowed = false;
}

void DeadlinePlanner::form_wave(const Situation& now) {
  Guests guests;
  double room = kWaveShare * to_seconds(horizon(now)) * now.link.pages_per_s;
  for (const GuestIndex guest : waiting(now)) {
    const GuestFigures& next = now.guests[guest];
    room -= next.shares + next.backlog;
    if (next.held()) break;
    if (!guests.empty() && (room < 0 || next.priority != now.guests[guests[0]].priority)) break;
    guests.push_back(guest);
  }
  wave_ = Wave(std::move(guests));
  setbacks_ = 0;
}

Guests DeadlinePlanner::review(const Situation& now) {
  follow_places(now);
  if (!now.may_hand_over) {
    for (Turn& turn : turns_) turn.slowed &= turn.ready;
    wave_ = Wave(wave_.guests());  // Such a wait is no setback.
    return {};
  }
  if (wave_.empty() || now.total(&GuestFigures::shares, wave_.guests()) > 0) return {};
  if (wave_.set_back(now, frames_of(now, wave_.guests()) + frames_of(now, now.departed())))
    ++setbacks_;
  if (!can_run_on_loan(now) && should_hurry(now)) {
    setbacks_ = std::max(setbacks_, 1);
    for (const GuestIndex guest : wave_.guests()) turns_[guest].slowed = true;
  }
  return {};  // The quickest relief for a lent guest is its commit.
}

bool DeadlinePlanner::should_hurry(const Situation& now) const {
  if (setbacks_ > 0) return true;
  const double waste = now.total(
      wave_.has_cold_pages(now) ? &GuestFigures::resends_per_s : &GuestFigures::writes_per_s,
      wave_.guests());
  return waste > kWaste * now.link.pages_per_s &&
         time_to_send(now, frames_of(now, wave_.guests())) <= kHurriedShare * horizon(now);
}

bool DeadlinePlanner::can_run_on_loan(const Situation& now) const {
  // A real guest's faults are dear.
  if (asked_ == Options::PRECOPY || (asked_ == Options::AUTO && now.heavy)) return false;
  return lends(now) && loans(now) == Loans::kLong &&
         std::ranges::all_of(wave_.guests(), [&](GuestIndex guest) {
           return now.guests[guest].lendable && !turns_[guest].has_left;
         });
}

bool DeadlinePlanner::wave_is_ready(const Situation& now) const {
  if (wave_.empty() || now.total(&GuestFigures::shares, wave_.guests()) > 0) return false;
  if (wave_.converged(now)) return true;
  if (!can_run_on_loan(now)) return setbacks_ > 1;
  // A guest is better off at home than waiting its turn for the link.
  return (asked_ == Options::POSTCOPY || should_hurry(now)) &&
         frames_of(now, now.departed()) <= negligible_frames(now);
}

Guests DeadlinePlanner::due(const Situation& now) {
  if (now.link.pages_per_s == 0) return {};
  follow_places(now);
  if (wave_.empty()) form_wave(now);
  if (!now.may_hand_over) return {};
  if (wave_is_ready(now)) {
    for (const GuestIndex guest : wave_.take()) turns_[guest].ready = true;
  }
  Guests due = now.order;
  std::erase_if(due, [&](GuestIndex guest) { return !turns_[guest].ready; });
  if (due.empty()) return due;

  // Those that stand still together wait for each other's pages and audits.
  const bool lending = lends(now);
  const auto own_stop = [&](GuestIndex guest) {
    return lending && now.guests[guest].lendable ? 0s : stop_of(now, guest);
  };
  Duration stop{};
  for (const GuestIndex guest : now.departed()) stop += own_stop(guest);
  std::erase_if(due, [&](GuestIndex guest) {
    const Duration own = own_stop(guest);
    if (own == 0s) return false;
    if (own <= stop_allowed(now)) return (stop += own) > stop_allowed(now);
    turns_[guest].slowed = false;  // It stays.
    return true;
  });
  return due;
}

bool DeadlinePlanner::lends(const Situation& now) const {
  if (loans(now) == Loans::kNone) return false;
  // Loans that get nowhere give way to a stop, if that would be short enough.
  return now.stuck_for < kStuckUntilSlowed || std::ranges::any_of(now.order, [&](GuestIndex guest) {
           return turns_[guest].ready && stop_of(now, guest) > stop_allowed(now);
         });
}

PageSources DeadlinePlanner::next_pages(const Situation& now, size_t room) {
  return pages_in_turn(now, wave_.guests(), room);
}

std::optional<double> DeadlinePlanner::ration(const Situation& now) const {
  if (std::ranges::none_of(turns_, &Turn::slowed)) return std::nullopt;
  return kRations.back() * now.link.pages_per_s;
}

Mode DeadlinePlanner::mode() const { return asked_ == Options::AUTO ? Options::RELAY : asked_; }

Guests DeadlinePlanner::waiting(const Situation& now) const {
  Guests guests = now.order;
  std::erase_if(guests, [&](GuestIndex guest) {
    return now.guests[guest].place != Place::kHome || turns_[guest].ready ||
           std::ranges::count(wave_.guests(), guest) > 0;
  });
  return guests;
}

std::string DeadlinePlanner::strategy(const Situation& now) const {
  if (now.link.pages_per_s == 0) return "";
  if (now.held()) return "it waits while VMs that come before its own go to another host";
  return fmt::format("VMs commit in waves, the highest priority first{}",
                     lends(now) ? "" : ", and stop for their audit and their commit");
}

Duration DeadlinePlanner::time_left(const Situation& now) const {
  if (now.link.pages_per_s == 0 || now.order.empty()) return {};
  return time_to_send(now, frames_of(now, now.order) + now.guests[now.order.back()].frames_ahead);
}

std::string DeadlinePlanner::obstacle(const Situation& now) const {
  if (!now.may_hand_over) return "answers come too late for a handover";
  Duration longest{};
  for (const GuestIndex guest : now.at(Place::kHome))
    longest = std::max(longest, stop_of(now, guest));
  if (longest <= stop_allowed(now)) return "no wave gets as far as its commit";
  return fmt::format(
      "without a loan a VM would stand still for about {}; allow that with --max-stall {}s",
      format_duration(longest), (2 * longest) / 1s + 1);
}

}  // namespace caravan::policy

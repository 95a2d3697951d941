#include "migration/countdown.h"

#include <algorithm>
#include <utility>

#include "migration/policy/forecast.h"

namespace caravan {

Duration time_left(const api::Deadline& deadline) {
  return Duration(deadline.within_ms() * 1ms) - Duration(deadline.spent_ms() * 1ms);
}

Countdown::Countdown(const Participant& source, const api::Deadline& deadline,
                     const Setting& setting, policy::Situation& situation)
    : source_(source),
      situation_(situation),
      deadline_(deadline),
      registry_round_trip_(setting.registry_round_trip),
      convoy_(deadline.own_link() ? std::make_shared<policy::Convoy>() : setting.convoy),
      moved_at_(source.group().size()) {
  for (const GuestIndex guest : source.group().indexes()) {
    const auto given = deadline.priorities().find(source.terms().name(guest));
    if (given != deadline.priorities().end()) situation.guests[guest].priority = given->second;
  }
  move_to(deadline);
  tick(Stage::kCounting);
}

void Countdown::move_to(const api::Deadline& deadline) {
  deadline_.set_within_ms(deadline.within_ms());
  due_at_ = source_.now() + time_left(deadline) - registry_round_trip_;
}

void Countdown::tick(Stage stage) {
  situation_.to_deadline = due_at_ - source_.now();
  member_->counted = stage != Stage::kCounting;
  member_->frames.clear();
  if (const std::optional<double> measured = convoy_->pages_per_s())
    convoys_pages_per_s_ = measured;
  std::map<int64_t, double> ahead;
  for (policy::GuestFigures& guest : situation_.guests) {
    if (!ahead.contains(guest.priority))
      ahead[guest.priority] = convoy_->frames_ahead(*member_, guest.priority);
    // Dry runs end one after another, and have then sent nothing.
    guest.frames_ahead =
        std::max(ahead[guest.priority], source_.terms().dry_run ? guest.frames_ahead : 0);
    if (stage != Stage::kHindered)
      member_->frames[guest.priority] += member_->counted ? guest.shares + guest.backlog : 1;
  }
}

void Countdown::delivered(uint64_t bytes, bool busy) {
  const Instant now = source_.now();
  const Duration time = now - std::exchange(heard_at_, now);
  const uint64_t more = bytes - std::min(bytes, std::exchange(bytes_delivered_, bytes));
  busy_since_ = busy ? busy_since_.value_or(now) : std::optional<Instant>();
  if (!busy || now - time - *busy_since_ <
                   policy::kRampTime + policy::kRampRoundTrips * source_.round_trip())
    return;
  if (time_measured_ == 0s) rate_.sample(bytes_measured_, Instant());
  rate_.sample(bytes_measured_ += more, Instant() + (time_measured_ += time));
  // A message counts when all of it has come, and on a slow link the first may be much of the
  // sample.
  const double messages =
      static_cast<double>(bytes_measured_) / (policy::kLeastBatchPages * kPageBytes);
  if (time_measured_ < policy::kLeastForecastSample || messages < 2) return;
  member_->pages_per_s = std::max(1.0, (1 - 1 / messages) * rate_.per_second() / kPageBytes);
  rate_.set_window(std::max(policy::kForecastWindow,
                            from_seconds(policy::kWindowPages / *member_->pages_per_s)));
}

void Countdown::forget_rate() {
  rate_ = RateMeter(policy::kForecastWindow);
  time_measured_ = 0s;
  bytes_measured_ = 0;
  busy_since_.reset();
}

void Countdown::note_moved(GuestIndex guest) {
  if (!moved_at_[guest]) moved_at_[guest] = source_.now();
}

std::optional<PerGuest<Duration>> Countdown::forecast() const {
  const std::optional<double> rate =
      member_->pages_per_s ? member_->pages_per_s : convoys_pages_per_s_;
  if (!rate || !convoy_->counted() || situation_.order.empty()) return std::nullopt;
  return policy::times_to_commit(situation_, {*rate, registry_round_trip_});
}

void Countdown::describe(api::Migration& status) const {
  // A dry run tells of a drain that begins in its place, and does not measure first.
  const bool dry_run = source_.terms().dry_run;
  const Duration left = due_at_ - source_.now() + (dry_run ? situation_.watched : 0s);
  status.set_deadline_seconds(to_seconds(deadline_.within_ms() * 1ms));
  status.set_seconds_to_deadline(to_seconds(left));
  *status.mutable_vms_refused() = deadline_.vms_refused();

  const bool over = source_.finished() && status.state() != api::Migration::FITS;
  const auto times = over ? std::nullopt : forecast();
  if (!times && !source_.finished()) return;
  for (const GuestIndex guest :
       situation_.order.empty() ? situation_.guests.all() : situation_.order) {
    const bool in_time =
        moved_at_[guest] ? moved_at_[guest] <= due_at_ : times && (*times)[guest] <= left;
    *(in_time ? status.add_vms_in_time() : status.add_vms_late()) = source_.terms().name(guest);
  }
  status.mutable_vms_late()->MergeFrom(deadline_.vms_refused());
}

}  // namespace caravan

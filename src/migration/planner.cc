#include "migration/planner.h"

#include <algorithm>
#include <array>

namespace caravan {
namespace {

// The share of the link that guests may use up, at each level of pressure. Past the last one,
// pre-copy gives up on converging.
constexpr std::array kRations = {0.5, 0.1};

}  // namespace

Planner::Planner(Mode mode, Duration max_stall, const Group& group, Sender& sender)
    : mode_(mode == api::MigrationOptions::AUTO ? api::MigrationOptions::PRECOPY : mode),
      max_stall_(max_stall),
      group_(group),
      sender_(sender) {}

void Planner::update(const Conditions& conditions, Instant now) {
  conditions_ = conditions;
  if (handed_over_) return;
  // Without a loan, guests would stand still for the whole copy.
  if (!conditions.can_lend) mode_ = api::MigrationOptions::PRECOPY;
  if (copied_once()) watch_progress(now);
}

bool Planner::copied_once() const {
  for (const GuestIndex guest : group_.indexes()) {
    if (sender_.backlog(guest).count(0) > 0) return false;
  }
  return sender_.shares_left() == 0;
}

void Planner::watch_progress(Instant now) {
  constexpr Duration kWindow = 500ms;
  constexpr double kLeastGain = 0.15;  // Of the pages sent.

  const Progress current{now, sender_.frames_left(), sender_.counts().pages_sent};
  if (progress_ && now - progress_->since < kWindow) return;
  if (progress_) {
    const double gain =
        static_cast<double>(progress_->frames_left) - static_cast<double>(current.frames_left);
    if (gain < kLeastGain * static_cast<double>(current.pages_sent - progress_->pages_sent))
      ++pressure_;
  }
  progress_ = current;
}

std::optional<double> Planner::ration() const {
  if (pressure_ == 0 || handed_over_) return std::nullopt;
  return kRations[std::min(pressure_, kRations.size()) - 1] * conditions_.link_pages_per_s;
}

std::vector<GuestIndex> Planner::take_due() {
  const double converged = conditions_.link_pages_per_s * to_seconds(max_stall_ / 5);
  if (handed_over_ || !(mode_ == api::MigrationOptions::POSTCOPY || pressure_ > kRations.size() ||
                        static_cast<double>(sender_.frames_left()) <= converged)) {
    return {};
  }
  handed_over_ = true;
  std::vector<GuestIndex> all;
  for (const GuestIndex guest : group_.indexes()) all.push_back(guest);
  return all;
}

void Planner::fill(Sender::Batch& batch) {
  if (!handed_over_) {
    // What is least likely to be written again goes first. Shares never are.
    batch.add_shares();
    for (int heat = 0; heat < Backlog::kHeats; ++heat) fill_with(batch, heat);
    return;
  }

  // What is most likely to be waited for goes first.
  for (int heat = Backlog::kHeats - 1; heat > 0; --heat) fill_with(batch, heat);
  followed_last_ = last_fault_ && !followed_last_;
  if (followed_last_) {
    const auto [guest, page] = *std::exchange(last_fault_, std::nullopt);
    sender_.seek(guest, page);
    if (!sender_.is_shared(guest, page)) batch.add_pages(guest, 0);
  }
  batch.add_shares();
  fill_with(batch, 0);
}

void Planner::fill_with(Sender::Batch& batch, int heat) {
  for (const GuestIndex guest : group_.indexes()) {
    if (batch.full()) return;
    batch.add_pages(guest, heat);
  }
}

std::string Planner::strategy() const {
  if (mode_ == api::MigrationOptions::POSTCOPY)
    return "guests run on loan while their memory follows";
  if (pressure_ > kRations.size())
    return "pre-copy did not converge, so it finishes as a post-copy";
  if (pressure_ > 0) return "guests outrun the link, so the busiest are slowed";
  if (!conditions_.can_lend) {
    return "the source has no frames to spare for a loan, so guests will stop for the audit and "
           "the commit";
  }
  return "copying the coldest pages first, until the rest fits in the stall";
}

Duration Planner::time_left(double dirtied_per_s) const {
  const double link = conditions_.link_pages_per_s;
  const double resent =
      mode_ == api::MigrationOptions::POSTCOPY ? 0 : std::min(dirtied_per_s, 0.7 * link);
  return from_seconds(static_cast<double>(sender_.frames_left()) / (link - resent));
}

}  // namespace caravan

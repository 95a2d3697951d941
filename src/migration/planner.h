#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/model.pb.h"
#include "transfer/group.h"
#include "transfer/sender.h"

namespace caravan {

using Mode = api::MigrationOptions::Mode;

// What the source has measured.
struct Conditions {
  double link_pages_per_s = 0;
  Duration round_trip{};
  bool can_lend = false;
};

// The policy: what to send next, when to hand guests over, and when to slow them. Nothing here can
// break a promise. It only decides how long a migration takes, and how much the guests notice.
class Planner {
 public:
  Planner(Mode mode, Duration max_stall, const Group& group, Sender& sender);

  void update(const Conditions& conditions, Instant now);
  void fill(Sender::Batch& batch);
  // A guest faulted here, so the background copy should visit the neighbourhood.
  void follow(GuestIndex guest, PageNumber page) { last_fault_ = {guest, page}; }

  // The guests to hand over now. Each is named once.
  std::vector<GuestIndex> take_due();
  // How many pages a second the guests on the source may add to the backlog, if there is a limit.
  std::optional<double> ration() const;

  Mode mode() const { return mode_; }
  std::string strategy() const;
  Duration time_left(double dirtied_per_s) const;

 private:
  bool copied_once() const;
  void watch_progress(Instant now);
  void fill_with(Sender::Batch& batch, int heat);

  Mode mode_;
  const Duration max_stall_;
  const Group& group_;
  Sender& sender_;
  Conditions conditions_;

  bool handed_over_ = false;
  std::optional<std::pair<GuestIndex, PageNumber>> last_fault_;
  bool followed_last_ = false;

  // Each time that the backlog fails to shrink, the guests are pressed harder.
  struct Progress {
    Instant since;
    uint64_t frames_left;
    uint64_t pages_sent;
  };
  std::optional<Progress> progress_;
  size_t pressure_ = 0;
};

}  // namespace caravan

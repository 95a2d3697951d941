#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/model.pb.h"

namespace caravan {

// What a migration has spent its time on, worked out from the statuses that its source gives. It
// takes the same space however long the migration lasts. See journal/timeline.md.
class Timeline {
 public:
  static constexpr size_t kMostSpans = 16;
  static constexpr size_t kMostSteps = 48;
  static constexpr size_t kMostReasonBytes = 100;

  // A status holds until the next, and its counts grow evenly in between.
  void follow(const api::Migration& status);
  // It leaves `status` as it is if no time has passed.
  void describe(api::Migration& status) const;

 private:
  using Phase = std::pair<api::Migration::State, api::Migration::Obstacle>;
  enum Counter { kSent, kReturned, kDirtied, kRecalls, kCounters };
  using Counts = std::array<uint64_t, kCounters>;  // Since the start.

  struct Span {
    void absorb(const Span& next);
    Duration in_other_phases() const { return end - start - times.at(phase); }

    Phase phase;  // The longest of `times`.
    std::string reason;
    Duration start;
    Duration end;
    std::map<Phase, Duration> times;
    uint64_t recalls = 0;
  };
  struct Total {
    Phase phase;
    Duration length{};
    uint64_t times = 0;
  };

  void extend_spans(Duration until);
  void merge_two_spans();
  void extend_steps(Duration until, const Counts& counts);

  // Of the latest status.
  Duration length_{};
  Phase phase_{};
  std::string reason_;
  Counts counts_{};

  std::vector<Span> spans_;  // The last is never merged.
  std::vector<Total> totals_;
  Duration step_ = 100ms;
  std::vector<Counts> steps_;  // At the end of each that is over.
};

}  // namespace caravan

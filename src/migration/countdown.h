#pragma once

#include <memory>
#include <optional>

#include "base/meters.h"
#include "migration/participant.h"
#include "migration/policy/convoy.h"
#include "migration/policy/situation.h"
#include "migration/policy/tuning.h"
#include "proto/model.pb.h"

namespace caravan {

// As the request was made. It is negative if the deadline had passed.
Duration time_left(const api::Deadline& deadline);

// A migration's deadline. It gives the Situation the time that is left and what the host's other
// migrations have to send first, and it tells the operator which VMs will be in time.
class Countdown {
 public:
  // What the host knows, and the operator does not.
  struct Setting {
    std::shared_ptr<policy::Convoy> convoy = std::make_shared<policy::Convoy>();
    Duration registry_round_trip{};
  };
  enum class Stage { kCounting, kSending, kHindered };

  // It fills in the guests' priorities.
  Countdown(const Participant& source, const api::Deadline& deadline, const Setting& setting,
            policy::Situation& situation);

  // Takes only its time.
  void move_to(const api::Deadline& deadline);
  void tick(Stage stage);
  // The destination has had this much in all. Only a `busy` link says how fast it is.
  void delivered(uint64_t bytes, bool busy);
  // What has been measured no longer holds.
  void forget_rate();
  bool has_forecast() const { return forecast().has_value(); }
  void note_moved(GuestIndex guest);
  void describe(api::Migration& status) const;

 private:
  std::optional<PerGuest<Duration>> forecast() const;

  const Participant& source_;
  policy::Situation& situation_;
  api::Deadline deadline_;
  const Duration registry_round_trip_;
  Instant due_at_;
  const std::shared_ptr<policy::Convoy> convoy_;
  const std::shared_ptr<policy::Convoy::Member> member_ = convoy_->join();
  PerGuest<std::optional<Instant>> moved_at_;
  std::optional<double> convoys_pages_per_s_;  // It must do until this one has had a turn.

  // The meter's clock and count run only while the link is busy, and has gathered speed.
  RateMeter rate_{policy::kForecastWindow};
  Duration time_measured_{};
  uint64_t bytes_measured_ = 0;
  std::optional<Instant> busy_since_;
  Instant heard_at_{};
  uint64_t bytes_delivered_ = 0;
};

}  // namespace caravan

#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "agent/drain/disk_legs.h"
#include "agent/drain/legs.h"
#include "agent/drain/punctuality.h"

namespace caravan {

// One order to empty this host. It starts the legs that the plan gives, and plans again when one
// fails. Call its methods without the lock.
class Drain {
 public:
  using Listener = Legs::Listener;

  Drain(Host& host, Migrations& migrations, Saves& saves, api::DrainOrder order,
        std::string operator_name, Listener on_leg);

  // Starts the first leg. If that fails, nothing has changed. Otherwise `run` must follow, which
  // returns once no further leg can start.
  Status begin();
  void run();

  // These are thread-safe.
  api::Drain status() const;
  bool has_leg(const std::string& migration) const;
  // Starts no further leg.
  void stop(const std::string& reason);

 private:
  using Started = Legs::Started;

  Status look_around();
  Status check_none_moves() const;
  void close_host();
  void open_host();

  void follow(Started& started);
  void note_slow_commit(Started& started);
  void note_refusal(const Started& started);
  void note_abort(const Started& started);
  void take_back(const api::Migration& leg);
  bool may_start() const;
  void plan();
  void start_what_may();
  Status start_due();
  Status start(Leg leg);
  bool use_disk(bool moves_over);
  void refuse_the_rest();
  std::optional<std::string> why_stopped() const;
  void publish(bool last_leg_started, bool judges = false);

  Host& host_;
  Migrations& migrations_;
  Saves& saves_;
  const api::DrainOrder order_;
  const std::string operator_name_;

  // Only `begin` and `run` use these.
  bool closed_ = false;  // The host takes no VMs for its sake.
  api::Census group_;
  std::optional<SiteView> site_;
  std::optional<Punctuality> punctuality_;
  std::optional<DiskLegs> disk_;
  std::vector<api::Migration> saves_made_;  // Once that is gone.
  VmNames given_to_disk_;
  VmNames for_disk_;       // Those of them whose save has yet to start.
  VmNames waiting_;        // They have no leg that is under way or has moved them.
  std::deque<Leg> due_;    // For some of those.
  bool must_plan_ = true;  // Something has failed since `due_` was planned.
  bool one_by_one_ = false;
  Legs legs_;
  // Silent neighbours get a second round. Only one offer waits, so that many cost no more than one.
  bool second_round_ = false;
  bool patient_ = false;
  api::Placement placement_;

  mutable Mutex mutex_;
  api::Drain status_ GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<Outbound>> outbounds_ GUARDED_BY(mutex_);  // Those of its legs.
  std::optional<std::string> stopped_ GUARDED_BY(mutex_);
};

}  // namespace caravan

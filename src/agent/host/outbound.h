#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <optional>

#include "agent/host/driver.h"
#include "base/mutex.h"
#include "migration/source.h"
#include "proto/agent.pb.h"

namespace caravan {

// A migration away from this host, from the command to its record in the registry. Thread-safe;
// unless they say otherwise, call its methods without the lock.
class Outbound {
 public:
  //  From here on the group is busy.
  Outbound(Host& host, const Source::Order& order, const Group& group, bool drain)
      REQUIRES(host_lock);

  // Each of these takes the migration to its end, in the calling thread.
  void run(const HostEntry& destination);
  void recover(bool has_copies);
  // Before `recover`, with or without the lock: the last agent had reported this final status.
  void stand_by(const api::Migration& ending);

  bool dry_run() const { return options_.dry_run(); }
  api::Migration status() const;
  // Waits until the status has changed from `seen`, or for a tenth of a second.
  api::Migration next_status(const api::Migration& seen) const;

  void cancel(const std::string& reason);
  // Quarantines the copies that are kept only until a silent destination answers for its arrivals.
  void stop_waiting();
  // Lets an operator change its course, and returns its status after that. It fails once the
  // migration has ended.
  Result<api::Migration> steer(const std::function<void(Source&)>& change);

  void locate(const Vm& vm, api::Vm& description) const REQUIRES(host_lock);

 private:
  // Only one round is unsettled at a time.
  struct Copies {
    std::string round;
    std::vector<std::string> names;
  };

  Result<std::shared_ptr<Carrier>> connect(const HostEntry& destination);
  Result<std::shared_ptr<Carrier>> dial(const HostEntry& destination);
  std::shared_ptr<Carrier> dial_again(const HostEntry& destination);
  void defer_to_destination();
  void finish();
  void await_account(const api::Migration& own_ending);
  void await_end_of_quarantine();
  Copies copies_that(const std::function<bool(const Vm&)>& are) const;
  void attend();
  Status close_rounds(uint32_t last);

  void publish() REQUIRES(host_lock);
  void pass_fault_point() REQUIRES(host_lock);

  Host& host_;
  const std::string id_;
  const api::MigrationOptions options_;
  const bool drain_;
  const bool recovered_;
  records::Migration record_;
  Driver driver_;
  std::optional<Source> source_ GUARDED_BY(host_lock);
  bool cordon_settled_ GUARDED_BY(host_lock);
  std::optional<api::Migration::State> last_fault_point_ GUARDED_BY(host_lock);
  Instant published_at_ GUARDED_BY(host_lock){};
  bool published_end_ GUARDED_BY(host_lock) = false;
  uint32_t attempts_ = 0;       // Only one thread dials at a time.
  uint32_t rounds_closed_ = 0;  // Only the running thread uses it.

  mutable Mutex mutex_;  // Taken after the host's lock.
  mutable std::condition_variable changed_;
  api::Migration status_ GUARDED_BY(mutex_);
};

}  // namespace caravan

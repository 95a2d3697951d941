#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "agent/migrations/driver.h"
#include "agent/migrations/forgotten_migration.h"
#include "agent/migrations/late_redirects.h"
#include "agent/migrations/recovered_status.h"
#include "agent/migrations/settlement.h"
#include "agent/migrations/status_board.h"
#include "migration/source.h"
#include "proto/agent.pb.h"

namespace caravan {

// What a drain's plan asks of a migration, beyond its request.
struct LegTerms {
  uint64_t least_room_bytes = 0;  // If admission finds less, the offer is withdrawn.
  bool in_order = false;          // The request names each VM once, in the order in which they go.
};

// A migration away from this host, from the command to its record in the registry. Thread-safe;
// unless they say otherwise, call its methods without the lock.
class Outbound {
 public:
  // From here on the group is busy. `run` takes the migration to its end, in the calling thread.
  Outbound(Host& host, const Source::Order& order, const Group& group,
           const api::StartMigrationRequest& request, const LegTerms& terms) REQUIRES(host_lock);
  void run(const HostEntry& destination, const Provisos& provisos, bool skip_if_silent);
  // Likewise `settle`, for one that an earlier agent left.
  Outbound(Host& host, const MigrationEntry& entry) REQUIRES(host_lock);
  void settle();

  bool dry_run() const { return options_.dry_run(); }
  bool is_on_record() const { return on_record_; }
  // The registry has refused it, as it would any other on the same grounds.
  bool was_forbidden() const { return forbidden_; }
  bool found_it_crowded() const { return crowded_; }  // See LegTerms.
  api::Migration status() const { return board_.status(); }
  api::Migration next_status(const api::Migration& seen) const { return board_.next_status(seen); }

  void cancel(const std::string& reason);
  // Quarantines the copies that are kept only until a silent destination gives its word.
  void stop_waiting();
  void tell(const protocol::Event& event) REQUIRES(host_lock);  // Whichever runs its protocol.
  // Lets an operator change its course, and returns its status after that. It fails once the
  // migration has ended.
  Result<api::Migration> steer(const std::function<void(Source&)>& change);

  void locate(const Vm& vm, api::Vm& description) const REQUIRES(host_lock);

 private:
  Status open(const HostEntry& destination, const Provisos& provisos);
  Result<std::shared_ptr<Carrier>> dial(const HostEntry& destination);
  std::shared_ptr<Carrier> dial_again(const HostEntry& destination);
  bool follow_settlement();
  // Whether it is etcd that says how the migration has ended.
  bool goes_by_registry() const { return recovered_ || unheard_end_.has_value(); }
  void record_ending();
  void report_recovery(const Result<MigrationEntry>& entry, const Departures& departures)
      REQUIRES(host_lock);
  void report_forgotten() REQUIRES(host_lock);
  void attend();
  void check_refusal();
  void check_room() REQUIRES(host_lock);
  Status close_rounds(uint32_t last);

  bool awaits_cordon(api::Migration::State end) REQUIRES(host_lock);
  void publish() REQUIRES(host_lock);
  void pass_fault_point() REQUIRES(host_lock);

  Host& host_;
  const std::string id_;
  const api::MigrationOptions options_;
  const bool drain_ = false;
  const bool recovered_ = false;
  records::Migration record_;
  Driver driver_;
  std::optional<Source> source_ GUARDED_BY(host_lock);
  std::optional<Settlement<protocol::SourceProtocol>> settlement_;  // Once there is no source.
  bool cordon_settled_ GUARDED_BY(host_lock) = true;
  bool cordon_failed_ GUARDED_BY(host_lock) = false;
  std::optional<Instant> aborted_at_ GUARDED_BY(host_lock);  // Noted only while the cordon fails.
  std::optional<api::Migration::State> last_fault_point_ GUARDED_BY(host_lock);
  Instant published_at_ GUARDED_BY(host_lock){};
  bool published_end_ GUARDED_BY(host_lock) = false;
  // What a refusal is to be reported as, once etcd has been asked.
  std::optional<api::Migration::State> refusal_ GUARDED_BY(host_lock);
  bool skipped_ GUARDED_BY(host_lock) = false;  // A silent destination was not waited for.
  bool owes_word_ GUARDED_BY(host_lock) = false;
  uint32_t attempts_ = 0;          // Only one thread dials at a time.
  uint32_t rounds_closed_ = 0;     // Only the running thread uses it.
  int quarantined_on_record_ = 0;  // Likewise.
  std::atomic<bool> cancelled_ = false;
  std::atomic<bool> on_record_ = false;
  std::atomic<bool> forbidden_ = false;
  std::atomic<bool> crowded_ = false;
  uint64_t least_room_bytes_ GUARDED_BY(host_lock) = 0;  // Until admission.
  // The source's last status, if a cancel has ended it before the destination's word came. It is
  // set before the settlement begins.
  std::optional<api::Migration> unheard_end_;
  ForgottenMigration forgotten_;
  LateRedirects late_redirects_{host_, record_};

  StatusBoard board_;
};

}  // namespace caravan

#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/migrations/inbound.h"
#include "agent/migrations/migration_totals.h"
#include "agent/migrations/outbound.h"
#include "base/mutex.h"

namespace caravan {

// Every migration that this host takes part in, each with a thread of its own. Thread-safe;
// unless they say otherwise, call its methods without the lock.
class Migrations {
 public:
  // Since the agent started. Dry runs are left out.
  struct History {
    MigrationTotals outbound;
    MigrationTotals inbound;
    std::vector<api::Migration> latest;  // Those that ended lately, then those under way.

    void add(const api::Migration& status, const std::string& host);
  };

  // Is told of each that has ended, and must not block.
  using Listener = std::function<void(const api::Migration&)>;

  explicit Migrations(Host& host, Listener on_ending = {})
      : host_(host), on_ending_(std::move(on_ending)) {}

  Result<api::Migration> start(const api::StartMigrationRequest& request,
                               const std::string& operator_name, const LegTerms& terms = {});
  // One from this host that is under way, or that ended lately. The host's lock may be held.
  Result<std::shared_ptr<Outbound>> find(const std::string& id) const;
  // The registry's word on one from this host that ended long ago, or under an earlier agent.
  Result<api::Migration> recorded_end(const std::string& id) const;
  Result<api::Migration> pause(const std::string& id, const std::string& operator_name) const;
  Result<api::Migration> resume(const std::string& id) const;
  Result<api::Migration> set(const api::SetMigrationRequest& request) const;
  History history() const;
  // Whether this host has anything of a migration, or of one of its rounds, left to settle.
  bool attending(const std::string& id) const;
  std::vector<std::string> attended() const;  // The ids of those.

  // Takes on a migration whose source has called.
  void receive(const wire::Hello& hello, std::shared_ptr<Carrier> link);
  // Takes up the migrations of the host's previous agent, and ends the VMs that it left half
  // made.
  Status recover();
  // At an operator's word.
  Result<api::Migration> cancel(const std::string& id, const std::string& reason);
  // Returns once those from this host have ended and those to it have no commit open, or after a
  // few seconds. But it waits as `finish_takeovers` does.
  void cancel_all(const std::string& reason);
  // Returns once no guest waits here to be taken over after a commit that has won. The list may
  // have been written, and then no other agent can run them, so this has no limit. Keep the lock
  // from then on, or another commit may win.
  void finish_takeovers() REQUIRES(host_lock);
  // For a host that is going down. The migration, or any of its rounds, waits no longer for etcd,
  // and puts the copies that have leave in quarantine.
  void leave_unsettled(const std::string& id, const std::string& reason) REQUIRES(host_lock);

 private:
  std::optional<Inbound::Ending> ending_of(const wire::Hello& hello) const;
  std::optional<protocol::Abort> last_word_for(const wire::Hello& hello) const;
  std::vector<wire::Excerpts> last_replies_for(const wire::Hello& hello) const;
  void end_dry_runs(const api::StartMigrationRequest& request, const std::string& id)
      REQUIRES(host_lock);
  Result<Group> choose_group(const api::StartMigrationRequest& request, bool in_order) const
      REQUIRES(host_lock);
  Result<api::Migration> drain_nothing(api::Migration status,
                                       const api::StartMigrationRequest& request);
  void launch(const std::shared_ptr<Outbound>& outbound, std::function<void()> run);
  void launch(const std::shared_ptr<Inbound>& inbound, std::function<void()> run);
  void remember(const api::Migration& status) REQUIRES(mutex_);
  void take_up(std::vector<MigrationEntry> entries) REQUIRES(host_lock);

  Host& host_;
  const Listener on_ending_;
  mutable Mutex mutex_;  // Taken after the host's lock.
  std::map<std::string, std::shared_ptr<Outbound>> outbound_ GUARDED_BY(mutex_);
  std::deque<std::string> ended_ GUARDED_BY(mutex_);  // Those of `outbound_` that are over.
  std::set<std::shared_ptr<Inbound>> inbound_ GUARDED_BY(mutex_);
  // Of the inbound migrations that ended lately, for sources that have yet to hear them.
  struct LastWord {
    std::string id;
    std::string source;
    protocol::Abort abort;
  };
  std::deque<LastWord> last_words_ GUARDED_BY(mutex_);
  History past_ GUARDED_BY(mutex_);
};

}  // namespace caravan

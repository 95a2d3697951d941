#pragma once

// The orders and migrations that one step of a roll starts or waits for.
//
// A roll stores the id of each of its own before that can start, and starts no other for that host
// until it has seen the first one end. So whoever reads the roll knows what may be under way. A
// refill is a migration, which is followed like an order that has one leg.

#include <atomic>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/notifier.h"
#include "control/client/client.h"
#include "control/placement/drain.h"
#include "control/placement/order.h"
#include "control/placement/verdict.h"
#include "proto/fleet.pb.h"

namespace caravan {

// What the runner wants of the tasks that are under way.
enum class Directive {
  kGoOn,
  kCancel,  // Abort the roll's migrations.
  kLeave,   // Return soon, and leave them running for the next runner.
};

inline Status called_off() { return error(Code::kCancelled, "it was called off"); }

// The step's task calls these in its own thread, and each blocks.
class RollMoves {
 public:
  // `runner` is signalled when there is something to store.
  RollMoves(Client client, const api::RollHost& host, const std::atomic<Directive>& directive,
            Notifier& runner);

  // Sees to its end the order that an earlier attempt or runner has left, if there is one. It
  // gives the errors of `check_ended_safely`, and DATA_LOSS if its source has lost VMs of it.
  Status finish_earlier(const api::MigrationOptions& options);
  // An error that `is_unsettled` if the latest look left the fate of such VMs open.
  Status check_accounted_for() const;
  // OK if every VM has moved or is saved, and ABORTED if a leg has aborted. `prepare` comes just
  // before the agent hears an order.
  Status carry_out(Wish wish, const std::function<Status(const api::DrainOrder&)>& prepare);
  Status carry_out(const std::string& source, const api::StartMigrationRequest& request);
  // Waits until no migration of anybody's can take VMs from the host or bring it any. It cancels
  // none.
  Status await_quiet(const api::MigrationOptions& options);
  // Of those of the roll's own that it has followed.
  const std::set<std::string>& destinations() const { return destinations_; }

  // The runner calls these, in its thread. The first puts into the host's record what is to be
  // stored, and says whether that is news. The second follows once a record has been.
  bool write_to(api::RollHost& host) const;
  void note_stored(const api::RollHost& host);
  // Whether the migration in that record has ended, and it is known what became of its VMs.
  bool is_done_with_it() const;

 private:
  enum class Whose { kOwn, kAnothers };

  bool has_seen_the_end() const;
  Status account_for(const api::Migration& status);
  GivenUp given_up_for(const api::MigrationOptions& options) const;
  Status announce(const std::string& source, const std::string& id,
                  const api::MigrationOptions& options);
  Status conclude(const Result<api::Drain>& started, const api::MigrationOptions& options);
  Result<api::Migration> settle(api::Drain order, const api::MigrationOptions& options);
  Result<api::Drain> look_up(const api::Drain& known, const std::string& source,
                             bool calls_off) const;
  Result<api::Migration> see_through(api::Migration status, Whose whose,
                                     const api::MigrationOptions& options);
  Result<api::Migration> look_up(const api::Migration& known, Whose whose) const;
  bool is_wanted(Whose whose) const;
  void say(const std::string& waits_for);

  const Client client_;
  const std::string host_;
  const std::atomic<Directive>& directive_;
  Notifier& runner_;
  Notifier stored_;
  std::set<std::string> destinations_;

  mutable Mutex mutex_;
  std::string id_ GUARDED_BY(mutex_);  // Of the latest of the roll's own.
  std::string source_ GUARDED_BY(mutex_);
  bool ended_ GUARDED_BY(mutex_);
  bool accounted_for_ GUARDED_BY(mutex_);
  std::vector<std::string> unknown_vms_ GUARDED_BY(mutex_);
  std::string stored_id_ GUARDED_BY(mutex_);
  std::string waits_for_ GUARDED_BY(mutex_);
};

}  // namespace caravan

#pragma once

#include <optional>
#include <string>

#include "agent/host/driver.h"
#include "base/mutex.h"
#include "migration/destination.h"

namespace caravan {

// A migration to this host, from the source's first connection to its record in the registry.
class Inbound {
 public:
  Inbound(Host& host, std::string id, std::string source);

  const std::string& id() const { return id_; }

  // Each of these takes the migration to its end, in the calling thread. With an `ending`, it is
  // over already, and all that is left is to tell the source why.
  void run(const wire::Hello& hello, std::shared_ptr<Carrier> link,
           const std::optional<std::string>& ending);
  // With the guests that an earlier agent left, which may be none.
  void recover(const Group& adopted);

  // Takes a new link, if it is for this migration and that is still under way. Thread-safe.
  bool relink(const wire::Hello& hello, const std::shared_ptr<Carrier>& link);
  // As far as this end knows. Empty for a dry run, which has no record. Thread-safe.
  std::optional<api::Migration> status() const;

 private:
  Destination::Ticket fetch_ticket();
  void read_record();
  void finish();
  // For when this end has no more guests to decide on, in case the source is gone. The record gives
  // `reason` unless every VM has arrived.
  void close_record(const std::string& reason);
  // Aborts what is undecided, and says that no guest has arrived by a commit that has none here.
  Result<MigrationEntry> settle_record();
  // Tells a source that may have missed this end's word which of the arrivals are really here.
  void answer_if_unheard();
  Status answer_for_arrivals();
  Status check_no_guests(const std::string& id) const;

  api::Migration::State state() const REQUIRES(host_lock);
  void publish() REQUIRES(host_lock);

  Host& host_;
  const std::string id_;
  const std::string source_;
  std::optional<records::Migration> record_;
  bool recovered_ = false;
  size_t answered_for_ = 0;  // Guests.
  Driver driver_;
  std::optional<Destination> destination_ GUARDED_BY(host_lock);

  mutable Mutex mutex_;  // Taken after the host's lock.
  std::optional<api::Migration> status_ GUARDED_BY(mutex_);
  std::optional<uint32_t> attempt_ GUARDED_BY(mutex_);  // The newest, while it takes links.
  std::shared_ptr<Carrier> next_link_ GUARDED_BY(mutex_);
};

}  // namespace caravan

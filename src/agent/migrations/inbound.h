#pragma once

#include <optional>
#include <set>
#include <string>

#include "agent/migrations/driver.h"
#include "agent/migrations/settlement.h"
#include "base/mutex.h"
#include "migration/destination.h"

namespace caravan {

// A migration to this host, from the source's first connection to its record in the registry.
class Inbound {
 public:
  // Of a migration that is over here. Only the agent that had it can have a last word.
  struct Ending {
    std::string reason;
    std::optional<protocol::Abort> last_word;
    bool unsettled = false;  // This agent has yet to finish with what the last one left of it.
    std::vector<wire::Excerpts> last_replies;
  };

  // For one that an earlier agent left.
  Inbound(Host& host, std::string id, std::string source);
  // For a source that has dialled. With an `attempt`, it takes later ones' links from the start.
  Inbound(Host& host, std::string id, std::string source, std::optional<uint32_t> attempt);

  const std::string& id() const { return id_; }
  const std::string& source() const { return source_; }

  // Each of these takes the migration to its end, in the calling thread. With an `ending`, it is
  // over already, and all that is left is to tell the source why.
  void run(const wire::Hello& hello, std::shared_ptr<Carrier> link,
           const std::optional<Ending>& ending);
  // Any round that is still `open` may lack the word that the last agent gave over the link.
  void recover(std::set<std::string> open);  // For one that an earlier agent left.

  // Whether it is one that an earlier agent left. Thread-safe.
  bool recovering() const { return recovering_; }
  // Takes a new link, if it is for this migration and that is still under way. Thread-safe.
  bool relink(const wire::Hello& hello, const std::shared_ptr<Carrier>& link);
  // Whether it has taken guests over, and has yet to give its word by the link and in etcd.
  bool gives_word() const REQUIRES(host_lock) {
    return destination_ && !destination_->moved().empty();
  }
  void tell(const protocol::Event& event) REQUIRES(host_lock);  // Whichever runs its protocol.
  // As far as this end knows. Empty for a dry run, which has no record. Thread-safe.
  std::optional<api::Migration> status() const;
  // From when it takes no more links, if it took the offer and has aborted. Thread-safe.
  std::optional<protocol::Abort> last_word() const;
  // Likewise from then on, of the guests that it has taken over. Thread-safe.
  std::vector<wire::Excerpts> last_replies() const;

 private:
  // If the registry does not answer, this gives nothing, unless it is to `refuse` for that.
  std::optional<Destination::Ticket> fetch_ticket(bool refuse);
  void hang_up(Carrier& link);
  std::optional<protocol::Guests> fetch_dead(const wire::Hello& hello);
  void finish();
  // Settles whatever etcd still has open, in case the source is gone, and closes the records. They
  // give `reason` unless every VM has arrived.
  void conclude(const std::string& reason, std::set<std::string> rounds = {});
  void settle(const MigrationEntry& entry);
  void record_kept();
  void close(const std::string& id, const std::string& reason);
  std::optional<MigrationEntry> read(const std::string& id) const;

  api::Migration::State state() const REQUIRES(host_lock);
  void publish() REQUIRES(host_lock);

  Host& host_;
  const std::string id_;
  const std::string source_;
  const bool recovering_ = false;
  std::optional<records::Migration> record_;
  Driver driver_;
  std::vector<std::string> kept_on_record_;  // Only the running thread uses it.
  std::optional<Destination> destination_ GUARDED_BY(host_lock);
  // While it settles copies that no Destination has.
  Settlement<protocol::DestinationProtocol>* settlement_ GUARDED_BY(host_lock) = nullptr;

  mutable Mutex mutex_;  // Taken after the host's lock.
  std::optional<api::Migration> status_ GUARDED_BY(mutex_);
  std::optional<uint32_t> attempt_ GUARDED_BY(mutex_);  // The newest, while it takes links.
  std::optional<protocol::Abort> last_word_ GUARDED_BY(mutex_);
  std::vector<wire::Excerpts> last_replies_ GUARDED_BY(mutex_);
  std::shared_ptr<Carrier> next_link_ GUARDED_BY(mutex_);
};

}  // namespace caravan

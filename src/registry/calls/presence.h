#pragma once

// One member's memory of the hosts' heartbeats. journal/presence.md has the design.
//
// A heartbeat is not written down. etcd has only the conclusion: the key `alive`, which names the
// host's *keeper*, the member that last began to hear it. A keeper erases the key once the host
// falls silent, unless it has been written meanwhile. If the keeper has gone, every member may.

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/mutex.h"
#include "proto/calls.pb.h"
#include "registry/calls/beacons.h"
#include "registry/store/store.h"

namespace caravan {

// Thread-safe. It holds no mutex while it waits for the store, so the simulator can run it.
class Presence {
 public:
  static constexpr Duration kTickInterval = 500ms;
  // Many hosts that fall silent together get so long, if the member has cause to doubt its hearing.
  static constexpr Duration kCrowdsSilence = 30s;
  // Or up to so long, while they keep coming back. Neither helps a host whose beacons have ended.
  static constexpr Duration kReturningCrowdsSilence = 5min;
  static constexpr Duration kOldestFigures = 10s;  // That etcd has of a host that is heard.

  // Answers from etcd, and makes `keeper` the value of the host's key.
  using Answerer = std::function<Result<calls::Answer>(const std::string& keeper)>;

  // No other process may ever have the `id`.
  Presence(std::shared_ptr<Store> store, uint64_t id, std::function<Instant()> now = Clock::now);

  // Notes a Sync as it arrives, and gives the last answer if that still holds. It does not wait.
  std::optional<calls::Answer> recall(const std::string& name, const calls::Request& request);
  // After that: the last answer if it holds by now, and otherwise that of `afresh`.
  Result<calls::Answer> answer(const std::string& name, const calls::Request& request,
                               const Answerer& afresh);
  Result<calls::Answer> hear(const std::string& name, const calls::Request& request,
                             const Answerer& afresh);  // Both.
  // This member keeps the host waiting for a call, so its silence until now does not count.
  void excuse(const std::string& name);
  Beacons& beacons() { return beacons_; }
  size_t count_hosts() const { return count_; }  // At the last tick.
  // Learns what has changed in etcd, and gives up the silent. One thread calls it, at intervals.
  Status tick();

 private:
  struct Host {
    void forget_answer() {
      answer.reset();
      ++edition;
    }

    std::optional<std::string> keeper;  // Its id, if etcd has the host alive.
    Instant heard_at{};                 // Or when its silence began to be this member's business.
    Instant shown_at{};                 // Its last sign of life here, whoever its keeper was.
    uint64_t lapses = 0;                // Is in the key's value, so a return voids a late erasure.
    std::pair<uint64_t, uint64_t> latest;  // An incarnation, and its highest sequence number.

    uint64_t question = 0;  // A digest of the request that `answer` is to.
    std::optional<calls::Synced> answer;
    uint64_t edition = 0;  // An answer is kept only if this stood still while it was made.
    api::Host figures;     // As etcd has them.
    std::optional<api::Host> drifted;  // The latest, if they differ and are no news.
    Instant stored_at{};

    bool recorded = false;
    bool met = false;
    // An edition of the roster since which its neighbours (see stamps.h) have stayed the same.
    std::optional<std::string> roster;
  };

  bool is_current(Instant now) const REQUIRES(mutex_);
  std::optional<calls::Answer> from_memory(Host& host, const calls::Request& request,
                                           uint64_t question) REQUIRES(mutex_);
  void note_life(Host& host) REQUIRES(mutex_);
  Status show_life();
  Status catch_up(const Snapshot& head);
  void note(const Write& change) REQUIRES(mutex_);
  void note_ring(const std::string& name, const Write& change) REQUIRES(mutex_);
  void note_roster(const std::string& edition) REQUIRES(mutex_);
  bool needs_neighbours(const Host& host, const calls::Request& request) const REQUIRES(mutex_);
  std::set<std::string> without_beacon(Instant now) REQUIRES(mutex_);
  std::vector<Transaction> give_up_silent() REQUIRES(mutex_);
  void add_drift(std::vector<Transaction>& writes) REQUIRES(mutex_);

  const std::shared_ptr<Store> store_;
  const std::string id_;
  const std::function<Instant()> now_;
  Beacons beacons_;

  Mutex mutex_;
  std::map<std::string, Host> hosts_ GUARDED_BY(mutex_);
  std::set<std::string> keepers_ GUARDED_BY(mutex_);
  std::set<std::string> awaited_ GUARDED_BY(mutex_);
  // Hosts that others may have as their neighbours, in the order of their keys.
  std::map<std::string, Host*> ring_ GUARDED_BY(mutex_);
  std::string roster_ GUARDED_BY(mutex_);
  records::Stamp stamp_ GUARDED_BY(mutex_);  // So that idle hosts can prove a loss too.
  bool has_answered_ GUARDED_BY(mutex_) = false;
  std::optional<Instant> ticked_at_ GUARDED_BY(mutex_);
  Instant listening_since_ GUARDED_BY(mutex_){};
  // When it last stood still, was busy, took on another's hosts, or saw a host start or return.
  Instant doubted_at_ GUARDED_BY(mutex_){};
  Instant deaf_at_ GUARDED_BY(mutex_){};  // When it last lacked the beacons of a crowd.
  Instant crowd_missed_at_ GUARDED_BY(mutex_){};
  std::deque<Instant> returns_ GUARDED_BY(mutex_);  // The latest few, of hosts that were missed.
  double moves_ GUARDED_BY(mutex_) =
      0;  // Of hosts from one keeper to another, in the last seconds.
  std::atomic<size_t> count_ = 0;

  // These belong to the thread that ticks.
  Revision seen_ = Revision::kNone;
  LeaseId lease_ = LeaseId::kNone;
};

}  // namespace caravan

#pragma once

#include <list>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/socket.h"
#include "security/certificate.h"

namespace caravan {

// The connections to the API that are not known to be operators' or the fleet's own. gRPC sets no
// limit to their number, so this keeps a second descriptor of each, by which to cut it.
// Thread-safe.
class ApiConnections {
 public:
  // Of those that have yet to make a call that is admitted, and again of viewers'.
  static constexpr size_t kMostOfAKind = 256;
  // For the handshake and the first call.
  static constexpr Duration kPatience = 10s;
  // What they may all have sent together. gRPC keeps a request until it is whole, and cancels
  // anybody's calls once it keeps too much.
  static constexpr uint64_t kMostBytes = 32 << 20;

  ApiConnections() = default;
  ApiConnections(size_t most_unknown, Duration patience)
      : most_unknown_(most_unknown), patience_(patience) {}

  // Makes room for it, at the cost of whichever address has the most.
  void add(const Fd& socket, const Endpoint& peer, Instant now);
  // A call of this role has been admitted on the peer's connection.
  void note(const Endpoint& peer, Principal::Role role);
  // Cuts those whose time is up, and forgets those that have ended.
  void sweep(Instant now);
  // Cuts those that have sent the most, while that is too much. Returns whether any are left.
  bool ration();
  // Whether so many of the newest have sent bytes that gRPC has yet to read. More would only push
  // these out before their handshakes are done, so they had better wait in the kernel.
  static constexpr size_t kMostUnread = 16;
  bool is_behind(Instant now);
  size_t size();

 private:
  struct Connection {
    Fd socket;
    Endpoint peer;
    Instant opened_at;
  };
  using List = std::list<Connection>;  // Oldest first.

  void make_room(List& list, size_t most) REQUIRES(mutex_);
  List::iterator cut(List& list, List::iterator connection) REQUIRES(mutex_);

  const size_t most_unknown_ = kMostOfAKind;
  const Duration patience_ = kPatience;
  Mutex mutex_;
  List unknown_ GUARDED_BY(mutex_);
  List viewers_ GUARDED_BY(mutex_);
  // Every call asks, and must not wait while `mutex_` is held for a look at each connection.
  Mutex peers_mutex_;
  std::set<Endpoint> unknown_peers_ GUARDED_BY(peers_mutex_);
};

}  // namespace caravan

#pragma once

// An agent that waits in a queue of thousands of handshakes sends no heartbeat, just as a dead one
// does. So each also sends every member a *beacon*: a datagram that names its host, and needs no
// connection and no answer. journal/beacons.md has the design.
//
// Anybody can forge one. So a beacon never keeps a host alive, and only the end of its beacons
// counts.

#include <cstdint>
#include <deque>
#include <unordered_map>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// What one member has had of them. A host is the `hash_text` of its name. Thread-safe.
class Beacons {
 public:
  static constexpr Duration kInterval = 1s;  // At most.
  static constexpr Duration kGap = 3500ms;   // Three in a row are missing.

  // It is dropped unless `latest` has been asked about that host.
  void hear(uint64_t host, Instant now);
  Instant latest(uint64_t host);  // Zero if there has been none.
  // When many hosts last turned out to be alive after a gap, so that beacons may be getting lost.
  Instant lossy_at() const;

 private:
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, Instant> latest_ GUARDED_BY(mutex_);
  std::deque<Instant> gaps_ GUARDED_BY(mutex_);  // When the latest few ended.
  Instant lossy_at_ GUARDED_BY(mutex_){};
};

}  // namespace caravan

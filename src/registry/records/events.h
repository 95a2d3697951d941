#pragma once

// Who did what, across the fleet: a record for people to read, on which nothing else depends.
//
// An event's key begins with etcd's revision just before it was written, and is written only if no
// key comes far after it. So keys appear nearly in order whatever the hosts' clocks say, and
// writers do not get in each other's way. A follower remembers the last few that it has read. If
// the very last has gone, it finds its place by time.

#include <deque>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "proto/model.pb.h"
#include "registry/records/deed.h"
#include "registry/store/store.h"

namespace caravan {

inline constexpr Duration kEventsKeptFor = 30 * 24h;

// Safe to repeat: an event that is there twice is read once.
Status record_events(Store& store, std::span<const api::Event> events);
// Erases the oldest events, up to the first that is not older than `age`. No clock is trusted
// alone: it must be that old by this member's, and by the last event that an agent other than
// that of `host` has recorded.
Status expire_events(Store& store, const std::string& host, Duration age);

// What is empty or 0 matches all.
struct EventFilter {
  std::string who;
  std::string host;
  std::string migration;  // Its id, or the beginning of that.
  int64_t since_unix_ms = 0;
  size_t limit = 0;           // The newest so many.
  std::string by_agents_but;  // Only what agents did by themselves, on other hosts than this.
};

class EventReader {
 public:
  EventReader(Store& store, EventFilter filter) : store_(store), filter_(std::move(filter)) {}

  // At first the latest events, and from then on all that have been recorded since. Oldest first.
  Result<std::vector<api::Event>> next();

 private:
  Result<std::vector<api::Event>> latest();
  Result<std::vector<api::Event>> find_place_again();
  // Those that are wanted and have not been given yet. Moves the cursor past them all.
  std::vector<api::Event> take(const Snapshot& snapshot);

  Store& store_;
  const EventFilter filter_;
  std::string cursor_;          // The last key that has been read.
  std::string floor_;           // No new key can come before it.
  std::set<std::string> read_;  // The keys from there on.
  // The ids of the latest that it has given, since a restore has it read a minute's worth again.
  struct {
    std::set<std::string> ids;
    std::deque<std::string> oldest_first;
  } given_;
};

}  // namespace caravan

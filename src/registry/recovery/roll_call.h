#pragma once

#include <atomic>
#include <condition_variable>
#include <optional>
#include <set>
#include <string>

#include "base/mutex.h"
#include "proto/calls.pb.h"
#include "registry/store/store.h"

namespace caravan {

// Members that have started together may all have old or empty disks, which only a host's stamp can
// show (stamps.h). So such a member holds its answers back until the hosts have had their chance:
// until each that was alive has shown a sound stamp, a recovery is on, or the time is up. If none
// was alive, any one will do.
//
// Until the first of those hosts has spoken, the data stays *unconfirmed*. It is served, but what
// it lacks is not taken for absent. Thread-safe.
class RollCall {
 public:
  // An agent that lacks the registry tries more often than this, and a caller waits longer.
  static constexpr Duration kLength = 3s;

  explicit RollCall(Store& store) : store_(store) {}

  void begin(Duration length = kLength);
  bool is_on() const { return Clock::now() < end_.load(); }

  // Before a person's call. It returns once the roll call is over.
  Status wait();
  // The same before a host's, unless that is a heartbeat or will have the host rejoin.
  Status hear(const std::string& host, const calls::Request& request);

 private:
  Status look();
  Status confirm(const std::string& host, const calls::Request& request);

  Store& store_;
  std::atomic<Instant> end_{};
  std::atomic<Instant> confirmed_until_{};  // Another member may have begun a roll call since.
  Mutex mutex_;
  std::condition_variable ended_;
  std::optional<std::set<std::string>> expected_ GUARDED_BY(mutex_);
  std::set<std::string> heard_ GUARDED_BY(mutex_);
};

// FAILED_PRECONDITION, in words that begin "cannot `what`", while the data is unconfirmed.
Status check_confirmed(Store& store, std::string_view what);

}  // namespace caravan

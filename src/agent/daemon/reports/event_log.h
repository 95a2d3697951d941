#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "registry/calls/host_registry.h"
#include "registry/records/deed.h"

namespace caravan {

// An agent's share of the fleet's events. A thread of its own takes them to etcd, and keeps the
// latest for as long as etcd is away, so that nothing waits or fails for their sake. Thread-safe.
class EventLog {
 public:
  EventLog(HostRegistry& registry, std::string host);
  ~EventLog();

  // This host comes first among the deed's. With no `who`, the agent did it by itself.
  void note(Deed deed, const std::string& who = "");
  // An end that leaves copies in quarantine may be given again, and is noted if more VMs have
  // moved.
  void note_ending(const api::Migration& status);
  // Waits a moment for etcd to have them all, for somebody who may be about to look.
  void flush();
  // Oldest first.
  std::vector<api::Event> latest() const;

 private:
  bool is_news(const api::Migration& status, int moved);
  void deliver();

  HostRegistry& registry_;
  const std::string host_;
  mutable Mutex mutex_;
  std::condition_variable changed_;
  std::deque<api::Event> events_ GUARDED_BY(mutex_);
  // Whether it was over, and how many VMs had moved. Only of those with a quarantine.
  std::map<std::string, std::pair<bool, int>> as_told_ GUARDED_BY(mutex_);
  uint64_t noted_ GUARDED_BY(mutex_) = 0;
  uint64_t delivered_ GUARDED_BY(mutex_) = 0;
  bool ending_ GUARDED_BY(mutex_) = false;
  std::jthread courier_;
};

}  // namespace caravan

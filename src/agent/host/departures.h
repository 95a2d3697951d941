#pragma once

// Where the VMs that have left this host went. etcd can be restored to a time before a move, and
// then only the old host can say whom to ask for the VM.

#include <deque>
#include <filesystem>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "proto/agent.pb.h"
#include "proto/records.pb.h"

namespace caravan {

// Thread-safe.
class DepartureLog {
 public:
  using Departure = api::VmList::Departure;

  explicit DepartureLog(std::filesystem::path file);

  // Notes those of the migration's VMs that `status` calls committed. It waits for no disk.
  void note(const records::Migration& move, const api::Migration& status);
  // The last one of a VM of that name.
  std::optional<Departure> find(const std::string& vm) const;
  // Writes the file if there is news. Call it without the host's lock.
  void save();

 private:
  const std::filesystem::path file_;
  Mutex saving_;  // Taken before `mutex_`.
  mutable Mutex mutex_;
  std::deque<Departure> departures_ GUARDED_BY(mutex_);  // One for each name, the oldest first.
  bool unsaved_ GUARDED_BY(mutex_) = false;
};

}  // namespace caravan

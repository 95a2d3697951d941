#pragma once

#include <optional>

#include "agent/saves/saving.h"
#include "plan/layout.h"
#include "proto/drain.pb.h"

namespace caravan {

// A drain's legs to the host's own disk, one at a time. While it exists no earlier save resumes.
// Call its methods without the lock.
class DiskLegs {
 public:
  // Both must outlive it.
  DiskLegs(Saves& saves, const api::DrainOrder& order, std::string operator_name);
  ~DiskLegs();  // It waits for the last.

  // It returns at once. Without VMs it only closes the host.
  void start(const std::string& id, const VmNames& vms);
  bool busy() const;
  // Thread-safe. The oldest first.
  std::vector<api::Migration> statuses() const;
  void cancel(const std::string& reason);

 private:
  Status note(const api::Migration& status);
  void cordon();

  Saves& saves_;
  Host& host_ = saves_.site().host;
  const api::DrainOrder& order_;
  const std::string operator_name_;
  std::optional<Saves::Hold> hold_;
  std::optional<Thread> thread_;
  bool cordoned_ = false;

  mutable Mutex mutex_;
  std::vector<api::Migration> statuses_ GUARDED_BY(mutex_);
  Status cancelled_ GUARDED_BY(mutex_);
};

}  // namespace caravan

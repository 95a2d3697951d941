#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "agent/host/sync_loop.h"

namespace caravan {

// Tells the registry which copies of VMs this host has, and carries out its verdicts. It decides
// nothing: registry/calls/judge.h does. Call everything here without the lock.
class Reconciler {
 public:
  // Is told once of VMs that have been lost, in words, and must not block.
  using LossListener = std::function<void(const std::string&)>;

  Reconciler(Host& host, SyncLoop& loop, LossListener on_loss = {});

  // Syncs until the registry has acted on the inventory. No inventory is sent before this,
  // so call it once the last agent's migrations have been taken up, and before the loop runs.
  Status reconcile();
  // Has the registry hear of any change, so that the next command finds it there. It waits only a
  // moment. Any thread may call it.
  void flush();

 private:
  void fill(calls::Sync& request);
  void hear(const calls::Sync& sent, const calls::Synced& answer);
  void take_note(const calls::Synced& answer) REQUIRES(host_lock);

  Host& host_;
  SyncLoop& loop_;
  const LossListener on_loss_;
  bool begun_ = false;
  calls::Synced last_ GUARDED_BY(host_lock);
  bool stale_ GUARDED_BY(host_lock) = true;   // The last inventory has had no answer.
  std::string taken_ GUARDED_BY(host_lock);   // Its copies.
  std::string judged_ GUARDED_BY(host_lock);  // Those of the last that was acted on.
  uint64_t inventories_ GUARDED_BY(host_lock) = 0;
  uint64_t concluded_ GUARDED_BY(host_lock) = 0;  // The number of that one.
  std::set<uint64_t> lost_ GUARDED_BY(host_lock);
  std::set<std::string> unrecorded_ GUARDED_BY(host_lock);
};

// Whether it is a resident, or in a migration that cannot have committed it.
bool runs_as_own(const Vm& vm) REQUIRES(host_lock);
// Null unless it still has that uid and epoch.
std::shared_ptr<Vm> find_copy(const Hypervisor& hypervisor, const records::Vm& copy)
    REQUIRES(host_lock);
// Puts such a copy in quarantine, and says so. If it is in a migration, this only calls that off.
bool stop_copy(Vm& vm, const std::string& because) REQUIRES(host_lock);

// For an agent that has lost its host's name, and so gets no verdicts.
Status end_deleted(Host& host);

}  // namespace caravan

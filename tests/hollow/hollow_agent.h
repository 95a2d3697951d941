#pragma once

#include <atomic>
#include <memory>

#include "agent/daemon/data_port.h"
#include "agent/daemon/housekeeping.h"
#include "agent/daemon/native/native_save_folder.h"
#include "agent/daemon/parts.h"
#include "agent/daemon/service.h"
#include "agent/templates/template_reports.h"
#include "agent/vms/reconciler.h"

namespace caravan::hollow {

// Repeats `attempt` while etcd cannot be reached, as an agent does. Any other failure is fatal.
void insist(const std::function<Status()>& attempt);

// One life of a host's agent, from when it has registered. It stands in for `serve` in
// agent/daemon/agent.cc, and has the same parts, but none that keeps a thread while it is idle.
class Agent {
 public:
  // It clears `due` when it wants to beat at once.
  Agent(const AgentOptions& options, Host host, Folder& disk, const TlsContext& tls,
        std::atomic<Instant>& due);

  void catch_up();
  // Gives it a template of so many pages, and VMs of that which share only the first.
  void populate(uint32_t vms, uint32_t pages);
  // Gives the time of the next.
  Instant beat();
  bool is_well() const { return well_; }
  // Answers callers and runs the guests, until no connection or migration is left.
  void serve(const Fd& api_listener, const Fd& data_listener, const HostRegistry::Channel& channel);

 private:
  void run_guests();
  void note_ending(const api::Migration& status);
  void note_endings_in(EventLog* events);

  const AgentOptions& options_;
  Host host_;
  SyncLoop loop_;
  Migrations migrations_{host_, std::bind_front(&Agent::note_ending, this)};
  const std::unique_ptr<SaveFolder> save_folder_ = native_save_folder(options_.state_dir / "saves");
  Saves saves_{{host_, *save_folder_}, /*unattended=*/false};
  Parts parts_;
  Reconciler reconciler_{host_, loop_};
  DataPort data_port_;
  RosterKeeper roster_;
  std::atomic<bool> well_ = false;  // Its last heartbeat was answered within its interval.
  Mutex mutex_;
  EventLog* events_ GUARDED_BY(mutex_) = nullptr;
};

}  // namespace caravan::hollow

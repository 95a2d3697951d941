#pragma once

// An operator's commands on a host's VMs. Unless they say otherwise, call them without the lock.

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

Status check_on(const Vm& vm);  // FAILED_PRECONDITION if it is powered off.

// Pauses and resumes VMs. It remembers each VM's latest orders, so that a command which has failed
// on another host can take back its own order, and nobody else's.
class PauseOrders {
 public:
  // It changes nothing if `wanted` fails, which is asked last and under the lock.
  Status give(Host& host, const api::VmOrder& order, bool paused,
              const std::function<Status()>& wanted = ok);
  // All or none. NOT_FOUND if the order is not remembered for one of the VMs.
  Status undo(Host& host, const api::VmOrder& order);

 private:
  struct Given {
    uint64_t id;
    bool was_paused;  // What the VM would have been without it.
  };

  // Oldest first.
  std::map<std::weak_ptr<Vm>, std::vector<Given>, std::owner_less<>> given_ GUARDED_BY(host_lock);
};

Status check_deletion(Host& host, const api::Names& names);
Status delete_vms(Host& host, const api::VmOrder& order);

// `write` returns false if the reader has gone.
using ChunkWriter = std::function<bool(const api::Chunk&)>;
Status check_written(bool written);
// It fails for a VM that is migrating, unless that is only `in_dry_run`.
Status dump_page_map(Host& host, const std::string& name, const ChunkWriter& write,
                     const std::function<bool(const Vm&)>& in_dry_run);

// Within `with_vm_stopped`: gives the stop a few seconds from now, and returns when it lapses.
Instant prolong_stop(Host& host, const Vm& vm) REQUIRES(host_lock);

// These release the lock meanwhile.

// Runs `work` with the VM stopped, and marked with `activity` so that nobody else changes it. The
// stop lapses unless it is prolonged, so `work` must see that it has held after reading the VM.
Status with_vm_stopped(Host& host, const std::string& name, Activity activity,
                       const std::function<Status(Vm&)>& work) REQUIRES(host_lock);
// Returns once the frames of the VMs that were destroyed are free.
void wait_for_frames(Host& host) REQUIRES(host_lock);

}  // namespace caravan

#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "agent/host/folder.h"
#include "agent/host/platform.h"
#include "agent/host/workers.h"
#include "hypervisor/host_lock.h"
#include "hypervisor/hypervisor.h"
#include "proto/model.pb.h"
#include "registry/calls/host_registry.h"
#include "security/credentials.h"

namespace caravan {

class Part;
class Reconciler;
class VmDisks;

// What every part of a running agent works with. It lasts as long as the process.
struct Host {
  Platform& platform;
  HostLock& lock;
  Hypervisor& hypervisor GUARDED_BY(host_lock);
  HostRegistry& registry;  // It blocks, so never call it with the lock.
  Incarnation self;        // Its number is set when the agent joins, and stays.
  const std::map<std::string, std::string> labels;
  const std::filesystem::path guest_log;
  const Security security;
  Folder* const unmade = nullptr;  // For the notes of unmade_vms.h, if it keeps any.
  // Fails if another host uses the state folder. Call it without the lock.
  const std::function<Status()> check_alone = ok;
  // Fails if no VM could be given a process. Call it without the lock.
  const std::function<Status()> check_program = ok;
  // The orders and migrations that are draining this host, which takes no VMs meanwhile.
  std::multiset<std::string> drains GUARDED_BY(host_lock);
  bool told_to_stop GUARDED_BY(host_lock) = false;  // VMs may still leave, but none may come.
  bool stopping GUARDED_BY(host_lock) = false;      // The agent would not see anything new through.

  bool registry_away GUARDED_BY(host_lock) = false;  // It did not take the last sign of life.
  uint32_t vms_lost GUARDED_BY(host_lock) = 0;       // etcd gives them to it, and it has no copy.
  std::set<uint64_t> ended GUARDED_BY(host_lock);    // Deleted VMs whose tombstones can go, by uid.
  Reconciler* reconciler = nullptr;                  // From before it takes commands.
  std::vector<Part*> parts GUARDED_BY(host_lock);    // Likewise.
  VmDisks* disks = nullptr;                          // A simulated host has none.

  FrameStore& frame_store = hypervisor.store();  // It has a lock of its own.
  std::unique_ptr<Workers> workers = std::make_unique<Workers>(platform, lock);

  const std::string& name() const { return self.host; }
  FrameStore& store() const { return frame_store; }

  std::vector<Part*> all_parts() const EXCLUDES(host_lock) {
    const Locked locked(lock);
    return parts;
  }
  void note_registry(bool answers) EXCLUDES(host_lock) {
    const Locked locked(lock);
    registry_away = !answers;
  }
  Status check_not_stopping() const REQUIRES(host_lock);
  // Ends the migrations that are bringing VMs, unless those have leave to commit.
  void turn_arrivals_away(const std::string& reason) REQUIRES(host_lock);
  // OK if the agent could run new VMs, whatever an operator has ordered.
  Status check_able() const EXCLUDES(host_lock);
  // OK if the host takes new VMs.
  Status check_open() const EXCLUDES(host_lock);

  // One that this host owns and that has not died, whether or not it is busy.
  Result<std::shared_ptr<Vm>> owned(const std::string& vm) const REQUIRES(host_lock);
  // The same, but FAILED_PRECONDITION if it is busy or saved.
  Result<std::shared_ptr<Vm>> idle(const std::string& vm) const REQUIRES(host_lock);
  records::Vm record_of(const Vm& vm) const;
  // `what` needs so many frames, if that is known, and gives back those that it has `taken`.
  Status out_of_memory(const std::string& what, uint64_t frames, uint64_t taken = 0) const;
};

// For an operator's limit on a rate, of which 0 is none.
Status check_bandwidth(uint64_t bits_per_s);

}  // namespace caravan

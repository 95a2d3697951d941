#pragma once

#include <map>
#include <memory>

#include "hypervisor/host_lock.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/process/backend.h"
#include "hypervisor/process/guest_ports.h"
#include "hypervisor/process/ringer.h"
#include "hypervisor/process/spawner.h"

namespace caravan {

// The agent's ends of one guest process.
struct GuestHandles {
  ProcessHandle process;
  Doorbell to_guest;
  Doorbell from_guest;
  std::shared_ptr<const HostClaim::Cohort> cohort;
};

struct Orphans;

// Runs guests as processes, and is the thread that answers their doorbells.
class GuestProcesses final : public ProcessBackend {
 public:
  GuestProcesses(GuestKinds kinds, HostLock& lock, const Arena& arena, const Spawner& spawner,
                 GuestPorts& ports);

  // Takes over the guests that an earlier agent left.
  Status adopt(Orphans& orphans, Hypervisor& hypervisor) REQUIRES(host_lock);

  // Passes on the guests' events, and does the hypervisor's housekeeping in between.
  [[noreturn]] void serve(Hypervisor& hypervisor);

 private:
  // A process outlives its Vm when it stays behind to redirect clients.
  struct Watched {
    std::weak_ptr<Vm> vm;
    std::shared_ptr<GuestHandles> handles;
    GuestPorts::Lease port;
  };

  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>& vm) override
      REQUIRES(host_lock);
  Result<GuestHandles> spawn(const Vm& vm, const Fd& listener) const;
  Result<std::unique_ptr<GuestProcess>> watch(const std::shared_ptr<Vm>& vm,
                                              const std::shared_ptr<GuestHandles>& handles,
                                              Endpoint address, GuestPorts::Lease port)
      REQUIRES(host_lock);
  void dispatch(Hypervisor& hypervisor, uint64_t event) REQUIRES(host_lock);

  HostLock& lock_;
  const Arena& arena_;
  const Spawner& spawner_;
  GuestPorts& ports_;
  Ringer ringer_{lock_};
  Fd epoll_;
  std::map<uint64_t, Watched> watched_ GUARDED_BY(host_lock);
  uint32_t next_key_ GUARDED_BY(host_lock) = 0;
};

}  // namespace caravan

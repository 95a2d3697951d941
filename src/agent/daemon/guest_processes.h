#pragma once

#include <map>
#include <memory>

#include "agent/daemon/guest_ports.h"
#include "agent/daemon/spawner.h"
#include "agent/host/host_lock.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/simulated/abi/doorbell.h"

namespace caravan {

// The agent's ends of one guest process.
struct GuestHandles {
  ProcessHandle process;
  Doorbell to_guest;
  Doorbell from_guest;
};

// Runs guests as processes, and is the thread that answers their doorbells.
class GuestProcesses final : public Launcher {
 public:
  GuestProcesses(HostLock& lock, const Arena& arena, const Spawner& spawner, GuestPorts& ports);

  Result<std::unique_ptr<GuestProcess>> launch(const std::shared_ptr<Vm>& vm) override;
  // Listens to a process that is running already. Call it with the lock.
  std::unique_ptr<GuestProcess> adopt(const std::shared_ptr<Vm>& vm, GuestHandles handles);

  // Passes on the guests' events, and does the hypervisor's housekeeping in between.
  [[noreturn]] void serve(Hypervisor& hypervisor);

 private:
  // A process outlives its Vm when it stays behind to redirect clients.
  struct Watched {
    std::weak_ptr<Vm> vm;
    std::shared_ptr<GuestHandles> handles;
    GuestPorts::Lease port;
  };

  Result<GuestHandles> spawn(const Vm& vm, const Fd& listener) const;
  std::unique_ptr<GuestProcess> watch(const std::shared_ptr<Vm>& vm, GuestHandles handles,
                                      Endpoint address, GuestPorts::Lease port);
  void dispatch(Hypervisor& hypervisor, uint64_t event);

  HostLock& lock_;
  const Arena& arena_;
  const Spawner& spawner_;
  GuestPorts& ports_;
  Fd epoll_;
  std::map<uint64_t, Watched> watched_;  // Guarded by the lock, as is the next.
  uint64_t next_key_ = 0;
};

}  // namespace caravan

#pragma once

#include <memory>
#include <utility>

#include "base/socket.h"
#include "hypervisor/backend.h"

namespace caravan {

class GuestRegion;

// Whatever executes a simulated guest: a process for the agent, an object for the simulator.
// Destroying the handle leaves the guest as it is.
class GuestProcess {
 public:
  virtual ~GuestProcess() = default;

  virtual void ring() = 0;
  virtual void kill() = 0;
  virtual bool dying() const = 0;  // From the moment at which it is killed, or begins to exit.
  virtual int pid() const = 0;
  virtual Endpoint address() const = 0;  // Of its client port.
};

// Makes simulated guests, and leaves it to a subclass to start and to watch their processes.
class ProcessBackend : public Backend {
 public:
  Result<std::unique_ptr<GuestInstance>> create(Hypervisor& host, const GuestSpec& spec) final;
  Status launch(const std::shared_ptr<Vm>& vm) final;

  // Adopts a guest that an earlier agent left in this host's arena. Null if it is gone.
  static std::shared_ptr<Vm> take_over(Hypervisor& host, GuestRegion region);
  // Call it in place of Hypervisor::guest_exited. It may release the lock.
  static void report_exit(Hypervisor& host, Vm& vm);

 protected:
  // How many guests were made since the last call. Each is about to want a process.
  int take_newcomers() { return std::exchange(newcomers_, 0); }

 private:
  // It may release the lock. A VM that has had a process before gets the same address again.
  virtual Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>& vm) = 0;

  int newcomers_ = 0;
};

}  // namespace caravan

#pragma once

#include <memory>

#include "base/socket.h"
#include "base/status.h"

namespace caravan {

// Whatever executes a guest: a process for the agent, an object for the simulator. Destroying the
// handle leaves the guest as it is.
class GuestProcess {
 public:
  virtual ~GuestProcess() = default;

  virtual void ring() = 0;
  virtual void kill() = 0;
  virtual bool exited() const = 0;
  // Stopped by a signal or a debugger. One that has been killed is not, even before it has exited.
  virtual bool frozen() const = 0;
  virtual int pid() const = 0;
  virtual Endpoint address() const = 0;  // Of its client port.
};

class Vm;

// Starts guests. From then on it tells the Hypervisor when each one rings, and when it has exited.
class Launcher {
 public:
  virtual ~Launcher() = default;

  // Called with the host's lock, which it may release meanwhile. A VM that has had a process before
  // gets the same address again.
  virtual Result<std::unique_ptr<GuestProcess>> launch(const std::shared_ptr<Vm>& vm) = 0;
};

}  // namespace caravan

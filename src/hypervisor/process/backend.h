#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/socket.h"
#include "hypervisor/backend.h"

namespace caravan {

class GuestRegion;
class ProcessGuest;

// Whatever executes a guest: a process for the agent, an object for the simulator.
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

// What sets one kind of guest apart from the others.
class GuestKind {
 public:
  virtual ~GuestKind() = default;

  // Whether memory that ends with this page, or a guest with this `boot`, is of this kind.
  virtual bool made(PageView last_page) const = 0;
  virtual bool runs(std::string_view boot) const = 0;

  // These three are as for a Backend.
  virtual Result<std::string> boot_for(PageView last_page, const GuestWishes& wishes) const = 0;
  virtual Status check_arrival(Hypervisor& /*host*/, const Arrival& /*guest*/) const {
    return ok();
  }
  virtual Result<std::unique_ptr<ProcessGuest>> create(Hypervisor& host,
                                                       const GuestSpec& spec) const = 0;
  // For a region that an earlier agent's `create` made.
  virtual std::unique_ptr<ProcessGuest> reopen(Hypervisor& host, GuestRegion region) const = 0;
  // The program that executes it, and any flags for that.
  virtual std::vector<std::string> command() const = 0;
  // Whatever its guests are owed every Hypervisor::kTickInterval.
  virtual void tick(Hypervisor& /*host*/) const {}
};

// The last is the default, which takes whatever the others do not.
using GuestKinds = std::vector<std::shared_ptr<const GuestKind>>;

// Makes guests of several kinds, and leaves it to a subclass to start and to watch their processes.
class ProcessBackend : public Backend {
 public:
  explicit ProcessBackend(GuestKinds kinds) : kinds_(std::move(kinds)) {}

  Result<std::string> boot_for(PageView last_page, const GuestWishes& wishes) const final;
  Status check_arrival(Hypervisor& host, const Arrival& guest) const final {
    return kind_of(guest.boot).check_arrival(host, guest);
  }
  Result<std::unique_ptr<GuestInstance>> create(Hypervisor& host, const GuestSpec& spec) final;
  Status launch(const std::shared_ptr<Vm>& vm) final;

  // Adopts a guest that an earlier agent left in this host's arena. Null if it is gone.
  std::shared_ptr<Vm> take_over(Hypervisor& host, GuestRegion region) const;
  // Call it in place of Hypervisor::guest_exited. It may release the lock.
  static void report_exit(Hypervisor& host, Vm& vm);

 protected:
  const GuestKind& kind_of(std::string_view boot) const;
  void tick_kinds(Hypervisor& host) const {
    for (const auto& kind : kinds_) kind->tick(host);
  }
  // How many guests were made since the last call. Each is about to want a process.
  int take_newcomers() { return std::exchange(newcomers_, 0); }

 private:
  // It may release the lock. A VM that has had a process before gets the same address again.
  virtual Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>& vm) = 0;

  const GuestKinds kinds_;
  int newcomers_ = 0;
};

}  // namespace caravan

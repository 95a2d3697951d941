#pragma once

// The hypervisor boundary. These interfaces are all that a migration or a command knows of a guest.
// Call them with the host's lock, and expect none of them to release it, unless they say otherwise.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "hypervisor/console.h"
#include "hypervisor/execution.h"
#include "hypervisor/frame_account.h"
#include "hypervisor/guest_disk.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/lending.h"
#include "hypervisor/metadata.h"
#include "hypervisor/output.h"

namespace caravan {

class Hypervisor;
class Vm;

// One guest, as its backend made it. Destroying this leaves its process as it is.
class GuestInstance {
 public:
  virtual ~GuestInstance() = default;

  // It starts as zeros, and must last for as long as the guest does, even if the agent is killed.
  virtual Metadata& metadata() = 0;
  virtual Provenance& provenance() = 0;  // Likewise.
  virtual Execution& execution() = 0;
  virtual GuestMemory& memory() = 0;
  // The same, followed by any GuestMemory::disk_pages.
  virtual GuestMemory& memory_and_disk() { return memory(); }
  virtual FrameAccount& frames() = 0;
  virtual Output& output() = 0;
  virtual Lending* lending() = 0;  // Null if it cannot be lent.
  virtual Console* console() { return nullptr; }
  virtual GuestDisk* disk() { return nullptr; }
  // Of a guest that is on a network by itself, and so has no use for Output::address.
  virtual std::optional<Endpoint> own_address() const { return std::nullopt; }
};

struct GuestSpec {
  std::string name;
  VmId id;
  Epoch epoch;
  uint32_t pages;
  std::string boot;
  Standing standing;                   // A guest that is kArriving starts without a lease.
  Reservation* reservation = nullptr;  // For its overhead, if that has been set aside.
  bool powered_off = false;            // It takes no memory until GuestDisk::power_on.
};

// What an operator asks of a new VM. Each kind of guest heeds a part of it, and refuses the rest.
struct GuestWishes {
  std::string workload;
  bool workload_is_default = false;
  std::string init;  // A command for its console.
  uint32_t pages = 0;
};

// A guest that another host offers.
struct Arrival {
  std::string boot;
  uint32_t pages;
  uint64_t mappings;  // At most, if it is GuestMemory::mapped_by_kernel.
};

// Makes the guests of one host.
class Backend {
 public:
  virtual ~Backend() = default;

  // The `boot` of a new VM. The last page of its template or parent says what kind of guest that
  // is.
  virtual Result<std::string> boot_for(PageView /*last_page*/, const GuestWishes& wishes) const {
    return wishes.workload;
  }
  // Fails, and says why, if this host could not run it however much room it had. It may release the
  // lock.
  virtual Status check_arrival(Hypervisor& /*host*/, const Arrival& /*guest*/) const {
    return ok();
  }
  // A paused guest with no process yet, and every page on the zero frame.
  virtual Result<std::unique_ptr<GuestInstance>> create(Hypervisor& host,
                                                        const GuestSpec& spec) = 0;
  // Gives a guest that this made a process, or another if the last has exited. From then on it
  // tells the Hypervisor when that signals, and when it has exited. It may release the lock.
  virtual Status launch(const std::shared_ptr<Vm>& vm) = 0;
};

}  // namespace caravan

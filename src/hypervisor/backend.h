#pragma once

// The hypervisor boundary. These interfaces are all that a migration or a command knows of a guest.
// Call them with the host's lock, and expect none of them to release it, unless they say otherwise.

#include <cstdint>
#include <memory>
#include <string>

#include "hypervisor/execution.h"
#include "hypervisor/frame_account.h"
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
  virtual FrameAccount& frames() = 0;
  virtual Output& output() = 0;
  virtual Lending* lending() = 0;  // Null if it cannot be lent.
};

struct GuestSpec {
  std::string name;
  VmId id;
  Epoch epoch;
  uint32_t pages;
  std::string boot;
  Standing standing;  // A guest that is kArriving starts without a lease.
};

// One kind of guest.
class Backend {
 public:
  virtual ~Backend() = default;

  // A paused guest with no process yet, and every page on the zero frame.
  virtual Result<std::unique_ptr<GuestInstance>> create(Hypervisor& host,
                                                        const GuestSpec& spec) = 0;
  // Gives a guest that this made a process, or another if the last has exited. From then on it
  // tells the Hypervisor when that signals, and when it has exited. It may release the lock.
  virtual Status launch(const std::shared_ptr<Vm>& vm) = 0;
};

}  // namespace caravan

#pragma once

#include <cstddef>

#include "base/ids.h"
#include "hypervisor/process/abi/control_block.h"

namespace caravan {

// An access that must wait for the agent.
struct Fault {
  Access access;
  PageNumber page;
};

// A guest's pages, as its workload sees them.
class Memory {
 public:
  virtual ~Memory() = default;

  // The page's bytes, or null if the access faults. They are good until the step ends, and a step
  // asks for at most one page of each kind.
  virtual const std::byte* readable(PageNumber page) = 0;
  virtual std::byte* writable(PageNumber page) = 0;

  // Must follow every write.
  virtual void mark_written(PageNumber page) = 0;
};

}  // namespace caravan

#pragma once

// What /proc says about a process, and about the machine.

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// Of all its threads, in the kernel too, but not of its children.
Result<Duration> processor_time(pid_t process);

// Its heap and stacks. Frames and page tables are shared memory, and are not part of this.
Result<uint64_t> anonymous_bytes(pid_t process);

std::vector<pid_t> children_of(pid_t parent);

// For how long, in all, this machine's processors have had work but been kept waiting by a
// hypervisor.
Result<Duration> stolen_time();

// What more could be used without swapping.
Result<uint64_t> available_memory_bytes();

}  // namespace caravan

#pragma once

// What /proc says about a process, and about the machine.

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// Of all its threads, in the kernel too, but not of its children.
Result<Duration> processor_time(pid_t process);

// The part of that which it has spent in the kernel.
Result<Duration> kernel_time(pid_t process);

// For how long each of its threads has been ready to run, and has had no processor.
std::map<pid_t, Duration> queued_times(pid_t process);

// What it has had read from disks and written to them.
uint64_t disk_bytes(pid_t process);

// Its heap and stacks. Frames and page tables are shared memory, and are not part of this.
Result<uint64_t> anonymous_bytes(pid_t process);

std::vector<pid_t> children_of(pid_t parent);

// For how long, in all, this machine's processors have had work but been kept waiting by a
// hypervisor.
Result<Duration> stolen_time();
// The same for the time in which they have had no work.
Result<Duration> idle_time();

// What more could be used without swapping.
Result<uint64_t> available_memory_bytes();

}  // namespace caravan

#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/simulated/guest/memory.h"
#include "hypervisor/simulated/guest/zipf.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "hypervisor/simulated/scenario/step_clock.h"
#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {

// The program that a guest runs, as scenarios/README.md defines it.
//
// It has no state of its own: what comes next depends on the CpuState and the memory alone, so
// either may be replaced between two calls. A call that faults has changed nothing.
//
// Every write depends on the page's old bytes and on all that the guest has read. So neither a lost
// write nor a single stale read can go unnoticed in a comparison with the guest's twin.
class Workload {
 public:
  Workload(const WorkloadSpec& spec, uint32_t pages);

  // First it overwrites its private pages, one a call.
  uint32_t pages_to_prepare(const CpuState& cpu) const;
  PageNumber page_to_prepare(const CpuState& cpu, uint32_t ahead) const;
  std::optional<Fault> prepare(CpuState& cpu, Memory& memory) const;

  // Then it reads and writes, at these times on its StepClock. Once it is idle, the next is
  // infinite and it must not be stepped.
  double last_step_time(const CpuState& cpu) const;
  double next_step_time(const CpuState& cpu) const;
  std::optional<Fault> step(CpuState& cpu, Memory& memory) const;
  // What it will do next, as far as that is due by `time` and within these limits.
  struct Outlook {
    std::vector<PageNumber> pages_written;
    uint64_t last_write = 0;  // As CpuState::steps will be after it.
  };
  Outlook look_ahead(CpuState cpu, double time, size_t most_steps, size_t most_writes) const;

 private:
  struct Target {
    std::optional<PageNumber> page;  // A guest that may neither own nor split a page writes none.
    bool splits = false;
  };

  Target next_target(const CpuState& cpu, double time) const;
  std::optional<Fault> read(CpuState& cpu, Memory& memory, double time) const;
  std::optional<Fault> write(CpuState& cpu, Memory& memory, double time) const;
  std::optional<Fault> change(const CpuState& cpu, Memory& memory, PageNumber page,
                              uint64_t bits) const;
  bool aims_at_shared_page(uint64_t write) const;
  std::optional<PageNumber> page_to_copy(const CpuState& cpu, uint64_t bits) const;
  // Where the ranks of a Zipf lie among `size` pages at `time`.
  Permutation scatter(uint32_t size, uint64_t seed, double time) const;

  WorkloadSpec spec_;
  Layout layout_;
  StepClock clock_;
  uint64_t prepare_seed_;
  uint64_t read_seed_;
  uint64_t write_seed_;
  Zipf read_ranks_;
  Zipf write_ranks_;
};

}  // namespace caravan

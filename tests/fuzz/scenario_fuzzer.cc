// The scenario parser. Whatever it accepts must be something that a guest can boot from.

#include "base/check.h"
#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "hypervisor/simulated/scenario/scenario.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace caravan;
  const Result<Scenario> scenario = parse_scenario({reinterpret_cast<const char*>(data), size},
                                                   {.scale = size % 2 == 0 ? 1 : 1.0 / 16});
  if (!scenario.ok()) {
    CHECK(scenario.status().code() == Code::kInvalidArgument);
    return 0;
  }
  for (const GuestSet& set : scenario->sets) {
    const WorkloadSpec spec = set.guest(set.count - 1);
    const std::string boot = to_boot_string(spec);
    CHECK(check_name("VM", spec.name).ok() && boot.size() <= ControlBlock::kMaxBootBytes);
    CHECK(parse_boot_string(boot).value() == spec);
    CHECK(Layout(spec, set.pages).private_pages() <= set.pages);
  }
  return 0;
}

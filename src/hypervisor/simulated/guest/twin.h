#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/status.h"
#include "hypervisor/simulated/guest/memory.h"
#include "hypervisor/simulated/guest/replay.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {

// The memory that a guest is made from. It is worked out here a second time, apart from the agent's
// code, so that a twin can catch the agent out.
struct Origin {
  static Origin generated(uint32_t pages, uint64_t seed, double zero_fraction);
  static Result<Origin> from_file(const std::string& path);

  uint32_t pages = 0;
  std::function<void(uint32_t page, MutablePageView out)> load;
};

// A guest with no agent, no page table and no clock: see replay.h.
class Twin final : private Memory {
 public:
  // Prepares guest `index` of a set of `count`, and takes `steps` steps, or all that it has.
  Twin(const WorkloadSpec& spec, Origin origin, uint64_t steps, uint32_t index = 0,
       uint32_t count = 1);

  uint32_t pages() const { return origin_.pages; }
  PageView read(PageNumber page);  // Good until the next call.
  ReplayedPage describe(PageNumber page);

 private:
  struct WrittenPage {
    std::array<std::byte, kPageBytes> bytes;
    uint64_t first_write;
  };

  const std::byte* readable(PageNumber page) override { return read(page).data(); }
  std::byte* writable(PageNumber page) override;
  void mark_written(PageNumber) override {}

  void load_original(PageNumber page, MutablePageView out) const;

  Origin origin_;
  MergedPool pool_;
  std::unordered_map<uint32_t, uint32_t> pool_frames_;  // By merged page.
  std::vector<std::unique_ptr<WrittenPage>> written_;   // By page.
  std::array<std::byte, kPageBytes> scratch_{};
  uint64_t current_step_ = 0;
};

}  // namespace caravan

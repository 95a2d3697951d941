#pragma once

// Which pages of a guest play which part. Nothing here takes memory in proportion to the guest.

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "hypervisor/simulated/scenario/permutation.h"
#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {

// Pages 0 to 15 belong to a guest's clients. The workload needs at least one more.
inline constexpr uint32_t kClientPages = 16;
inline constexpr uint32_t kMinGuestPages = kClientPages + 1;

// Every page after the client pages is either private, or shared until the workload splits it:
//
//   | private: common to the set | private: its own | shared: merged | shared: the origin's |
//
// Each part is scattered over the guest. Shares are of all its pages, as far as they fit.
class Layout {
 public:
  // `pages` is at least kMinGuestPages.
  Layout(const WorkloadSpec& spec, uint32_t pages);

  uint32_t workload_pages() const { return workload_pages_; }
  uint32_t private_pages() const { return private_pages_; }
  uint32_t shared_pages() const { return workload_pages_ - private_pages_; }
  uint32_t merged_pages() const { return merged_pages_; }
  uint32_t splittable_pages() const { return splittable_pages_; }

  PageNumber private_page(uint32_t index) const;
  PageNumber merged_page(uint32_t index) const;
  // All shared pages, merged ones too. The workload splits the first splittable_pages(), in order.
  PageNumber shared_page(uint32_t index) const;

 private:
  PageNumber page_at(uint64_t place) const;  // `place` counts from the left of the picture above.

  uint32_t workload_pages_;
  uint32_t private_pages_;
  uint32_t common_pages_;
  uint32_t merged_pages_;
  uint32_t splittable_pages_;
  Permutation set_order_;
  Permutation own_order_;
  Permutation split_order_;
};

// The anonymous frames that a set's merged pages map: CreateVmsRequest.Pool in proto/agent.proto.
struct MergedPool {
  uint32_t frames = 0;
  uint64_t seed = 0;
  bool from_origin = false;
};

// Page `pages[i]` maps frame `frames[i]` of the pool.
struct MergedPages {
  std::vector<uint32_t> pages;
  std::vector<uint32_t> frames;
};

// For a set of `count` guests of `pages` pages, of which `spec` is number `index`. Every frame but
// the last is mapped exactly 8 times in the set.
MergedPool merged_pool(const WorkloadSpec& spec, uint32_t pages, uint32_t count);
MergedPages merged_pages(const WorkloadSpec& spec, uint32_t pages, uint32_t index, uint32_t count);

}  // namespace caravan

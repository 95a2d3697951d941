#include "hypervisor/simulated/scenario/layout.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/check.h"
#include "base/random.h"

namespace caravan {
namespace {

constexpr uint64_t kPagesPerPoolFrame = 8;

uint32_t share(double fraction, uint32_t whole, uint32_t at_most) {
  return std::min(static_cast<uint32_t>(std::lround(fraction * whole)), at_most);
}

}  // namespace

Layout::Layout(const WorkloadSpec& spec, uint32_t pages)
    : workload_pages_(pages - kClientPages),
      private_pages_(share(spec.private_fraction, pages, workload_pages_)),
      common_pages_(share(spec.private_overlap, private_pages_, private_pages_)),
      merged_pages_(share(spec.merged_fraction, pages, shared_pages())),
      splittable_pages_(std::min(static_cast<uint32_t>(spec.split_limit * pages), shared_pages())),
      set_order_(workload_pages_, hash_text("common pages", spec.set_seed())),
      own_order_(workload_pages_ - common_pages_, hash_text("own pages", spec.guest_seed())),
      split_order_(shared_pages(), hash_text("splits", spec.guest_seed())) {
  CHECK(pages >= kMinGuestPages);
}

PageNumber Layout::private_page(uint32_t index) const {
  CHECK(index < private_pages_);
  return page_at(index);
}

PageNumber Layout::merged_page(uint32_t index) const {
  CHECK(index < merged_pages_);
  return page_at(private_pages_ + index);
}

PageNumber Layout::shared_page(uint32_t index) const {
  return page_at(private_pages_ + split_order_(index));
}

PageNumber Layout::page_at(uint64_t place) const {
  if (place >= common_pages_) place = common_pages_ + own_order_(place - common_pages_);
  return PageNumber{static_cast<uint32_t>(kClientPages + set_order_(place))};
}

MergedPool merged_pool(const WorkloadSpec& spec, uint32_t pages, uint32_t count) {
  const uint64_t in_set = uint64_t{count} * Layout(spec, pages).merged_pages();
  const uint64_t frames = (in_set + kPagesPerPoolFrame - 1) / kPagesPerPoolFrame;
  // A pool too large to count is one that no host has room for, and is refused as such.
  constexpr uint64_t kMostFrames = std::numeric_limits<uint32_t>::max();
  return {.frames = static_cast<uint32_t>(std::min(frames, kMostFrames)),
          .seed = hash_text("pool", spec.set_seed()),
          .from_origin = spec.file_content};
}

MergedPages merged_pages(const WorkloadSpec& spec, uint32_t pages, uint32_t index, uint32_t count) {
  const Layout layout(spec, pages);
  const uint64_t each = layout.merged_pages();
  const Permutation deal(count * each, hash_text("pool frames", spec.set_seed()));
  MergedPages merged;
  for (uint32_t i = 0; i < each; ++i) {
    merged.pages.push_back(raw(layout.merged_page(i)));
    merged.frames.push_back(static_cast<uint32_t>(deal(index * each + i) / kPagesPerPoolFrame));
  }
  return merged;
}

}  // namespace caravan

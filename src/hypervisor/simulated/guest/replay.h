#pragma once

// `caravan-guest --replay` is a guest's twin without a cluster. It runs the same workload on plain
// memory, as fast as it can, and says what the guest's memory must be after a number of steps.
//
//   caravan-guest --replay --boot TEXT --steps N ORIGIN [--index I --count C] [--image FILE]
//
// ORIGIN is the memory that the guest was made from, one of:
//   --origin FILE                                   raw pages: a template, or a clone's parent
//   --pages P --template-seed S [--zero-fraction Z] a generated template (TemplateSpec)
//
// The guest is number I of a set of C, which decides its merged pages. `--image` also writes out
// the memory, to serve as the origin of a clone; `--steps 0` is a guest that has only prepared.
// The twin holds only the pages that it writes.
//
// Standard output gets one ReplayedPage a page. This header needs nothing linked.

#include <cstdint>
#include <limits>

namespace caravan {

struct ReplayedPage {
  static constexpr uint64_t kNeverWritten = std::numeric_limits<uint64_t>::max();

  uint64_t digest = 0;  // hash_bytes() of the page. Client pages are as in the origin.
  // The step, counted from 1, that first wrote the page; 0 if preparing did.
  uint64_t first_write = kNeverWritten;

  bool operator==(const ReplayedPage&) const = default;
};

}  // namespace caravan

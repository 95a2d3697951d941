#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/ids.h"

namespace caravan {

// Takes the page faults of a first write now, so that they are not taken under the host's lock. It
// changes no byte, and so needs no lock itself.
template <typename T>
void prefault(std::span<T> items) {
  // The kernel keeps others from mapping memory for as long as one call lasts.
  constexpr uintptr_t kBytesPerCall = 1 << 20;
  const auto start = reinterpret_cast<uintptr_t>(items.data());
  const uintptr_t end = start + items.size_bytes();
  for (uintptr_t at = start - start % kPageBytes; at < end; at += kBytesPerCall) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    ::madvise(reinterpret_cast<void*>(at), std::min(kBytesPerCall, end - at), MADV_POPULATE_WRITE);
  }
}

}  // namespace caravan

#include "base/sparse_array.h"

#include <sys/mman.h>

#include <cstdlib>

namespace caravan {
namespace {

// `calloc` may clear up to 32 MiB by hand. The kernel clears a page only when it is touched.
constexpr size_t kWorthMapping = 128 << 10;

void* allocate(size_t bytes) {
  if (bytes < kWorthMapping) return std::calloc(bytes + 1, 1);
  return ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE,
                -1, 0);
}

}  // namespace

ZeroedMemory::ZeroedMemory(size_t bytes) : start_(allocate(bytes), Free{bytes}) {
  CHECK(start() != nullptr && start() != MAP_FAILED);
}

void ZeroedMemory::Free::operator()(void* start) const {
  if (bytes < kWorthMapping) return std::free(start);
  ::munmap(start, bytes);
}

}  // namespace caravan

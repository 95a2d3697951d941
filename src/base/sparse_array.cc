#include "base/sparse_array.h"

#include <sys/mman.h>

#include <cstdlib>
#include "base/insist.h"

namespace caravan {
namespace {

// `calloc` may clear up to 32 MiB by hand. The kernel clears a page only when it is touched.
constexpr size_t kWorthMapping = 128 << 10;

void* allocate(size_t bytes) {
  void* start = nullptr;
  insist("get memory", [&] {
    start = bytes < kWorthMapping ? std::calloc(bytes + 1, 1)
                                  : ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    return start != nullptr && start != MAP_FAILED;
  });
  return start;
}

}  // namespace

ZeroedMemory::ZeroedMemory(size_t bytes) : start_(allocate(bytes), Free{bytes}) {}

void ZeroedMemory::Free::operator()(void* start) const {
  if (bytes < kWorthMapping) return std::free(start);
  ::munmap(start, bytes);
}

}  // namespace caravan

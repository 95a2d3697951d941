#include "base/file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/ids.h"

namespace caravan {
namespace {

bool mapped(std::byte* page) { return ::msync(page, kPageBytes, MS_ASYNC) == 0; }

TEST(SharedFile, IsUnmappedFromTheEndInSlices) {
  SharedFile file = *SharedFile::map(*create_memory_file("sliced", 5 * kPageBytes));
  std::byte* const start = file.at(0);
  for (const size_t pages_left : {4, 2, 0}) {
    EXPECT_EQ(file.unmap_some(2 * kPageBytes), pages_left > 0);
    for (size_t page = 0; page < 5; ++page)
      EXPECT_EQ(mapped(start + page * kPageBytes), page < pages_left);
  }
  EXPECT_FALSE(file.unmap_some(2 * kPageBytes));
}

}  // namespace
}  // namespace caravan

#include "base/file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <optional>

#include "base/ids.h"

namespace caravan {
namespace {

bool mapped(std::byte* page) { return ::msync(page, kPageBytes, MS_ASYNC) == 0; }

TEST(SharedFile, IsUnmappedOnlyByItsLastOwner) {
  std::optional first(*SharedFile::map(*create_memory_file("moved", 2 * kPageBytes)));
  std::byte* const last_page = first->at(kPageBytes);
  std::optional second(std::move(*first));
  first.reset();
  EXPECT_TRUE(mapped(last_page));
  second.reset();
  EXPECT_FALSE(mapped(last_page));
}

}  // namespace
}  // namespace caravan

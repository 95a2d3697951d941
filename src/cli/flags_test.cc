#include "cli/flags.h"

#include <gmock/gmock.h>

namespace caravan {
namespace {

using testing::HasSubstr;

TEST(Values, SizesAreWholePagesAndSeedsHaveNoSign) {
  EXPECT_EQ(*parse_memory_size("8KiB"), 8192);
  EXPECT_THAT(message_of(parse_memory_size("5000").status()), HasSubstr("try 8KiB"));
  EXPECT_FALSE(parse_memory_size("0").ok());
  EXPECT_EQ(*parse_seed("18446744073709551615"), UINT64_MAX);
  EXPECT_FALSE(parse_seed("-1").ok());
  EXPECT_FALSE(parse_seed("7x").ok());
}

}  // namespace
}  // namespace caravan

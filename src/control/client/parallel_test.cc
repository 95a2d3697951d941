#include "control/client/parallel.h"

#include <gmock/gmock.h>

#include "base/threads_testing.h"

namespace caravan {
namespace {

TEST(Parallel, TheCallerDoesTheWorkIfThereAreNoThreads) {
  const Shortage shortage;
  EXPECT_THAT(map_in_parallel(std::vector{1, 2, 3}, [](int each) { return 2 * each; }),
              testing::ElementsAre(2, 4, 6));
}

}  // namespace
}  // namespace caravan

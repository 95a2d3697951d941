#include "base/threads.h"

#include <gtest/gtest.h>

#include <future>

#include "base/clock.h"
#include "base/threads_testing.h"

namespace caravan {
namespace {

TEST(Threads, WorkBehindABusySpareGetsAThreadOnceThereAreAnyAgain) {
  keep_spare_threads(1);
  const auto second = std::make_shared<std::promise<void>>();
  const std::shared_future<void> done = second->get_future();
  {
    const Shortage shortage;
    start_thread([done] { done.wait(); });
    start_thread([second] { second->set_value(); });
    EXPECT_EQ(done.wait_for(100ms), std::future_status::timeout);
  }
  EXPECT_EQ(done.wait_for(30s), std::future_status::ready);
}

}  // namespace
}  // namespace caravan

#include "base/threads.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

#include "base/clock.h"

namespace caravan {
namespace {

// While it lasts, no thread can be started, since none can have its stack.
class Shortage {
 public:
  Shortage() {
    ::pthread_getattr_default_np(&usual_);
    pthread_attr_t greedy;
    ::pthread_attr_init(&greedy);
    ::pthread_attr_setstacksize(&greedy, size_t{1} << 60);
    ::pthread_setattr_default_np(&greedy);
    ::pthread_attr_destroy(&greedy);
  }
  ~Shortage() {
    ::pthread_setattr_default_np(&usual_);
    ::pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_;
};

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

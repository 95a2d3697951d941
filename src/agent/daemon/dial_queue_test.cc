#include "agent/daemon/dial_queue.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

namespace caravan {
namespace {

TEST(DialQueue, DialsFewAtOnce) {
  DialQueue queue(1h);
  std::atomic<int> dialling = 0;
  const auto dial = [&] {
    EXPECT_LE(++dialling, DialQueue::kMostAtOnce);
    std::this_thread::sleep_for(5ms);
    --dialling;
    return ok();
  };
  std::vector<std::jthread> dials(20);
  for (std::jthread& each : dials)
    each = std::jthread([&] { EXPECT_EQ(queue.run("b", dial), ok()); });
}

// Each dial hangs until all have begun.
void dial_all_at_once(DialQueue& queue, const std::vector<std::string>& hosts) {
  std::latch begun(std::ssize(hosts));
  const auto dial = [&] {
    begun.arrive_and_wait();
    return error(Code::kDeadlineExceeded, "no answer");
  };
  std::vector<std::jthread> dials;
  dials.reserve(hosts.size());
  for (const std::string& host : hosts)
    dials.emplace_back([&] { EXPECT_TRUE(absl::IsDeadlineExceeded(queue.run(host, dial))); });
}

TEST(DialQueue, NoneWaitsLongForAHostThatIsAway) {
  DialQueue queue(10ms);
  dial_all_at_once(queue, std::vector<std::string>(10, "b"));
}

TEST(DialQueue, NorAtAllForAnotherHost) {
  DialQueue queue(1h);
  dial_all_at_once(queue, {"b", "b", "c", "c", "d"});
}

}  // namespace
}  // namespace caravan

#include "agent/host/workers.h"

#include <gtest/gtest.h>

#include <list>
#include <set>
#include <thread>

#include "agent/daemon/native/native_platform.h"
#include "base/notifier.h"

namespace caravan {
namespace {

class FourProcessors final : public Platform {
 public:
  void spawn(const char*, std::function<void()> body) override {
    const MutexLock lock(mutex_);
    threads_.emplace_back(std::move(body));
  }
  std::unique_ptr<Wakeup> make_wakeup() override { return std::make_unique<NativeWakeup>(); }
  void sleep(Duration) override {}
  unsigned processors() const override { return 4; }
  uint64_t fresh_seed() override { return 0; }
  Result<std::shared_ptr<Carrier>> dial(const Peer&, const wire::Hello&, size_t) override {
    return error(Code::kUnavailable, "there is no network");
  }

  // Waits for all that it has started to end, and says how many those were.
  size_t join() {
    const MutexLock lock(mutex_);
    return std::exchange(threads_, {}).size();
  }

 private:
  Mutex mutex_;
  std::vector<std::jthread> threads_;
};

class WorkersTest : public testing::Test {
 protected:
  FourProcessors platform;
  NativeLock lock;
  Workers workers{platform, lock};
};

TEST_F(WorkersTest, ManyJobsTakeTurnsInAFewThreadsWhichEndWithThem) {
  constexpr size_t kJobs = 100;
  std::set<size_t> served;
  std::list<Workers::Job> jobs;
  // None is done until all have had a turn.
  for (size_t i = 0; i < kJobs; ++i) {
    jobs.emplace_back(workers, [&served, i] {
      served.insert(i);
      return served.size() < kJobs;
    });
  }
  for (Workers::Job& job : jobs) job.begin();
  for (Workers::Job& job : jobs) job.end();
  EXPECT_EQ(platform.join(), 2);
  EXPECT_EQ(served.size(), kJobs);
}

TEST_F(WorkersTest, AJobThatHangsInEveryThreadDoesNotStopAnother) {
  Notifier disk;
  Notifier all_hang;
  int hanging = 0;
  Workers::Job stuck(workers, [&]() REQUIRES(host_lock) {
    ++hanging < 2 ? stuck.wake() : all_hang.close();
    lock.unlocked([&] {
      while (disk.wait(1h)) continue;
    });
    return false;
  });
  stuck.begin();
  while (all_hang.wait(1h)) continue;

  bool served = false;
  Workers::Job other(workers, [&] { return !(served = true); });
  other.begin();
  other.end();
  EXPECT_TRUE(served);
  disk.close();
  stuck.end();
  platform.join();
}

}  // namespace
}  // namespace caravan

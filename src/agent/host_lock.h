#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <thread>

#include "base/environment.h"

namespace caravan {

// The one lock over a host's frames, VMs and state machines. It is held for microseconds at a time:
// never across I/O, and long walks yield.
class HostLock final : public Environment {
 public:
  void lock() {
    ++waiting_;
    mutex_.lock();
    --waiting_;
    ++turns_;
  }
  void unlock() { mutex_.unlock(); }

  Instant now() const override { return Clock::now(); }

  void unlocked(absl::FunctionRef<void()> work) override {
    unlock();
    work();
    lock();
  }

  // A mutex is not fair: unlocking and locking again would beat any thread that has to wake first.
  void yield() override {
    if (waiting_ == 0) return;
    const uint64_t turn = turns_;
    unlocked([&] {
      while (turns_ == turn) std::this_thread::yield();
    });
  }

  // For an operator's command that has to wait for a guest. False if `limit` passed first.
  bool wait_until(absl::FunctionRef<bool()> done, Duration limit) {
    const Instant start = now();
    while (!done()) {
      if (now() - start > limit) return false;
      const Duration nap = std::clamp<Duration>((now() - start) / 8, 50us, 5ms);
      unlocked([&] { std::this_thread::sleep_for(nap); });
    }
    return true;
  }

 private:
  std::mutex mutex_;
  std::atomic<uint32_t> waiting_ = 0;
  std::atomic<uint64_t> turns_ = 0;
};

using Locked = std::lock_guard<HostLock>;

}  // namespace caravan

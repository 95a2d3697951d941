#pragma once

// What a real agent runs on.

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "agent/daemon/dial_queue.h"
#include "agent/host/platform.h"
#include "base/notifier.h"
#include "hypervisor/host_lock.h"
#include "migration/protocol/timing.h"
#include "migration/transport/tls.h"

namespace caravan {

class NativeWakeup final : public Platform::Wakeup {
 public:
  void signal() override { event_.signal(); }
  void close() override { event_.close(); }
  bool wait(Duration timeout) override { return event_.wait(timeout); }

 private:
  Notifier event_;
};

class NativeLock final : public HostLock {
 public:
  void lock() override { acquire(/*background=*/false); }
  void lock_in_background() override;
  void unlock() override;
  void on_release(Wake wake) override { wakes_.push_back(std::move(wake)); }
  Instant now() const override { return Clock::now(); }
  void unlocked(absl::FunctionRef<void()> work) override;
  void yield() override;

 private:
  void nap(Duration duration) override;

  void acquire(bool background);

  std::mutex mutex_;
  // Background threads wait their turn here, so that only one at a time competes for `mutex_`.
  std::mutex background_line_;
  Instant held_since_;  // Guarded by `mutex_`, as are the next two.
  bool held_in_background_ = false;
  std::vector<Wake> wakes_;
  std::atomic<bool> held_ = false;
  std::atomic<uint32_t> waiters_ = 0;
  std::atomic<uint32_t> urgent_waiters_ = 0;
  std::atomic<uint64_t> turns_ = 0;
};

class NativePlatform final : public Platform {
 public:
  explicit NativePlatform(TlsContext tls) : tls_(std::move(tls)) {}

  void spawn(const char* name, std::function<void()> body) override;
  std::unique_ptr<Wakeup> make_wakeup() override;
  void sleep(Duration duration) override;
  unsigned processors() const override;
  uint64_t fresh_seed() override;
  Result<std::shared_ptr<Carrier>> dial(const Peer& peer, const wire::Hello& hello,
                                        size_t bulk_streams) override;

 private:
  const TlsContext tls_;
  DialQueue dials_{kSilenceLimit};
};

}  // namespace caravan

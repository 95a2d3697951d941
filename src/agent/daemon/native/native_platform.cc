#include "agent/daemon/native/native_platform.h"

#include <thread>

#include "base/random.h"
#include "base/resources.h"
#include "base/threads.h"

#include "base/trace.h"
namespace caravan {

// The lock is held for less time than it takes to wake a thread. If waiters slept at once, each
// would hold up the next by that long, and the lock would pass only some 20,000 times a second.
void NativeLock::acquire(bool background) {
  // With few processors, spinning would only keep the holder from running.
  static const Duration kSpin = knob("SPIN", 300) * 1us;
  const auto try_lock = [&] {
    return !held_ && !(background && urgent_waiters_ > 0) && mutex_.try_lock();
  };
  if (!try_lock()) {
    ++waiters_;
    if (!background) ++urgent_waiters_;
    const Instant give_up = Clock::now() + kSpin;
    while (!try_lock()) {
      if (Clock::now() < give_up) continue;
      mutex_.lock();
      break;
    }
    if (!background) --urgent_waiters_;
    --waiters_;
    if (const Duration d = Clock::now() - give_up; d > 4ms && !background) trace_thread('w', d);
  }
  held_ = true;
  held_in_background_ = background;
  held_since_ = Clock::now();
  ++turns_;
}

void NativeLock::lock_in_background() {
  const std::lock_guard first_in_line(background_line_);
  acquire(/*background=*/true);
}

void NativeLock::unlock() {
  std::vector<Wake> wakes = std::exchange(wakes_, {});
  if (const Duration d = Clock::now() - held_since_; d > 3ms) trace_thread('h', d);
  held_ = false;
  mutex_.unlock();
  for (Wake& wake : wakes) wake();
}

void NativeLock::unlocked(absl::FunctionRef<void()> work) {
  const bool background = held_in_background_;
  unlock();
  work();
  acquire(background);  // It has waited its turn in the line once already.
}

// A mutex is not fair: unlocking and locking again would beat any thread that has to wake first.
// So it waits for one, but keeps its processor, which a busy host would not give back for long.
void NativeLock::yield() {
  constexpr Duration kFairTurn = 50us;
  constexpr Duration kTimeToWake = 200us;
  if ((waiters_ == 0 && wakes_.empty()) || Clock::now() - held_since_ < kFairTurn) return;
  const uint64_t turn = turns_;
  unlocked([&] {
    const Instant give_up = Clock::now() + kTimeToWake;
    while (waiters_ > 0 && turns_ == turn && Clock::now() < give_up) continue;
  });
}

void NativeLock::nap(Duration duration) {
  unlocked([&] { std::this_thread::sleep_for(duration); });
}

void NativePlatform::spawn(const char* name, std::function<void()> body) {
  start_thread([name, body = std::move(body)] {
    ::pthread_setname_np(::pthread_self(), name);
    body();
  });
}

std::unique_ptr<Platform::Wakeup> NativePlatform::make_wakeup() {
  return std::make_unique<NativeWakeup>();
}

void NativePlatform::sleep(Duration duration) { std::this_thread::sleep_for(duration); }

unsigned NativePlatform::processors() const { return usable_processors(); }

uint64_t NativePlatform::fresh_seed() { return caravan::fresh_seed(); }

Result<std::shared_ptr<Carrier>> NativePlatform::dial(const Peer& peer, const wire::Hello& hello,
                                                      size_t bulk_streams) {
  const auto link = std::make_shared<Link>(hello.bandwidth_bits_per_s(), hello.compress());
  RETURN_IF_ERROR(dials_.run(peer.host, [&] {
    return caravan::dial(*link, peer, hello, bulk_streams, tls_, kSilenceLimit);
  }));
  return link;
}

}  // namespace caravan

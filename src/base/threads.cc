#include "base/threads.h"

#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <system_error>
#include <thread>

#include "base/notifier.h"

namespace caravan {
namespace {

using Body = std::function<void()>;

constexpr auto kRetryInterval = 50ms;

void* run_and_free(void* body) noexcept {
  (*std::unique_ptr<Body>(static_cast<Body*>(body)))();
  return nullptr;
}

// It begins detached. glibc's pthread_detach can read the stack of a thread that has just ended and
// unmapped it (its bug 19951).
bool try_thread(Body body) {
  pthread_attr_t detached;
  ::pthread_attr_init(&detached);
  ::pthread_attr_setdetachstate(&detached, PTHREAD_CREATE_DETACHED);
  auto* const handed = new Body(std::move(body));
  pthread_t thread{};
  const bool started = ::pthread_create(&thread, &detached, run_and_free, handed) == 0;
  ::pthread_attr_destroy(&detached);
  if (!started) delete handed;
  return started;
}

class Spares {
 public:
  // Never destroyed, since its threads never end.
  static Spares& get() {
    static Spares* const spares = new Spares;
    return *spares;
  }

  void add_one() {
    if (try_thread([this] { serve(); })) any_ = true;
  }

  bool take(const Body& body) {
    if (!any_) return false;
    const MutexLock lock(mutex_);
    waiting_.push_back(body);
    changed_.notify_all();
    return true;
  }

  // Those that hold the spares may be waiting for what is queued behind them.
  [[noreturn]] void relieve() {
    ::pthread_setname_np(::pthread_self(), "relief");
    for (;; std::this_thread::sleep_for(kRetryInterval)) {
      MutexLock lock(mutex_);
      changed_.wait(lock, [&]() REQUIRES(mutex_) { return !waiting_.empty(); });
      while (!waiting_.empty() && try_thread(waiting_.front())) waiting_.pop_front();
    }
  }

 private:
  [[noreturn]] void serve() {
    while (true) {
      ::pthread_setname_np(::pthread_self(), "spare");
      next()();
    }
  }

  Body next() {
    MutexLock lock(mutex_);
    changed_.wait(lock, [&]() REQUIRES(mutex_) { return !waiting_.empty(); });
    Body body = std::move(waiting_.front());
    waiting_.pop_front();
    return body;
  }

  std::atomic<bool> any_ = false;
  Mutex mutex_;
  std::condition_variable changed_;
  std::deque<Body> waiting_ GUARDED_BY(mutex_);
};

}  // namespace

void keep_spare_threads(int count) {
  try_thread([] { Spares::get().relieve(); });
  for (int i = 0; i < count; ++i) Spares::get().add_one();
}

// Whatever `body` owns ends in the thread that ran it, and not in the caller, which may hold locks.
void start_thread(Body body) {
  const Body once = [held = std::make_shared<Body>(std::move(body))] {
    std::exchange(*held, nullptr)();
  };
  while (!try_thread(once) && !Spares::get().take(once))
    std::this_thread::sleep_for(kRetryInterval);
}

struct Task::State {
  void run_unless_begun() {
    if (begun.exchange(true)) return;
    std::exchange(body, nullptr)();
    ended.close();
  }

  Body body;
  std::atomic<bool> begun = false;
  Notifier ended;
};

Task::Task(Body body) {
  try {
    thread_ = std::thread(body);
  } catch (const std::system_error&) {
    on_spare_ = std::make_shared<State>();
    on_spare_->body = std::move(body);
    start_thread([state = on_spare_] { state->run_unless_begun(); });
  }
}

Task::~Task() {
  if (thread_.joinable()) thread_.join();
  if (!on_spare_) return;
  on_spare_->run_unless_begun();
  while (on_spare_->ended.wait(1h)) continue;
}

}  // namespace caravan

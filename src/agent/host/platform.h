#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "migration/policy/planner.h"
#include "migration/transport/carrier.h"
#include "migration/transport/greeting.h"

namespace caravan {

// Threads, sleep, chance and the network, as an agent's commands and migrations use them.
//
// The simulator runs that code as it is, on fibers and in simulated time. So it must take these
// things from here and the time from the HostLock, and hold no mutex of its own while it blocks.
class Platform {
 public:
  // A Notifier (base/notifier.h) for this platform's threads.
  class Wakeup {
   public:
    virtual ~Wakeup() = default;

    virtual void signal() = 0;
    virtual void close() = 0;
    virtual bool wait(Duration timeout) = 0;
  };

  virtual ~Platform() = default;

  // Starts a thread that nobody joins.
  virtual void spawn(const char* name, std::function<void()> body) = 0;
  virtual std::unique_ptr<Wakeup> make_wakeup() = 0;
  virtual void sleep(Duration duration) = 0;
  virtual unsigned processors() const = 0;
  virtual uint64_t fresh_seed() = 0;
  virtual policy::PlannerMaker planner_maker() const { return policy::make_wave_planner; }
  virtual Result<std::shared_ptr<Carrier>> dial(const Peer& peer, const wire::Hello& hello,
                                                size_t bulk_streams) = 0;
};

// A thread that is joined when this is destroyed.
class Thread {
 public:
  Thread(Platform& platform, const char* name, std::function<void()> body)
      : ended_(platform.make_wakeup()) {
    platform.spawn(name, [ended = ended_, body = std::move(body)] {
      body();
      ended->close();
    });
  }
  Thread(Thread&&) = default;
  ~Thread() {
    while (ended_ && ended_->wait(1h)) {
    }
  }

 private:
  std::shared_ptr<Platform::Wakeup> ended_;
};

// A call in a thread of its own, which the caller may stop waiting for. So the call must own
// whatever could end before it does.
template <typename T>
class BackgroundCall {
 public:
  BackgroundCall(Platform& platform, std::function<T()> call) : done_(platform.make_wakeup()) {
    platform.spawn("call", [done = done_, result = result_, call = std::move(call)] {
      *result = call();
      done->close();
    });
  }

  std::optional<T> result(Duration patience) const {
    if (done_->wait(std::max(patience, Duration::zero()))) return std::nullopt;
    return *result_;
  }

 private:
  std::shared_ptr<Platform::Wakeup> done_;
  std::shared_ptr<T> result_ = std::make_shared<T>();
};

}  // namespace caravan

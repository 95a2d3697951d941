#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <optional>
#include <queue>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "sim/dice.h"
#include "sim/fiber.h"

namespace caravan::sim {

// True time since the simulation began, which no host can read.
using Time = Duration;
inline constexpr Duration kForever = 24h;

struct DriftingClock {
  Instant at(Time time) const { return start + std::chrono::duration_cast<Duration>(time * rate); }

  Instant start{};
  double rate = 1;
};

// Threads that share a clock, and that freeze and die together.
struct Process {
  bool running() const { return !dead && freezes == 0; }

  DriftingClock clock;
  bool dead = false;
  int freezes = 0;  // See Scheduler::thaw.
};

// Runs simulated threads one at a time, in simulated time. Each wakes a little late, by the dice,
// and that is what varies their order. Its creator is a thread too: the others run while it waits.
class Scheduler {
  struct Task;

 public:
  // Where threads wait for something to change.
  class WaitList {
   public:
    explicit WaitList(Scheduler& scheduler) : scheduler_(scheduler) {}

    // False if `timeout` passed first, on the caller's clock.
    bool wait_until(absl::FunctionRef<bool()> done, Duration timeout = kForever);
    void wake_one();
    void wake_all();

   private:
    Scheduler& scheduler_;
    std::vector<Task*> waiting_;
  };

  explicit Scheduler(uint64_t seed) : dice_(seed) {}

  Dice& dice() { return dice_; }
  Time now() const { return now_; }
  // Of every turn that a thread has had. Two runs with the same digest were the same run.
  uint64_t digest() const { return digest_; }
  // How often a thread is held up for milliseconds, as on a busy machine.
  void set_hiccup_chance(double chance) { hiccup_chance_ = chance; }

  void spawn(Process& process, std::string_view name, std::function<void()> body);
  // A thread that belongs to no host.
  void spawn(std::function<void()> body) { spawn(outside_, "", std::move(body)); }
  // Undoes one of `process.freezes`.
  void thaw(Process& process);

  // For the thread that is running.

  const Process& process() const { return *current_->process; }
  std::string_view thread_name() const { return current_->name; }
  void sleep(Duration duration);

 private:
  struct Task {
    Process* process;
    std::string_view name;
    std::optional<Fiber> fiber;  // The creator has none.
    uint64_t turn = 0;           // The one that it waits for. Any other is void.
  };

  struct Turn {
    bool operator>(const Turn& other) const {
      return std::pair(at, number) > std::pair(other.at, other.number);
    }

    Time at;
    uint64_t number;
    Task* task;
  };

  Time deadline(Duration timeout) const;
  void schedule(Task& task, Time at);
  void suspend();

  Dice dice_;
  Time now_{};
  uint64_t digest_ = 0;
  double hiccup_chance_ = 0;

  Process outside_;
  Task creator_{&outside_};
  Task* current_ = &creator_;
  std::deque<Task> tasks_;
  std::vector<Task*> idle_;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
  std::vector<Turn> frozen_;
  uint64_t turns_given_ = 0;
};

using WaitList = Scheduler::WaitList;

}  // namespace caravan::sim

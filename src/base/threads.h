#pragma once

// Threads that can be had even at the system's limit on processes. All of it is thread-safe.
//
// Work that can get no thread of its own goes to a spare one. If all of those are busy, it waits
// until one is free or the system has threads again. So a host at its limit can start no VM, but
// can still say so, and can be drained.

#include <functional>
#include <memory>
#include <thread>

namespace caravan {

// Starts as many of them as it can. They last as long as the process.
void keep_spare_threads(int count);

// Runs `body` in a thread that nobody joins.
void start_thread(std::function<void()> body);

// The same, and waits for it to end when it is destroyed. If it has got no thread by then, it runs
// in the one that waits.
class Task {
 public:
  explicit Task(std::function<void()> body);
  Task(Task&&) = default;
  ~Task();

 private:
  struct State;

  std::thread thread_;
  std::shared_ptr<State> on_spare_;  // If it has no thread of its own.
};

}  // namespace caravan

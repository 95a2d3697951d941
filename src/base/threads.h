#pragma once

// Threads that can be had even at the system's limit on processes. All of it is thread-safe.
//
// Work that can get no thread of its own goes to a spare one. If all of those are busy, it waits
// until one is free or the system has threads again. So a host at its limit can start no VM, but
// can still say so, and can be drained.

#include <cerrno>
#include <functional>
#include <memory>
#include <system_error>
#include <thread>
#include "base/insist.h"

namespace caravan {

// Starts as many of them as it can. They last as long as the process.
void keep_spare_threads(int count);

// A thread that a program needs for as long as it or its task lasts, and so insists on. See
// base/insist.h. A server that is up uses the two below instead, which never end it.
template <typename Body>
std::jthread own_thread(const Body& body) {
  std::jthread thread;
  insist("start a thread", [&] {
    try {
      thread = std::jthread(body);
    } catch (const std::system_error& failure) {
      errno = failure.code().value();
    }
    return thread.joinable();
  });
  return thread;
}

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

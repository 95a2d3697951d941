#pragma once

#include <thread>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// Repeats a call while it gets no answer, so it must be one that may be made twice. An operator's
// question is given up after a second or two. But the benchmark's hosts, their registry and all of
// their guests share one machine, and a trial that is short of processors is slow, not wrong.
template <typename Call>
auto patiently(const Call& call, Duration patience = 30s) {
  const Instant deadline = Clock::now() + patience;
  for (;; std::this_thread::sleep_for(50ms)) {
    auto answer = call();
    if (answer.status().code() != Code::kUnavailable || Clock::now() > deadline) return answer;
  }
}

}  // namespace caravan

#include "agent/saves/crew.h"

namespace caravan {

Status Crew::repeat(const std::function<Result<bool>(Buffers&)>& step) {
  Status outcome = wanted_();
  const auto work = [&] {
    const Locked locked(host_.lock, /*background=*/true);
    std::list<Buffers> own;
    if (spare_.empty()) spare_.emplace_back();
    own.splice(own.end(), spare_, spare_.begin());
    for (Result<bool> more = true; outcome.ok() && *more; outcome.Update(wanted_())) {
      more = step(own.front());
      outcome.Update(more.status());
      stepped_at_ = host_.lock.now();
    }
    spare_.splice(spare_.begin(), own);
  };
  host_.lock.unlocked([&] {
    std::list<Thread> threads;
    while (threads.size() < threads_) threads.emplace_back(host_.platform, "save-crew", work);
  });
  return outcome;
}

Status Crew::for_each(size_t count, const std::function<Status(size_t)>& step) {
  size_t next = 0;
  return repeat([&](Buffers&) -> Result<bool> {
    if (next == count) return false;
    RETURN_IF_ERROR(step(next++));
    return true;
  });
}

Status Crew::for_each_unlocked(size_t count, const std::function<Status(size_t)>& step) {
  return for_each(count, [&](size_t i) {
    Status done;
    host_.lock.concurrently([&] { done = step(i); });
    return done;
  });
}

Duration Crew::end_phase(std::string_view name) {
  const Instant now = host_.lock.now();
  const Duration time = now - std::exchange(phase_began_, now);
  phases_ += fmt::format("{}{} {} ms", phases_.empty() ? "" : ", ", name, time / 1ms);
  return time;
}

}  // namespace caravan

#include "agent/host/crew.h"

namespace caravan {

Status Crew::repeat(const std::function<Result<bool>()>& step) {
  constexpr unsigned kMostThreads = 32;
  constexpr Duration kInterval = 100ms;
  Code code = Code::kOk;
  std::string why;
  const auto note = [&](const Status& status) {
    if (code == Code::kOk) std::tie(code, why) = std::pair(status.code(), message_of(status));
  };
  stepped_at_ = host_.lock.now();
  note(meanwhile_());
  const std::shared_ptr<Platform::Wakeup> done = host_.platform.make_wakeup();
  const unsigned threads = std::clamp(host_.platform.processors(), 4U, kMostThreads);
  unsigned working = threads;
  const auto work = [&, done, &lock = host_.lock] {
    const Locked locked(lock, /*background=*/true);
    for (Result<bool> more = true; code == Code::kOk && *more; note(more.status())) {
      more = step();
      stepped_at_ = lock.now();
    }
    if (--working == 0) done->close();
  };
  host_.lock.unlocked([&] {
    for (unsigned i = 0; i < threads; ++i) host_.platform.spawn("save-crew", work);
  });
  while (working > 0) {
    host_.lock.unlocked([&] { done->wait(kInterval); });
    note(meanwhile_());
  }
  return {code, why};
}

Status Crew::for_each(size_t count, const std::function<Status(size_t)>& step) {
  size_t next = 0;
  return repeat([&]() -> Result<bool> {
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

}  // namespace caravan

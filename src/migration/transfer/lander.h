#pragma once

#include <optional>
#include <string>
#include <utility>

#include "base/mutex.h"
#include "hypervisor/memory/huge_pages.h"
#include "migration/transfer/fetcher.h"
#include "migration/transfer/receiver.h"

namespace caravan {

// Lands frames for streams that do not take the host's lock, and keeps the news of that for the
// next thread that does. Thread-safe.
class Lander {
 public:
  struct News {
    std::vector<uint32_t> stamps;
    // Not a Status, which threads must not share.
    std::optional<std::pair<Code, std::string>> failure;
  };

  Lander(Environment& environment, Receiver& receiver, const Fetcher& fetcher,
         HugePages* huge_pages)
      : environment_(environment),
        receiver_(receiver),
        fetcher_(fetcher),
        huge_pages_(huge_pages) {}

  // Unless it is open, it leaves every message to the holder of the lock. It starts closed.
  void set_open(bool open) { open_ = open; }
  Landed land(const wire::Frames& frames, const Payload& payload);
  News take_news();

 private:
  Environment& environment_;
  Receiver& receiver_;
  const Fetcher& fetcher_;
  HugePages* const huge_pages_;
  std::atomic<bool> open_ = false;

  Mutex mutex_;  // No other lock is taken while it is held.
  News news_ GUARDED_BY(mutex_);
  bool telling_ GUARDED_BY(mutex_) = false;  // A stream waits for the lock. The others go on.
  Instant told_at_ GUARDED_BY(mutex_){};
};

}  // namespace caravan

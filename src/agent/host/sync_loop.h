#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "agent/host/host.h"
#include "registry/store/backoff.h"

namespace caravan {

// A host's heartbeat: it tells the registry how the host stands, and hands out the answer.
class SyncLoop {
 public:
  // Each is optional, and is called without the host's lock. The next sign of life waits for them.
  struct Part {
    std::function<void(calls::Sync&)> fill;
    std::function<void(const calls::Sync& sent, const calls::Synced&)> hear;
    std::function<void(const Status&)> ended;  // After every call, whether or not it failed.
  };

  explicit SyncLoop(Host& host) : SyncLoop(host, host.platform.make_wakeup()) {}
  SyncLoop(Host& host, std::unique_ptr<Platform::Wakeup> wakeup)
      : host_(host), wakeup_(std::move(wakeup)) {}

  // These four are for one thread at a time.
  void add(Part part) { parts_.push_back(std::move(part)); }
  Status sync();
  // Syncs, and says when to do so again. It fails only if the agent has been replaced or deleted.
  Result<Instant> beat();
  Status run();  // Beats until `stop`, or until that fails.

  void hasten() { wakeup_->signal(); }
  void stop() { wakeup_->close(); }

 private:
  Host& host_;
  const std::unique_ptr<Platform::Wakeup> wakeup_;
  std::vector<Part> parts_;
  uint64_t sequence_ = 0;
  // A member that is back waits RollCall::kLength for its hosts, so no pause may come near that.
  Backoff pauses_{100ms, 1s};
  calls::Notices notices_;  // The registry sends them only when they change.
};

}  // namespace caravan

#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "registry/calls/presence.h"
#include "sim/chronicle.h"
#include "sim/scheduler.h"

namespace caravan::sim {

// The members' memories of heartbeats. One member or another keeps standing still or restarting,
// and hosts wander between them. None may give up a host that has just been answered.
class Members {
 public:
  // `keep_time` brings the store's leases up to date.
  Members(Scheduler& scheduler, Chronicle& chronicle, std::shared_ptr<Store> store,
          std::function<void()> keep_time);

  Result<calls::Answer> hear(const std::string& host, const calls::Request& request,
                             const Presence::Answerer& afresh);
  void restart_all();

  bool fail = false;  // One is away now and then. A script has only the faults that it names.

 private:
  static constexpr size_t kCount = 2;

  std::shared_ptr<Presence> start();
  [[noreturn]] void run(size_t member);
  void check();

  Scheduler& scheduler_;
  Chronicle& chronicle_;
  const std::shared_ptr<Store> store_;
  const std::function<void()> keep_time_;
  uint64_t started_ = 0;
  Time restarted_at_{};
  std::array<std::shared_ptr<Presence>, kCount> members_;
  std::optional<size_t> away_;
  std::map<std::string, size_t> preferred_;
  std::map<std::string, Time> answered_;  // When the latest heartbeat that was answered came in.
};

}  // namespace caravan::sim

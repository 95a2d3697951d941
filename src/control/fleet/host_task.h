#pragma once

// The work of a roll's steps. Each blocks, and may be done again from the start.

#include <atomic>

#include "control/client/client.h"
#include "proto/fleet.pb.h"

namespace caravan {

// What the runner wants of the tasks that are under way.
enum class Directive {
  kGoOn,
  kCancel,  // Abort drains.
  kLeave,   // Return soon, and leave drains running for the next runner.
};

struct HostTask {
  Client client;
  std::string runner;
  api::RollOptions options;
  api::RollHost host;  // Cordoned.
  const std::atomic<Directive>& directive;

  // OK once the host has no VM and no copy of one, and none can arrive.
  Status empty_host() const;
  // OK once its agent answers, and its reference counts are right.
  Status await_return() const;

 private:
  Result<uint32_t> count_vms_when_quiet() const;
  Status drain() const;
  void cancel(const api::Migration& migration) const;
};

}  // namespace caravan

#pragma once

// The hooks that rolls have begun for this host. etcd can be restored to a time before one of them,
// so the host keeps its own list, in its state folder.

#include <filesystem>
#include <string>
#include <vector>

#include "agent/daemon/agent.h"
#include "base/mutex.h"
#include "proto/agent.pb.h"

namespace caravan {

// Thread-safe.
class HookClaims {
 public:
  explicit HookClaims(const AgentOptions& options);

  // Gives the claim that stands for that roll. If the disk takes no write, it lasts only as long as
  // this agent does.
  Result<api::HookClaim> claim(const api::HookClaim& wanted);

 private:
  void load() REQUIRES(mutex_);
  void save() REQUIRES(mutex_);

  const std::filesystem::path folder_;
  const std::string file_;
  Mutex mutex_;
  bool loaded_ GUARDED_BY(mutex_) = false;
  std::vector<api::HookClaim> claims_ GUARDED_BY(mutex_);  // One for each roll, the oldest first.
};

}  // namespace caravan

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

  // Reads the list, or begins one. Call it before any claim.
  void open();

  // Gives the claim that stands for that roll. One that is `running` is not kept while another
  // roll's is, and that is given. If the disk takes no write, a claim lasts only as long as this
  // agent does.
  Result<api::HookClaim> claim(const api::HookClaim& wanted);

 private:
  void load() REQUIRES(mutex_);
  std::string text() const REQUIRES(mutex_);
  void save() REQUIRES(mutex_);

  const std::filesystem::path folder_;
  const std::string file_;
  Mutex mutex_;
  int64_t kept_since_unix_ms_ GUARDED_BY(mutex_) = 0;      // 0 for a list of an earlier release.
  std::vector<api::HookClaim> claims_ GUARDED_BY(mutex_);  // One for each roll, the oldest first.
};

}  // namespace caravan

#pragma once

#include <filesystem>
#include <string>

#include "agent/daemon/agent.h"
#include "base/background_writer.h"
#include "registry/calls/host_registry.h"

namespace caravan {

// Keeps the host's memo (registry/recovery/membership.h) in its state folder, for the next agent.
// The disk may hang or be full, and then the memo lasts only as long as this one. Thread-safe.
class MemoFile {
 public:
  MemoFile(const AgentOptions& options, HostRegistry& registry);  // Before its first call.

  // Before a hook this also has the host rejoin, if it must. It says whether that is news.
  Result<bool> note_hook(const std::string& roll, bool running);

 private:
  void write();

  const std::string host_;
  const std::filesystem::path file_;
  HostRegistry& registry_;
  std::string durable_;  // What matters most of the memo, as it was last synced.
  BackgroundWriter writer_{[this] { write(); }};
};

}  // namespace caravan

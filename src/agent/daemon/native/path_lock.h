#pragma once

#include <filesystem>

#include "base/file.h"
#include "base/mutex.h"

namespace caravan {

// Keeps other agents from a file or folder, by whatever path they come. Thread-safe.
class PathLock {
 public:
  PathLock(std::filesystem::path path, int open_flags)
      : path_(std::move(path)), open_flags_(open_flags) {}

  // Locks what is at the path now, which a mount or a restore may have changed. It fails only if
  // another agent has that, since a bad disk must not keep VMs from their agent.
  Status hold();

 private:
  const std::filesystem::path path_;
  const int open_flags_;
  Mutex mutex_;
  Fd held_ GUARDED_BY(mutex_);
};

}  // namespace caravan

#pragma once

#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace caravan {

// The writable disks of a host's guests. A disk belongs to its VM and not to any copy of that, so
// nothing that becomes of a copy changes it. A guest is named by its Execution::boot, and one that
// has no disk passes all of this.
//
// It may wait for a file server, so call it without the host's lock.
class Storage {
 public:
  virtual ~Storage() = default;

  // Gives a new VM its template's disk, or else a copy of that of its `parent`, which is stopped.
  virtual Status create(std::string_view name, std::string_view boot,
                        std::optional<std::string_view> parent) const = 0;
  // Fails unless the disk is free, and as the stopped copy with this state left it.
  virtual Status check_unchanged(std::string_view boot, std::string_view state) const = 0;
  // Only for a VM that has a tombstone, or that was never made.
  virtual Status erase(VmId vm) const = 0;
};

}  // namespace caravan

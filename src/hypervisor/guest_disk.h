#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// A guest's disk, and the power switch that only a guest with a disk has a use for.
class GuestDisk {
 public:
  static constexpr uint32_t kMaxPages = 1 << 28;  // 1 TiB.

  enum class Trouble : uint32_t {
    kNone,
    kFull,    // The host has no room for a write. The guest stands still until it has.
    kFailed,  // The host could not make a write durable. The guest is given errors.
  };

  virtual ~GuestDisk() = default;

  virtual std::string base_digest() const = 0;
  // The folder that has its base and its overlay (disk/overlay.h). Its process waits for this.
  virtual Status insert(const std::filesystem::path& folder) = 0;
  virtual Trouble trouble() const = 0;
  // For one that is arriving: the guest's flushes do nothing, until the next call of `flush`.
  virtual void defer_flushes() = 0;
  // Makes all that has been written durable. It blocks, and needs no lock.
  virtual Status flush() = 0;
  // Likewise, for one that has no process: finishes what a power cut has left half done.
  virtual Status recover() = 0;

  // For a guest that was made `powered_off`, before its launch. It will boot by its firmware.
  virtual Status power_on() = 0;
  // In place of that, so that it can move. It will have a process and a state, and never execute.
  virtual void stay_off() = 0;
  virtual bool stays_off() const = 0;  // Also on a host that has been given that state.
  // Keeps asking the guest to shut down, until then. If it does, its process exits.
  virtual void press_power_button(Instant until) = 0;
};

}  // namespace caravan

#pragma once

// What a keeper asks of the shim. Each Order is one packet, and is answered with an int64_t, which
// is a negative errno if it failed.

#include <array>
#include <cstddef>
#include <cstdint>

namespace caravan::qemu {

inline constexpr const char* kAnchorThread = "caravan-anchor";  // See Anchor.

// The descriptors that QEMU starts with.
enum QemuFd : int {
  kMonitorFd = 3,
  kConsoleFd,
  kNetworkFd,
  kRamFd,  // What backs its RAM, wherever no frame does.
  kShimFd,
  kArenaFd,  // Read-only, and only until kSeal.
  kDiskFd,
  kGuestAgentFd,
};

// Where the shim puts a userfaultfd, for the keeper to take. Every other descriptor is below it.
inline constexpr int kFaultsFd = 512;

struct Order {
  enum Kind : uint32_t {
    kFindRam,    // Gives its address.
    kMap,        // With no runs, it first empties all of RAM.
    kLeaveRoot,  // For a user that no other process has.
    kSeal,       // The guest is about to run, and from then on QEMU cannot be trusted.
    kDrop,
    kAdvanceClock,  // To `clock_ns`, unless it is past that. Gives what it reads then.
    kAllowLoad,     // Before each xen-load-devices-state.
  };
  // Pages that follow each other, and for kMap the first of as many frames.
  struct Run {
    uint32_t page;
    uint32_t count;
    uint32_t frame;
  };

  Kind kind;
  uint32_t count;
  int64_t clock_ns;
  std::array<Run, 1024> runs;

  size_t bytes() const { return offsetof(Order, runs) + count * sizeof(Run); }
};

}  // namespace caravan::qemu

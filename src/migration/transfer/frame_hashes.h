#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/atomic_array.h"
#include "base/mutex.h"
#include "hypervisor/memory/frame_store.h"

namespace caravan {

// The hashes of the shared frames that an audit has come across. Handovers are numbered from 1, and
// a hash serves only those that came before it was taken: it says nothing of what the frame held at
// a later one. Thread-safe, and reading takes no lock.
class FrameHashes {
 public:
  explicit FrameHashes(const FrameStore& store)
      : store_(store), hashes_(store.capacity() + 1UL), tags_(store.capacity() + 1UL) {}

  // Empty unless the frame has been hashed in this life of it, and since that handover.
  std::optional<uint64_t> recall(FrameId frame, uint32_t handover) const {
    const uint64_t tag = tags_.load(frame);
    if (static_cast<uint32_t>(tag) < handover ||
        !store_.current({frame, static_cast<uint32_t>(tag >> 32)}))
      return std::nullopt;
    return hashes_.load(frame);
  }

  // The frames were pinned, and there had been so many `handovers`, before they were hashed.
  void remember(const Pins& frames, std::span<const uint64_t> hashes, uint32_t handovers) {
    for (size_t i = 0; i < hashes.size();) {
      Mutex& turn = turn_at(frames[i]);
      const MutexLock lock(turn);
      for (; i < hashes.size() && &turn_at(frames[i]) == &turn; ++i) {
        if (recall(frames[i], handovers)) continue;  // Another thread's is at least as fresh.
        hashes_.store(frames[i], hashes[i]);
        tags_.store(frames[i], uint64_t{store_.identity(frames[i]).generation} << 32 | handovers);
      }
    }
  }

 private:
  Mutex& turn_at(FrameId frame) { return turns_[raw(frame) / kEntriesPerHold % turns_.size()]; }

  const FrameStore& store_;
  std::array<Mutex, 256> turns_;  // For writing.
  AtomicArray<FrameId> hashes_;
  AtomicArray<FrameId> tags_;  // The frame's generation, above the count of handovers.
};

}  // namespace caravan

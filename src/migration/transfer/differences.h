#pragma once

// A checkpoint carries only the lines of its pages that have changed. The source's copy is as of
// the checkpoint before, so it has the others. A digest of the whole pages shows that it did.

#include <span>

#include "hypervisor/guest_memory.h"
#include "hypervisor/lines.h"
#include "migration/transfer/message.h"

namespace caravan {

inline std::span<const Lines> lines_of(const wire::Checkpoints::Checkpoint& checkpoint) {
  return {checkpoint.lines().data(), static_cast<size_t>(checkpoint.lines_size())};
}

// Names the lines in the checkpoint, if that makes it smaller.
void describe_lines(std::span<const Lines> lines, wire::Checkpoints::Checkpoint& checkpoint);

// Takes every checkpoint's whole pages and their hashes, and leaves in the payload what must go.
void drop_unchanged_lines(wire::Checkpoints& checkpoints, std::span<const uint64_t> hashes,
                          Payload& payload);

// The checkpoint's part of such a payload.
Result<size_t> bytes_carried(const wire::Checkpoints::Checkpoint& checkpoint);

// The whole pages again, from that part and the pages as they were.
Payload restore_lines(std::span<const Lines> lines, std::span<const std::byte> carried,
                      const PageReader& before);

}  // namespace caravan

#pragma once

// Random loss and reordering, as they would strike on a real wire.
//
// The kernel hands a device up to 64 KiB of a TCP stream as one batch, which a network card would
// cut into packets. Dropping whole batches would make loss far rarer and burstier than was asked
// for, and cutting up every batch would cost a core. So each packet's fate is drawn on its own, and
// a batch is cut only between packets whose fates differ.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

namespace caravan {

// Linux's `virtio_net_hdr`, whose own header file does not compile as C++.
struct OffloadHeader {
  static constexpr uint8_t kSinglePacket = 0;
  static constexpr uint8_t kTcpBatch = 1;

  uint8_t flags = 0;
  uint8_t kind = kSinglePacket;
  uint16_t header_bytes = 0;
  uint16_t packet_payload_bytes = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

// What a tap device reads and writes: an OffloadHeader, then an Ethernet frame.
using Batch = std::vector<std::byte>;

enum class Fate { kOnTime, kLate, kLost };

// Neighbouring packets that share a fate.
struct PacketRun {
  Fate fate;
  Batch batch;
};

// Draws the fate of each packet of `batch` in turn, and returns the runs of those that are left.
std::vector<PacketRun> surviving_runs(Batch batch, const std::function<Fate()>& draw);

}  // namespace caravan

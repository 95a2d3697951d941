#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace caravan {

// A stream of records in shared memory, with one writer and one reader at a time. Offsets count all
// the bytes that it has ever had. Guests write and read records, and agents only copy bytes.
struct Ring {
  static constexpr size_t kBytes = 256 * 1024;

  struct Record {
    uint64_t ticket;
    std::string bytes;
    uint64_t end;  // The offset behind it.
  };

  bool has_room_for(size_t record_bytes) const;
  void push(uint64_t ticket, std::string_view record);
  std::optional<Record> front() const;  // If that has come whole.

  std::string read(uint64_t offset, size_t size) const;
  void write(uint64_t offset, std::string_view part);

  std::atomic<uint64_t> written;
  std::atomic<uint64_t> consumed;
  std::array<char, kBytes> bytes;
};

// A guest's RequestQueue (hypervisor/request_queue.h). It starts as zeros. Tickets rise,
// and a reply bears its request's.
struct ClientQueue {
  // Only the agent changes it.
  enum class Mode : uint32_t {
    kHome,      // The guest empties it, and executes what its own clients had left there.
    kLent,      // The guest puts its clients' requests in, without the gate.
    kBorrowed,  // The guest executes what its agent puts in.
    kClosed,    // What is left in it is never executed.
  };

  std::atomic<Mode> mode;
  // While it is lent: what its unanswered requests and their replies come to, at most.
  std::atomic<uint32_t> waiting_bytes;
  // The guest sets it before it reads `mode`, and clears it once the reply is written.
  std::atomic<bool> executing;
  // While it is lent: since when the oldest request has waited, in it or for a place in it.
  std::atomic<Instant> waiting_since;
  // What `requests.consumed` and `replies.written` come to with the checkpoint in the RedoLog.
  uint64_t executed_by_checkpoint;
  uint64_t answered_by_checkpoint;
  Ring requests;
  Ring replies;
};

}  // namespace caravan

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

// What a request and its reply are known by. Tickets rise. One that is not described
// says nothing more: 0.2.0 gives offsets, and an Ethernet frame has 0.
struct Ticket {
  static constexpr uint64_t kLeftOut = 1;  // In a reply's: its bytes have not come.
  static constexpr uint64_t kWrites = 2;
  static constexpr uint64_t kConnection = 0xfffc;  // Several connections may have the same.
  static constexpr uint64_t kDescribed = uint64_t{1} << 63;

  static uint64_t of(uint64_t offset, uint64_t connection, bool writes) {
    return kDescribed | offset << 16 | (connection << 2 & kConnection) | (writes ? kWrites : 0);
  }
};

// After a move, a read can be sent on like any request that was not executed, unless its connection
// has gone on to write. So its reply need not cross the link ahead of those that writers wait for.
// This takes a run of records, and leaves out the bytes of such replies.
std::string leave_out_reads(std::string_view replies);
// Gives those records their sizes back. It stops once it has more than a Ring holds.
std::string fill_in_reads(std::string_view replies);

// A guest's RequestQueue (hypervisor/request_queue.h). It starts as zeros. A reply
// bears its request's Ticket.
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
  // For how long before `waiting_since` a request had waited in its pipeline. 0.2.0 leaves it 0.
  std::atomic<uint32_t> sent_earlier_ms;
  // While it is lent: since when the oldest request has waited, in it or for a place in it.
  std::atomic<Instant> waiting_since;
  // What `requests.consumed` and `replies.written` come to with the checkpoint in the RedoLog.
  uint64_t executed_by_checkpoint;
  uint64_t answered_by_checkpoint;
  Ring requests;
  Ring replies;
};

static_assert(offsetof(ClientQueue, waiting_since) == 16, "running guests keep their layout");

}  // namespace caravan

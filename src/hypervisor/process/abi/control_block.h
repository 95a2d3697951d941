#pragma once

// Everything that a guest and its agent say to each other. It is all state and no messages, so an
// agent that starts afresh can read where its predecessor left off. A Doorbell says "look again".

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <limits>

#include "base/clock.h"
#include "base/ids.h"
#include "hypervisor/digest.h"
#include "hypervisor/memory/access.h"
#include "hypervisor/process/abi/gate.h"
#include "hypervisor/process/abi/shared_endpoint.h"

namespace caravan {

// All of a guest that changes, apart from its memory. A new guest, or a clone, starts from zeros.
struct CpuState {
  uint64_t steps = 0;
  std::array<uint64_t, 7> registers{};  // Opaque to the agent.
};

// Accesses that the page table did not allow. The guest fills in `access` and `pages`, sets `count`
// and rings. The agent makes them possible, sets `count` to 0 and rings back; the guest then tries
// again, and may fault again. It leaves the line alone while `count` is not 0.
struct FaultLine {
  static constexpr uint32_t kMaxPages = 256;

  std::atomic<uint32_t> count = 0;
  Access access = Access::kRead;
  std::array<PageNumber, kMaxPages> pages{};
};

struct ControlBlock {
  static constexpr uint64_t kLayoutVersion = 0x6361'7261'7661'0005;
  static constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();
  static constexpr size_t kMaxBootBytes = 1023;

  // Fixed before the process starts.

  uint64_t layout_version = kLayoutVersion;
  uint32_t pages = 0;
  std::array<char, kMaxBootBytes + 1> boot{};  // The guest's command line, ended by a zero.

  // Belongs to the guest while it is inside the gate, and to the agent while the guest is stopped.
  // The guest reads it on every entry: a handover or a rollback may have replaced it.

  Gate gate;
  CpuState cpu;
  Digest read_digest;  // Of its ReadSet.

  // Written by the guest.

  std::atomic<bool> booted = false;    // The process is up and has accepted `boot`.
  std::atomic<bool> prepared = false;  // Its private pages are written. It rings for both.
  std::atomic<uint64_t> steps = 0;     // `cpu.steps`, for reading without the gate.
  // How many times a clean page was marked dirty. The agent adds the pages that it marks itself.
  std::atomic<uint64_t> pages_dirtied = 0;
  uint64_t padding = 0;
  // A fault of the workload does not hold up clients, nor the other way round.
  FaultLine workload_faults;
  FaultLine client_faults;

  // Written by the agent, which rings if the guest may be waiting for the change.

  // Until this is set the guest prepares, but takes no step and serves no client.
  std::atomic<bool> started = false;
  // The guest executes only before this instant. It checks for itself, before each batch of steps
  // and after reading each request, because it can outlive its agent.
  std::atomic<Instant> lease_end = kNever;
  // From this instant it serves no client, and closes every connection unless it has `moved_to`.
  std::atomic<Instant> turn_away_at = kNever;
  // The throttle: the workload waits while `pages_dirtied` has reached this, and rings when it
  // starts to. Clients are still served.
  std::atomic<uint64_t> dirty_limit = kUnlimited;
  // Whether the guest keeps a ReadSet, as it must on loan, and how it hashes pages for that.
  std::atomic<bool> tracks_reads = false;
  std::atomic<uint64_t> hash_seed = 0;
  uint64_t more_padding = 0;
  // A guest that an earlier release has borrowed holds its replies until this is kUnlimited.
  std::atomic<uint64_t> replies_released = kUnlimited;
  uint64_t further_padding = 0;
  // The agent is busy with checkpoints and will soon look for replies in the ClientQueue anyway, so
  // the guest need not ring for them. It looks once more after clearing this.
  std::atomic<bool> polled = false;
  // A packed Endpoint. While it is not 0, every request is answered -MOVED, without the gate.
  std::atomic<uint64_t> moved_to = 0;
  // The guest has gone for good. The process lets go of the arena and only redirects.
  std::atomic<bool> retired = false;
  // The process exits by itself at this instant. It is put off without a ring. The guest brings
  // it forward if it finds that its agent has died (`note_agents_death`).
  std::atomic<Instant> exit_at = kNever;

  // The regions of earlier versions have zeros here, and their guests ignore these.

  // From this instant `moved_to` counts as 0, unless the instant is zero itself.
  std::atomic<Instant> moved_until = Instant{};
  // The guest clears it whenever it runs, and rings if it was woken for that.
  enum class Query : uint8_t { kNone, kAsked, kWoken };
  std::atomic<Query> life_query = Query::kNone;

  // Limits that end by themselves, since the agent may be frozen or dead. Zero is never.

  // From this instant `dirty_limit` does not count, unless the guest runs under a lease.
  std::atomic<Instant> limit_lapses_at = Instant{};
  // At this instant the guest opens the gate itself, if that may lapse.
  std::atomic<Instant> pause_lapses_at = Instant{};

  // The guest may soon move, so until this instant it begins no reply ahead of its request's
  // execution. It sets the second before it looks at the first, and while any such reply is open.
  std::atomic<Instant> begins_no_reply_until = Instant{};
  std::atomic<uint64_t> has_begun_replies = 0;
  uint64_t later_padding = 0;

  // What `moved_to` and `may_move_to` stand for, if that is an IPv6 address.
  SharedEndpoint moved_to_ipv6;
  SharedEndpoint unused_endpoint;
  // The agent sets the first when it starts a process, and the second if the host's address has
  // changed. The guest then listens there as well, and sets the first.
  SharedEndpoint listens_at;
  SharedEndpoint shall_listen_at;

  std::array<uint64_t, 16> last_padding{};

  // The guest has leave to commit, and may move without this host's knowledge. So from the instant
  // on, the first stands in for `moved_to`, and requests that are still queued count as broken.
  std::atomic<uint64_t> may_move_to = 0;
  std::atomic<Instant> may_have_moved_at = Instant{};

  // For the guest, when the agent that started it has ended.
  void note_agents_death(Instant now) {
    // This outlasts any lease, so that clients are sent home before they find the port closed.
    constexpr Duration kOutliveAgentBy = 3s;
    Instant at = exit_at;
    // Only a migration slows a resident, and none outlives its agent.
    if (at == kNever) dirty_limit = kUnlimited;
    if (at == kNever || retired) return;
    // What the next agent has written meanwhile stands.
    exit_at.compare_exchange_strong(at, std::min(at, now + kOutliveAgentBy));
  }
};

static_assert(offsetof(ControlBlock, listens_at) == 3488, "running guests keep their layout");
static_assert(std::atomic<Instant>::is_always_lock_free);

}  // namespace caravan

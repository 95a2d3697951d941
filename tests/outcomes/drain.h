#pragma once

// Runs one drain in simulated time, and gives the figures that `caravan bench` gives for a real
// one. Agents and guests are the real code, and the oracle watches as it does any seed.
//
// Computing takes only the time that costs.h charges for pages and guests, and of TCP there are
// only its queues: no loss, no slow start, no window. So these figures judge the policy, and say
// nothing of the transport.

#include <cstdint>
#include <optional>
#include <string>

#include "base/fixed_string.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "hypervisor/simulated/scenario/scenario.h"
#include "outcomes/weather.h"
#include "proto/model.pb.h"

namespace caravan::sim {

// Each guest has one, which reads and writes in equal parts.
struct Clients {
  std::optional<Duration> think_time = 5ms;  // On average. Without it there are no clients.
  uint32_t pages = kClientPages;
};

// Other work on both hosts, which keeps their processes waiting for a processor.
struct Load {
  Duration from{};  // Since the drain began.
  Duration until{};
  double share = 0.9;  // Of the time.
  Duration longest_wait = 800ms;
};

struct Drain {
  Scenario scenario;  // The hosts, their templates and their guests. Its link is not used.
  Weather weather;
  api::MigrationOptions options;
  Clients clients;
  Load load;
  int slowness = 1;  // Of both hosts, throughout: see Prices.
  // What the source has free as the drain begins, if that is less than the scenario leaves it.
  std::optional<uint64_t> source_free_bytes;
  uint64_t seed = 1;         // For the timing of threads and clients.
  Duration warm_up = 500ms;  // Hosts learn how fast their guests split frames.
  Duration limit = 10min;    // A drain that has not ended by then is measured as it stands.
  bool trace = false;
};

struct Figures {
  bool ended = false;
  api::Migration::State state{};
  FixedString<1000> reason;

  double seconds = 0;
  double over_floor = 0;  // See Weather::floor, of the footprint at the start.
  // A guest's stall is the longest that its client waited for a reply.
  double worst_stall_ms = 0;
  double median_stall_ms = 0;
  double reported_stall_ms = 0;  // The migration's own `stall_ms.max`.
  // The longest stop, which is a client's wait up to the moment when its guest serves at home
  // again.
  double stop_ms = 0;
  double stop_with_memory_ms = 0;  // Less the time for which the host had no frame.
  // The worst stall, less the time for which the host had no frame or the guest had leave.
  double standstill_ms = 0;
  double work_kept = 0;  // Steps done over steps due, for the guest that kept least.
  double guest_seconds_on_loan = 0;
  uint64_t bytes_there = 0;
  uint64_t bytes_back = 0;

  std::string to_string() const;
};

// What its templates and guests take once nothing is shared any more.
uint64_t most_bytes(const Scenario& scenario);

// The same Drain always gives the same figures. It fails if a promise is broken, or the code
// crashes. Each call has a process of its own, since a World never gives its memory back.
Result<Figures> measure(const Drain& drain);

}  // namespace caravan::sim

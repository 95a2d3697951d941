#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "registry/records/entries.h"

namespace caravan {

// What a host's migrations in one direction add up to.
struct MigrationTotals {
  // The upper bounds of the buckets in `stalls`. 50 ms and 300 ms are the design's limits.
  static constexpr std::array kStallBoundsSeconds = {0.005, 0.01, 0.025, 0.05, 0.1, 0.3, 1.0, 5.0};

  // One that is under way counts with what it has done so far.
  void add(const api::Migration& status) {
    ++by_state[status.state()];
    if (!is_final(status)) ++running;
    vms_committed += status.committed_vms_size();
    wire_bytes += status.wire_bytes();
    reverse_wire_bytes += status.reverse_wire_bytes();
    faults += status.faults();
    fault_requests += status.fault_requests();
    shared_frames_resent += status.shared_frames_resent();
    if (!status.mismatches().empty()) ++failed_audits;

    const double stall = status.stall_ms().max() / 1e3;
    if (!is_final(status) || stall == 0) return;
    ++stalls[std::ranges::lower_bound(kStallBoundsSeconds, stall) - kStallBoundsSeconds.begin()];
    stall_seconds += stall;
  }

  std::array<uint64_t, api::Migration::State_ARRAYSIZE> by_state{};
  uint64_t running = 0;
  uint64_t vms_committed = 0;
  uint64_t wire_bytes = 0;
  uint64_t reverse_wire_bytes = 0;
  uint64_t faults = 0;
  uint64_t fault_requests = 0;
  uint64_t shared_frames_resent = 0;
  uint64_t failed_audits = 0;
  // The worst stall of each that has ended.
  std::array<uint64_t, kStallBoundsSeconds.size() + 1> stalls{};
  double stall_seconds = 0;
};

}  // namespace caravan

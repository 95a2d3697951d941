#pragma once

// The order in which VMs leave a host that has a deadline, and which of them will be in time. A
// *wave* is a leg that has the link to itself. This does no I/O. See journal/deadline-waves.md.

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "plan/drain_plan.h"

namespace caravan {

using Priorities = google::protobuf::Map<std::string, int64_t>;

// For a group that does not fit as a whole: a leg for each host that can take some of it, with the
// higher priorities served first. If the `rest_is_safe` anyway, it parts no family, and leaves each
// host room to grow.
std::vector<Leg> place_what_fits(const api::Census& group, const Priorities& priorities,
                                 const SiteView& site, bool rest_is_safe);

// The same VMs to the same hosts. A wave has VMs of one priority, and the highest go first.
std::vector<Leg> cut_into_waves(const std::vector<Leg>& legs, const api::Census& group,
                                const api::DrainOrder& order, const GrowthRates& growth);

// How long a destination takes to start each process of a wave, which it does before the first VM
// commits. That is the first sign of how short of processors the hosts are.
inline constexpr Duration kUsualBoot = 3ms;
inline constexpr Duration kSlowestBoot = 20ms;
bool has_booted(const api::Migration& wave);
Duration boot_of_a_vm(const api::Migration& wave);  // So far.

// What is left to send of a wave. Its shared frames go first, and then one VM after another.
struct WaveLoad {
  double bytes_per_s = 0;
  Duration round_trip{};
  bool started = false;
  uint64_t shared_bytes = 0;
  std::vector<std::pair<std::string, uint64_t>> vms;
  size_t moved = 0;    // Those are no longer among `vms`.
  double seconds = 0;  // Since it started.
  bool booted = false;
  std::string host;
  Duration boot_of_a_vm = kUsualBoot;
};
// Of one that has been admitted.
WaveLoad load_of(const api::Migration& wave);
// Of waves that have yet to start. They have no rate yet.
std::vector<WaveLoad> loads_of(const std::vector<Leg>& waves, const api::Census& group,
                               SiteView site);

// What a VM's disk adds to its move.
struct DiskLoad {
  uint64_t written_bytes = 0;
  std::string base;  // The digest of its template's disk, which crosses once for each host.
  uint64_t base_bytes = 0;
};
using DiskLoads = std::map<std::string, DiskLoad>;  // By VM.
// A host has a base if it has the template, or if `so_far` has moved a VM with that base there.
void add_disks(std::vector<WaveLoad>& waves, const DiskLoads& disks, const api::Census& group,
               const SiteView& site, const api::Drain& so_far);

// Those that will have committed within `time`, with some slack.
// A VM grows while it waits for its turn, by so many bytes a second.
VmNames in_time(const std::vector<WaveLoad>& waves, Duration time, const GrowthRates& growth = {});

}  // namespace caravan

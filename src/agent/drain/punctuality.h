#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "plan/waves.h"

namespace caravan {

// Which VMs of a drain will have moved by its deadline, going by the link's rate so far. It only
// looks on.
class Punctuality {
 public:
  // The first two must outlive it.
  Punctuality(const api::DrainOrder& order, const api::Census& group, SiteView site,
              Instant ordered_at)
      : order_(order),
        group_(group),
        first_site_(std::move(site)),
        deadline_(ordered_at + order.deadline_ms() * 1ms) {}

  // These waves follow those that have been admitted.
  void expect(const std::vector<Leg>& waves, const SiteView& site);
  // Notes how the VMs and their disks grow. Call it without the lock.
  void observe(Host& host);
  const GrowthRates& growth() const { return growth_bytes_per_s_; }
  void follow(const api::Migration& leg, Instant now);
  // Fills in `vms_in_time` and `vms_late`.
  void judge(const std::vector<Leg>& admitted, Instant now, bool moves_over, api::Drain& status);

 private:
  double rate_lately(const api::Migration& leg);
  std::vector<WaveLoad> loads(const std::vector<Leg>& admitted, const api::Drain& status) const;

  const api::DrainOrder& order_;
  const api::Census& group_;
  const SiteView first_site_;
  const Instant deadline_;
  std::vector<WaveLoad> expected_;
  std::map<std::string, uint64_t> first_splits_;  // By VM, like the next two.
  std::map<std::string, uint64_t> grown_bytes_;
  GrowthRates growth_bytes_per_s_;
  DiskLoads disks_;
  Instant next_look_{};
  double bytes_per_s_ = 0;
  Duration round_trip_{};
  std::map<std::string, std::deque<std::pair<double, uint64_t>>> sent_;  // By leg: seconds, bytes.
  Duration boot_of_a_vm_ = order_.options().dry_run() ? kUsualBoot : kSlowestBoot;
  std::set<std::string> booted_;  // The ids of legs.
  VmNames moved_in_time_;         // Or saved.
};

}  // namespace caravan

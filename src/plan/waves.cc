#include "plan/waves.h"

#include <algorithm>
#include <ranges>

#include "base/ids.h"
#include "plan/placement.h"

namespace caravan {
namespace {

// A wave sends all that its VMs share before any of them commits, and that is lost for those that
// are late. But the link idles between two waves. So a wave takes further VMs until it shares this
// part of the drain's bytes.
constexpr uint64_t kMostWavesOfAPriority = 16;

// Guests seldom grow by much while a neighbour is serviced, so this part of a host's cap will do.
constexpr uint64_t kMargin = 10;

// A VM that is called in time must be so.
constexpr double kUsefulShareOfLink = 0.85;
constexpr Duration kWaveOverhead = 400ms;
constexpr int kRoundTripsOfAWave = 10;
constexpr Duration kCommitTime = 300ms;
// Among small VMs the processors set the pace, and not the link. So until its wave shows better, a
// VM is taken to need this long, and more in proportion if its boot is slower than usual.
constexpr Duration kTimeOfAVm = 20ms;
constexpr int kFewestBoots = 100;  // A wave of fewer spends most of that time on its admission.
constexpr double kWeightOfThatGuess = 16;  // In VMs.

int64_t priority_of(const std::string& vm, const Priorities& priorities) {
  const auto found = priorities.find(vm);
  return found != priorities.end() ? found->second : 0;
}

// The highest first.
std::map<int64_t, VmNames, std::greater<>> by_priority(const api::Census& group,
                                                       const Priorities& priorities) {
  std::map<int64_t, VmNames, std::greater<>> levels;
  for (const auto& guest : group.guests())
    levels[priority_of(guest.name(), priorities)].insert(guest.name());
  return levels;
}

uint64_t shared_bytes(const api::Census& group, const api::Host& host = {}) {
  uint64_t pages = 0;
  for (const auto& guest : group.guests()) pages += guest.private_pages();
  return need_bytes(group, host) - pages * kPageBytes;
}

// False for VMs that name none, as stopped ones do.
bool has_templates_of(const api::Census& group, const api::Host& host) {
  auto templates = group.pools() | std::views::filter(&api::Census::Pool::is_template);
  return !templates.empty() && std::ranges::all_of(templates, [&](const api::Census::Pool& pool) {
    return std::ranges::any_of(host.templates(), [&](const api::Template& image) {
      return image.digest() == pool.digest() && image.on_disk();
    });
  });
}

// What VMs cost the link for each one that is saved. The cheapest first save the most, but a busy
// one grows while it waits. So a VM counts for more by what it would add until the deadline.
class Prices {
 public:
  Prices() = default;
  Prices(const GrowthRates& growth, Duration time) : growth_(growth), seconds_(to_seconds(time)) {}

  // The sets of VMs that share frames.
  std::vector<api::Census> cheapest_first(const api::Census& group) const {
    std::multimap<double, api::Census> by_price;
    for (const GuestNumbers& kin : kin_of(group, Kinship::kTemplate)) {
      api::Census set = part_of(group, kin);
      double growth = 0;
      for (const auto& guest : set.guests()) growth += growth_of(guest);
      const double price = of(need_bytes(set, api::Host()), growth) / set.guests_size();
      by_price.emplace(price, std::move(set));
    }
    const auto sets = by_price | std::views::values;
    return {sets.begin(), sets.end()};
  }

  void append(Leg& leg, const api::Census& set) const {
    std::multimap<double, std::string> by_price;
    for (const auto& guest : set.guests())
      by_price.emplace(of(guest.private_pages() * kPageBytes, growth_of(guest)), guest.name());
    std::ranges::copy(by_price | std::views::values, std::back_inserter(leg.vms));
  }

 private:
  static double of(uint64_t bytes, double growth) {
    const auto now = static_cast<double>(bytes);
    return now * now / (now + growth + 1);
  }

  double growth_of(const api::Census::Guest& guest) const {
    const auto rate = growth_.find(guest.name());
    const auto most = static_cast<double>((guest.pages() - guest.private_pages()) * kPageBytes);
    return rate == growth_.end() ? 0 : std::min(rate->second * seconds_, most);
  }

  GrowthRates growth_;
  double seconds_ = 0;
};

// Each VM counts for as much as the most important of its family.
Priorities by_family(const api::Census& group, const Priorities& priorities) {
  Priorities raised;
  for (const GuestNumbers& family : kin_of(group, Kinship::kFamily)) {
    int64_t highest = INT64_MIN;
    for (const int guest : family)
      highest = std::max(highest, priority_of(group.guests(guest).name(), priorities));
    for (const int guest : family) raised[group.guests(guest).name()] = highest;
  }
  return raised;
}

// VMs that go to one host or not at all.
using Lots = std::vector<VmNames>;

// The smallest first.
Lots families_of(const api::Census& group) {
  std::multimap<uint64_t, VmNames> by_size;
  for (const GuestNumbers& family : kin_of(group, Kinship::kFamily)) {
    VmNames vms;
    uint64_t pages = 0;
    for (const int guest : family) {
      vms.insert(group.guests(guest).name());
      pages += group.guests(guest).private_pages();
    }
    by_size.emplace(pages, std::move(vms));
  }
  const auto lots = by_size | std::views::values;
  return {lots.begin(), lots.end()};
}

Lots singly(const api::Census& group, const Lots& families) {
  Leg line;
  for (const VmNames& family : families) Prices().append(line, part_of(group, family));
  Lots lots;
  for (const std::string& vm : line.vms) lots.push_back({vm});
  return lots;
}

// Hands the VMs of a group out to the hosts that have room, the best host first.
class Handout {
 public:
  Handout(const api::Census& group, const SiteView& site, bool leaves_room)
      : group_(group), site_(site), leaves_room_(leaves_room) {}

  // Each host takes as many from the front as it can. Returns those that are left.
  Lots give(Lots lots) {
    for (size_t host = 0; host < hosts_.size() && !lots.empty(); ++host) {
      const auto with = [&](size_t count) {
        VmNames all = taken_[host];
        for (const VmNames& lot : lots | std::views::take(count))
          all.insert(lot.begin(), lot.end());
        return all;
      };
      const auto counts = std::views::iota(size_t{1}, lots.size() + 1);
      const auto count = std::ranges::partition_point(
                             counts, [&](size_t each) { return fits(with(each), hosts_[host]); }) -
                         counts.begin();
      taken_[host] = with(static_cast<size_t>(count));
      lots.erase(lots.begin(), lots.begin() + static_cast<ptrdiff_t>(count));
    }
    return lots;
  }

  std::vector<Leg> legs() const {
    std::vector<Leg> legs;
    for (size_t host = 0; host < hosts_.size(); ++host) {
      const VmNames& vms = taken_[host];
      if (!vms.empty()) legs.push_back({hosts_[host].name(), {vms.begin(), vms.end()}});
    }
    return legs;
  }

 private:
  bool fits(const VmNames& vms, const api::Host& host) const {
    const api::Census part = part_of(group_, vms);
    const Headroom left = headroom_with(part, host);
    const bool cramped = left.is_tight() && left.spare_bytes < host.memory_cap_bytes() / kMargin;
    return assess(part, host).fits() && !(leaves_room_ && cramped) &&
           site_.rules().why_barred(site_.bindings_of(part), host.name()).empty();
  }

  const api::Census& group_;
  const SiteView& site_;
  const bool leaves_room_;
  const std::vector<api::Host> hosts_ = site_.open_to(group_, SiteView::Refusal::kOfTheWhole);
  std::vector<VmNames> taken_{hosts_.size()};
};

}  // namespace

std::vector<Leg> place_what_fits(const api::Census& group, const Priorities& priorities,
                                 const SiteView& site, bool rest_is_safe) {
  Handout handout(group, site, rest_is_safe);
  const auto levels = by_priority(group, rest_is_safe ? by_family(group, priorities) : priorities);
  for (const VmNames& level : levels | std::views::values) {
    for (const api::Census& set : Prices().cheapest_first(part_of(group, level))) {
      if (handout.give({names_in(set)}).empty()) continue;
      const Lots left = handout.give(families_of(set));
      if (!rest_is_safe) handout.give(singly(set, left));
    }
  }
  return handout.legs();
}

std::vector<Leg> cut_into_waves(const std::vector<Leg>& legs, const api::Census& group,
                                const api::DrainOrder& order, const GrowthRates& growth) {
  const Prices prices(growth, order.deadline_ms() * 1ms);
  const uint64_t most_shared = need_bytes(group, api::Host()) / kMostWavesOfAPriority;
  std::vector<Leg> waves;
  for (const VmNames& level : by_priority(group, order.priorities()) | std::views::values) {
    for (const Leg& leg : legs) {
      VmNames vms(leg.vms.begin(), leg.vms.end());
      std::erase_if(vms, [&](const std::string& vm) { return !level.contains(vm); });
      std::optional<uint64_t> shared;  // By the wave that is being filled.
      for (const api::Census& set : prices.cheapest_first(part_of(group, vms))) {
        if (!shared || *shared + shared_bytes(set) > most_shared) {
          waves.push_back({.host = leg.host, .tight = leg.tight, .only_choice = leg.only_choice});
          shared = 0;
        }
        *shared += shared_bytes(set);
        waves.back().need_bytes += need_bytes(set, api::Host());
        prices.append(waves.back(), set);
      }
    }
  }
  return waves;
}

// Its planner makes no estimate before that.
bool has_booted(const api::Migration& wave) {
  return wave.seconds_left() > 0 || std::ranges::any_of(wave.guests(), [](const auto& guest) {
           return guest.phase() > api::Migration::Guest::COPYING;
         });
}

Duration boot_of_a_vm(const api::Migration& wave) {
  return from_seconds(wave.seconds()) / std::max(wave.vms_size(), kFewestBoots);
}

WaveLoad load_of(const api::Migration& wave) {
  WaveLoad load{.started = true,
                .shared_bytes = wave.remaining_bytes(),
                .seconds = wave.seconds(),
                .booted = has_booted(wave),
                .host = wave.destination()};
  for (int i = 0; i < std::min(wave.guests_size(), wave.vms_size()); ++i) {
    const uint64_t bytes = wave.guests(i).remaining_bytes();
    if (wave.guests(i).phase() == api::Migration::Guest::SETTLED) {
      ++load.moved;
    } else {
      load.vms.emplace_back(wave.vms(i), bytes);
    }
    load.shared_bytes -= std::min(load.shared_bytes, bytes);
  }
  return load;
}

std::vector<WaveLoad> loads_of(const std::vector<Leg>& waves, const api::Census& group,
                               SiteView site) {
  std::map<std::string, uint64_t> private_bytes;
  for (const auto& guest : group.guests())
    private_bytes[guest.name()] = guest.private_pages() * kPageBytes;
  std::vector<WaveLoad> loads;
  for (const Leg& wave : waves) {
    const api::Census part = part_of(group, VmNames(wave.vms.begin(), wave.vms.end()));
    WaveLoad& load = loads.emplace_back();
    load.host = wave.host;
    load.shared_bytes = shared_bytes(part, site.host(wave.host));
    for (const std::string& vm : wave.vms) load.vms.emplace_back(vm, private_bytes[vm]);
    site.note_arrival(wave.host, part);
  }
  return loads;
}

void add_disks(std::vector<WaveLoad>& waves, const DiskLoads& disks, const api::Census& group,
               const SiteView& site, const api::Drain& so_far) {
  std::set<std::pair<std::string, std::string>> bases;  // Each after the host that has it.
  for (const api::Migration& leg : so_far.legs()) {
    for (const std::string& vm : leg.committed_vms()) {
      if (disks.contains(vm)) bases.emplace(leg.destination(), disks.at(vm).base);
    }
  }
  for (WaveLoad& wave : waves) {
    for (auto& [vm, bytes] : wave.vms) {
      const auto disk = disks.find(vm);
      if (disk == disks.end()) continue;
      if (!wave.started) bytes += disk->second.written_bytes;  // A migration counts them itself.
      if (bases.emplace(wave.host, disk->second.base).second &&
          !has_templates_of(part_of(group, VmNames{vm}), site.host(wave.host)))
        bytes += disk->second.base_bytes;
    }
  }
}

VmNames in_time(const std::vector<WaveLoad>& waves, Duration time, const GrowthRates& growth) {
  VmNames vms;
  double left_s = to_seconds(time);
  for (const WaveLoad& wave : waves) {
    if (wave.bytes_per_s <= 0) break;
    const auto send = [&](uint64_t bytes) {
      left_s -= static_cast<double>(bytes) / (wave.bytes_per_s * kUsefulShareOfLink);
    };
    const Duration trips = kRoundTripsOfAWave * wave.round_trip;
    if (!wave.started) left_s -= to_seconds(kWaveOverhead + trips);
    const double slowness = std::max(1.0, to_seconds(wave.boot_of_a_vm) / to_seconds(kUsualBoot));
    const double pace_s = (kWeightOfThatGuess * slowness * to_seconds(kTimeOfAVm) +
                           (wave.moved > 0 ? wave.seconds : 0)) /
                          (kWeightOfThatGuess + static_cast<double>(wave.moved));
    const double unbooted = wave.booted ? 0 : static_cast<double>(wave.vms.size());
    const double once_booted_s = left_s - unbooted * to_seconds(wave.boot_of_a_vm);
    send(wave.shared_bytes);
    left_s = std::min(left_s, once_booted_s);
    for (const auto& [vm, bytes] : wave.vms) {
      const double at_most_s = left_s - pace_s;
      send(bytes);
      left_s = std::min(left_s, at_most_s);
      if (const auto rate = growth.find(vm); rate != growth.end())
        send(static_cast<uint64_t>(rate->second *
                                   std::min(to_seconds(time) - left_s, to_seconds(time))));
      if (left_s >= slowness * to_seconds(kCommitTime) + to_seconds(trips)) vms.insert(vm);
    }
  }
  return vms;
}

}  // namespace caravan

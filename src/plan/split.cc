#include "plan/split.h"

#include <algorithm>
#include <optional>
#include <span>

#include "base/ids.h"
#include "plan/layout.h"
#include "plan/placement.h"

namespace caravan {
namespace {

constexpr int kSteps = 24;
// The problem is bin packing, so a search for any division at all ends after trying a guest on a
// host so many times. That is enough to try every way for ten guests and four hosts.
constexpr int64_t kTries = 4'000'000;
// A division that has this much of the best one's room for growth is about as safe.
constexpr double kAboutAsSafe = 0.9;

// What a host is given.
struct Load {
  std::vector<bool> pools;
  uint64_t frames = 0;  // At most.
  uint64_t pages = 0;
  bool taken = false;
};

struct Division {
  std::vector<Load> loads;
  std::vector<int> host_of;  // By guest.
  double cover = 1;          // Of growth, on the host that is worst off.
  // Frames, and then hosts.
  std::pair<uint64_t, size_t> cost;
};

struct Demand {
  bool families_whole = true;
  double cover = 0;
  double margin = 0;  // The share of its cap that each host keeps free.
};

class Divider {
 public:
  Divider(const api::Census& group, const std::vector<api::Host>& hosts, const Bindings& bound,
          const RuleMap& rules)
      : group_(group) {
    std::map<std::string, Bindings> by_vm;
    for (const Binding& binding : bound) by_vm[binding.vm].push_back(binding);
    for (const api::Host& host : hosts) {
      Bin& bin = bins_.emplace_back(Bin{&host, headroom_of(host)});
      for (const auto& pool : group.pools()) bin.lacks.push_back(most_frames_lacking(pool, host));
      for (const auto& guest : group.guests()) {
        bin.barred.push_back(!rules.why_barred(by_vm[guest.name()], host.name()).empty());
      }
    }
    std::vector<GuestNumbers> guests;
    for (int guest = 0; guest < group.guests_size(); ++guest) guests.push_back({guest});
    families_ = largest_first(kin_of(group, Kinship::kFamily));
    guests_ = largest_first(guests);
    sets_ = largest_first(kin_of(group, Kinship::kTemplate));
    sets_.insert(sets_.end(), families_.begin(), families_.end());
    whole_sets_ = sets_.size();
    sets_.insert(sets_.end(), guests.begin(), guests.end());
  }

  // Each set goes whole to the first host with room, or is left to be cut along a finer line.
  std::optional<Division> divide(const Demand& demand) const {
    Division division = nothing_placed();
    for (size_t i = 0; i < (demand.families_whole ? whole_sets_ : sets_.size()); ++i) {
      for (int bin = 0; bin < std::ssize(bins_) && division.host_of[sets_[i].front()] < 0; ++bin)
        put(sets_[i], bin, demand, division);
    }
    if (std::ranges::count(division.host_of, -1) > 0) return std::nullopt;
    return appraised(std::move(division));
  }

  // Finds what `divide` misses, by going back on its choices, for so many tries.
  std::optional<Division> search(const Demand& demand, int64_t tries) const {
    Division division = nothing_placed();
    if (!complete(demand.families_whole ? families_ : guests_, demand, division, tries))
      return std::nullopt;
    return appraised(std::move(division));
  }

  Split describe(const Division& division) const {
    Split split;
    for (int i = 0; i < std::ssize(bins_); ++i) {
      if (!division.loads[i].taken) continue;
      api::Placement::Group& part = split.emplace_back();
      part.set_destination(bins_[i].host->name());
      part.set_need_bytes(division.loads[i].frames * kPageBytes);
      part.set_tight(left_on(bins_[i], division.loads[i]).is_tight());
      for (int guest = 0; guest < group_.guests_size(); ++guest) {
        if (division.host_of[guest] == i) part.add_vms(group_.guests(guest).name());
      }
    }
    return split;
  }

 private:
  struct Bin {
    const api::Host* host;
    Headroom headroom;
    std::vector<uint64_t> lacks;  // By pool.
    std::vector<bool> barred;     // By guest.
  };

  static Headroom left_on(const Bin& bin, const Load& load) {
    return bin.headroom.with(load.frames * kPageBytes, load.pages * kPageBytes);
  }

  Load no_load() const { return {std::vector<bool>(group_.pools_size())}; }

  Load with(Load load, const GuestNumbers& set, const std::vector<uint64_t>& lacks) const {
    load.taken = true;
    for (const int number : set) {
      const api::Census::Guest& guest = group_.guests(number);
      load.frames += guest.private_pages();
      load.pages += guest.pages();
      for (const auto& share : guest.shares()) {
        if (!load.pools[share.pool()]) load.frames += lacks[share.pool()];
        load.pools[share.pool()] = true;
      }
    }
    return load;
  }

  std::vector<GuestNumbers> largest_first(std::vector<GuestNumbers> sets) const {
    std::vector<uint64_t> all;
    for (const auto& pool : group_.pools()) all.push_back(pool.frames());
    std::ranges::stable_sort(sets, std::greater(), [&](const GuestNumbers& set) {
      return with(no_load(), set, all).frames;
    });
    return sets;
  }

  Division nothing_placed() const {
    return {std::vector(bins_.size(), no_load()), std::vector(group_.guests_size(), -1)};
  }

  // Whether it fits there. If not, nothing has changed.
  bool put(const GuestNumbers& set, int number, const Demand& demand, Division& division) const {
    const Bin& bin = bins_[number];
    if (std::ranges::any_of(set, [&](int guest) { return bin.barred[guest]; })) return false;
    Load load = with(division.loads[number], set, bin.lacks);
    const auto margin = static_cast<uint64_t>(demand.margin * bin.host->memory_cap_bytes());
    if (load.frames * kPageBytes + margin > bin.headroom.spare_bytes ||
        left_on(bin, load).cover() < demand.cover)
      return false;
    division.loads[number] = std::move(load);
    for (const int guest : set) division.host_of[guest] = number;
    return true;
  }

  bool complete(std::span<const GuestNumbers> sets, const Demand& demand, Division& division,
                int64_t& tries) const {
    if (sets.empty()) return true;
    for (int bin = 0; bin < std::ssize(bins_) && tries > 0; ++bin) {
      tries -= std::ssize(sets.front());
      Load before = division.loads[bin];
      if (!put(sets.front(), bin, demand, division)) continue;
      if (complete(sets.subspan(1), demand, division, tries)) return true;
      division.loads[bin] = std::move(before);
    }
    return false;
  }

  Division appraised(Division division) const {
    for (size_t i = 0; i < bins_.size(); ++i) {
      if (!division.loads[i].taken) continue;
      division.cover = std::min(division.cover, left_on(bins_[i], division.loads[i]).cover());
      division.cost.first += division.loads[i].frames;
      ++division.cost.second;
    }
    return division;
  }

  const api::Census& group_;
  std::vector<Bin> bins_;
  std::vector<GuestNumbers> sets_;  // From the coarsest to single guests.
  size_t whole_sets_ = 0;           // So many of them part no family.
  std::vector<GuestNumbers> families_;
  std::vector<GuestNumbers> guests_;
};

using Found = std::vector<std::pair<Demand, Division>>;

// One division for each step of room for growth that can be had.
Found find_divisions(const Divider& divider, bool families_whole) {
  Found found;
  for (int step = 0; step <= kSteps; ++step) {
    const Demand demand{families_whole, static_cast<double>(step) / kSteps};
    if (auto division = divider.divide(demand)) found.emplace_back(demand, *std::move(division));
  }
  if (!found.empty()) return found;
  for (int step = 0; step <= kSteps; ++step) {
    const Demand demand{families_whole, static_cast<double>(step) / kSteps};
    std::optional<Division> division = divider.search(demand, step == 0 ? kTries : kTries / kSteps);
    if (!division) break;
    found.emplace_back(demand, *std::move(division));
  }
  return found;
}

Split choose(const Divider& divider, bool families_whole) {
  Found found = find_divisions(divider, families_whole);
  if (found.empty()) return {};
  double best_cover = 0;
  for (const auto& each : found) best_cover = std::max(best_cover, each.second.cover);
  // Nothing is about as safe as a division in which no VM can ever wait.
  const double enough = best_cover == 1 ? 1 : best_cover * kAboutAsSafe;
  std::erase_if(found, [&](const auto& each) { return each.second.cover < enough; });
  auto [demand, best] = *std::ranges::min_element(
      found, {}, [](const auto& each) { return std::pair(each.second.cost, -each.second.cover); });

  // That has filled one host after another. They are evened out as far as it costs nothing.
  for (int step = kSteps - 1; step > 0; --step) {
    demand.margin = static_cast<double>(step) / kSteps;
    const std::optional<Division> even = divider.divide(demand);
    if (even && even->cost.first <= best.cost.first && even->cost.second <= best.cost.second)
      return divider.describe(*even);
  }
  return divider.describe(best);
}

}  // namespace

// Parted clones never share again, and what gives way only has to be sent again.
Split propose_split(const api::Census& group, std::vector<api::Host> hosts, const Bindings& bound,
                    const RuleMap& rules) {
  std::erase_if(hosts, std::not_fn(takes_vms));
  std::vector<std::vector<api::Host>> rooms = {hosts};
  for (api::Host& host : rooms.front()) host.clear_frames_idle();
  if (std::ranges::any_of(hosts, &api::Host::frames_idle)) rooms.push_back(std::move(hosts));
  for (auto& room : rooms) std::ranges::stable_sort(room, std::greater(), room_bytes);
  for (const bool families_whole : {true, false}) {
    for (const auto& room : rooms) {
      Split split = choose(Divider(group, room, bound, rules), families_whole);
      if (!split.empty()) return split;
    }
  }
  return {};
}

}  // namespace caravan

#include "control/fleet/split.h"

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "control/client/hosts.h"
#include "control/fleet/layout.h"
#include "control/fleet/placement.h"

namespace caravan {
namespace {

constexpr int kSteps = 24;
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
    add_sets(kin_of(group, Kinship::kTemplate));
    add_sets(kin_of(group, Kinship::kFamily));
    whole_sets_ = sets_.size();
    for (int guest = 0; guest < group.guests_size(); ++guest) sets_.push_back({guest});
  }

  // Each set goes whole to the first host with room, or is left to be cut along a finer line.
  std::optional<Division> divide(const Demand& demand) const {
    Division division{std::vector(bins_.size(), no_load()), std::vector(group_.guests_size(), -1)};
    for (size_t i = 0; i < (demand.families_whole ? whole_sets_ : sets_.size()); ++i) {
      if (division.host_of[sets_[i].front()] < 0) place(sets_[i], demand, division);
    }
    if (std::ranges::count(division.host_of, -1) > 0) return std::nullopt;
    for (size_t i = 0; i < bins_.size(); ++i) {
      if (!division.loads[i].taken) continue;
      division.cover = std::min(division.cover, left_on(bins_[i], division.loads[i]).cover());
      division.cost.first += division.loads[i].frames;
      ++division.cost.second;
    }
    return division;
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

  // The largest first.
  void add_sets(std::vector<GuestNumbers> sets) {
    std::vector<uint64_t> all;
    for (const auto& pool : group_.pools()) all.push_back(pool.frames());
    std::ranges::stable_sort(sets, std::greater(), [&](const GuestNumbers& set) {
      return with(no_load(), set, all).frames;
    });
    std::ranges::move(sets, std::back_inserter(sets_));
  }

  void place(const GuestNumbers& set, const Demand& demand, Division& division) const {
    for (int i = 0; i < std::ssize(bins_); ++i) {
      const Bin& bin = bins_[i];
      if (std::ranges::any_of(set, [&](int guest) { return bin.barred[guest]; })) continue;
      Load load = with(division.loads[i], set, bin.lacks);
      const auto margin = static_cast<uint64_t>(demand.margin * bin.host->memory_cap_bytes());
      if (load.frames * kPageBytes + margin > bin.headroom.spare_bytes ||
          left_on(bin, load).cover() < demand.cover)
        continue;
      division.loads[i] = std::move(load);
      for (const int guest : set) division.host_of[guest] = i;
      return;
    }
  }

  const api::Census& group_;
  std::vector<Bin> bins_;
  std::vector<GuestNumbers> sets_;  // From the coarsest to single guests.
  size_t whole_sets_ = 0;           // So many of them part no family.
};

}  // namespace

Split propose_split(const api::Census& group, std::vector<api::Host> hosts, const Bindings& bound,
                    const RuleMap& rules) {
  std::erase_if(hosts, std::not_fn(takes_vms));
  std::ranges::stable_sort(hosts, std::greater(), free_bytes);
  const Divider divider(group, hosts, bound, rules);

  std::vector<std::pair<Demand, Division>> found;
  double best_cover = 0;
  for (const bool families_whole : {true, false}) {
    for (int step = 0; step <= kSteps; ++step) {
      const Demand demand{families_whole, static_cast<double>(step) / kSteps};
      if (std::optional<Division> division = divider.divide(demand)) {
        best_cover = std::max(best_cover, division->cover);
        found.emplace_back(demand, *std::move(division));
      }
    }
  }
  if (found.empty()) return {};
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

}  // namespace caravan

#include "control/fleet/deadline_plan.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>

#include "control/fleet/placement.h"
#include "migration/policy/order.h"
#include "registry/registry.h"

namespace caravan {
namespace {

using Guests = std::span<const GuestIndex>;

policy::Sharing sharing_of(const DeadlineFacts& facts) {
  policy::Sharing sharing;
  for (const api::Census::Pool& pool : facts.group.pools())
    sharing.pools.push_back({pool.is_template()});
  for (const api::Census::Guest& vm : facts.group.guests()) {
    policy::Sharing::Guest& guest = sharing.guests.emplace_back();
    guest.priority = facts.priority_of(vm.name());
    guest.private_frames = vm.private_pages();
    guest.growth = vm.splits_per_s() / facts.pages_per_s;
    for (const api::Census::Share& share : vm.shares())
      guest.draws.push_back({share.pool(), share.pages()});
  }
  return sharing;
}

// A group that outgrows its host is aborted, with all of its VMs that have yet to commit. So each
// VM is given room for more than it is seen to split, and for at least this much of what it shares.
policy::Sharing with_growth(policy::Sharing sharing, const DeadlineFacts& facts, double at_least) {
  const double frames = static_cast<double>(need_bytes(facts.group, {})) / kPageBytes;
  const double seconds =
      std::clamp(facts.seconds_left, 0.0, frames / facts.pages_per_s) + policy::kHeadroomSeconds;
  for (size_t i = 0; const api::Census::Guest& vm : facts.group.guests()) {
    const auto shared = static_cast<double>(vm.pages() - std::min(vm.pages(), vm.private_pages()));
    sharing.guests.at(i++).private_frames +=
        static_cast<uint64_t>(std::clamp(vm.splits_per_s() * seconds / policy::kSureShare,
                                         at_least * shared, kExpectedGrowth * shared));
  }
  return sharing;
}

// What one host has been given.
struct Load {
  Load(const Refuge& to, const api::Census& group) : refuge(&to) {
    for (const api::Census::Pool& pool : group.pools()) {
      api::Census alone;
      *alone.add_pools() = pool;
      lacking_frames.push_back(need_bytes(alone, to.host) / kPageBytes);
    }
  }

  // No two guests are taken to have the same part of a pool, until it is all there.
  void add(const policy::Sharing::Guest& guest) {
    bytes += guest.private_frames * kPageBytes;
    for (const auto& [pool, frames] : guest.draws) {
      const uint64_t fresh = std::min(frames, lacking_frames[pool]);
      lacking_frames[pool] -= fresh;
      bytes += fresh * kPageBytes;
    }
  }
  double seconds() const {
    return refuge->bytes_per_s > 0 ? static_cast<double>(bytes - placed_bytes) / refuge->bytes_per_s
                                   : 0;
  }

  const Refuge* refuge;
  std::vector<uint64_t> lacking_frames;  // By pool.
  uint64_t bytes = 0;
  uint64_t placed_bytes = 0;  // Of those, before this plan.
};

class Packing {
 public:
  Packing(const DeadlineFacts& facts, const policy::Sharing& sharing,
          std::span<const Refuge> refuges)
      : facts_(facts),
        sharing_(sharing),
        family_(policy::families(sharing)),
        given_(refuges.size()) {
    for (const Refuge& refuge : refuges) {
      Load& load = loads_.emplace_back(refuge, facts.group);
      for (const GuestIndex guest : sharing.guests.indexes()) {
        const auto host = facts.placed.find(vm(guest).name());
        if (host == facts.placed.end() || host->second != refuge.host.name()) continue;
        load.add(sharing.guests[guest]);
        parted_.emplace(family_[guest], loads_.size() - 1);
      }
      load.placed_bytes = load.bytes;
    }
  }

  DeadlinePlan pack(Guests order) {
    while (!order.empty()) {
      const auto is_kin = [&](GuestIndex guest) {
        return family_[guest] == family_[order.front()] &&
               sharing_.guests[guest].priority == sharing_.guests[order.front()].priority;
      };
      const Guests kin = order.first(std::ranges::find_if_not(order, is_kin) - order.begin());
      order = order.subspan(kin.size());
      if (place(kin)) continue;
      for (const GuestIndex& guest : kin) {
        if (!place({&guest, 1})) plan_.left_out.push_back(vm(guest).name());
      }
    }
    for (size_t i = 0; i < loads_.size(); ++i) {
      for (size_t next = 0; next < given_[i].size(); ++next) {
        if (next % kMaxMigrating == 0)
          plan_.groups.push_back({loads_[i].refuge->host.name(), {}, loads_[i].bytes});
        plan_.groups.back().vms.push_back(given_[i][next]);
      }
    }
    return plan_;
  }

 private:
  const api::Census::Guest& vm(GuestIndex guest) const {
    return facts_.group.guests(static_cast<int>(raw(guest)));
  }

  // On the host that has them soonest, or else for the fewest frames. Forks would share nothing
  // with those of their family that an earlier migration has brought there.
  bool place(Guests guests) {
    std::optional<std::tuple<bool, double, uint64_t, size_t>> best;
    for (size_t i = 0; i < loads_.size(); ++i) {
      Load load = loads_[i];
      for (const GuestIndex guest : guests) load.add(sharing_.guests[guest]);
      const auto is_barred = [&](GuestIndex guest) {
        return !why_refused(vm(guest), load.refuge->host).empty();
      };
      if (std::ranges::any_of(guests, is_barred) || load.bytes > load.refuge->room_bytes ||
          (guests.size() > 1 && load.seconds() > std::max(0.0, facts_.seconds_left)))
        continue;
      const std::tuple rating(parted_.contains({family_[guests.front()], i}), load.seconds(),
                              load.bytes - loads_[i].bytes, i);
      best = std::min(rating, best.value_or(rating));
    }
    if (!best) return false;
    const size_t chosen = std::get<3>(*best);
    for (const GuestIndex guest : guests) {
      loads_[chosen].add(sharing_.guests[guest]);
      given_[chosen].push_back(vm(guest).name());
      plan_.sent_s[vm(guest).name()] = loads_[chosen].seconds();
    }
    return true;
  }

  const DeadlineFacts& facts_;
  const policy::Sharing& sharing_;
  const PerGuest<GuestIndex> family_;
  std::vector<Load> loads_;
  std::vector<std::vector<std::string>> given_;
  std::set<std::pair<GuestIndex, size_t>> parted_;  // A family, and a load that has some of it.
  DeadlinePlan plan_;
};

// Whether `plan` leaves out a VM that the `other` takes, for one of lower priority or for none.
bool favours_lower(const DeadlinePlan& plan, const DeadlinePlan& other,
                   const DeadlineFacts& facts) {
  const auto first = std::ranges::find_if(
      plan.left_out, [&](const std::string& vm) { return other.sent_s.contains(vm); });
  return first != plan.left_out.end() &&
         (plan.sent_s.empty() || std::ranges::any_of(plan.sent_s, [&](const auto& taken) {
            return facts.priority_of(taken.first) < facts.priority_of(*first);
          }));
}

DeadlinePlan pack_onto_few(const DeadlineFacts& facts, const policy::Sharing& sharing,
                           Guests order) {
  const DeadlinePlan onto_all = Packing(facts, sharing, facts.refuges).pack(order);
  for (const Refuge& refuge : facts.refuges) {
    if (refuge.bytes_per_s > 0) break;
    const DeadlinePlan alone = Packing(facts, sharing, {&refuge, 1}).pack(order);
    if (alone.left_out == onto_all.left_out) return alone;
  }
  return onto_all;
}

}  // namespace

std::vector<Refuge> with_own_links(std::vector<Refuge> refuges, double alone_bytes_per_s) {
  constexpr double kLeastGain = 1.3;
  const double unslowed = policy::kAboutAsFast * alone_bytes_per_s;
  const bool source_is_full = refuges.front().bytes_per_s < unslowed;
  double sum = 0;
  for (const Refuge& refuge : refuges) sum += refuge.bytes_per_s;
  std::erase_if(refuges, [](const Refuge& refuge) { return refuge.bytes_per_s == 0; });
  if (source_is_full) refuges.resize(std::min(refuges.size(), static_cast<size_t>(sum / unslowed)));
  if (refuges.size() < 2 || sum < kLeastGain * alone_bytes_per_s) refuges.clear();
  return refuges;
}

DeadlinePlan plan_for_deadline(const DeadlineFacts& facts) {
  const policy::Sharing sharing = sharing_of(facts);
  std::vector<GuestIndex> order = policy::order_of_turns(sharing);
  std::erase_if(order, [&](GuestIndex guest) {
    return facts.placed.contains(facts.group.guests(static_cast<int>(raw(guest))).name());
  });
  const DeadlinePlan roomy = pack_onto_few(facts, with_growth(sharing, facts, 0), order);
  // Hosts that are needed in any case share their slack, so that none is filled to the brim.
  for (const double share : {1.0, 0.5, 0.25, 0.125}) {
    if (roomy.groups.size() < 2 || facts.refuges.front().bytes_per_s > 0) break;
    const DeadlinePlan roomier =
        pack_onto_few(facts, with_growth(sharing, facts, share * kExpectedGrowth), order);
    if (roomier.left_out == roomy.left_out && roomier.groups.size() == roomy.groups.size())
      return roomier;
  }
  if (roomy.left_out.empty()) return roomy;
  const DeadlinePlan tight = pack_onto_few(facts, sharing, order);
  return tight.left_out.empty() || favours_lower(roomy, tight, facts) ? tight : roomy;
}

}  // namespace caravan

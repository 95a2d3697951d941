#include "control/fleet/doubling.h"

#include <ranges>

namespace caravan {
namespace {

std::map<std::string, VmNames> by_host(const Doubling::Group& group) {
  std::map<std::string, VmNames> vms;
  for (const auto& [vm, host] : group.hosts) vms[host].insert(vm);
  return vms;
}

}  // namespace

Mixes mixes_of(const Doublings& doublings) {
  Mixes mixes;
  for (const auto& [brought, found] : doublings | std::views::reverse) {
    const std::map<std::string, VmNames> others = by_host(found);
    for (const auto& [host, vms] : by_host(brought)) {
      if (others.contains(host))
        mixes.push_back({host, {brought.home, vms}, {found.home, others.at(host)}});
    }
  }
  return mixes;
}

Refill refill_of(const Doublings& doublings, const api::RollHost& host) {
  const auto part_of = [&](const Doubling::Group& group) {
    return by_host(group)[host.refill_source()];
  };
  for (const auto& [brought, found] : doublings | std::views::reverse) {
    const Doubling::Group& own = brought.home == host.refill_from() ? brought : found;
    if (own.home == host.refill_from() && !part_of(brought).empty() && !part_of(found).empty())
      return {part_of(own), &own};
  }
  return {};
}

}  // namespace caravan

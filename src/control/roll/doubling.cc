#include "control/roll/doubling.h"

#include <algorithm>
#include <ranges>

namespace caravan {
namespace {

std::map<std::string, VmNames> by_host(const Doubling::Group& group) {
  std::map<std::string, VmNames> vms;
  for (const auto& [vm, host] : group.hosts) vms[host].insert(vm);
  return vms;
}

bool overlap(const Doubling::Group& one, const Doubling::Group& other) {
  return std::ranges::any_of(one.hosts,
                             [&](const auto& vm) { return other.hosts.contains(vm.first); });
}

Mix::Part part_on(const std::string& host, const Doubling::Group& group, const Doublings& all) {
  Mix::Part part{group.home};
  for (const auto& [vm, owner] : group.hosts) {
    if (owner == host) {
      part.vms.insert(vm);
    } else {
      ++part.elsewhere[owner];
    }
  }
  const auto divides_it = [&](const Doubling& other) {
    return overlap(group, other.brought) && overlap(group, other.found);
  };
  if (!part.elsewhere.empty() && std::ranges::any_of(all, divides_it)) part.elsewhere.clear();
  return part;
}

}  // namespace

void add_doubling(Doublings& doublings, Doubling next) {
  // What is left of a group whose drain has begun stands for all of it.
  const auto complete = [&](Doubling::Group& rest, Doubling::Group& other) {
    const auto whole = std::ranges::find_if(doublings, [&](const Doubling& earlier) {
      return earlier.brought.home == rest.home &&
             std::ranges::includes(earlier.brought.hosts | std::views::keys,
                                   rest.hosts | std::views::keys);
    });
    if (whole == doublings.end() || rest.hosts.empty()) return;
    rest = whole->brought;
    std::erase_if(other.hosts, [&](const auto& vm) { return rest.hosts.contains(vm.first); });
  };
  complete(next.brought, next.found);
  complete(next.found, next.brought);
  doublings.push_back(std::move(next));
}

Mixes mixes_of(const Doublings& doublings) {
  Mixes mixes;
  for (const auto& [brought, found] : doublings | std::views::reverse) {
    const std::map<std::string, VmNames> others = by_host(found);
    for (const auto& [host, vms] : by_host(brought)) {
      if (others.contains(host))
        mixes.push_back({host, part_on(host, brought, doublings), part_on(host, found, doublings)});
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

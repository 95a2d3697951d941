#include "control/fleet/footprints.h"

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "control/client/hosts.h"
#include "control/client/parallel.h"
#include "control/fleet/placement.h"

namespace caravan {

void Footprints::survey(const Client& client, const api::Roll& roll, const Fleet& fleet) {
  std::erase_if(surveys_, [&](const auto& entry) {
    const auto host = fleet.find(entry.first);
    return host == fleet.end() || host->second.vms() != entry.second.vms;
  });
  std::multimap<std::string, const api::Host*> spares;  // By site.
  for (const auto& [name, host] : fleet) {
    if (host.vms() == 0 && host.state() != api::Host::UNREACHABLE)
      spares.emplace(site_of(host), &host);
  }
  std::vector<api::Host> doubtful;
  for (const api::RollHost& member : roll.hosts()) {
    if (member.step() != api::RollHost::PENDING || surveys_.contains(member.name())) continue;
    if (!fleet.contains(member.name())) continue;  // It has been deleted.
    const api::Host& host = fleet.at(member.name());
    if (host.vms() == 0 || std::ranges::none_of(host.templates(), &api::Template::held)) continue;
    const api::Census group = estimate_footprint(host);
    const auto [first, last] = spares.equal_range(site_of(host));
    const auto is_too_small = [&](const auto& spare) {
      const uint64_t room = free_bytes(*spare.second);
      return host.frames_used() * kPageBytes > room && need_bytes(group, *spare.second) > room;
    };
    if (std::any_of(first, last, is_too_small)) doubtful.push_back(host);
  }
  const auto groups = map_in_parallel(doubtful, [&](const api::Host& host) {
    return client.agent(host.name(), host.address()).survey({});
  });
  for (size_t i = 0; i < doubtful.size(); ++i)
    surveys_[doubtful[i].name()] = {doubtful[i].vms(), groups[i]};
}

Fleet Footprints::applied_to(Fleet fleet) const {
  for (const auto& [name, survey] : surveys_) {
    if (!survey.group.ok()) continue;
    api::Host& host = fleet.at(name);
    for (api::Template& image : *host.mutable_templates()) {
      uint64_t unmapped = std::min(image.frames(), host.frames_used());
      for (const api::Census::Pool& pool : survey.group->pools()) {
        if (pool.is_template() && pool.name() == image.name() && pool.digest() == image.digest())
          unmapped -= std::min(unmapped, pool.frames());
      }
      image.set_frames(image.frames() - unmapped);
      host.set_frames_used(host.frames_used() - unmapped);
      host.set_memory_cap_bytes(host.memory_cap_bytes() -
                                std::min(host.memory_cap_bytes(), unmapped * kPageBytes));
    }
  }
  return fleet;
}

}  // namespace caravan

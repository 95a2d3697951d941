#include "agent/drain/site.h"

#include <algorithm>

#include "base/units.h"
#include "plan/leg_ids.h"
#include "registry/records/listing.h"

namespace caravan {

Result<SiteView> view_site(Host& host, const api::DrainOrder& order) {
  std::vector<api::Host> hosts(order.site().neighbours().begin(), order.site().neighbours().end());
  if (!order.destination().empty()) {
    std::erase_if(hosts, [&](const api::Host& each) { return each.name() != order.destination(); });
    if (hosts.empty()) {  // Admission will say how much room it has.
      constexpr uint64_t kAnyCap = 4096 * kGiB;
      hosts.emplace_back().set_name(order.destination());
      hosts.back().set_memory_cap_bytes(kAnyCap);
    }
  } else if (!order.has_site() && !only_saves(order)) {
    ASSIGN_OR_RETURN(const std::vector<HostEntry> entries, host.registry.site());
    std::ranges::transform(entries, std::back_inserter(hosts), as_published);
  }
  for (const api::Host& each : hosts) RETURN_IF_ERROR(check_name("host", each.name()));
  RuleMap rules;
  for (const api::DrainOrder::Apart& each : order.apart())
    rules.add(each.host(), {{each.vm(), each.rule(), api::Rule::APART}});
  return SiteView(host.name(), hosts, std::move(rules));
}

google::protobuf::Map<std::string, std::string> provisos_for(const api::DrainOrder& order,
                                                             const std::string& source,
                                                             const Leg& leg, bool first) {
  const bool bound = leg.vms.empty() || std::ranges::any_of(order.apart(), [&](const auto& each) {
                       return std::ranges::count(leg.vms, each.vm()) > 0;
                     });
  // A host that is going down cannot wait for its operator because some label has changed.
  const bool heeds_changes = first || bound || order.deadline_ms() == 0;
  google::protobuf::Map<std::string, std::string> provisos;
  if (!first) provisos[called_off_proviso(order.id())] = "";
  for (const auto& [key, value] : order.provisos()) {
    if ((heeds_changes && !key.starts_with(turn_proviso(""))) ||
        (first && key == turn_proviso(source)) || (bound && key == turn_proviso(leg.host)))
      provisos[key] = value;
  }
  return provisos;
}

}  // namespace caravan

#include "agent/drain/shutdown.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "registry/records/entries.h"
#include "registry/records/rules.h"

namespace caravan {

void drain_before_shutdown(Host& host, Drains& drains, Duration deadline, Drain::Listener on_leg) {
  const Instant limit = host.lock.now() + deadline;
  const Result<HostRegistry::Bound> bound = host.registry.bound_vms();
  if (!bound.ok()) return spdlog::warn("no VM is moved: {}", message_of(bound.status()));
  api::DrainOrder order;
  order.set_to_disk(true);
  order.set_deadline_ms(std::max<int64_t>(1, (limit - host.lock.now()) / 1ms));
  order.set_no_cordon(true);
  // Only a command can take the turns that keep VMs apart, so all that a rule selects are saved.
  order.mutable_held()->Assign(bound->vms.begin(), bound->vms.end());
  (*order.mutable_provisos())[kEditionProviso] = bound->edition;

  // A leg may wait for the registry for ever, while a save always ends.
  const auto is_over = [&](const api::Drain& drain) {
    const auto ended = [](const api::Migration& leg) { return is_final(leg); };
    if (!std::ranges::all_of(drain.saves(), ended)) return false;
    return host.lock.now() >= limit ||
           (drain.last_leg_started() && std::ranges::all_of(drain.legs(), ended));
  };
  Result<api::Drain> drain = drains.start(order, "shutdown", std::move(on_leg));
  while (drain.ok() && !is_over(*drain)) {
    host.platform.sleep(20ms);
    drain = drains.status(drain->id());
  }
  if (!drain.ok()) return spdlog::warn("no VM is moved: {}", message_of(drain.status()));
  drains.stop_after(drain->id(), fmt::format("host {} is going down", host.name()));
}

}  // namespace caravan

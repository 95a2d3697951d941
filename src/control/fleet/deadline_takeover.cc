#include "control/fleet/deadline_takeover.h"

#include <algorithm>
#include <thread>

#include "control/client/migrations.h"
#include "control/fleet/layout.h"
#include "migration/policy/tuning.h"

namespace caravan {
namespace {

using api::Migration;

constexpr Duration kCancelPatience = 5s;

bool may_go_on(const Migration& status, const DrainOrder& order, double seconds_to_deadline) {
  if (status.state() == Migration::SUSPENDED ||
      (!order.destination.empty() && order.destination != status.destination()))
    return false;
  if (status.deadline_seconds() > 0) return true;
  const bool foreseen = status.seconds_left() > 0 || status.state() > Migration::LENT;
  return foreseen && status.seconds_left() < policy::kSureShare * seconds_to_deadline;
}

void await_no_arrivals(const AgentClient& host) {
  const Instant began = Clock::now();
  while ((host.get_host().value_or(api::Host()).vms_arriving() > 0 ||
          host.check_host().value_or(api::HostCheck()).inbound_migrations_size() > 0) &&
         Clock::now() - began < kCancelPatience)
    std::this_thread::sleep_for(20ms);
}

}  // namespace

Result<Takeover> take_over(const Client& client, const DrainOrder& order,
                           const DeadlineFacts& facts, Instant ordered_at, const Warn& warn) {
  Takeover takeover;
  if (facts.leaving.empty() && !facts.has_arrivals) return takeover;
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(order.source));
  const Duration within = order.options.deadline().within_ms() * 1ms;
  const auto deadline = [&] {
    api::Deadline now = order.options.deadline();
    now.set_spent_ms((Clock::now() - ordered_at) / 1ms);
    return now;
  };
  if (facts.has_arrivals) {
    RETURN_IF_ERROR(source.set_deadline(deadline()));       // The host turns them away.
    takeover.cancelled_any = facts.group.guests().empty();  // Its own VMs would not wait.
    if (takeover.cancelled_any) await_no_arrivals(source);
  }
  const VmNames ours = names_in(facts.group);
  for (const std::string& id : facts.leaving) {
    const Result<Migration> status = show_migration(client, id);
    if (!status.ok() || is_final(*status) || awaits_operator(*status) ||
        std::ranges::none_of(status->vms(), [&](const auto& vm) { return ours.contains(vm); }))
      continue;
    if (may_go_on(*status, order, to_seconds(ordered_at + within - Clock::now()))) {
      api::SetMigrationRequest terms;
      terms.set_id(id);
      terms.set_bandwidth_bits_per_s(order.options.bandwidth_bits_per_s());
      *terms.mutable_deadline() = deadline();
      // That fails if it has just ended.
      takeover.adopted.push_back(source.set_migration(terms).value_or(*status));
    } else if (source.cancel_migration(id).ok()) {
      warn(fmt::format("migration {} is cancelled, and its VMs go with this drain", id));
      takeover.cancelled_any = true;
      const Instant began = Clock::now();
      const auto waits = [&](const Migration&) { return Clock::now() - began < kCancelPatience; };
      watch_migration(client, *status, waits).IgnoreError();
    }
  }
  return takeover;
}

void await_release(const Client& client, const Migration& ended) {
  const Result<AgentClient> destination = client.agent(ended.destination());
  for (const Instant began = Clock::now();
       destination.ok() && Clock::now() - began < kCancelPatience;
       std::this_thread::sleep_for(20ms)) {
    const api::HostCheck host = destination->check_host().value_or(api::HostCheck());
    if (std::ranges::count(host.inbound_migrations(), ended.id()) == 0) return;
  }
}

void add_forecast(Migration& status, double seconds_to_deadline) {
  const bool in_time = status.state() == Migration::COMMITTED
                           ? seconds_to_deadline >= 0
                           : !is_final(status) && status.state() != Migration::SUSPENDED &&
                                 status.seconds_left() < policy::kSteadyShare * seconds_to_deadline;
  status.clear_vms_in_time();
  status.clear_vms_late();
  *(in_time ? status.mutable_vms_in_time() : status.mutable_vms_late()) = status.vms();
}

}  // namespace caravan

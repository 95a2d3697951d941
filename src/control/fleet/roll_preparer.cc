#include "control/fleet/roll_preparer.h"

#include "control/client/parallel.h"
#include "control/fleet/drain.h"

namespace caravan {
namespace {

constexpr Duration kInterval = 2s;
// An order that is given again changes nothing, unless its copy was refused or has ended.
constexpr Duration kOrderInterval = 5min;

}  // namespace

void RollPreparer::follow(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules) {
  if (!roll.options().prepare() || busy_ || Clock::now() < due_at_) return;
  due_at_ = Clock::now() + kInterval;
  Routes wanted;
  Routes draining;
  if (roll.state() != api::Roll::CANCELLING) {
    for (const Turn& turn : upcoming_drains(roll, fleet, rules, unix_ms()))
      wanted[turn.host] = turn.destination;
  }
  for (const api::RollHost& host : roll.hosts()) {
    if (host.step() == api::RollHost::DRAINING) draining[host.name()] = host.destination();
  }
  busy_ = true;
  worker_ = std::jthread([this, roll, wanted, draining] {
    bring_about(roll, wanted, draining);
    busy_ = false;
  });
}

void RollPreparer::finish(const api::Roll& roll) {
  worker_ = {};
  bring_about(roll, {}, {});
}

void RollPreparer::bring_about(const api::Roll& roll, const Routes& wanted,
                               const Routes& draining) {
  std::erase_if(copies_, [&](const auto& each) {
    const auto& [host, copy] = each;
    if (draining.contains(host) || (wanted.contains(host) && wanted.at(host) == copy.destination()))
      return false;
    ordered_at_.erase(host);
    const Result<AgentClient> agent = client_.agent(host);
    return !absl::IsUnavailable(agent.ok() ? agent->cancel_migration(copy.id()).status()
                                           : agent.status());
  });

  std::vector<std::string> due;
  for (const auto& [host, destination] : wanted) {
    if (ordered_at_.contains(host) && Clock::now() - ordered_at_[host] < kOrderInterval) continue;
    ordered_at_[host] = Clock::now();
    due.push_back(host);
  }
  const auto started = map_in_parallel(due, [&](const std::string& host) {
    api::StartMigrationRequest request;
    request.set_destination(wanted.at(host));
    request.set_drain(true);
    *request.mutable_options() = roll.options().migration();
    request.mutable_options()->set_prepare(true);
    const Result<api::Migration> copy =
        start_migration(client_, host, request, /*ignore_rules=*/true);
    log_.say(roll.id(),
             copy.ok() ? fmt::format("{} is being prepared on {}", host, wanted.at(host))
                       : fmt::format("{} is not prepared: {}", host, message_of(copy.status())));
    return copy.value_or(api::Migration());
  });
  for (const api::Migration& copy : started) {
    // One that is older than the roll is an operator's own.
    if (copy.started_unix_ms() >= roll.started_unix_ms()) copies_[copy.source()] = copy;
  }
}

}  // namespace caravan

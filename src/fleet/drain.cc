#include "fleet/drain.h"

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "client/hosts.h"
#include "client/migrations.h"
#include "client/parallel.h"
#include "fleet/placement.h"

namespace caravan {
namespace {

using api::Migration;

// Published figures may be a few seconds old, so the best few neighbours are asked for theirs.
constexpr size_t kShortList = 8;

// The source's neighbours, the best first.
Result<std::vector<api::Host>> neighbours_for(const Client& client, const std::string& source,
                                              const api::Census& group,
                                              const std::set<std::string>& refusers) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client));
  const auto self = std::ranges::find(hosts, source, &api::Host::name);
  const std::string site = self != hosts.end() ? site_of(*self) : "";
  std::erase_if(hosts, [&](const api::Host& host) {
    return host.name() == source || site_of(host) != site || refusers.contains(host.name());
  });
  rank(hosts, group, source);

  std::vector<api::Host> best(hosts.begin(), hosts.begin() + std::min(hosts.size(), kShortList));
  best = map_in_parallel(best, [&](const api::Host& host) {
    return host.state() == api::Host::READY ? ask_agent(client, host) : host;
  });
  std::ranges::move(best, hosts.begin());
  rank(hosts, group, source);
  return hosts;
}

std::string why_none_fits(const std::string& source, const api::Placement& placement) {
  const auto& candidates = placement.candidates();
  if (candidates.empty()) {
    return fmt::format("no other host has the site of {}; name a destination with --to", source);
  }
  const api::Placement::Candidate& nearest = candidates[0];
  return fmt::format(
      "no single neighbour of {} can take the group: on the nearest, {}, it needs {} ({} bytes), "
      "{} ({} bytes) are free, and {}; {}",
      source, nearest.host(), format_bytes(nearest.need_bytes()), nearest.need_bytes(),
      format_bytes(nearest.free_bytes()), nearest.free_bytes(), nearest.reason(),
      placement.split().empty()
          ? "make room, uncordon a neighbour, or name a destination with --to"
          : fmt::format("--split would move it as {} groups", placement.split_size()));
}

// A refusal that no destination had to give. It is recorded like any other.
Result<Migration> refuse(const Client& client, const DrainOrder& order, const api::Census& group,
                         const api::Placement& placement) {
  Migration status;
  status.set_id(migration_id(fresh_seed()));
  status.set_state(Migration::REFUSED);
  status.set_reason(why_none_fits(order.source, placement));
  status.set_source(order.source);
  status.set_mode(order.options.mode());
  status.set_started_by(client.operator_name());
  status.set_started_unix_ms(unix_ms());
  status.set_footprint_bytes(need_bytes(group, api::Host()));
  for (const api::Census::Guest& guest : group.guests()) {
    status.add_vms(guest.name());
    status.set_unshared_bytes(status.unshared_bytes() + guest.pages() * kPageBytes);
  }
  if (order.options.dry_run()) return status;
  RETURN_IF_ERROR(client.registry().close_migration(status, /*overwrite=*/true));
  return status;
}

// All groups start before any is followed, so that none depends on the caller staying.
Result<std::vector<Migration>> start_split(const Client& client, const DrainOrder& whole,
                                           const api::Placement& placement) {
  std::vector<Migration> migrations;
  for (const api::Placement::Group& group : placement.split()) {
    ASSIGN_OR_RETURN(const AgentClient source, client.agent(whole.source));
    api::StartMigrationRequest request;
    request.set_destination(group.destination());
    *request.mutable_vms() = group.vms();
    *request.mutable_options() = whole.options;
    ASSIGN_OR_RETURN(migrations.emplace_back(), source.start_migration(request));
  }
  bool admitted = false;
  for (Migration& status : migrations) {
    ASSIGN_OR_RETURN(status, await_admission(client, status));
    admitted |= status.state() != Migration::REFUSED && !whole.options.dry_run();
  }
  if (admitted) RETURN_IF_ERROR(client.registry().cordon(whole.source, client.operator_name()));
  return migrations;
}

}  // namespace

Result<Migration> offer_drain(const Client& client, const DrainOrder& order,
                              const std::string& destination) {
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(order.source));
  api::StartMigrationRequest request;
  request.set_destination(destination);
  request.set_drain(true);
  request.mutable_vms()->Assign(order.staying.begin(), order.staying.end());
  *request.mutable_options() = order.options;
  ASSIGN_OR_RETURN(const Migration started, source.start_migration(request));
  return await_admission(client, started);
}

Result<PlacedDrain> place_drain(const Client& client, const DrainOrder& order) {
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(order.source));
  ASSIGN_OR_RETURN(const api::Census group, source.survey(order.staying));
  PlacedDrain drain;
  if (group.guests().empty()) {
    ASSIGN_OR_RETURN(drain.migrations.emplace_back(), offer_drain(client, order, ""));
    return drain;
  }

  // Admission is atomic, so of two drains that race for a host's room, one is refused and goes on.
  std::set<std::string> refusers;
  std::vector<api::Placement::Candidate> refusals;
  std::vector<api::Host> hosts;
  while (drain.migrations.empty()) {
    ASSIGN_OR_RETURN(hosts, neighbours_for(client, order.source, group, refusers));
    if (hosts.empty() || !assess(group, hosts.front()).fits()) break;
    ASSIGN_OR_RETURN(const Migration answer, offer_drain(client, order, hosts.front().name()));
    if (answer.state() != Migration::REFUSED) {
      drain.migrations.push_back(answer);
    } else {
      refusers.insert(answer.destination());
      refusals.push_back(assess(group, hosts.front()));
      refusals.back().set_fits(false);
      refusals.back().set_reason("it refused: " + answer.reason());
    }
  }

  auto& candidates = *drain.placement.mutable_candidates();
  if (drain.migrations.empty()) candidates.Add(refusals.begin(), refusals.end());
  for (const api::Host& host : hosts) candidates.Add(assess(group, host));
  if (!drain.migrations.empty()) {
    candidates.Add(refusals.begin(), refusals.end());
    return drain;
  }

  ASSIGN_OR_RETURN(hosts, neighbours_for(client, order.source, group, {}));
  const std::vector<api::Placement::Group> split = propose_split(group, std::move(hosts));
  if (split.size() > 1) drain.placement.mutable_split()->Add(split.begin(), split.end());
  if (order.split && !drain.placement.split().empty()) {
    ASSIGN_OR_RETURN(drain.migrations, start_split(client, order, drain.placement));
  } else {
    ASSIGN_OR_RETURN(drain.migrations.emplace_back(),
                     refuse(client, order, group, drain.placement));
  }
  return drain;
}

}  // namespace caravan

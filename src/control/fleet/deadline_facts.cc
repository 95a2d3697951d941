#include "control/fleet/deadline_facts.h"

#include <algorithm>

#include "control/client/hosts.h"
#include "control/client/labels.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/release.h"
#include "control/fleet/layout.h"
#include "control/fleet/placement.h"
#include "migration/policy/tuning.h"

namespace caravan {
namespace {

constexpr size_t kMostLinks = 4;

Result<std::map<std::string, int64_t>> read_priorities(const Client& client,
                                                       const std::vector<records::Vm>& vms,
                                                       const Warn& warn) {
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), vms));
  std::map<std::string, int64_t> priorities;
  for (const auto& [vm, own] : labels) {
    const Result<int64_t> priority = priority_of(own);
    if (!priority.ok())
      warn(fmt::format("{} goes with priority 0: {}", vm, message_of(priority.status())));
    if (priority.value_or(0) != 0) priorities[vm] = *priority;
  }
  return priorities;
}

Result<std::vector<api::Host>> read_hosts(const Client& client, const DrainOrder& order) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, neighbours_for(client, order, {}));
  if (order.destination.empty()) std::erase_if(hosts, std::not_fn(takes_vms));
  for (const api::Host& host : hosts) RETURN_IF_ERROR(check_same_api(host.name(), host.version()));
  return hosts;
}

// The survey has the VMs that are on their way in too, and those are their source's to save.
void note_migrations(const std::vector<MigrationEntry>& open, const std::string& host,
                     const std::vector<records::Vm>& owned, DeadlineFacts& facts) {
  VmNames ours = names_in(facts.group);
  for (const MigrationEntry& entry : open) {
    const api::Migration& status = entry.record.status();
    if (!status.round_of().empty()) continue;
    if (status.source() == host) {
      facts.leaving.push_back(status.id());
      continue;
    }
    for (const records::Vm& vm : entry.record.vms()) {
      if (std::ranges::count(owned, vm.name(), &records::Vm::name) > 0) continue;
      ours.erase(vm.name());
      facts.has_arrivals = true;
    }
  }
  if (facts.has_arrivals) facts.group = part_of(facts.group, ours);
}

void bar_by_rules(const RuleMap& rules, const std::string& source, DeadlineFacts& facts) {
  std::map<std::string, Bindings> by_vm;
  for (const Binding& binding : rules.on(source)) by_vm[binding.vm].push_back(binding);
  for (api::Census::Guest& vm : *facts.group.mutable_guests()) {
    const Bindings& bound = by_vm[vm.name()];
    for (const Refuge& refuge : facts.refuges) {
      std::string why = why_held(bound);
      if (why.empty()) why = rules.why_barred(bound, refuge.host.name());
      if (!why.empty()) (*vm.mutable_refused_by())[refuge.host.name()] = why;
    }
  }
}

// By a dry run of no VMs. 0 if that fails.
double measure_link(const AgentClient& source, const Refuge& refuge) {
  api::StartMigrationRequest request;
  request.set_destination(refuge.host.name());
  request.mutable_options()->set_only_link(true);
  request.mutable_options()->set_dry_run(true);
  Result<api::Migration> status = source.start_migration(request);
  const auto take = [&](const api::Migration& latest) { return !is_final(*(status = latest)); };
  while (status.ok() && !is_final(*status)) {
    if (!source.sample_migration(std::string(status->id()), take).ok()) return 0;
  }
  const bool measured = status.ok() && status->state() == api::Migration::FITS;
  return measured ? static_cast<double>(status->rate_bytes_per_s()) : 0;
}

}  // namespace

Result<DeadlineFacts> gather_facts(const Client& client, const DrainOrder& order,
                                   const Warn& warn) {
  DeadlineFacts facts{.pages_per_s =
                          policy::assumed_pages_per_s(order.options.bandwidth_bits_per_s())};
  std::vector<api::Host> hosts;
  RuleMap rules;
  std::vector<records::Vm> owned;
  std::vector<MigrationEntry> open;
  // The centre may be far away, so none of these waits for another.
  using Read = std::function<Status()>;
  const std::vector<Read> reads = {
      [&]() -> Status {
        ASSIGN_OR_RETURN(const AgentClient source, client.agent(order.source));
        RETURN_IF_ERROR(source.get_host().status());  // A silent agent is found out sooner so.
        ASSIGN_OR_RETURN(facts.group, source.survey(order.staying));
        return ok();
      },
      [&]() -> Status {
        ASSIGN_OR_RETURN(hosts, read_hosts(client, order));
        return ok();
      },
      [&]() -> Status {
        ASSIGN_OR_RETURN(rules, rules_for(client, order));
        return ok();
      },
      [&]() -> Status {
        ASSIGN_OR_RETURN(owned, client.registry().vms_on(order.source));
        ASSIGN_OR_RETURN(facts.priorities, read_priorities(client, owned, warn));
        return ok();
      },
      [&]() -> Status {
        ASSIGN_OR_RETURN(open, client.registry().open_migrations_of(order.source));
        return ok();
      }};
  for (const Status& done : map_in_parallel(reads, [](const Read& read) { return read(); }))
    RETURN_IF_ERROR(done);

  note_migrations(open, order.source, owned, facts);
  rank(hosts, facts.group, order.source);
  for (const api::Host& host : hosts) facts.refuges.push_back({host, free_bytes(host)});
  bar_by_rules(rules, order.source, facts);
  return facts;
}

bool learn_rules(const Client& client, const api::Migration& refused, DeadlineFacts& facts) {
  RuleMap rules;
  for (const std::string& host : {refused.source(), refused.destination()})
    rules.add(host, read_rule_map(client, host).value_or(RuleMap()).on(host));
  bar_by_rules(rules, refused.source(), facts);
  return std::ranges::any_of(facts.group.guests(), [&](const api::Census::Guest& vm) {
    return vm.refused_by().contains(refused.destination()) &&
           std::ranges::count(refused.vms(), vm.name()) > 0;
  });
}

std::vector<Refuge> find_own_links(const AgentClient& source, const api::Migration& first,
                                   std::vector<Refuge> refuges) {
  std::ranges::stable_partition(
      refuges, [&](const Refuge& refuge) { return refuge.host.name() == first.destination(); });
  // If it is all one link, the probes take their shares of it. That must come out of the margin of
  // the VMs that have been called in time.
  const double margin_s = (1 - policy::kSteadyShare) * first.seconds_to_deadline();
  refuges.resize(std::min(refuges.size(), kMostLinks));
  while (refuges.size() > 1 &&
         to_seconds(policy::kProbeTime) * (1 - 1.0 / refuges.size()) > margin_s)
    refuges.pop_back();
  const auto alone = static_cast<double>(first.rate_bytes_per_s());
  if (refuges.size() < 2 || alone == 0) return {};

  std::vector<double> rates = map_in_parallel(refuges, [&](const Refuge& refuge) {
    const bool loaded = refuge.host.name() == first.destination() && !is_final(first);
    return loaded ? 0 : measure_link(source, refuge);
  });
  const auto take = [&](const api::Migration& latest) {
    rates.front() = static_cast<double>(latest.rate_bytes_per_s());
    return false;
  };
  if (!is_final(first) && !source.sample_migration(first.id(), take).ok()) return {};
  for (size_t i = 0; i < rates.size(); ++i) refuges[i].bytes_per_s = rates[i];
  return with_own_links(std::move(refuges), alone);
}

}  // namespace caravan

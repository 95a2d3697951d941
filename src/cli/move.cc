#include "cli/move.h"

#include <algorithm>
#include <set>

#include "base/release.h"
#include "base/units.h"
#include "cli/fleet_views.h"
#include "cli/follow.h"
#include "cli/migration_fit.h"
#include "cli/migration_views.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/placement/drain.h"
#include "control/placement/remains.h"
#include "control/roll/cordon.h"

namespace caravan {
namespace {

using api::Migration;

GivenUp given_up_for(const api::MigrationOptions& options) {
  return [deadline = time_limit_for(options)] {
    return stopped_waiting || (deadline && Clock::now() > *deadline);
  };
}

// Other commands can find a migration by its id only once the source has put it in the registry.
Result<Migration> wait_until_recorded(const Client& client, const Migration& started) {
  return watch_migration(client, started, [&](const Migration&) {
    return !stopped_waiting && absl::IsNotFound(client.registry().migration(started.id()).status());
  });
}

// Nothing depends on a dry run, and all that `--detach` asks for is a start.
Exit exit_of_move(const Migration& status, const MoveFlags& flags) {
  if (is_final(status) || awaits_operator(status)) return exit_for(status);
  if (flags.dry_run) return Exit::kFailed;
  return flags.detach && !stopped_waiting ? Exit::kDone : Exit::kUnsettled;
}

Report report_move(const Migration& status, const MoveFlags& flags) {
  const bool cut_short = flags.dry_run && !is_final(status);
  return {as_json(status),
          cut_short ? "The dry run did not end. Nothing was moved.\n" : format_outcome(status),
          exit_of_move(status, flags)};
}

void announce_dry_run(const MoveFlags& flags) {
  if (!flags.dry_run) return;
  const uint64_t limit = flags.options.bandwidth_bits_per_s();
  tell(fmt::format(
      "A dry run moves nothing, but measures the link by sending {} for about a second.\n",
      limit > 0 ? format_bits_per_s(static_cast<double>(limit))
                : "as fast as it can (see --bandwidth)"));
}

Result<Report> move_as_named(const Client& client, const MoveFlags& flags, bool drain) {
  if (flags.source == flags.destination) {
    return invalid("{} is both the source and the destination: name another host with --to",
                   flags.source);
  }
  ASSIGN_OR_RETURN(const HostEntry destination, client.host(flags.destination));
  RETURN_IF_ERROR(check_same_api(flags.destination, destination.record.version()));
  // Kept so that the calls below share a connection.
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(flags.source));

  api::StartMigrationRequest request;
  request.set_destination(flags.destination);
  request.set_drain(drain);
  std::set<std::string> named;
  for (const std::string& vm : flags.vms) {
    if (named.insert(vm).second) request.add_vms(vm);
  }
  *request.mutable_options() = flags.options;
  request.mutable_options()->set_dry_run(flags.dry_run);
  announce_dry_run(flags);
  catch_interrupts();
  ASSIGN_OR_RETURN(Migration status,
                   start_migration(client, flags.source, request, flags.ignore_rules,
                                   given_up_for(flags.options)));
  const std::optional<Instant> deadline = time_limit_for(flags.options);
  if (!flags.dry_run) {
    ASSIGN_OR_RETURN(status, wait_until_recorded(client, status));
    if (!flags.detach)
      tell(fmt::format("Migration {}: {} to {}\n", status.id(), flags.source, flags.destination));
  }
  if (!flags.detach) status = follow(client, status, deadline);
  Report report = report_move(status, flags);
  note_tight_fit(client, as_published(destination), status, report);
  return report;
}

// The groups of a split, as one migration that has fared like the worst of them.
Report report_split(const std::vector<Migration>& groups, const MoveFlags& flags) {
  Migration whole =
      *std::ranges::max_element(groups, {}, [](const Migration& group) { return exit_for(group); });
  whole.clear_vms();
  whole.clear_committed_vms();
  whole.clear_quarantined_vms();
  std::string text;
  Exit exit = Exit::kDone;
  bool moving = false;
  for (const Migration& group : groups) {
    whole.mutable_vms()->MergeFrom(group.vms());
    whole.mutable_committed_vms()->MergeFrom(group.committed_vms());
    whole.mutable_quarantined_vms()->MergeFrom(group.quarantined_vms());
    const Report part = report_move(group, flags);
    text += part.text;
    exit = std::max(exit, part.exit);
    moving = moving || (group.state() != Migration::REFUSED && !flags.dry_run);
  }
  // A refusal means that nothing has moved.
  if (moving && exit == Exit::kRefused) exit = is_final(whole) ? Exit::kAborted : Exit::kUnsettled;
  if (moving && whole.state() == Migration::REFUSED) whole.set_state(Migration::ABORTED);
  const Json summary = as_json(whole);
  Json json;
  for (const char* field : {"state", "reason", "source", "vms", "committed_vms", "quarantined_vms"})
    json[field] = summary[field];
  json["groups"] = as_json(groups);
  return {std::move(json), std::move(text), exit};
}

Result<Report> move_to_neighbours(const Client& client, const MoveFlags& flags) {
  DrainOrder order{flags.source, flags.vms,          flags.options,
                   flags.split,  flags.ignore_rules, given_up_for(flags.options)};
  order.options.set_dry_run(flags.dry_run);
  announce_dry_run(flags);
  catch_interrupts();
  ASSIGN_OR_RETURN(PlacedDrain placed, place_drain(client, order));
  const std::optional<Instant> deadline = time_limit_for(flags.options);
  for (Migration& status : placed.migrations) {
    if (flags.detach || stopped_waiting || is_final(status)) continue;
    tell(fmt::format("Migration {}: {} to {}\n", status.id(), flags.source, status.destination()));
    status = follow(client, status, deadline);
  }

  Report report = placed.migrations.size() == 1 ? report_move(placed.migrations.front(), flags)
                                                : report_split(placed.migrations, flags);
  report.json->update(as_json(placed.placement));
  for (const Migration& status : placed.migrations) {
    const auto host = std::ranges::find(placed.neighbours, status.destination(), &api::Host::name);
    if (host != placed.neighbours.end()) note_tight_fit(client, *host, status, report);
  }
  if (flags.dry_run || report.exit == Exit::kRefused)
    report.text = format_details(placed.placement) + report.text;
  return report;
}

// That the group has arrived does not yet mean that its host may be switched off.
void add_remains(Report& report, const Result<Remains>& remains, const MoveFlags& flags) {
  if (!remains.ok()) {
    report.text +=
        fmt::format("It is not known whether {} is empty, so do not switch it off: {}.\n",
                    flags.source, message_of(remains.status()));
    report.exit = Exit::kUnsettled;
    return;
  }
  report.json->update({{"source_empty", remains->empty},
                       {"remaining_vms", remains->vms},
                       {"inbound_migrations", remains->migrations},
                       {"lost_vms", remains->lost_vms}});
  if (!remains->unknown_vms.empty()) (*report.json)["unknown_vms"] = remains->unknown_vms;
  if (!remains->templates.empty()) (*report.json)["unsaved_templates"] = remains->templates;
  report.text += format_remains(flags.source, *remains);
  const auto excepted = [&](const std::string& vm) {
    return std::ranges::count(flags.vms, vm) > 0;
  };
  if (!remains->migrations.empty() || !remains->templates.empty() ||
      !std::ranges::all_of(remains->vms, excepted))
    report.exit = Exit::kFailed;
}

// The host stays empty only under a cordon that no roll will lift. The drain's agent has left one,
// unless it found a roll's there `before`, and that must do if etcd is away now.
Result<Remains> look_under_cordon(const Client& client, const std::string& host,
                                  const AgentClient& agent, const std::vector<std::string>& moved,
                                  Cordon before) {
  const Result<Cordon> found = read_cordon(client.store(), host);
  const Status taken =
      found.ok() && *found != Cordon::kOfAnOperator ? take_cordon(client, host) : found.status();
  if (!absl::IsUnavailable(taken) || before == Cordon::kOfARoll) RETURN_IF_ERROR(taken);
  ASSIGN_OR_RETURN(Remains remains, look_for_remains(client, agent, moved));
  if (taken.ok() &&
      read_cordon(client.store(), host).value_or(Cordon::kOfAnOperator) != Cordon::kOfAnOperator) {
    return error(Code::kFailedPrecondition, "somebody has lifted its cordon");
  }
  return remains;
}

}  // namespace

Result<Report> drain(const Client& client, const MoveFlags& flags) {
  // Found now, because etcd may be away afterwards.
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(flags.source));
  ASSIGN_OR_RETURN(const Cordon before, read_cordon(client.store(), flags.source));
  const std::optional<Instant> deadline = time_limit_for(flags.options);
  ASSIGN_OR_RETURN(Report report, flags.destination.empty()
                                      ? move_to_neighbours(client, flags)
                                      : move_as_named(client, flags, /*drain=*/true));
  (*report.json)["source_empty"] = false;
  if ((*report.json)["state"] != enum_name(Migration::COMMITTED)) {
    if (before == Cordon::kOfARoll && !flags.dry_run && report.exit != Exit::kRefused)
      take_cordon(client, flags.source).IgnoreError();  // This report does not call it empty.
    return report;
  }
  const std::vector<std::string> moved = (*report.json)["committed_vms"];
  const AgentClient timed =
      deadline ? source.within(std::max(*deadline - Clock::now(), kAbortPatience)) : source;
  add_remains(report, look_under_cordon(client, flags.source, timed, moved, before), flags);
  return report;
}

Result<Report> migrate(const Client& client, MoveFlags flags) {
  for (const std::string& name : flags.vms) {
    ASSIGN_OR_RETURN(const records::Vm vm, client.registry().vm(name));
    if (flags.source.empty()) flags.source = vm.host();
    if (vm.host() == flags.source) continue;
    return invalid(
        "{} is on {} and {} is on {}, but a group comes from one host: move each host's VMs "
        "separately",
        flags.vms.front(), flags.source, name, vm.host());
  }
  return move_as_named(client, flags, /*drain=*/false);
}

}  // namespace caravan

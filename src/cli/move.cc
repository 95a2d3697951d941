#include "cli/move.h"

#include <algorithm>
#include <set>

#include "base/release.h"
#include "base/units.h"
#include "cli/follow.h"
#include "cli/migration_fit.h"
#include "cli/views/migration_views.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/placement/drain.h"

namespace caravan {
namespace {

using api::Migration;

// Nothing depends on a dry run, and all that `--detach` asks for is a start.
Exit exit_of_move(const Migration& status, const MoveFlags& flags) {
  if (is_final(status) || awaits_operator(status)) return exit_for(status);
  if (flags.dry_run) return Exit::kFailed;
  return flags.detach && !stopped_waiting ? Exit::kDone : Exit::kUnsettled;
}

Result<std::string> host_of_all(const Client& client, const std::vector<std::string>& vms) {
  std::string host;
  for (const std::string& name : vms) {
    ASSIGN_OR_RETURN(const records::Vm vm, client.registry().vm(name));
    if (host.empty()) host = vm.host();
    if (vm.host() == host) continue;
    return invalid(
        "{} is on {} and {} is on {}, but a group comes from one host: move each host's VMs "
        "separately",
        vms.front(), host, name, vm.host());
  }
  return host;
}

}  // namespace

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

Result<HostEntry> find_destination(const Client& client, const std::string& source,
                                   const std::string& name) {
  if (source == name)
    return invalid("{} is both the source and the destination: name another host with --to", name);
  ASSIGN_OR_RETURN(HostEntry destination, client.host(name));
  RETURN_IF_ERROR(check_same_api(name, destination.record.version()));
  return destination;
}

Result<Report> migrate(const Client& client, const MigrateFlags& flags) {
  ASSIGN_OR_RETURN(const std::string source, host_of_all(client, flags.vms));
  ASSIGN_OR_RETURN(const HostEntry destination,
                   find_destination(client, source, flags.destination));
  // Kept so that the calls below share a connection.
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(source));

  api::StartMigrationRequest request;
  request.set_destination(flags.destination);
  std::set<std::string> named;
  for (const std::string& vm : flags.vms) {
    if (named.insert(vm).second) request.add_vms(vm);
  }
  *request.mutable_options() = flags.options;
  request.mutable_options()->set_dry_run(flags.dry_run);
  announce_dry_run(flags);
  catch_interrupts();
  ASSIGN_OR_RETURN(Migration status, start_migration(client, source, request, flags.ignore_rules,
                                                     given_up_for(flags.options)));
  const std::optional<Instant> deadline = time_limit_for(flags.options);
  if (!flags.dry_run) {
    ASSIGN_OR_RETURN(status, wait_until_recorded(client, status));
    if (!flags.detach) announce(status);
  }
  if (!flags.detach) status = follow(client, status, deadline);
  Report report = report_move(status, flags);
  note_tight_fit(client, as_published(destination), status, report);
  return report;
}

}  // namespace caravan

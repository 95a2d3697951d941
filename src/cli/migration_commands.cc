// caravan drain, caravan migrate, and caravan migration.

#include <algorithm>
#include <atomic>
#include <set>

#include "cli/command.h"
#include "cli/flags.h"
#include "cli/fleet_views.h"
#include "cli/migration_flags.h"
#include "cli/migration_views.h"
#include "cli/progress.h"
#include "cli/table.h"
#include "client/migrations.h"
#include "fleet/drain.h"

namespace caravan {
namespace {

using api::Migration;

struct MoveFlags {
  std::string source;  // Only a drain names it.
  std::string destination;
  std::vector<std::string> vms;  // For a drain, those that stay.
  api::MigrationOptions options;
  bool dry_run = false;
  bool detach = false;
  bool split = false;
};

std::atomic<bool> interrupted = false;

// Shows progress until the migration ends, or until the operator has seen enough.
Result<Migration> follow(const Client& client, const Migration& from) {
  on_interrupt([](int) { interrupted = true; });
  Progress progress = Progress::for_standard_error();
  Result<Migration> last = watch_migration(client, from, [&](const Migration& status) {
    tell(progress.update(status, Clock::now()));
    return !interrupted;
  });
  tell(progress.finish());
  return last;
}

// Other commands can find a migration by its id only once the source has put it in the registry.
Result<Migration> wait_until_recorded(const Client& client, const Migration& started) {
  return watch_migration(client, started, [&](const Migration&) {
    return absl::IsNotFound(client.registry().migration(started.id()).status());
  });
}

Exit exit_for(const Migration& status) {
  if (status.state() == Migration::REFUSED) return Exit::kRefused;
  if (status.state() == Migration::ABORTED) return Exit::kAborted;
  return is_final(status) || !interrupted ? Exit::kDone : Exit::kFailed;
}

Report report_outcome(const Migration& status) {
  return {as_json(status), format_outcome(status), exit_for(status)};
}

Result<Report> move(const Client& client, const MoveFlags& flags, bool drain) {
  if (flags.source == flags.destination) {
    return invalid("{} is both the source and the destination: name another host with --to",
                   flags.source);
  }
  RETURN_IF_ERROR(client.registry().host(flags.destination).status());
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
  ASSIGN_OR_RETURN(Migration status, source.start_migration(request));
  if (!flags.dry_run) {
    ASSIGN_OR_RETURN(status, wait_until_recorded(client, status));
    if (flags.detach) return report_outcome(status);
    tell(fmt::format("Migration {}: {} to {}\n", status.id(), flags.source, flags.destination));
  }
  ASSIGN_OR_RETURN(status, follow(client, status));
  return report_outcome(status);
}

// The groups of a split, as one migration that has fared like the worst of them.
Report report_split(const std::vector<Migration>& groups) {
  Migration whole =
      *std::ranges::max_element(groups, {}, [](const Migration& group) { return exit_for(group); });
  whole.clear_vms();
  whole.clear_committed_vms();
  std::string text;
  for (const Migration& group : groups) {
    whole.mutable_vms()->MergeFrom(group.vms());
    whole.mutable_committed_vms()->MergeFrom(group.committed_vms());
    text += format_outcome(group);
  }
  if (whole.state() == Migration::REFUSED && !whole.committed_vms().empty())
    whole.set_state(Migration::ABORTED);
  const Json summary = as_json(whole);
  Json json;
  for (const char* field : {"state", "reason", "source", "vms", "committed_vms"})
    json[field] = summary[field];
  json["groups"] = as_json(groups);
  return {std::move(json), std::move(text), exit_for(whole)};
}

Result<Report> drain(const Client& client, const MoveFlags& flags) {
  if (!flags.destination.empty()) return move(client, flags, /*drain=*/true);
  DrainOrder order{flags.source, flags.vms, flags.options, flags.split};
  order.options.set_dry_run(flags.dry_run);
  ASSIGN_OR_RETURN(PlacedDrain placed, place_drain(client, order));
  for (Migration& status : placed.migrations) {
    if (flags.detach || interrupted || is_final(status)) continue;
    tell(fmt::format("Migration {}: {} to {}\n", status.id(), flags.source, status.destination()));
    ASSIGN_OR_RETURN(status, follow(client, status));
  }

  Report report = placed.migrations.size() == 1 ? report_outcome(placed.migrations.front())
                                                : report_split(placed.migrations);
  report.json->update(as_json(placed.placement));
  if (flags.dry_run || report.exit == Exit::kRefused)
    report.text = format_details(placed.placement) + report.text;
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
  return move(client, flags, /*drain=*/false);
}

Result<Report> list(const Client& client, const MigrationFilter& filter) {
  ASSIGN_OR_RETURN(const std::vector<Migration> migrations, list_migrations(client, filter));
  return Report{as_json(migrations), format_list(migrations)};
}

Result<Report> show(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration status, show_migration(client, id));
  return Report{as_json(status), format_details(status)};
}

Result<Report> watch(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(Migration status, show_migration(client, id));
  ASSIGN_OR_RETURN(status, follow(client, status));
  return report_outcome(status);
}

// It is done once the VMs are known to stay where they were.
Result<Report> cancel(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(Migration status, show_migration(client, id));
  if (!is_final(status)) {
    ASSIGN_OR_RETURN(const AgentClient source, client.agent(status.source()));
    ASSIGN_OR_RETURN(status, source.cancel_migration(id));
    ASSIGN_OR_RETURN(status, follow(client, status));
  }
  const bool too_late = status.state() == Migration::COMMITTED;
  if (too_late) tell("caravan: too late to cancel; `caravan migrate` can move the VMs back\n");
  Report report = report_outcome(status);
  report.exit = is_final(status) && !too_late ? Exit::kDone : Exit::kFailed;
  return report;
}

void add_move_flags(CLI::App& command, MoveFlags& flags) {
  add_migration_flags(command, flags.options);
  CLI::Option* const dry_run = command.add_flag(
      "--dry-run", flags.dry_run, "Say whether it fits and how long it should take; move nothing");
  command.add_flag("--detach", flags.detach, "Start it and return at once")->excludes(dry_run);
}

void add_drain(Program& program) {
  CLI::App& command = add_command(program.root(), "drain", "Cordon a host and move its VMs away",
                                  "caravan drain h1 --dry-run\n"
                                  "caravan drain h1 --to h2 --except db-0 --bandwidth 500mbit");
  MoveFlags& flags = program.on<MoveFlags>(command, drain);
  add_name(command, "host", "host", flags.source, "The host to empty")->required();
  CLI::Option* const to =
      add_name(command, "--to", "host", flags.destination,
               "Default: the neighbour that needs the least sent, of those with room");
  command
      .add_flag("--split", flags.split,
                "If no single neighbour has room, move separate groups, each all or none")
      ->excludes(to);
  add_name(command, "--except", "VM", flags.vms, "VMs that stay, with commas between")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_move_flags(command, flags);
}

void add_migrate(Program& program) {
  CLI::App& command = add_command(program.root(), "migrate", "Move a group of VMs from one host",
                                  "caravan migrate web-0 web-1 --to h2");
  MoveFlags& flags = program.on<MoveFlags>(command, migrate);
  add_name(command, "vms", "VM", flags.vms, "The VMs to move together")->required();
  add_name(command, "--to", "host", flags.destination, "The destination")->required();
  add_move_flags(command, flags);
}

}  // namespace

void add_migration_commands(Program& program) {
  add_drain(program);
  add_migrate(program);

  CLI::App& group = add_group(program.root(), "migration", "Follow or cancel migrations");
  CLI::App& listing = add_command(group, "list", "List migrations, oldest first",
                                  "caravan migration list --host h1 --limit 10");
  MigrationFilter& filter = program.on<MigrationFilter>(listing, list);
  add_name(listing, "--host", "host", filter.host, "Only those from or to this host");
  add_count(listing, "--limit", filter.limit, 1, "Only the newest so many");

  const auto add = [&](const char* name, auto action, const char* summary) {
    CLI::App& command =
        add_command(group, name, summary, fmt::format("caravan migration {} m-5c01d2e3f4a5", name));
    add_name(command, "id", "migration", program.on<std::string>(command, action), "Its id")
        ->required();
  };
  add("show", show, "Show a migration's figures");
  add("watch", watch, "Show its progress until it ends, and exit as the drain would");
  add("cancel", cancel, "Abort it, unless it has committed");
}

}  // namespace caravan

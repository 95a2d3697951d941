// caravan migration.

#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/follow.h"
#include "cli/ignorance.h"
#include "cli/migration_flags.h"
#include "cli/move.h"
#include "cli/views/migration_views.h"
#include "control/client/migrations.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

using api::Migration;

constexpr const char* kIdHelp = "Its id, or enough of the beginning to tell it from the others";

Result<Report> list(const Client& client, const MigrationFilter& filter) {
  RETURN_IF_ERROR(warn_of_gaps(client.store(), "migration"));
  ASSIGN_OR_RETURN(const std::vector<Migration> migrations, list_migrations(client, filter));
  return Report{as_json(migrations), format_list(migrations)};
}

Result<Report> show(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration status, show_migration(client, id));
  return Report{as_json(status), format_details(status)};
}

Result<Report> watch(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration status, show_migration(client, id));
  return report_outcome(follow(client, status));
}

// Its start may still be on its way.
Result<Migration> find_to_cancel(const Client& client, const std::string& id) {
  Result<Migration> found = show_migration(client, id);
  if (!absl::IsNotFound(found.status()) || !is_migration_id(id)) return found;
  ASSIGN_OR_RETURN(const bool forestalled, forestall_migration(client, id));
  if (!forestalled) return show_migration(client, id);
  return error(Code::kNotFound, "{}. None can start under that id any more",
               message_of(found.status()));
}

// It is done once the VMs are known to stay where they were.
Result<Report> cancel(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration found, find_to_cancel(client, id));
  const Migration status = cancel_and_follow(client, found);
  Report report = report_outcome(status);
  if (status.state() == Migration::COMMITTED) {
    if (status.quarantined_vms().empty() && status.resolved_vms().empty())
      tell("caravan: too late to cancel; `caravan migrate` can move the VMs back\n");
    report.exit = Exit::kFailed;
  } else if (is_final(status) && !status.committed_vms().empty()) {
    tell("caravan: too late for some of the VMs; `caravan migrate` can move them back\n");
    report.exit = Exit::kFailed;
  } else if (is_final(status)) {
    report.exit = Exit::kDone;
  }
  return report;
}

// The agent that can change the course of a migration, and the whole of its id.
struct Helm {
  AgentClient source;
  std::string id;
};

Result<Helm> helm_of(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Migration status, show_migration(client, id));
  if (is_final(status)) {
    return error(Code::kFailedPrecondition, "migration {} has ended: it was {}", status.id(),
                 enum_name(status.state()));
  }
  ASSIGN_OR_RETURN(AgentClient source, client.agent(status.source()));
  return Helm{std::move(source), status.id()};
}

// It is done once every VM is at home.
Result<Report> pause(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Helm helm, helm_of(client, id));
  ASSIGN_OR_RETURN(Migration status, helm.source.pause_migration(helm.id));
  const Instant deadline = Clock::now() + kAbortPatience;
  const auto paused = [&] { return status.waits_for() == Migration::OPERATOR; };
  RETURN_IF_ERROR(watch_migration(client, Migration(status), [&](const Migration& latest) {
                    status = latest;
                    return !paused() && Clock::now() < deadline;
                  }).status());
  if (paused()) {
    return Report{as_json(status),
                  fmt::format("Paused. To go on: caravan migration resume {}\n", helm.id)};
  }
  Report report = report_outcome(status);
  if (status.state() == Migration::COMMITTED) {
    tell("caravan: too late to pause\n");
    report.exit = Exit::kFailed;
  }
  return report;
}

Result<Report> resume(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const Helm helm, helm_of(client, id));
  ASSIGN_OR_RETURN(const Migration status, helm.source.resume_migration(helm.id));
  return Report{as_json(status),
                fmt::format("Resumed. To follow it: caravan migration watch {}\n", helm.id)};
}

struct SetFlags {
  std::string id;
  std::optional<uint64_t> bandwidth_bits_per_s;
  uint64_t max_stall_us = 0;
};

Result<Report> set(const Client& client, const SetFlags& flags) {
  if (!flags.bandwidth_bits_per_s && flags.max_stall_us == 0)
    return invalid("say what to set: --bandwidth, --max-stall or both");
  ASSIGN_OR_RETURN(const Helm helm, helm_of(client, flags.id));
  api::SetMigrationRequest request;
  request.set_id(helm.id);
  request.set_max_stall_us(flags.max_stall_us);
  if (flags.bandwidth_bits_per_s) request.set_bandwidth_bits_per_s(*flags.bandwidth_bits_per_s);
  ASSIGN_OR_RETURN(const Migration status, helm.source.set_migration(request));
  return Report{as_json(status), format_details(status)};
}

void add_set(Program& program, CLI::App& group) {
  CLI::App& command = add_command(group, "set", "Change the limit on its rate, or on its stalls",
                                  "caravan migration set m-5c01d2e3f4a5 --bandwidth 200mbit");
  SetFlags& flags = program.on<SetFlags>(command, set);
  add_name(command, "id", "migration", flags.id, kIdHelp)->required();
  add_bandwidth_flag(command, [&flags](uint64_t rate) { flags.bandwidth_bits_per_s = rate; });
  add_max_stall_flag(command, [&flags](uint64_t us) { flags.max_stall_us = us; });
}

}  // namespace

void add_migration_commands(Program& program) {
  add_move_commands(program);

  CLI::App& group = add_group(program.root(), "migration", "Follow and control migrations");
  CLI::App& listing = add_command(group, "list", "List migrations, oldest first",
                                  "caravan migration list --host h1 --limit 10");
  MigrationFilter& filter = program.on<MigrationFilter>(listing, list);
  add_name(listing, "--host", "host", filter.host, "Only those from or to this host");
  add_count(listing, "--limit", filter.limit, 1, "Only the newest so many");

  const auto add = [&](const char* name, auto action, const char* summary) {
    CLI::App& command =
        add_command(group, name, summary, fmt::format("caravan migration {} m-5c01d2e3f4a5", name));
    add_name(command, "id", "migration", program.on<std::string>(command, action), kIdHelp)
        ->required();
  };
  add("show", show, "Show a migration's figures");
  add("watch", watch,
      "Show its progress, and exit 0 if it commits, 3, 4, or 5 if it does not settle");
  add("cancel", cancel, "Abort it, unless it has committed; exit 5 if that does not settle it");
  add("pause", pause, "Bring its VMs home and send nothing more, but keep what has arrived");
  add("resume", resume, "Go on after a pause");
  add_set(program, group);
}

}  // namespace caravan

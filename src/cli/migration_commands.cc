// caravan drain, caravan migrate, and caravan migration.

#include <algorithm>
#include <atomic>
#include <set>

#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/fleet_views.h"
#include "cli/migration_flags.h"
#include "cli/migration_views.h"
#include "cli/progress.h"
#include "cli/table.h"
#include "control/client/migrations.h"
#include "control/fleet/cordon.h"
#include "control/fleet/drain.h"
#include "control/fleet/file_watch.h"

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
  bool ignore_rules = false;
};

constexpr const char* kIdHelp = "Its id, or enough of the beginning to tell it from the others";

std::atomic<bool> interrupted = false;

// How long a command waits for what should take a moment, or should have happened by now.
constexpr Duration kConfirmationPatience = 1s;
constexpr Duration kAbortPatience = 5s;

void catch_interrupts() {
  on_interrupt([](int) { interrupted = true; });
}

// When a migration that starts now should be over at the latest.
std::optional<Instant> deadline_for(const api::MigrationOptions& options) {
  if (options.timeout_ms() == 0) return std::nullopt;
  return Clock::now() + options.timeout_ms() * 1ms + kAbortPatience;
}

GivenUp given_up_for(const api::MigrationOptions& options) {
  return [deadline = deadline_for(options)] {
    return interrupted || (deadline && Clock::now() > *deadline);
  };
}

// Shows progress until the migration ends, or until waiting would only hide that it has not: its
// commit stays unconfirmed, it is unsettled at the deadline, or nobody can tell how it stands.
Migration follow(const Client& client, Migration last, std::optional<Instant> deadline = {},
                 Duration confirmation_patience = kConfirmationPatience) {
  catch_interrupts();
  Progress progress = Progress::for_standard_error();
  Instant unconfirmed_since = Clock::now();
  const Result<Migration> watched = watch_migration(client, last, [&](const Migration& status) {
    const Instant now = Clock::now();
    tell(progress.update(status, now));
    // Each round of `--commit each` has its own time.
    if (status.state() != Migration::UNCONFIRMED || last.state() != Migration::UNCONFIRMED ||
        status.committed_vms_size() != last.committed_vms_size())
      unconfirmed_since = now;
    last = status;
    const bool overdue = deadline && now > *deadline && status.state() != Migration::RELEASING;
    return !interrupted && !overdue && now - unconfirmed_since < confirmation_patience;
  });
  tell(progress.finish());
  if (!watched.ok()) last.set_reason(last.reason() + ", and the outcome is not known");
  return last;
}

// Other commands can find a migration by its id only once the source has put it in the registry.
Result<Migration> wait_until_recorded(const Client& client, const Migration& started) {
  return watch_migration(client, started, [&](const Migration&) {
    return !interrupted && absl::IsNotFound(client.registry().migration(started.id()).status());
  });
}

Exit exit_for(const Migration& status) {
  if (status.state() == Migration::REFUSED) return Exit::kRefused;
  if (status.state() == Migration::ABORTED) return Exit::kAborted;
  if (status.quarantined_vms_size() + status.resolved_vms_size() + status.missing_vms_size() > 0)
    return Exit::kFailed;
  return is_final(status) ? Exit::kDone : Exit::kUnsettled;
}

// Nothing depends on a dry run, and all that `--detach` asks for is a start.
Exit exit_for(const Migration& status, const MoveFlags& flags) {
  if (is_final(status)) return exit_for(status);
  if (flags.dry_run) return Exit::kFailed;
  return flags.detach && !interrupted ? Exit::kDone : Exit::kUnsettled;
}

Report report_outcome(const Migration& status, const MoveFlags& flags = {}) {
  const bool cut_short = flags.dry_run && !is_final(status);
  return {as_json(status),
          cut_short ? "The dry run did not end. Nothing was moved.\n" : format_outcome(status),
          exit_for(status, flags)};
}

void announce_dry_run(const MoveFlags& flags) {
  if (!flags.dry_run) return;
  const uint64_t limit = flags.options.bandwidth_bits_per_s();
  tell(fmt::format(
      "A dry run moves nothing, but measures the link by sending {} for about a second.\n",
      limit > 0 ? format_bits_per_s(static_cast<double>(limit))
                : "as fast as it can (see --bandwidth)"));
}

Result<Report> move(const Client& client, const MoveFlags& flags, bool drain) {
  if (flags.source == flags.destination) {
    return invalid("{} is both the source and the destination: name another host with --to",
                   flags.source);
  }
  RETURN_IF_ERROR(client.registry().host(flags.destination).status());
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
  const std::optional<Instant> deadline = deadline_for(flags.options);
  if (!flags.dry_run) {
    ASSIGN_OR_RETURN(status, wait_until_recorded(client, status));
    if (flags.detach) return report_outcome(status, flags);
    tell(fmt::format("Migration {}: {} to {}\n", status.id(), flags.source, flags.destination));
  }
  return report_outcome(follow(client, status, deadline), flags);
}

// The groups of a split, as one migration that has fared like the worst of them.
Report report_split(const std::vector<Migration>& groups, const MoveFlags& flags) {
  Migration whole =
      *std::ranges::max_element(groups, {}, [](const Migration& group) { return exit_for(group); });
  whole.clear_vms();
  whole.clear_committed_vms();
  std::string text;
  Exit exit = Exit::kDone;
  bool moving = false;
  for (const Migration& group : groups) {
    whole.mutable_vms()->MergeFrom(group.vms());
    whole.mutable_committed_vms()->MergeFrom(group.committed_vms());
    const Report part = report_outcome(group, flags);
    text += part.text;
    exit = std::max(exit, part.exit);
    moving = moving || (group.state() != Migration::REFUSED && !flags.dry_run);
  }
  // A refusal means that nothing has moved.
  if (moving && exit == Exit::kRefused) exit = is_final(whole) ? Exit::kAborted : Exit::kUnsettled;
  if (moving && whole.state() == Migration::REFUSED) whole.set_state(Migration::ABORTED);
  const Json summary = as_json(whole);
  Json json;
  for (const char* field : {"state", "reason", "source", "vms", "committed_vms"})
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
  const std::optional<Instant> deadline = deadline_for(flags.options);
  for (Migration& status : placed.migrations) {
    if (flags.detach || interrupted || is_final(status)) continue;
    tell(fmt::format("Migration {}: {} to {}\n", status.id(), flags.source, status.destination()));
    status = follow(client, status, deadline);
  }

  Report report = placed.migrations.size() == 1 ? report_outcome(placed.migrations.front(), flags)
                                                : report_split(placed.migrations, flags);
  report.json->update(as_json(placed.placement));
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
  report.json->update({{"source_empty", remains->empty()},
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
                                  Cordon before, const std::vector<api::Template>& read) {
  const Result<Cordon> found = read_cordon(client.store(), host);
  const Status taken =
      found.ok() && *found != Cordon::kOfAnOperator ? take_cordon(client, host) : found.status();
  if (!absl::IsUnavailable(taken) || before == Cordon::kOfARoll) RETURN_IF_ERROR(taken);
  ASSIGN_OR_RETURN(Remains remains, look_for_remains(client, host, agent, moved, read));
  if (taken.ok() &&
      read_cordon(client.store(), host).value_or(Cordon::kOfAnOperator) != Cordon::kOfAnOperator) {
    return error(Code::kFailedPrecondition, "somebody has lifted its cordon");
  }
  return remains;
}

Result<Report> drain(const Client& client, const MoveFlags& flags) {
  // Found now, because etcd may be away afterwards.
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(flags.source));
  ASSIGN_OR_RETURN(const Cordon before, read_cordon(client.store(), flags.source));
  std::optional<FileWatch> files;
  if (!flags.dry_run && !flags.detach) files.emplace(source);
  ASSIGN_OR_RETURN(Report report, flags.destination.empty() ? move_to_neighbours(client, flags)
                                                            : move(client, flags, /*drain=*/true));
  (*report.json)["source_empty"] = false;
  if ((*report.json)["state"] != enum_name(Migration::COMMITTED)) {
    if (before == Cordon::kOfARoll && !flags.dry_run && report.exit != Exit::kRefused)
      take_cordon(client, flags.source).IgnoreError();  // This report does not call it empty.
    return report;
  }
  const std::vector<std::string> moved = (*report.json)["committed_vms"];
  const auto read = files ? files->finish() : std::vector<api::Template>();
  add_remains(report, look_under_cordon(client, flags.source, source, moved, before, read), flags);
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
  ASSIGN_OR_RETURN(const Migration status, show_migration(client, id));
  return report_outcome(follow(client, status));
}

// At any time, whether or not it has a new certificate by now.
bool has_been_revoked(const Client& client, const std::string& host) {
  return client.security() &&
         client.security()->revocations().generation_for({Principal::Role::kHost, host}) > 0;
}

// It is done once the VMs are known to stay where they were.
Result<Report> cancel(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(Migration status, show_migration(client, id));
  if (!is_final(status)) {
    const Result<AgentClient> source = client.agent(status.source());
    const Result<Migration> asked =
        source.ok() ? source->cancel_migration(status.id()) : source.status();
    if (asked.ok()) {
      status = follow(client, *asked, Clock::now() + kAbortPatience, kAbortPatience);
    } else if (has_been_revoked(client, status.source())) {
      // The destination gives it up by itself, and then waits a little before it closes the record.
      status = follow(client, status, Clock::now() + 2 * kAbortPatience, kAbortPatience);
    }
    if (!asked.ok() && !is_final(status)) {
      status.set_reason(
          fmt::format("it may not have been cancelled: {}", message_of(asked.status())));
    }
  }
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
  const auto store = [&flags](const std::string& text) {
    const Result<uint64_t> rate = text == "unlimited" ? 0 : parse_bits_per_s(text);
    reject_unless_ok("--bandwidth", rate.status());
    if (*rate == 0 && text != "unlimited")
      reject_unless_ok("--bandwidth", invalid("to send nothing, use `caravan migration pause`"));
    flags.bandwidth_bits_per_s = *rate;
  };
  command
      .add_option_function<std::string>("--bandwidth", store,
                                        "Send no faster than this, such as 500mbit, or unlimited")
      ->type_name("RATE");
  add_max_stall_flag(command, [&flags](uint64_t us) { flags.max_stall_us = us; });
}

void add_move_flags(CLI::App& command, MoveFlags& flags) {
  add_migration_flags(command, flags.options);
  // This empties a host that a rule would hold; the gain was not measured. It is off because it
  // breaks what an operator asked for. Turn it on when the move matters more than the rule.
  // journal/rolls.md explains rules, but not this flag.
  command.add_flag("--ignore-rules", flags.ignore_rules, "Move them even if a rule forbids it");
  // This foresees a refusal, and the drain's time; the gain was not measured. It is off because it
  // moves nothing. Turn it on before a drain that may not fit. See journal/admission.md.
  CLI::Option* const dry_run = command.add_flag(
      "--dry-run", flags.dry_run,
      "Say whether it fits, and load the link for a second to say how long it should take");
  // This returns without waiting: after 0.22 to 0.26 s among 1,000 hosts, where a drain took 10.6
  // to 10.7 s (bench/fleet.md). It is off because exit code 0 then does not mean that the host is
  // empty. Turn it on if a script follows the migration itself. No journal entry discusses it.
  command
      .add_flag("--detach", flags.detach,
                "Start it and return at once, with exit code 0 though it has not ended")
      ->excludes(dry_run);
}

void add_drain(Program& program) {
  CLI::App& command = add_command(program.root(), "drain", "Cordon a host and move its VMs away",
                                  "caravan drain h1 --dry-run\n"
                                  "caravan drain h1 --to h2 --except db-0 --bandwidth 500mbit");
  command.footer(
      command.get_footer() +
      "\n\nExit code 0 means that the host is empty and may be switched off, unless you "
      "gave\n--except, --detach or --dry-run. With 5 it may hold the only copies of its VMs.");
  MoveFlags& flags = program.on<MoveFlags>(command, drain);
  add_name(command, "host", "host", flags.source, "The host to empty")->required();
  CLI::Option* const to =
      add_name(command, "--to", "host", flags.destination,
               "Default: the neighbour that needs the least sent, of those with room");
  // This drains a host whose VMs fit on no one neighbour; the gain was not measured. It is off
  // because one group may move while another fails, and a template then takes memory on several
  // hosts. Turn it on when a refusal proposes a split. No journal entry discusses the flag, but
  // journal/rolls.md says what VMs lose by moving separately.
  command
      .add_flag("--split", flags.split,
                "If no single neighbour has room, move separate groups, each all or none")
      ->excludes(to);
  // This lets the other VMs go when one cannot; the gain was not measured. It is off because the
  // host is then not empty. Give it for a VM that is pinned or does not fit. No journal entry
  // discusses it.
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

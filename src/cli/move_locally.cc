#include "cli/move_locally.h"

#include "cli/fleet_views.h"
#include "cli/follow.h"
#include "cli/progress.h"
#include "cli/to_disk.h"
#include "control/fleet/remains.h"

namespace caravan {
namespace {

using api::Migration;

// Until it ends, or until waiting would only hide that it has not.
Result<api::LocalDrain> follow_drain(const LocalClient& agent, const std::string& id,
                                     const MoveFlags& flags) {
  const int64_t timeout_ms = flags.options.timeout_ms();
  const Instant limit = timeout_ms > 0 ? Clock::now() + timeout_ms * 1ms + kAbortPatience : kNever;
  Progress progress = Progress::for_standard_error();
  Instant certain_at = Clock::now();
  Result<api::LocalDrain> last = agent.follow_drain(id, [&](const Migration& status) {
    const Instant now = Clock::now();
    if (flags.detach) return status.state() == Migration::ADMITTING && !stopped_waiting;
    if (flags.shows_progress && !flags.dry_run) tell(progress.update(status, now));
    if (!status.in_doubt() && status.state() != Migration::UNCONFIRMED) certain_at = now;
    return !stopped_waiting && now < limit && now - certain_at < 2 * kAbortPatience;
  });
  tell(progress.finish());
  return last;
}

Report report_drain(const api::LocalDrain& drain, const MoveFlags& flags) {
  const Migration& status = drain.status();
  Report report = report_outcome(status);
  (*report.json)["source_empty"] = false;
  if (!is_final(status) && flags.dry_run) {
    report.exit = Exit::kFailed;
  } else if (!is_final(status) && flags.detach && !stopped_waiting) {
    report.exit = Exit::kDone;
  } else if (status.in_doubt() || status.state() == Migration::UNCONFIRMED) {
    report.text += fmt::format(
        "The VMs wait for {0}. Only if {0} is switched off or gone for good, run them here with: "
        "caravan vm resume VM... --force --agent IP:PORT\n",
        status.destination());
  }
  if (status.state() != Migration::COMMITTED) return report;

  const Remains remains{
      .vms = {drain.remaining_vms().begin(), drain.remaining_vms().end()},
      .migrations = {drain.inbound_migrations().begin(), drain.inbound_migrations().end()}};
  report.json->update({{"source_empty", remains.empty()},
                       {"remaining_vms", remains.vms},
                       {"inbound_migrations", remains.migrations}});
  report.text += format_remains(status.source(), remains);
  const auto stays = [&](const std::string& vm) { return std::ranges::count(flags.vms, vm) > 0; };
  if (!remains.migrations.empty() || !std::ranges::all_of(remains.vms, stays))
    report.exit = Exit::kFailed;
  return report;
}

Result<Report> move(const LocalClient& agent, const MoveFlags& flags) {
  api::LocalDrainRequest request;
  request.set_destination(flags.destination);
  request.mutable_staying()->Add(flags.vms.begin(), flags.vms.end());
  *request.mutable_options() = flags.options;
  request.mutable_options()->set_dry_run(flags.dry_run);
  request.set_ignore_rules(flags.ignore_rules);
  catch_interrupts();
  ASSIGN_OR_RETURN(api::LocalDrain drain, agent.start_drain(request));
  if (const Migration started = drain.status(); !is_final(started)) {
    if (!flags.dry_run && !flags.detach)
      tell(fmt::format("Migration {}: {} to {}\n", started.id(), flags.source,
                       started.destination()));
    ASSIGN_OR_RETURN(drain, follow_drain(agent, started.id(), flags));
  }
  return report_drain(drain, flags);
}

}  // namespace

Result<Report> drain_locally(const LocalClient& agent, const MoveFlags& flags) {
  if (flags.to_disk && flags.detach)
    return invalid("the command saves what has not moved, so it must wait: leave --detach out");
  // A deadline ends no move, and the disk must have its turn before it.
  MoveFlags first = flags;
  if (flags.to_disk && flags.options.has_deadline() && flags.options.timeout_ms() == 0)
    first.options.set_timeout_ms(flags.options.deadline().within_ms() / 2 + 1);
  Result<Report> moved = move(agent, first);
  if (!flags.to_disk || stopped_waiting) return moved;
  if (moved.ok() ? moved->exit == Exit::kDone : absl::IsInvalidArgument(moved.status()))
    return moved;
  if (!moved.ok()) warn("the VMs have not moved: " + message_of(moved.status()));
  ASSIGN_OR_RETURN(Report saved, save_host(agent, flags));
  if (!moved.ok()) return saved;
  saved.text.insert(0, moved->text);
  for (const Json& vm : moved->json->at("committed_vms")) {
    for (const char* field : {"vms", "committed_vms"}) (*saved.json)[field].push_back(vm);
  }
  (*saved.json)["parts"].push_back(*moved->json);
  return saved;
}

Result<Report> drain_locally(const Client& client, const MoveFlags& flags) {
  const Result<LocalClient> agent = LocalClient::find(client, flags.source);
  if (absl::IsUnavailable(agent.status())) {
    return error(Code::kUnavailable, "{}; with --agent IP:PORT a local drain needs no member",
                 message_of(agent.status()));
  }
  RETURN_IF_ERROR(agent.status());
  if (flags.on_placed) flags.on_placed();
  return drain_locally(*agent, flags);
}

}  // namespace caravan

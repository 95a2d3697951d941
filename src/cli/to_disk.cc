#include "cli/to_disk.h"

#include <absl/strings/str_join.h>

#include "base/units.h"
#include "cli/follow.h"
#include "cli/progress.h"
#include "cli/table.h"
#include "control/fleet/cordon.h"

namespace caravan {
namespace {

using api::Migration;
using Names = std::vector<std::string>;

std::string format_save(const api::Save& save) {
  const Migration& status = save.status();
  const std::string vms = count_of(status.vms_size(), "VM");
  switch (status.state()) {
    case Migration::COMMITTED:
      if (status.vms().empty()) return "There was nothing to save.\n";
      return fmt::format("Saved {} in {}: {} has {}, in place of {} without sharing.\n", vms,
                         format_duration(from_seconds(status.seconds())), save.file(),
                         format_bytes(save.file_bytes()), format_bytes(status.unshared_bytes()));
    case Migration::FITS:
      if (status.vms().empty()) return "There is nothing to save.\n";
      return fmt::format("The {} fit on the disk: they take {}, and {} is free.\n", vms,
                         format_bytes(status.footprint_bytes()),
                         format_bytes(status.destination_free_bytes()));
    case Migration::REFUSED:
      return fmt::format("Refused: {}.\nNothing was saved.\n", status.reason());
    case Migration::ABORTED:
      return fmt::format("The save was aborted: {}.\nThe VMs run on.\n", status.reason());
    default:
      return fmt::format(
          "{0} is being saved, and must not be switched off yet. To follow that: caravan migration "
          "watch {1}\n",
          status.source(), status.id());
  }
}

api::SaveRequest request_for(const MoveFlags& flags) {
  api::SaveRequest request;
  request.mutable_staying()->Add(flags.vms.begin(), flags.vms.end());
  request.set_dry_run(flags.dry_run);
  request.set_timeout_ms(flags.options.timeout_ms());
  request.set_pass_over_busy(flags.options.has_deadline());
  return request;
}

Result<api::Save> save(const LocalClient& agent, const MoveFlags& flags) {
  ASSIGN_OR_RETURN(const api::Save started, agent.start_save(request_for(flags)));
  if (!flags.detach)
    return follow_save(agent, started.status().id(), flags.shows_progress && !flags.dry_run);
  return agent.follow(started.status().id(), [](const api::Save& each) {
    return each.status().state() == Migration::ADMITTING;
  });
}

// Sets the disk to work on the VMs that the link would not move in time. Gives the save, if any.
std::optional<api::Save> save_latecomers(const Client& client, const LocalClient& agent,
                                         MoveFlags trial) {
  trial.dry_run = true;
  const Result<Report> forecast = drain(client, trial);
  if (!forecast.ok() || forecast->json->value("vms_late", Json()).empty()) return std::nullopt;
  api::SaveRequest request = request_for(trial);
  request.set_dry_run(false);
  for (const std::string vm : forecast->json->at("vms_in_time")) request.add_staying(vm);
  const Result<api::Save> started = agent.start_save(request);
  if (!started.ok()) return std::nullopt;
  const Result<api::Save> admitted = agent.follow(started->status().id(), [](const auto& each) {
    return each.status().state() == Migration::ADMITTING;
  });
  if (!admitted.ok() || admitted->status().state() == Migration::REFUSED) return std::nullopt;
  return *admitted;
}

// A group that is refused as a whole may fit in part, and a drain by a deadline finds that part.
Result<Report> move_what_fits(const Client& client, MoveFlags flags) {
  Result<Report> moved = drain(client, flags);
  if (flags.options.has_deadline() || flags.dry_run || !moved.ok() || moved->exit != Exit::kRefused)
    return moved;
  flags.options.set_commit_each(true);
  flags.options.mutable_deadline()->set_within_ms(1h / 1ms);
  Result<Report> part = drain(client, flags);
  if (const Result<AgentClient> source = client.agent(flags.source); source.ok())
    source->set_deadline({}).IgnoreError();
  return part.ok() && part->exit != Exit::kRefused ? part : moved;
}

void append(Json& whole, const Json& part, const char* field) {
  for (const Json& each : part.value(field, Json::array())) {
    if (std::count(whole[field].begin(), whole[field].end(), each) == 0)
      whole[field].push_back(each);
  }
}

Result<Report> move_and_save(const Client& client, const LocalClient& agent,
                             const MoveFlags& flags) {
  MoveFlags move = flags;
  move.to_disk = false;
  ASSIGN_OR_RETURN(const api::Inspection before, agent.inspect());
  for (const api::Vm& vm : before.vms()) {
    if (vm.has_save()) move.vms.push_back(vm.name());
  }
  std::optional<api::Save> early;
  if (flags.options.has_deadline() && !flags.dry_run) {
    if (flags.on_placed) flags.on_placed();
    const Instant began = Clock::now();
    early = save_latecomers(client, agent, move);
    const Duration left = flags.options.deadline().within_ms() * 1ms - (Clock::now() - began);
    move.options.mutable_deadline()->set_within_ms(std::max<Duration>(left, 1ms) / 1ms);
    if (early) std::ranges::copy(early->status().vms(), std::back_inserter(move.vms));
  }
  std::vector<Report> earlier;
  if (Result<Report> moved = move_what_fits(client, move); moved.ok()) {
    if (moved->exit == Exit::kDone && !early && move.vms == flags.vms) {
      (*moved->json)["saved_vms"] = Json::array();
      return moved;
    }
    earlier.push_back(*std::move(moved));
  } else if (exit_for(moved.status()) == Exit::kBadInput && !early) {
    return moved;
  } else {
    warn("the VMs have not moved: " + message_of(moved.status()));
  }
  if (early) {
    ASSIGN_OR_RETURN(early, follow_save(agent, early->status().id(), flags.shows_progress));
    earlier.push_back(report_save(*early));
  }
  if (stopped_waiting && !earlier.empty()) return earlier.back();

  ASSIGN_OR_RETURN(api::Save rest, save(agent, flags));
  if (early && rest.status().vms().empty() && early->status().state() == Migration::COMMITTED) {
    *early->mutable_remaining_vms() = rest.remaining_vms();
    rest = *early;
  }
  Report all = report_save(rest, flags.vms);
  for (const Report& part : earlier) {
    for (const char* field : {"vms", "committed_vms", "saved_vms"})
      append(*all.json, *part.json, field);
    (*all.json)["parts"].push_back(*part.json);
  }
  const Names moved = all.json->at("committed_vms");
  if (flags.dry_run && !earlier.empty()) all.text.insert(0, earlier.front().text);
  if (moved.empty()) return all;
  all.text.insert(0, fmt::format("Moved {}.\n", absl::StrJoin(moved, ", ")));
  if (all.exit == Exit::kRefused) {  // A refusal means that nothing has moved.
    all.exit = Exit::kAborted;
    (*all.json)["state"] = enum_name(Migration::ABORTED);
  }
  return all;
}

}  // namespace

Result<api::Save> follow_save(const LocalClient& agent, const std::string& id,
                              bool shows_progress) {
  catch_interrupts();
  Progress progress = Progress::for_standard_error();
  Result<api::Save> last = agent.follow(id, [&](const api::Save& save) {
    if (shows_progress) tell(progress.update(save.status(), Clock::now()));
    return !stopped_waiting;
  });
  tell(progress.finish());
  return last;
}

Report report_save(const api::Save& save, const Names& staying) {
  const Migration& status = save.status();
  const bool saved = status.state() == Migration::COMMITTED;
  const Names remaining(save.remaining_vms().begin(), save.remaining_vms().end());
  Report report{as_json(status), format_save(save), exit_for(status)};
  report.json->update({{"saved_vms", saved ? report.json->at("vms") : Json::array()},
                       {"save_file", save.file()},
                       {"save_bytes", save.file_bytes()},
                       {"source_empty", saved && remaining.empty()}});
  if (!saved) return report;
  (*report.json)["remaining_vms"] = remaining;
  report.text +=
      remaining.empty()
          ? fmt::format("{} may be switched off. Its next agent resumes what is saved.\n",
                        status.source())
          : fmt::format("{} must not be switched off: it still has {} in memory.\n",
                        status.source(), absl::StrJoin(remaining, ", "));
  const auto stays = [&](const std::string& vm) { return std::ranges::count(staying, vm) > 0; };
  if (!std::ranges::all_of(remaining, stays)) report.exit = Exit::kFailed;
  return report;
}

Result<Report> save_host(const LocalClient& agent, const MoveFlags& flags) {
  ASSIGN_OR_RETURN(const api::Save saved, save(agent, flags));
  Report report = report_save(saved, flags.vms);
  if (flags.detach && !is_final(saved.status())) report.exit = Exit::kDone;
  return report;
}

Result<Report> drain_to_disk(const Client& client, const MoveFlags& flags) {
  const Result<LocalClient> agent = LocalClient::find(client, flags.source);
  if (absl::IsUnavailable(agent.status())) {
    return error(Code::kUnavailable, "{}; with --agent IP:PORT a save needs no member",
                 message_of(agent.status()));
  }
  RETURN_IF_ERROR(agent.status());
  const bool moves = !flags.destination.empty() || flags.options.has_deadline() || flags.split;
  if (moves && flags.detach)
    return invalid("the command saves what has not moved, so it must wait: leave --detach out");
  if (!moves && flags.on_placed) flags.on_placed();
  Result<Report> report = moves ? move_and_save(client, *agent, flags) : save_host(*agent, flags);
  if (report.ok() && report->exit == Exit::kDone && !flags.dry_run &&
      read_cordon(client.store(), flags.source).value_or(Cordon::kOfAnOperator) !=
          Cordon::kOfAnOperator)
    take_cordon(client, flags.source).IgnoreError();  // A roll would lift its own.
  return report;
}

}  // namespace caravan

#include "cli/views/drain_report.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/units.h"
#include "cli/follow.h"
#include "cli/migration_fit.h"
#include "cli/views/fleet_views.h"
#include "cli/views/migration_views.h"
#include "cli/views/table.h"
#include "control/placement/remains.h"
#include "plan/drain_plan.h"
#include "plan/fate.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

using api::Migration;

// That the VMs have arrived does not yet mean that their host may be switched off.
void add_remains(Report& report, const Result<Remains>& remains, const Wish& wish) {
  if (!remains.ok()) {
    report.text +=
        fmt::format("It is not known whether {} is empty, so do not switch it off: {}.\n",
                    wish.source, message_of(remains.status()));
    report.exit = Exit::kUnsettled;
    return;
  }
  report.json->update({{"source_empty", remains->empty},
                       {"remaining_vms", remains->vms},
                       {"inbound_migrations", remains->migrations},
                       {"lost_vms", remains->lost_vms}});
  if (!remains->unknown_vms.empty()) (*report.json)["unknown_vms"] = remains->unknown_vms;
  if (!remains->templates.empty()) (*report.json)["unsaved_templates"] = remains->templates;
  if (wish.order.to_disk()) (*report.json)["saved_vms"] = remains->saved_vms;
  report.text += format_remains(wish.source, *remains);
  if (const Duration after = wish.order.resume_after_ms() * 1ms; after > 0s && remains->empty)
    report.text +=
        fmt::format("That holds for {}, and then they resume.\n", format_duration(after));
  const auto excepted = [&](const std::string& vm) {
    return std::ranges::count(wish.order.staying(), vm) > 0;
  };
  if (!remains->migrations.empty() || !remains->templates.empty() ||
      !std::ranges::all_of(remains->vms, excepted))
    report.exit = Exit::kFailed;
}

// The host stays empty only under a cordon that no roll will lift. The drain's agent has left one,
// unless it found a roll's there `before`, and that must do if etcd is away now.
Result<Remains> look_under_cordon(const Client& client, const AgentClient& agent,
                                  const std::vector<std::string>& moved, Cordon before,
                                  bool keeps_disk) {
  // Its agent takes no VMs until it has written the cordon itself.
  if (client.is_direct()) return look_for_remains(client, agent, moved, keeps_disk);
  const std::string& host = agent.host();
  const Client ahead =
      client.reading_ahead(with_keys_of_vms_at(host, {KeyRange::only(keys::cordoned(host))}));
  const Result<Cordon> found = read_cordon(ahead.store(), host);
  const Status taken =
      found.ok() && *found != Cordon::kOfAnOperator ? take_cordon(ahead, host) : found.status();
  if (!absl::IsUnavailable(taken) || before == Cordon::kOfARoll) RETURN_IF_ERROR(taken);
  ASSIGN_OR_RETURN(Remains remains, look_for_remains(ahead, agent, moved, keeps_disk));
  if (taken.ok() &&
      read_cordon(client.store(), host).value_or(Cordon::kOfAnOperator) != Cordon::kOfAnOperator) {
    return error(Code::kFailedPrecondition, "somebody has lifted its cordon");
  }
  return remains;
}

void add_saves(Report& report, const api::Drain& drain, const Migration& whole) {
  Json& json = *report.json;
  json["saves"] = as_json(std::vector(drain.saves().begin(), drain.saves().end()));
  json["saved_vms"] = Json::array();
  for (const Migration& save : drain.saves()) {
    if (save.state() != Migration::COMMITTED) continue;
    for (const std::string& vm : save.vms()) json["saved_vms"].push_back(vm);
  }
  if (whole.state() == Migration::FITS && !drain.saves().empty())
    json["seconds"] = whole.seconds_left();
}

void add_punctuality(Report& report, const api::Drain& drain, bool dry_run) {
  (*report.json)["vms_in_time"] =
      std::vector(drain.vms_in_time().begin(), drain.vms_in_time().end());
  (*report.json)["vms_late"] = std::vector(drain.vms_late().begin(), drain.vms_late().end());
  report.text += format_punctuality(drain, dry_run                    ? "would be"
                                           : drain.last_leg_started() ? "were"
                                                                      : "will be");
}

}  // namespace

Report report_drain(const Client& client, const AgentClient& agent, const Wish& wish,
                    const GivenOrder& given, Cordon before, const MoveFlags& flags) {
  const api::Drain& drain = given.drain;
  const std::vector<Migration> groups(drain.legs().begin(), drain.legs().end());
  const bool watched = !flags.detach && !stopped_waiting;
  const Migration whole =
      sum_up(drain, wish.source, watched ? Migration::UNKNOWN : Migration::ADMITTING);
  const int parts = drain.legs_size() + drain.saves_size() + (drain.waiting_vms().empty() ? 0 : 1);
  Report report = report_move(whole, flags);
  if (parts > 1 || !drain.saves().empty()) {
    report.text.clear();
    for (const Migration& leg : groups) report.text += report_move(leg, flags).text;
    for (const Migration& save : drain.saves()) {
      if (!save.vms().empty() || groups.empty()) report.text += format_save(save);
    }
    if (!drain.waiting_vms().empty()) {
      report.text += fmt::format("{} had yet to leave; see `caravan migration list --host {}`.\n",
                                 count_of(drain.waiting_vms_size(), "VM"), wish.source);
    }
    if (whole.state() == Migration::FITS && parts > 1)
      report.text += "In all it should take about " +
                     format_duration(from_seconds(whole.seconds_left())) + ".\n";
  }
  (*report.json)["groups"] = as_json(groups);
  report.json->update(as_json(drain.placement()));
  add_saves(report, drain, whole);
  if (wish.order.deadline_ms() > 0) add_punctuality(report, drain, flags.dry_run);
  for (const api::Host& host : given.neighbours) {
    std::vector<Migration> there;
    std::ranges::copy_if(groups, std::back_inserter(there),
                         [&](const Migration& leg) { return leg.destination() == host.name(); });
    if (!there.empty()) note_tight_fit(client, host, there.back(), report);
  }
  if ((flags.dry_run || report.exit == Exit::kRefused) && !only_saves(wish.order))
    report.text = format_details(drain.placement()) + report.text;

  (*report.json)["source_empty"] = false;
  if (whole.state() == Migration::COMMITTED) {
    const std::vector<std::string> moved(whole.committed_vms().begin(),
                                         whole.committed_vms().end());
    add_remains(report, look_under_cordon(client, agent, moved, before, wish.order.to_disk()),
                wish);
  } else if (before == Cordon::kOfARoll && !flags.dry_run && report.exit != Exit::kRefused) {
    take_cordon(client, wish.source).IgnoreError();  // This report does not call it empty.
  }
  return report;
}

Report report_drains(std::map<std::string, Result<Report>> reports, bool dry_run) {
  Report all{Json{{"drains", Json::array()}}};
  std::vector<std::string> empty;
  std::vector<std::string> others;
  bool any_began = false;
  for (auto& [host, result] : reports) {
    if (!result.ok()) {
      const std::string why = message_of(result.status());
      const Exit exit = exit_for(result.status());
      result = Report{Json{{"source", host}, {"error", why}, {"source_empty", false}},
                      fmt::format("It was not drained: {}.\n", why),
                      exit == Exit::kUnsettled ? exit : Exit::kFailed};
    } else {
      any_began = any_began || result->exit != Exit::kRefused;
    }
    ((*result->json)["source_empty"] == true ? empty : others).push_back(host);
    (*all.json)["drains"].push_back(*result->json);
    all.text += fmt::format("{}:\n{}\n", host, result->text);
    all.exit = std::max(all.exit, result->exit);
  }
  // A refusal means that nothing has moved.
  if (any_began && !dry_run && all.exit == Exit::kRefused) all.exit = Exit::kAborted;
  (*all.json)["empty_hosts"] = empty;
  if (dry_run) return all;
  if (!empty.empty()) all.text += "May be switched off: " + absl::StrJoin(empty, ", ") + ".\n";
  if (!others.empty())
    all.text += "Must not be switched off: " + absl::StrJoin(others, ", ") + ".\n";
  return all;
}

}  // namespace caravan

// caravan fleet.

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ranges>

#include "agent/migrations/migration_options.h"
#include "base/random.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/roll_flags.h"
#include "cli/views/fleet_views.h"
#include "cli/views/table.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/short_ids.h"
#include "control/placement/order_status.h"
#include "control/placement/rule_store.h"
#include "control/placement/site.h"
#include "control/placement/verdict.h"
#include "control/roll/doubling_store.h"
#include "control/roll/forecast.h"
#include "control/roll/hook.h"
#include "control/roll/launch.h"
#include "control/roll/roll_store.h"
#include "control/roll/runner.h"
#include "registry/records/access.h"

namespace caravan {
namespace {

using api::Roll;
using Names = std::vector<std::string>;

struct StartFlags {
  RollFlags options;
  bool dry_run = false;
  bool yes = false;
  Duration service_time = 0s;
};

struct SteerFlags {
  std::string id;  // Empty leaves the choice to `choose`.
  Names hosts;
  bool detach = false;
  api::RollOptions restart;  // What `resume` has been told of the hook.
};

struct ListFlags {
  size_t limit = 20;
};

std::atomic<bool> leaving = false;

// If it cannot be told where its VMs are, the rest of the report still holds.
Report report(const Client& client, Roll roll, Exit exit = Exit::kDone) {
  if (const Status found = find_together(client, roll); !found.ok()) {
    tell(fmt::format("caravan: VMs that the roll has put together are not shown: {}\n",
                     message_of(found)));
  }
  return {as_json(roll), format_details(roll), exit};
}

Report report(const api::RollForecast& plan) {
  return {as_json(plan), format_details(plan), is_futile(plan) ? Exit::kRefused : Exit::kDone};
}

// It runs only the commands of `trusted`, and succeeds if the roll ends as `hoped`. A second signal
// ends the process at once.
Result<Report> run(const Client& client, const Roll& roll, const api::RollOptions* trusted,
                   Roll::State hoped, const Names& remarks = {}) {
  on_interrupt([](int signal) {
    leaving = true;
    std::signal(signal, SIG_DFL);
  });
  std::signal(SIGPIPE, [](int) {});  // Unlike ignoring it, this is not passed on to hooks.
  RollLog log([](const std::string& line) { tell(line + "\n"); });
  log.count(roll);
  log.say(roll.id(), enum_name(roll.state()));
  for (const std::string& remark : remarks) log.say(roll.id(), remark);
  Result<Roll> ended =
      run_roll(client, {roll, trusted != nullptr ? std::optional(trusted->exec()) : std::nullopt,
                        leaving, log, trusted != nullptr ? trusted->check() : ""});
  if (absl::IsNotFound(ended.status()) &&
      absl::IsNotFound(read_roll_head(client.store(), roll.id()).status())) {
    return error(Code::kDataLoss,
                 "etcd no longer has roll {}, as after a restore; see `caravan etcd recovery`, and "
                 "then start it again or lift its cordons",
                 roll.id());
  }
  ASSIGN_OR_RETURN(const Roll last, std::move(ended));
  // A cancel fails a host that was moving only if its VMs are not back in service.
  bool as_hoped = last.state() == hoped;
  for (int i = 0; i < std::min(roll.hosts_size(), last.hosts_size()); ++i) {
    if (is_moving(roll.hosts(i)) && last.hosts(i).step() == api::RollHost::FAILED) as_hoped = false;
  }
  return report(client, last, as_hoped ? Exit::kDone : Exit::kFailed);
}

Result<Report> take_over(const Client& client, const Roll& found, RollFlags& flags) {
  const api::RollOptions ordered = flags.over_defaults(0);
  ASSIGN_OR_RETURN(const Roll roll,
                   amend_roll(client, found.id(), ordered,
                              [&](const auto& options) { return flags.over(options); }));
  const Names changes = format_changes(found.options(), roll.options());
  Names what = changes;
  what.insert(what.begin(), "roll " + roll.id());
  record(client, {"take-over-roll", absl::StrJoin(what, "; ")});
  return run(client, roll, &ordered, Roll::DONE, changes);
}

Surveyor surveyor(const Client& client) {
  return [&](Fleet& fleet, const Names& hosts) { return survey_hosts(client, fleet, hosts); };
}

// What the same command would do without --dry-run, which is to take that roll over.
Result<Report> plan_takeover(const Client& client, const std::string& id, StartFlags& flags) {
  ASSIGN_OR_RETURN(StoredRoll stored, read_roll(client.store(), id));
  Roll& roll = stored.roll;
  *roll.mutable_options() = flags.options.over(roll.options());
  RETURN_IF_ERROR(check_restart_is_stated(roll.options()));
  ASSIGN_OR_RETURN(const Fleet fleet, read_fleet(client));
  ASSIGN_OR_RETURN(const RuleMap rules, read_rule_map(client));
  ASSIGN_OR_RETURN(const Doublings doublings, read_doublings(client, roll));
  ASSIGN_OR_RETURN(const api::RollForecast plan,
                   forecast_rest(roll, with_live_figures(client, fleet), rules, doublings,
                                 flags.service_time, surveyor(client), unix_ms()));
  Report rest = report(plan);
  (*rest.json)["takes_over"] = id;
  rest.text = fmt::format("This would take over roll {}, which is {}. If that goes on:\n\n{}", id,
                          enum_name(roll.state()), rest.text);
  return rest;
}

Result<Report> roll(const Client& client, StartFlags& flags) {
  const api::RollOptions wanted = flags.options.over_defaults(0);
  RETURN_IF_ERROR(check_options(wanted.migration()));
  ASSIGN_OR_RETURN(const std::optional<Roll> same, find_same_roll(client.store(), wanted));
  if (same && flags.dry_run) return plan_takeover(client, same->id(), flags);
  if (same) return take_over(client, *same, flags.options);
  RETURN_IF_ERROR(check_restart_is_stated(wanted));

  const bool asks = !flags.dry_run && !flags.yes && ::isatty(STDIN_FILENO) != 0;
  ASSIGN_OR_RETURN(const Fleet fleet, read_fleet(client));
  const std::string id = fmt::format("r-{:08x}", fresh_seed() >> 32);
  ASSIGN_OR_RETURN(Roll roll, make_roll(id, wanted, fleet, unix_ms()));
  *roll.mutable_options() = flags.options.over_defaults(roll.hosts_size());
  if (flags.dry_run || asks) {
    ASSIGN_OR_RETURN(const RuleMap rules, read_rule_map(client));
    const api::RollForecast plan = forecast(roll, with_live_figures(client, fleet), rules,
                                            flags.service_time, surveyor(client));
    const Status allowed = check_sites_are_free(client.store(), roll);
    if (flags.dry_run) {
      if (!allowed.ok())
        tell(fmt::format("caravan: it could not start now: {}\n", message_of(allowed)));
      return report(plan);
    }
    RETURN_IF_ERROR(allowed);
    tell(format_details(plan));
    if (!agrees_to(format_question(roll))) return error(Code::kCancelled, "nothing was done");
    roll.set_started_unix_ms(unix_ms());
  }
  ASSIGN_OR_RETURN(roll, start_roll(client, roll));
  if (roll.id() != id) return take_over(client, roll, flags.options);
  record(client, {"roll", fmt::format("roll {}, of {}", id, count_of(roll.hosts_size(), "host"))});
  return run(client, roll, &wanted, Roll::DONE);
}

// Those that are open, or else the latest.
Result<Rolls> rolls_in_hand(Store& store) {
  ASSIGN_OR_RETURN(Rolls heads, read_roll_heads(store));
  if (std::ranges::any_of(heads, is_open)) {
    std::erase_if(heads, std::not_fn(is_open));
  } else if (!heads.empty()) {
    heads = {heads.back()};
  }
  return heads;
}

// The open roll that the host is in, or else the latest.
Result<std::string> roll_of(Store& store, const std::string& host) {
  ASSIGN_OR_RETURN(Rolls heads, read_roll_heads(store));
  std::ranges::stable_partition(heads, std::not_fn(is_open));
  for (const Roll& head : heads | std::views::reverse) {
    Result<StoredRoll> stored = read_roll(store, head.id());
    if (absl::IsNotFound(stored.status())) continue;  // It has just been forgotten.
    RETURN_IF_ERROR(stored.status());
    if (find_host(stored->roll, host) != nullptr) return head.id();
  }
  return error(Code::kNotFound, "{} is in no roll; see `caravan fleet list`", host);
}

// The roll that was named, or the current one of the hosts that were, or the only one in hand.
Result<std::string> choose(Store& store, const SteerFlags& flags) {
  if (!flags.id.empty()) {
    ASSIGN_OR_RETURN(const Rolls heads, read_roll_heads(store));
    Names ids;
    for (const Roll& head : heads) ids.push_back(head.id());
    return whole_id("roll", flags.id, std::move(ids));
  }
  if (!flags.hosts.empty()) return roll_of(store, flags.hosts.front());
  ASSIGN_OR_RETURN(const Rolls heads, rolls_in_hand(store));
  if (heads.size() == 1) return heads.front().id();
  if (heads.empty())
    return error(Code::kNotFound, "there has been no roll; see `caravan fleet roll --help`");
  Names ids;
  for (const Roll& head : heads)
    ids.push_back(fmt::format("{} ({})", head.id(), format_sites(head)));
  return invalid("{} rolls have not ended, so name one: {}", ids.size(), absl::StrJoin(ids, ", "));
}

Result<Roll> change(const Client& client, const SteerFlags& flags, const std::string& verb,
                    const std::function<Status(Roll&)>& order) {
  ASSIGN_OR_RETURN(const std::string id, choose(client.store(), flags));
  ASSIGN_OR_RETURN(Roll roll, change_roll(client, id, order));
  record(client, {verb + "-roll", "roll " + id, "", flags.hosts});
  return roll;
}

Result<Report> list(const Client& client, const ListFlags& flags) {
  ASSIGN_OR_RETURN(Rolls rolls, read_roll_heads(client.store()));
  size_t surplus = rolls.size() - std::min(rolls.size(), flags.limit);
  std::erase_if(rolls,
                [&](const Roll& head) { return surplus > 0 && surplus-- && !is_open(head); });
  ASSIGN_OR_RETURN(rolls, with_hosts(client.store(), std::move(rolls)));
  for (Roll& roll : rolls) RETURN_IF_ERROR(find_together(client, roll));
  return Report{as_json(rolls), format_list(rolls)};
}

// Of several, the JSON is the newest's, and names the others.
Result<Report> status(const Client& client, const SteerFlags& flags) {
  if (!flags.id.empty()) {
    ASSIGN_OR_RETURN(const std::string id, choose(client.store(), flags));
    ASSIGN_OR_RETURN(const StoredRoll stored, read_roll(client.store(), id));
    return report(client, stored.roll);
  }
  ASSIGN_OR_RETURN(Rolls rolls, rolls_in_hand(client.store()));
  if (rolls.empty()) return Report{Json{{"state", "none"}}, "There has been no roll.\n"};
  ASSIGN_OR_RETURN(rolls, with_hosts(client.store(), std::move(rolls)));
  Report all = report(client, rolls.back());
  rolls.pop_back();
  Json& others = (*all.json)["other_open_rolls"] = Json::array();
  for (const Roll& other : rolls) {
    others.push_back(other.id());
    all.text += "\n" + report(client, other).text;
  }
  return all;
}

Result<Report> pause(const Client& client, const SteerFlags& flags) {
  ASSIGN_OR_RETURN(const Roll roll, change(client, flags, "pause", [&](Roll& stored) {
                     return pause_roll(stored, client.operator_name());
                   }));
  return report(client, roll);
}

Status prepare_to_run(const Client& client, const SteerFlags& flags, Roll& roll) {
  if (roll.seal() != signature_of(roll, client.security())) {
    return error(
        Code::kPermissionDenied,
        "roll {0} was not stored with this operator's key, so its hook is not trusted; use "
        "`caravan fleet resume {0} --detach`, then `caravan fleet roll` with its selector and "
        "hook",
        roll.id());
  }
  if (flags.restart.expect_restart() || flags.restart.no_restart()) {
    roll.mutable_options()->set_expect_restart(flags.restart.expect_restart());
    roll.mutable_options()->set_no_restart(flags.restart.no_restart());
    roll.set_seal(signature_of(roll, client.security()));
  }
  return check_restart_is_stated(roll.options());
}

Result<Report> resume(const Client& client, const SteerFlags& flags) {
  ASSIGN_OR_RETURN(const Roll roll, change(client, flags, "resume", [&](Roll& stored) {
                     RETURN_IF_ERROR(resume_roll(stored));
                     return flags.detach ? ok() : prepare_to_run(client, flags, stored);
                   }));
  if (flags.detach) return report(client, roll);
  return run(client, roll, &roll.options(), Roll::DONE);
}

std::string format_end(const api::Migration& end, const Status& safe) {
  if (!safe.ok()) return fmt::format("Warning: {}.\n", message_of(safe));
  const std::string text =
      fmt::format("Migration {} from {} was {}", end.id(), end.source(), enum_name(end.state()));
  if (!end.resolved_vms().empty()) {
    return fmt::format("{}, and these VMs have been revived or discarded since: {}.\n", text,
                       absl::StrJoin(end.resolved_vms(), " "));
  }
  if (end.committed_vms().empty()) return text + ", and moved no VM.\n";
  return fmt::format("{}, and these VMs are on {}: {}.\n", text, end.destination(),
                     absl::StrJoin(end.committed_vms(), " "));
}

// A runner has seen most of them end. But one may have given up on a silent source, and a roll that
// had stopped has had no runner.
Status end_migrations(const Client& client, const Roll& roll, Report& report) {
  std::vector<api::RollHost> hosts;
  std::ranges::copy_if(roll.hosts(), std::back_inserter(hosts),
                       [](const api::RollHost& host) { return !host.migration().empty(); });
  using Legs = std::vector<api::Migration>;
  const auto orders = map_in_parallel(hosts, [&](const api::RollHost& host) -> Result<Legs> {
    api::Drain order;
    order.set_id(host.migration());
    ASSIGN_OR_RETURN(order, call_off_order(client, host.migration_source(), order, ""));
    Legs legs;
    for (const api::Migration& leg : order.legs()) legs.push_back(cancel_and_await(client, leg));
    return legs;
  });
  Json& all = (*report.json)["migrations"] = Json::array();
  for (const Result<Legs>& legs : orders) {
    RETURN_IF_ERROR(legs.status());
    for (const api::Migration& end : *legs) {
      all.push_back(as_json(end));
      const Status safe = check_ended_safely(end);
      if (!safe.ok()) report.exit = std::max(report.exit, exit_for(safe));
      report.text += format_end(end, safe);
    }
  }
  return ok();
}

Result<Report> cancel(const Client& client, const SteerFlags& flags) {
  ASSIGN_OR_RETURN(const Roll roll, change(client, flags, "cancel", [&](Roll& stored) {
                     return cancel_roll(stored, client.operator_name());
                   }));
  ASSIGN_OR_RETURN(Report report, run(client, roll, nullptr, Roll::CANCELLED));
  ASSIGN_OR_RETURN(const StoredRoll last, read_roll(client.store(), roll.id()));
  if (is_over(last.roll)) RETURN_IF_ERROR(end_migrations(client, last.roll, report));
  return report;
}

// A batch at a time, so that no write grows with the fleet. A wrong name stops the first.
Result<Report> change_hosts(const Client& client, const SteerFlags& flags, const std::string& verb,
                            const std::function<Status(Roll&, const Names&)>& order) {
  ASSIGN_OR_RETURN(const std::string id, choose(client.store(), flags));
  ASSIGN_OR_RETURN(const StoredRoll stored, read_roll(client.store(), id));
  Roll roll = stored.roll;
  RETURN_IF_ERROR(order(roll, flags.hosts));
  Names changed;
  for (int i = 0; i < roll.hosts_size(); ++i) {
    if (roll.hosts(i).step() != stored.roll.hosts(i).step())
      changed.push_back(roll.hosts(i).name());
  }
  auto batches = batches_of<std::string>(changed, kMostIdleChanges);
  if (batches.empty()) batches.emplace_back();
  for (const auto some : batches) {
    ASSIGN_OR_RETURN(roll, change_roll(client, id, [&](Roll& now) {
                       return order(now, Names(some.begin(), some.end()));
                     }));
  }
  record(client, {verb + "-roll", "roll " + id, "", flags.hosts});
  return report(client, roll);
}

Result<Report> retry(const Client& client, const SteerFlags& flags) {
  return change_hosts(client, flags, "retry", [](Roll& roll, const Names& hosts) {
    return retry_hosts(roll, hosts, unix_ms());
  });
}

Result<Report> skip(const Client& client, const SteerFlags& flags) {
  return change_hosts(client, flags, "skip", [&](Roll& roll, const Names& hosts) {
    return skip_hosts(roll, hosts, client.operator_name(), unix_ms());
  });
}

Result<Report> take_as_done(const Client& client, const SteerFlags& flags) {
  return change_hosts(client, flags, "accept", accept_hosts);
}

void add_roll(Program& program, CLI::App& group) {
  CLI::App& command = add_command(
      group, "roll", "Cordon, drain, service and uncordon every host; or take such a roll over",
      "caravan fleet roll --max-parallel 20 --dry-run --service-time 5m\n"
      "caravan fleet roll --selector site=oslo --window 22:00-06:00 --no-restart --exec ./patch\n"
      "caravan fleet roll --expect-restart --exec 'ssh \"$1\" shutdown -r +1'");
  StartFlags& flags = program.on<StartFlags>(command, roll);
  flags.options.add_to(command);
  // This foretells a roll: for 1,000 hosts it took 0.09 s, and said 97 to 98 s for rolls of 94 to
  // 96 s without access control (bench/fleet.md). It is off because it services nothing. Turn it on
  // before a large roll, to learn how many spares that needs. See journal/rolls.md.
  command.add_flag("--dry-run", flags.dry_run,
                   "Give the waves, the spares needed and the time; do nothing");
  // This saves one question; the gain was not measured. It is off because a roll touches every
  // host. Turn it on when you have already seen the plan. No journal entry discusses it.
  command.add_flag("-y,--yes", flags.yes, "On a terminal, do not show the plan and ask first");
  // This puts the hooks into the plan's time; the gain was not measured. It is off because only the
  // operator knows how long they take. Give it with a slow hook. No journal entry discusses it.
  add_parsed(command, "--service-time", "TIME", flags.service_time, parse_duration,
             "What the plan allows for a hook and the host's return");
}

}  // namespace

void add_fleet_commands(Program& program) {
  CLI::App& group =
      add_group(program.root(), "fleet", "Service many hosts in turn, or even them out");
  add_roll(program, group);
  add_rebalance(program, group);
  CLI::App& listing = add_command(group, "list", "List rolls, oldest first", "caravan fleet list");
  add_count(listing, "--limit", program.on<ListFlags>(listing, list).limit, 1,
            "The newest so many, and any that have not ended (default: 20)");

  const auto add = [&](const char* name, auto action, const char* summary) {
    CLI::App& command = add_command(group, name, summary, fmt::format("caravan fleet {}", name));
    SteerFlags& flags = program.on<SteerFlags>(command, action);
    add_name(command, "id", "roll", flags.id, "Default: the one that has not ended, or the latest");
    return std::pair(&command, &flags);
  };
  add("status", status, "Show a roll");
  add("pause", pause, "Begin no more hosts");
  const auto [resuming, resumed] =
      add("resume", resume, "Go on with a roll, and run it if nobody else does");
  // This returns at once; the gain was not measured. It is off because a roll stands still without
  // a runner. Turn it on if another process runs the roll. journal/fleet.md explains runners, but
  // not this flag.
  CLI::Option* const detach =
      resuming->add_flag("--detach", resumed->detach, "Leave the running to others");
  add_restart_flags(*resuming, resumed->restart);
  detach->excludes("--expect-restart", "--no-restart");
  add("cancel", cancel, "Abort its drains, and wait for hosts being serviced");

  const auto add_for_hosts = [&](const char* name, auto action, const char* summary,
                                 const char* help) {
    CLI::App& command = add_command(group, name, summary, fmt::format("caravan fleet {} h7", name));
    SteerFlags& flags = program.on<SteerFlags>(command, action);
    add_name(command, "--roll", "roll", flags.id, "Default: the latest of these hosts");
    return add_name(command, "hosts", "host", flags.hosts, help);
  };
  add_for_hosts("retry", retry, "Give failed, interrupted or skipped hosts another turn",
                "Default: all that failed or were skipped");
  add_for_hosts("skip", skip, "Leave hosts out that have yet to have their turn", "")->required();
  add_for_hosts("accept", take_as_done, "Take such hosts as serviced, without their hook", "")
      ->required();
}

}  // namespace caravan

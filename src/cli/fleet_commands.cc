// caravan fleet.

#include <atomic>
#include <csignal>

#include "base/random.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/fleet_views.h"
#include "cli/migration_flags.h"
#include "control/fleet/forecast.h"
#include "control/fleet/hook.h"
#include "control/fleet/roll_store.h"
#include "control/fleet/runner.h"

namespace caravan {
namespace {

using api::Roll;
using Names = std::vector<std::string>;

struct RollFlags {
  std::map<std::string, std::string> selector;
  std::string exec;
  uint32_t max_parallel = 1;
  uint32_t max_per_site = 0;
  std::optional<uint32_t> max_unavailable;
  std::optional<uint32_t> max_failures;
  uint32_t retries = 3;
  Duration backoff = 2s;
  Duration return_timeout = 15min;
  bool expect_restart = false;
  api::MigrationOptions migration;
  bool dry_run = false;
  Duration service_time = 0s;
};

std::atomic<bool> leaving = false;

api::RollOptions options_from(const RollFlags& flags) {
  api::RollOptions options;
  options.mutable_selector()->insert(flags.selector.begin(), flags.selector.end());
  options.set_exec(flags.exec);
  options.set_max_parallel(flags.max_parallel);
  options.set_max_per_site(flags.max_per_site);
  options.set_max_unavailable(flags.max_unavailable.value_or(flags.max_parallel));
  options.set_retries(flags.retries);
  options.set_backoff_ms(flags.backoff / 1ms);
  options.set_return_timeout_ms(flags.return_timeout / 1ms);
  options.set_expect_restart(flags.expect_restart);
  *options.mutable_migration() = flags.migration;
  return options;
}

Result<Report> report(const Result<Roll>& roll) {
  RETURN_IF_ERROR(roll.status());
  return Report{as_json(*roll), format_details(*roll)};
}

// Succeeds if the roll ends as `hoped`. A second signal ends the process at once.
Result<Report> run(const Client& client, const Roll& roll, std::optional<std::string> hook,
                   Roll::State hoped) {
  on_interrupt([](int signal) {
    leaving = true;
    std::signal(signal, SIG_DFL);
  });
  std::signal(SIGPIPE, [](int) {});  // Unlike ignoring it, this is not passed on to hooks.
  const auto say = [](const std::string& line) { tell(line + "\n"); };
  say(fmt::format("Roll {}: {}", roll.id(), enum_name(roll.state())));
  ASSIGN_OR_RETURN(const Roll last, run_roll(client, {roll, std::move(hook), leaving, say}));
  return Report{as_json(last), format_details(last),
                last.state() == hoped ? Exit::kDone : Exit::kFailed};
}

Result<Report> roll(const Client& client, const RollFlags& flags) {
  constexpr uint32_t kHostsForEachFailure = 20;
  ASSIGN_OR_RETURN(const Fleet fleet, read_fleet(client, /*live=*/flags.dry_run));
  ASSIGN_OR_RETURN(Roll roll, make_roll(fmt::format("r-{:08x}", fresh_seed() >> 32),
                                        options_from(flags), fleet, unix_ms()));
  roll.mutable_options()->set_max_failures(
      flags.max_failures.value_or(roll.hosts_size() / kHostsForEachFailure));
  if (flags.dry_run) {
    const api::RollForecast expected = forecast(roll, fleet, flags.service_time);
    return Report{as_json(expected), format_details(expected)};
  }
  ASSIGN_OR_RETURN(roll, start_roll(client, roll));
  return run(client, roll, flags.exec, Roll::DONE);
}

Result<Report> status(const Client& client) {
  const Result<StoredRoll> stored = read_roll(client.store());
  if (absl::IsNotFound(stored.status()))
    return Report{Json{{"state", "none"}}, "There has been no roll.\n"};
  RETURN_IF_ERROR(stored.status());
  return report(stored->roll);
}

Result<Report> pause(const Client& client) {
  return report(change_roll(client.store(),
                            [&](Roll& roll) { return pause_roll(roll, client.operator_name()); }));
}

Result<Report> resume(const Client& client, const bool& detach) {
  ASSIGN_OR_RETURN(
      const Roll roll, change_roll(client.store(), [&](Roll& stored) {
        if (detach || stored.seal() == seal_of(stored, client.security()))
          return resume_roll(stored);
        return error(
            Code::kPermissionDenied,
            "roll {} was not stored with this operator's key, so its hook is not trusted; use "
            "`caravan fleet resume --detach`, then `caravan fleet roll` with its selector and hook",
            stored.id());
      }));
  return detach ? report(roll) : run(client, roll, roll.options().exec(), Roll::DONE);
}

Result<Report> cancel(const Client& client) {
  ASSIGN_OR_RETURN(const Roll roll, change_roll(client.store(), [&](Roll& stored) {
                     return cancel_roll(stored, client.operator_name());
                   }));
  return run(client, roll, std::nullopt, Roll::CANCELLED);
}

template <Status (*kOrder)(Roll&, const Names&)>
Result<Report> order(const Client& client, const Names& hosts) {
  return report(change_roll(client.store(), [&](Roll& roll) { return kOrder(roll, hosts); }));
}

void add_roll(Program& program, CLI::App& group) {
  CLI::App& command = add_command(
      group, "roll", "Cordon, drain, service and uncordon every host; or stand by for such a roll",
      "caravan fleet roll --max-parallel 20 --dry-run --service-time 5m\n"
      "caravan fleet roll --selector site=oslo --exec 'ssh \"$1\" ./patch'");
  RollFlags& flags = program.on<RollFlags>(command, roll);
  add_labels(command, "--selector", flags.selector, "Only hosts with this label");
  add_parsed(command, "--exec", "CMD", flags.exec, parse_text,
             "Run here for each emptied host, whose name is $1 and $CARAVAN_HOST");
  add_count(command, "--max-parallel", flags.max_parallel, 1, "Drains at once (default: 1)");
  add_count(command, "--max-per-site", flags.max_per_site, 1, "Drains at once in one site");
  add_count(command, "--max-unavailable", flags.max_unavailable, 1,
            "Hosts out of service at once (default: as --max-parallel)");
  add_count(command, "--max-failures", flags.max_failures, 0,
            "Halt when more hosts than this have failed (default: 1 in 20)");
  add_count(command, "--retries", flags.retries, 0, "Of a drain, never of a hook (default: 3)");
  add_parsed(command, "--backoff", "TIME", flags.backoff, parse_duration,
             "Before the first retry; it doubles (default: 2s)");
  add_parsed(command, "--return-timeout", "TIME", flags.return_timeout, parse_duration,
             "How long an agent has to return after its hook (default: 15m)");
  command.add_flag("--expect-restart", flags.expect_restart,
                   "Wait for a new agent, as after a hook that only begins a reboot");
  add_migration_flags(command, flags.migration);
  CLI::Option* const dry_run = command.add_flag(
      "--dry-run", flags.dry_run, "Give the waves, the spares needed and the time; do nothing");
  add_parsed(command, "--service-time", "TIME", flags.service_time, parse_duration,
             "What a dry run allows for a hook and the host's return")
      ->needs(dry_run);
}

}  // namespace

void add_fleet_commands(Program& program) {
  CLI::App& group = add_group(program.root(), "fleet", "Service many hosts, a few at a time");
  add_roll(program, group);
  program.on(add_command(group, "status", "Show the latest roll", "caravan fleet status"), status);
  program.on(add_command(group, "pause", "Begin no more hosts", "caravan fleet pause"), pause);
  CLI::App& resuming =
      add_command(group, "resume", "Go on with the roll, and run it if nobody else does",
                  "caravan fleet resume");
  resuming.add_flag("--detach", program.on<bool>(resuming, resume), "Leave the running to others");
  program.on(add_command(group, "cancel", "Abort its drains, and wait for hosts being serviced",
                         "caravan fleet cancel"),
             cancel);

  CLI::App& retry = add_command(group, "retry", "Give failed or interrupted hosts another turn",
                                "caravan fleet retry h7");
  add_name(retry, "hosts", "host", program.on<Names>(retry, order<retry_hosts>),
           "Default: all that failed");
  CLI::App& accept = add_command(group, "accept", "Take such hosts as serviced, without their hook",
                                 "caravan fleet accept h7");
  add_name(accept, "hosts", "host", program.on<Names>(accept, order<accept_hosts>), "")->required();
}

}  // namespace caravan

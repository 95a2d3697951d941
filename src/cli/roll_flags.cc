#include "cli/roll_flags.h"

#include "base/units.h"
#include "cli/flags.h"
#include "cli/migration_flags.h"
#include "control/roll/hook.h"
#include "control/roll/window.h"

namespace caravan {
namespace {

using Options = api::RollOptions;

Result<uint64_t> parse_ms(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  return duration / 1ms;
}

Result<uint64_t> parse_limit_ms(const std::string& text) {
  ASSIGN_OR_RETURN(const uint64_t ms, parse_ms(text));
  if (ms == 0) return invalid("a hook needs a limit of at least 1ms, such as 2h");
  return ms;
}

Result<std::string> parse_window(const std::string& text) {
  if (text == "always") return "";
  RETURN_IF_ERROR(Window::parse(text).status());
  return text;
}

auto count_from(uint32_t least) { return number_between<uint32_t>(least, 1'000'000); }

}  // namespace

// Neither is the default, since only the operator knows what the hook does. See
// journal/hook-defaults.md.
void add_restart_flags(CLI::App& command, Options& options) {
  const auto state = [&options](bool restarts) {
    options.set_expect_restart(restarts);
    options.set_no_restart(!restarts);
  };
  CLI::Option* const expected = command.add_flag_function(
      "--expect-restart", [state](int64_t given) { state(given > 0); },
      "The hook reboots the host, or orders that: wait for the reboot");
  command
      .add_flag_function(
          "--no-restart", [state](int64_t given) { state(given <= 0); },
          "The hook leaves no reboot to come: the host may take VMs at once")
      ->excludes(expected);
}

void RollFlags::add_to(CLI::App& command) {
  const auto add = [&](const std::string& flag, const char* type, auto parse, auto set,
                       const char* help) {
    const auto store = [this, flag, parse, set](const std::string& text) {
      const auto value = parse(text);
      reject_unless_ok(flag, value.status());
      std::invoke(set, options_, *value);
    };
    command.add_option_function<std::string>(flag, store, help)->type_name(type);
  };
  add_labels(command, "--selector", selector_, "Only hosts with this label");
  // The hook services each host while it is empty; the gain was not measured. It is off because
  // only the operator knows the command. Give it to patch or reboot hosts. See journal/fleet.md.
  add(
      "--exec", "CMD", parse_text, [](Options& options, auto& text) { options.set_exec(text); },
      "Run here for each emptied host, whose name is $1 and $CARAVAN_HOST; it needs "
      "--expect-restart or --no-restart");
  // This keeps VMs off a host that has come back unwell; the gain was not measured. It is off
  // because only the operator knows the command. See journal/rolls-without-a-spare.md.
  add(
      "--check", "CMD", parse_text, [](Options& options, auto& text) { options.set_check(text); },
      "Run like --exec once a host is back, which takes VMs only if this exits with 0");
  add("--hook-timeout", "TIME", parse_limit_ms, &Options::set_hook_timeout_ms,
      "Then the hook is stopped, and its host stays cordoned (default: 1h)");
  add("--max-parallel", "N", count_from(1), &Options::set_max_parallel,
      "Drains at once (default: 1)");
  // This spares a site's links; the gain was not measured. It is off because it can slow the roll.
  // Turn it on if one site cannot bear --max-parallel drains. No journal entry discusses it.
  add("--max-per-site", "N", count_from(1), &Options::set_max_per_site,
      "Drains at once in one site");
  add("--max-unavailable", "N", count_from(1), &Options::set_max_unavailable,
      "Hosts out of service at once, failed ones too (default: as --max-parallel)");
  add("--max-failures", "N", count_from(0), &Options::set_max_failures,
      "Halt when more hosts than this have failed (default: 1 in 20)");
  add("--retries", "N", count_from(0), &Options::set_retries,
      "Of a drain, never of a hook (default: 3)");
  add("--backoff", "TIME", parse_ms, &Options::set_backoff_ms,
      "Before the first retry; it doubles (default: 2s)");
  add("--return-timeout", "TIME", parse_ms, &Options::set_return_timeout_ms,
      "How long an agent has to return after its hook (default: 15m)");
  // This keeps hosts from beginning in busy hours; the gain was not measured. It is off because the
  // roll then waits. Turn it on if maintenance has set hours. See journal/rolls.md.
  add(
      "--window", "WHEN", parse_window,
      [](Options& options, auto& text) { options.set_window(text); },
      "Begin hosts only then, such as 'Mon-Fri 22:00-06:00 Europe/Oslo' (default: always)");
  // This services hosts that have no neighbour with room. It is off because their VMs are then down
  // for as long as the hook and the reboot take. See journal/saves.md.
  command.add_flag_function(
      "--to-disk", [this](int64_t given) { options_.set_to_disk(given > 0); },
      "Save VMs that fit nowhere to their host's disk, and resume them when it is back");
  add_restart_flags(command, options_);
  add_migration_flags(command, migration_);
  flags_ = command.get_options();
}

// Each flag is simply applied again.
api::RollOptions RollFlags::over(const api::RollOptions& options) {
  options_ = options;
  migration_ = options.migration();
  for (CLI::Option* const flag : flags_) {
    if (!flag->empty()) flag->run_callback();
  }
  *options_.mutable_migration() = migration_;
  options_.mutable_selector()->insert(selector_.begin(), selector_.end());
  return options_;
}

api::RollOptions RollFlags::over_defaults(uint32_t hosts) {
  constexpr uint32_t kHostsForEachFailure = 20;
  Options defaults;
  defaults.set_max_parallel(1);
  defaults.set_max_failures(hosts / kHostsForEachFailure);
  defaults.set_retries(3);
  defaults.set_backoff_ms(2s / 1ms);
  defaults.set_return_timeout_ms(15min / 1ms);
  defaults.set_hook_timeout_ms(kDefaultHookTimeout / 1ms);
  return over(defaults);
}

}  // namespace caravan

#include "cli/migration_flags.h"

#include <absl/strings/ascii.h>

#include "base/units.h"
#include "cli/flags.h"

namespace caravan {
namespace {

using Options = api::MigrationOptions;

void add_choice(CLI::App& command, const std::string& flag, const std::vector<std::string>& choices,
                const std::function<void(const std::string&)>& choose, const std::string& help) {
  command.add_option_function(flag, choose, help)->check(CLI::IsMember(choices));
}

// On the wire 0 means that the flag was not given, so it cannot also be a value.
void add_amount(CLI::App& command, const std::string& flag, const std::string& type,
                Result<uint64_t> (*parse)(std::string_view),
                const std::function<void(uint64_t)>& set, const std::string& help) {
  const auto store = [=](const std::string& text) {
    const Result<uint64_t> amount = parse(text);
    reject_unless_ok(flag, amount.status());
    if (*amount == 0) reject_unless_ok(flag, invalid("it must be more than {}, or left out", text));
    set(*amount);
  };
  command.add_option_function<std::string>(flag, store, help)->type_name(type);
}

template <typename Unit>
Result<uint64_t> parse_in(std::string_view text) {
  ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  return std::chrono::ceil<Unit>(duration).count();
}

Options::Mode mode_named(const std::string& name) {
  Options::Mode mode = Options::AUTO;
  Options::Mode_Parse(absl::AsciiStrToUpper(name), &mode);
  return mode;
}

}  // namespace

void add_bandwidth_flag(CLI::App& command, const std::function<void(uint64_t)>& set) {
  // A limit leaves the rest of the link to others. With 500mbit the kernel counted 502 Mbit/s
  // (journal/figures.md), but what others gain was not measured. It is off because it slows the
  // copy: half the link took 2.0 times the floor (journal/figures.md). Turn it on if the link is
  // shared or metered.
  const auto store = [set](const std::string& text) {
    if (text == "unlimited") return set(0);
    const Result<uint64_t> rate = parse_bits_per_s(text);
    reject_unless_ok("--bandwidth", rate.status());
    if (*rate == 0) {
      reject_unless_ok("--bandwidth",
                       invalid("it must be more than {}, or unlimited; to send nothing, use "
                               "`caravan migration pause`",
                               text));
    }
    set(*rate);
  };
  command
      .add_option_function<std::string>("--bandwidth", store,
                                        "Send no faster than this, such as 500mbit, or unlimited")
      ->type_name("RATE");
}

void add_max_stall_flag(CLI::App& command, const std::function<void(uint64_t)>& store_us) {
  add_amount(command, "--max-stall", "TIME", parse_in<std::chrono::microseconds>, store_us,
             "The longest that a VM should stop for, such as 50ms");
}

void add_migration_flags(CLI::App& command, Options& options) {
  // The fixed modes are off because auto chooses by what the VMs write. See journal/relay.md, and
  // journal/figures.md for these figures, which are of lumenfield.
  // - precopy cuts the p99 reply from 5.0-5.7 ms to 1.5-1.8, but takes 1.17-1.19 times the floor
  //   against 1.03. Turn it on if replies matter more than the drain's time.
  // - postcopy frees the source's processors at once, a gain that was not measured, but the worst
  //   VM keeps 38% of its work. Turn it on only if the source must shed its load now.
  // - relay mostly ties with auto (journal/way-back.md). Turn it on to compare the modes.
  add_choice(
      command, "--mode", {"auto", "precopy", "postcopy", "relay"},
      [&](const std::string& mode) { options.set_mode(mode_named(mode)); },
      "When VMs are handed over (default: auto)");
  // With `each`, a failure keeps what has moved, and loans are short: lumenfield's worst stall was
  // 12-20 ms against 21-28, at 1.07-1.09 times the floor against 1.03 (journal/figures.md). It is
  // off because a failure parts the group, which loses for good what it shared outside templates.
  // Turn it on if the link may not last the drain, or the source needs its memory back early. See
  // journal/commit-each.md.
  add_choice(
      command, "--commit", {"group", "each"},
      [&](const std::string& unit) { options.set_commit_each(unit == "each"); },
      "All or none (the default), or each VM as it arrives");
  add_bandwidth_flag(command, [&](uint64_t rate) { options.set_bandwidth_bits_per_s(rate); });
  add_max_stall_flag(command, [&](uint64_t stall) { options.set_max_stall_us(stall); });
  // This bounds a drain's time; the gain was not measured. It is off because it throws away a slow
  // drain that would have committed. Turn it on if no move is better than a late one. No journal
  // entry weighs the flag, but journal/endings.md says how drains end without it.
  add_amount(
      command, "--timeout", "TIME", parse_in<std::chrono::milliseconds>,
      [&](uint64_t timeout) { options.set_timeout_ms(timeout); },
      "Abort if not committed by then, such as 30m");
  command
      .add_option_function<std::string>(
          "--resume-within",
          [&](const std::string& text) {
            const Result<uint64_t> wait =
                text == "0" ? 0 : parse_in<std::chrono::milliseconds>(text);
            reject_unless_ok("--resume-within", wait.status());
            options.set_resume_within_ms(*wait);
          },
          "How long to wait for a link that was lost (30s); with 0 that aborts at once")
      ->type_name("TIME");
  // With `off`, the traffic's size tells nothing of the VMs' memory; the processor time saved was
  // not measured. It is not the default because compression drained real memory in 0.33 times the
  // floor, and cost no time that showed on random memory (journal/figures.md). Choose it if
  // somebody may both write a VM's memory and watch the link. See journal/compression.md.
  add_choice(
      command, "--compress", {"auto", "off"},
      [&](const std::string& choice) { options.set_no_compression(choice == "off"); },
      "Compress where it pays (the default), or never");
  // This gains only a figure to compare with. It is off because lumenfield then sent 10,317 MiB
  // against 4,689, and took 2.248 times the floor (journal/figures.md). Turn it on only to measure
  // what sharing saves.
  command.add_flag_callback(
      "--no-sharing", [&] { options.set_no_sharing(true); },
      "Copy every page on its own, for comparison");
}

}  // namespace caravan

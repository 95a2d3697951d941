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
  add_amount(command, "--bandwidth", "RATE", parse_bits_per_s, set,
             "Send no faster than this, such as 500mbit");
}

void add_max_stall_flag(CLI::App& command, const std::function<void(uint64_t)>& store_us) {
  add_amount(command, "--max-stall", "TIME", parse_in<std::chrono::microseconds>, store_us,
             "The longest that a VM should stop for, such as 50ms");
}

void add_migration_flags(CLI::App& command, Options& options) {
  add_choice(
      command, "--mode", {"auto", "precopy", "postcopy", "relay"},
      [&](const std::string& mode) { options.set_mode(mode_named(mode)); },
      "When VMs are handed over (default: auto)");
  add_choice(
      command, "--commit", {"group", "each"},
      [&](const std::string& unit) { options.set_commit_each(unit == "each"); },
      "All or none (the default), or each VM as it arrives");
  add_bandwidth_flag(command, [&](uint64_t rate) { options.set_bandwidth_bits_per_s(rate); });
  add_max_stall_flag(command, [&](uint64_t stall) { options.set_max_stall_us(stall); });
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
  add_choice(
      command, "--compress", {"auto", "off"},
      [&](const std::string& choice) { options.set_no_compression(choice == "off"); },
      "Compress where it pays (the default), or never");
  command.add_flag_callback(
      "--no-sharing", [&] { options.set_no_sharing(true); },
      "Copy every page on its own, for comparison");
}

}  // namespace caravan

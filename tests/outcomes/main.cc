#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "base/units.h"
#include "outcomes/contest.h"
#include "outcomes/drain.h"
#include "outcomes/range.h"
#include "outcomes/verdict.h"

namespace caravan::sim {
namespace {

const std::map<std::string, Drawer> kDrawers = {
    {"any", draw_any}, {"forks", draw_crowd}, {"giants", draw_giants}, {"mixed", draw_mixed}};

struct Flags {
  std::string scenario;
  std::string scale = "1/256";
  std::string rates = "1000";
  std::string round_trip = "0.1ms";
  std::vector<std::string> changes;
  std::string load = "0s-0s";
  std::string mode;
  std::string bandwidth;
  std::string timeout;
  std::string limit = "10m";
  std::string think_time = "5ms";
  size_t largest_packet = SIZE_MAX;
  std::string max_stall = "50ms";
  std::string source_free;
  int slowness = 1;
  uint32_t count = 0;
  bool roomy = false;
  bool commit_each = false;
  uint64_t seed = 1;
  bool contest = false;
  bool range = false;
  std::string hosts = "any";
  uint64_t draws = 1;
  unsigned jobs = 1;
  bool trace = false;
};

Result<Weather::Rates> parse_rates(const std::string& text) {
  if (text == "cut" || text == "cut+etcd") return Weather::Rates{0, 0, text != "cut"};
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  Weather::Rates rates;
  if (absl::SimpleAtod(parts.front(), &rates.there_mbit) &&
      absl::SimpleAtod(parts.back(), &rates.back_mbit))
    return rates;
  return invalid("'{}' is not like 1000, 1000/400 or cut", text);
}

Result<api::MigrationOptions::Mode> parse_mode(const std::string& text) {
  api::MigrationOptions::Mode mode{};
  if (text.empty() || api::MigrationOptions::Mode_Parse(absl::AsciiStrToUpper(text), &mode))
    return mode;
  return invalid("there is no mode '{}'", text);
}

Result<Drain> describe(const Flags& flags) {
  Drain drain{.slowness = flags.slowness, .seed = flags.seed, .trace = flags.trace};
  ASSIGN_OR_RETURN(const double scale, parse_scale(flags.scale));
  ASSIGN_OR_RETURN(drain.scenario, load_scenario(flags.scenario, {scale, flags.seed}));
  for (GuestSet& set : drain.scenario.sets) set.count = flags.count > 0 ? flags.count : set.count;
  if (flags.roomy) drain.scenario.destination_memory_bytes.reset();

  ASSIGN_OR_RETURN(drain.weather.rates, parse_rates(flags.rates));
  ASSIGN_OR_RETURN(drain.weather.round_trip, parse_duration(flags.round_trip));
  for (const std::string& text : flags.changes) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, '=');
    Weather::Change& change = drain.weather.changes.emplace_back();
    ASSIGN_OR_RETURN(change.at, parse_duration(parts.first));
    ASSIGN_OR_RETURN(change.rates, parse_rates(parts.second));
  }
  std::ranges::stable_sort(drain.weather.changes, {}, &Weather::Change::at);

  const std::pair<std::string, std::string> load = absl::StrSplit(flags.load, '-');
  ASSIGN_OR_RETURN(drain.load.from, parse_duration(load.first));
  ASSIGN_OR_RETURN(drain.load.until, parse_duration(load.second));

  drain.weather.largest_packet = flags.largest_packet;
  ASSIGN_OR_RETURN(drain.limit, parse_duration(flags.limit));
  drain.clients.think_time.reset();
  if (flags.think_time != "none") {
    ASSIGN_OR_RETURN(drain.clients.think_time, parse_duration(flags.think_time));
  }

  if (!flags.bandwidth.empty()) {
    ASSIGN_OR_RETURN(const uint64_t bits_per_s, parse_bits_per_s(flags.bandwidth));
    drain.options.set_bandwidth_bits_per_s(bits_per_s);
  }
  if (!flags.timeout.empty()) {
    ASSIGN_OR_RETURN(const Duration timeout, parse_duration(flags.timeout));
    drain.options.set_timeout_ms(timeout / 1ms);
  }
  ASSIGN_OR_RETURN(const auto mode, parse_mode(flags.mode));
  drain.options.set_mode(mode);
  drain.options.set_commit_each(flags.commit_each);
  ASSIGN_OR_RETURN(const Duration max_stall, parse_duration(flags.max_stall));
  drain.options.set_max_stall_us(max_stall / 1us);
  if (!flags.source_free.empty()) {
    ASSIGN_OR_RETURN(drain.source_free_bytes, parse_bytes(flags.source_free));
  }
  return drain;
}

Status run_one(const Drain& drain) {
  ASSIGN_OR_RETURN(const Figures figures, measure(drain));
  fmt::print("{}\n", figures.to_string());
  std::vector<std::string> complaints;
  for (const Complaint& complaint : judge(drain, figures))
    complaints.push_back(complaint.to_string());
  return complaints.empty() ? ok() : error(Code::kInternal, "{}", fmt::join(complaints, "\n"));
}

Status run_range(const Flags& flags) {
  if (flags.mode.empty() && !flags.trace) {
    const Survey survey =
        survey_range(kDrawers.at(flags.hosts), flags.seed, flags.draws, flags.jobs);
    fmt::print("{}", survey.to_string());
    return survey.failures.empty() ? ok() : error(Code::kInternal, "some draws failed");
  }
  ASSIGN_OR_RETURN(Draw draw, kDrawers.at(flags.hosts)(flags.seed));
  ASSIGN_OR_RETURN(const auto mode, parse_mode(flags.mode));
  draw.drain.options.set_mode(mode);
  draw.drain.trace = flags.trace;
  fmt::print("{}{}\n", draw.scenario, draw.conditions);
  return run_one(draw.drain);
}

Status run(const Flags& flags) {
  if (flags.range) return run_range(flags);
  if (flags.contest) {
    ASSIGN_OR_RETURN(const Contest contest, hold_contest(flags.seed));
    fmt::print("seed {}: {}\n", flags.seed, contest.to_string());
    return ok();
  }
  ASSIGN_OR_RETURN(const Drain drain, describe(flags));
  return run_one(drain);
}

}  // namespace
}  // namespace caravan::sim

int main(int argc, char** argv) {
  caravan::sim::Flags flags;
  CLI::App app("Runs one drain in simulated time, and prints its figures.");
  app.option_defaults()->always_capture_default();
  CLI::Option_group& what = *app.add_option_group("what to run");
  what.add_option("scenario", flags.scenario, "The hosts and their VMs");
  // This shows whether auto chooses well: it was over 2% slower than the best sound mode in 2 of
  // 232 seeds (journal/way-back.md). It is off because it replaces the scenario. Turn it on after
  // changing how the mode is chosen.
  what.add_flag("--contest", flags.contest,
                "Compare the modes on a host and link drawn from the seed");
  // This judges links and loads that no scenario has; the gain was not measured. It is off because
  // it replaces the scenario. Turn it on after changing the planner. See journal/range.md.
  what.add_flag("--range", flags.range,
                "Judge every mode on draws from the whole range; with --mode, replay one");
  what.require_option(1);
  app.add_option("--hosts", flags.hosts, "With --range: the kind of host to draw")
      ->check(CLI::IsMember(caravan::sim::kDrawers));
  app.add_option("--draws", flags.draws, "With --range: how many seeds, from --seed on");
  app.add_option("--jobs", flags.jobs, "With --range: how many at once");
  app.add_option("--scale", flags.scale, "Multiplies every size");
  app.add_option("--count", flags.count, "How many guests each set has instead");
  app.add_option("--mbit", flags.rates, "The link's rate, or each way's, as in 1000/400");
  app.add_option("--rtt", flags.round_trip, "The round trip");
  // This and --load, --slow, --largest-packet, --bandwidth, --timeout and --source-free each hinder
  // the drain, and have no gain to measure. They are off so that the usual figure is that of a
  // clear link. Turn them on to reproduce a hard case. See journal/policy.md and
  // journal/endings.md.
  app.add_option("--at", flags.changes, "A change of rates: 1s=1000/2, 2s=cut or 2s=cut+etcd");
  app.add_option("--load", flags.load, "When other work starves both hosts, such as 2s-20s");
  app.add_option("--slow", flags.slowness, "How many times as long the hosts take for any work");
  app.add_option("--mode", flags.mode, "auto, precopy, postcopy or relay");
  app.add_option("--largest-packet", flags.largest_packet, "The path drops larger ones");
  app.add_option("--bandwidth", flags.bandwidth, "The drain's own limit, such as 10mbit");
  app.add_option("--timeout", flags.timeout, "The drain's own time limit");
  app.add_option("--limit", flags.limit, "How long to watch a drain that does not end");
  app.add_option("--think", flags.think_time, "The clients' pause between requests, or none");
  app.add_option("--max-stall", flags.max_stall, "The stall budget");
  app.add_option("--source-free", flags.source_free, "The memory that the source has left");
  // This times a drain that would outgrow its destination, and has no gain to measure. It is off
  // because it lifts the scenario's cap. Turn it on to study time alone. No journal entry discusses
  // it.
  app.add_flag("--roomy", flags.roomy, "The destination has room for any growth");
  // This is `--commit each`, whose gain and price are in src/cli/migration_flags.cc and
  // journal/commit-each.md. It is off as it is there. Turn it on to simulate such a drain.
  app.add_flag("--commit-each", flags.commit_each, "Commit each VM on its own");
  app.add_option("--seed", flags.seed, "For the workloads, and the timing of threads and clients");
  // This explains a figure; the gain was not measured. It is off because it prints a great deal.
  // Turn it on for one drain that surprises you. No journal entry discusses it.
  app.add_flag("--trace", flags.trace, "Tell all that happens");
  CLI11_PARSE(app, argc, argv);

  const caravan::Status status = caravan::sim::run(flags);
  if (!status.ok()) fmt::print(stderr, "{}\n", caravan::message_of(status));
  return status.ok() ? 0 : 1;
}

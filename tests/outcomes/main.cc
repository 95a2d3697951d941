#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/units.h"
#include "outcomes/contest.h"
#include "outcomes/drain.h"

namespace caravan::sim {
namespace {

struct Flags {
  std::string scenario;
  std::string scale = "1/256";
  std::string rates = "1000";
  std::string round_trip = "0.1ms";
  std::vector<std::string> changes;
  std::string mode = "auto";
  std::string max_stall = "50ms";
  std::string source_free;
  bool commit_each = false;
  uint64_t seed = 1;
  bool contest = false;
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

Result<Drain> describe(const Flags& flags) {
  Drain drain{.seed = flags.seed, .trace = flags.trace};
  ASSIGN_OR_RETURN(const double scale, parse_scale(flags.scale));
  ASSIGN_OR_RETURN(drain.scenario, load_scenario(flags.scenario, {scale, flags.seed}));

  ASSIGN_OR_RETURN(drain.weather.rates, parse_rates(flags.rates));
  ASSIGN_OR_RETURN(drain.weather.round_trip, parse_duration(flags.round_trip));
  for (const std::string& text : flags.changes) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, '=');
    Weather::Change& change = drain.weather.changes.emplace_back();
    ASSIGN_OR_RETURN(change.at, parse_duration(parts.first));
    ASSIGN_OR_RETURN(change.rates, parse_rates(parts.second));
  }
  std::ranges::stable_sort(drain.weather.changes, {}, &Weather::Change::at);

  api::MigrationOptions::Mode mode{};
  if (!api::MigrationOptions::Mode_Parse(absl::AsciiStrToUpper(flags.mode), &mode))
    return invalid("there is no mode '{}'", flags.mode);
  drain.options.set_mode(mode);
  drain.options.set_commit_each(flags.commit_each);
  ASSIGN_OR_RETURN(const Duration max_stall, parse_duration(flags.max_stall));
  drain.options.set_max_stall_us(max_stall / 1us);
  if (!flags.source_free.empty()) {
    ASSIGN_OR_RETURN(drain.source_free_bytes, parse_bytes(flags.source_free));
  }
  return drain;
}

Status run(const Flags& flags) {
  if (flags.contest) {
    ASSIGN_OR_RETURN(const Contest contest, hold_contest(flags.seed));
    fmt::print("seed {}: {}\n", flags.seed, contest.to_string());
    return ok();
  }
  ASSIGN_OR_RETURN(const Drain drain, describe(flags));
  ASSIGN_OR_RETURN(const Figures figures, measure(drain));
  fmt::print("{}\n", figures.to_string());
  return ok();
}

}  // namespace
}  // namespace caravan::sim

int main(int argc, char** argv) {
  caravan::sim::Flags flags;
  CLI::App app("Runs one drain in simulated time, and prints its figures.");
  app.option_defaults()->always_capture_default();
  CLI::Option_group& what = *app.add_option_group("what to run");
  what.add_option("scenario", flags.scenario, "The hosts and their VMs");
  what.add_flag("--contest", flags.contest,
                "Compare the modes on a host and link drawn from the seed");
  what.require_option(1);
  app.add_option("--scale", flags.scale, "Multiplies every size");
  app.add_option("--mbit", flags.rates, "The link's rate, or each way's, as in 1000/400");
  app.add_option("--rtt", flags.round_trip, "The round trip");
  app.add_option("--at", flags.changes, "A change of rates: 1s=1000/2, 2s=cut or 2s=cut+etcd");
  app.add_option("--mode", flags.mode, "auto, precopy, postcopy or relay");
  app.add_option("--max-stall", flags.max_stall, "The stall budget");
  app.add_option("--source-free", flags.source_free, "The memory that the source has left");
  app.add_flag("--commit-each", flags.commit_each, "Commit each VM on its own");
  app.add_option("--seed", flags.seed, "For the workloads, and the timing of threads and clients");
  app.add_flag("--trace", flags.trace, "Tell all that happens");
  CLI11_PARSE(app, argc, argv);

  const caravan::Status status = caravan::sim::run(flags);
  if (!status.ok()) fmt::print(stderr, "{}\n", caravan::message_of(status));
  return status.ok() ? 0 : 1;
}

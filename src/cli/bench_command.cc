// caravan bench.

#include "base/file.h"
#include "base/random.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/migration_flags.h"
#include "cli/scenario_flags.h"
#include "cli/views/bench_report.h"
#include "cli/views/progress.h"
#include "control/client/migrations.h"
#include "lab/bench/benchmark.h"
#include "lab/bench/reaper.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFreshSeeds = 1'000'000'000;  // Short to type, and exact in any JSON reader.

struct BenchFlags {
  ScenarioFlags scenario;
  BenchOptions options;
  // These four override the scenario's link.
  std::optional<double> mbit;
  std::optional<Duration> round_trip;
  std::optional<double> loss_percent;
  std::optional<double> reorder_percent;
};

Result<Scenario> scenario_for(const BenchFlags& flags) {
  ScenarioOptions how = flags.scenario.options;
  if (!how.seed) how.seed = fresh_seed() % kFreshSeeds;
  ASSIGN_OR_RETURN(Scenario scenario, load_scenario(flags.scenario.file, how));
  Scenario::Link& link = scenario.link;
  link.mbit = flags.mbit.value_or(link.mbit);
  link.loss_percent = flags.loss_percent.value_or(link.loss_percent);
  link.reorder_percent = flags.reorder_percent.value_or(link.reorder_percent);
  if (flags.round_trip) link.rtt_ms = to_milliseconds(*flags.round_trip);
  return scenario;
}

// Makes the folders, and returns in a process whose leavings will be cleared away.
Status move_in(BenchOptions& options) {
  constexpr std::string_view kPrefix = "caravan-bench-";
  if (!options.logs.empty()) RETURN_IF_ERROR(make_folder(options.logs));
  std::error_code failure;
  const fs::path temporary = fs::temp_directory_path(failure);
  if (failure) return invalid("TMPDIR does not name a folder: {}", failure.message());
  ASSIGN_OR_RETURN(options.scratch, make_unique_folder(temporary, kPrefix));
  std::vector<fs::path> scratch = {options.scratch};
  if (!options.store.empty()) {
    ASSIGN_OR_RETURN(options.store, make_unique_folder(options.store, kPrefix));
    scratch.push_back(options.store);
  }
  return continue_under_reaper(scratch);
}

Result<Report> bench(const Program& program, const BenchFlags& flags) {
  BenchOptions options = flags.options;
  ASSIGN_OR_RETURN(options.scenario, scenario_for(flags));
  options.scale = flags.scenario.options.scale;
  options.content_file = flags.scenario.content_file;
  options.insecure = program.given_settings().insecure;
  RETURN_IF_ERROR(check_feasible(options));
  RETURN_IF_ERROR(move_in(options));

  tell(bench_title(flags.scenario, options.scenario) + "\n");
  Progress progress = Progress::for_standard_error();
  const BenchObserver observer{
      .on_stage = [&](const std::string& stage) { tell(progress.finish() + stage + "\n"); },
      .on_status =
          [&](const api::Migration& status) {
            tell(progress.update(status, Clock::now()));
            if (is_final(status)) tell(progress.finish());
          }};
  ASSIGN_OR_RETURN(const BenchResult result, run_benchmark(options, observer));
  return Report{bench_json(flags.scenario, options, result),
                bench_text(flags.scenario, options, result),
                result.problems.empty() ? Exit::kDone : Exit::kFailed};
}

Result<ClientPlace> parse_client_place(std::string_view text) {
  if (text == "source") return ClientPlace::kSource;
  if (text == "destination") return ClientPlace::kDestination;
  return invalid("'{}' is neither source nor destination", text);
}

void add_network_flags(CLI::App& command, BenchFlags& flags) {
  add_parsed(command, "--mbit", "N", flags.mbit, number_between(0.0, 1e6),
             "The link's rate each way; 0 is unshaped");
  // The next four flags each make the network worse, so they have no gain to measure. They are off
  // so that the usual figure is that of a clear link. Turn them on to model a distant or lossy
  // site. journal/figures.md has runs with --rtt, --loss and --etcd-rtt, and journal/bad-links.md
  // has --reorder.
  add_parsed(command, "--rtt", "TIME", flags.round_trip, parse_duration,
             "The link's added round trip, such as 30ms");
  add_parsed(command, "--loss", "PERCENT", flags.loss_percent, number_between(0.0, 100.0),
             "The link's packet loss each way");
  add_parsed(command, "--reorder", "PERCENT", flags.reorder_percent, number_between(0.0, 100.0),
             "The packets each way that come 10 ms late, so that others pass them");
  add_parsed(command, "--etcd-rtt", "TIME", flags.options.etcd_round_trip, parse_duration,
             "The round trip from each host to etcd");
  const auto add_spells = [&flags](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      Result<Spell> spell = Spell::parse(text);
      reject_unless_ok("--weather", spell.status());
      flags.options.weather.push_back(*std::move(spell));
    }
  };
  // This shows how a drain bears tenants, slow directions and cuts, and has no gain to measure. It
  // is off so that the usual figure is that of a clear link. Turn it on after changing the planner
  // or the transport. See journal/both-ways.md.
  command
      .add_option_function<std::vector<std::string>>(
          "--weather", add_spells,
          "Conditions in the drain, with commas between; may be repeated. Rates: there, back, "
          "tenants-there, tenants-back. Cuts (silent or reset): link, source-etcd, "
          "destination-etcd. When: at (a time, or a percentage of the floor), for, every")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE,...");
  // This counts the link in the clients' waits, and has no gain to measure. It is off so that a
  // stall is the migration's alone. Turn it on to model clients at one site. No journal entry
  // discusses it.
  add_parsed(
      command, "--clients-at", "HOST", flags.options.clients, parse_client_place,
      "Put the VMs' clients beside the source or the destination, so that they use the link");
}

}  // namespace

void add_bench_command(Program& program) {
  CLI::App& command = add_command(
      program.root(), "bench", "Measure and verify a scenario's drain, on a cluster of its own",
      "caravan bench scenarios/lumenfield.toml --scale 1/16\n"
      "caravan bench scenarios/lumenfield.toml --scale 1/16 --mbit 400 --rtt 30ms --loss 0.1\n"
      "caravan bench scenarios/lumenfield.toml --scale 1/32 --weather link=silent,at=70%,for=5s");
  BenchFlags& flags = program.on<BenchFlags>(
      command, [&](const BenchFlags& given) { return bench(program, given); });
  add_scenario_flags(command, flags.scenario);
  command.get_option("--seed")->description("Default: a fresh one");
  add_migration_flags(command, flags.options.migration);
  add_network_flags(command, flags);
  // This tests a source that is nearly full, and has no gain to measure. It is off because it
  // starves the VMs: with 32 MiB free the worst kept 17% of its work (journal/figures.md). Turn it
  // on after changing how memory is staged. journal/range.md has runs with it.
  add_parsed(command, "--source-free", "SIZE", flags.options.source_free_bytes, parse_memory_size,
             "Leave the source only this much memory as its VMs start");
  // This measures two builds by one benchmark, and has no gain to measure. It is off because it
  // needs a second build. Turn it on to look for a regression. No journal entry discusses it.
  command.add_option("--programs", flags.options.programs, "Run another build's agents and VMs")
      ->check(CLI::Validator(CLI::ExistingDirectory).description(""))
      ->type_name("DIR");
  // This shows where a drain's time goes; the gain was not measured. It is off because it writes a
  // file. Turn it on for bench/plot. journal/bad-links.md uses a timeline to explain a cut.
  command.add_option("--timeline", flags.options.timeline, "Write a CSV row for each status")
      ->type_name("FILE");
  // This lets a larger scenario fit the machine; the gain was not measured. It is off because the
  // disk would affect the figures. Turn it on if memory is short. No journal entry discusses it.
  command
      .add_option("--store-dir", flags.options.store, "Keep the source's frames in a file there")
      ->check(CLI::Validator(CLI::ExistingDirectory).description(""))
      ->type_name("DIR");
  // This keeps the evidence of a run; the gain was not measured. It is off because it leaves files
  // behind. Turn it on when a run fails. No journal entry discusses it.
  command.add_option("--keep-logs", flags.options.logs, "Leave the agents' and etcd's logs there")
      ->type_name("DIR");
}

}  // namespace caravan

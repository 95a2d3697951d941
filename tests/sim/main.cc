#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "sim/campaign.h"

int main(int argc, char** argv) {
  caravan::sim::Campaign campaign{.jobs = std::thread::hardware_concurrency()};
  bool all_paths = false;
  CLI::App app("Runs clusters under faults in simulated time, and checks every promise.");
  app.add_option("--seeds", campaign.seeds, "How many to run");
  app.add_option("--from", campaign.from, "The first seed");
  app.add_option("--jobs", campaign.jobs, "How many to run at once")->check(CLI::PositiveNumber);
  app.add_option("--most-failures", campaign.most_failures, "Stop after so many");
  // This shows that the promises hold under any policy; the gain was not measured. It is off
  // because it leaves the real planner untested. Turn it on after changing the protocol. See
  // journal/range.md.
  app.add_flag("--random-planner", campaign.random_planner, "Every planner answers at random");
  // This tries saves in place of migrations. It is off because a seed tells one story. Turn it on
  // after changing agent/saves. See journal/saves.md.
  app.add_flag("--saves", campaign.saves, "A host saves and resumes its VMs");
  // This explains a failure; the gain was not measured. It is off because it prints a great deal.
  // Turn it on for one seed. See journal/simulation.md.
  app.add_flag("--trace", campaign.trace, "Tell all that happens");
  // This shows that the seeds reach the rare paths; the gain was not measured. It is off because a
  // short run would fail: the rarest came up in one seed of 300 (journal/simulation.md). Turn it on
  // for thousands of seeds, as CI does.
  app.add_flag("--all-paths", all_paths, "Count the rare paths, and fail if one is never reached");
  CLI11_PARSE(app, argc, argv);

  const caravan::sim::Campaign::Findings findings = campaign.run();
  bool passed = findings.failures.empty();
  if (all_paths) {
    for (const auto& [path, seeds] : findings.paths) fmt::print("{:>8}  {}\n", seeds, path);
    for (const std::string& path : findings.missed_paths()) {
      fmt::print("{:>8}  {}\n", "NEVER", path);
      passed = false;
    }
  }
  for (const auto& [seed, failure] : findings.failures) fmt::print("seed {}: {}\n", seed, failure);
  fmt::print("{} seeds, {} failed, digest {:016x}\n", findings.seeds, findings.failures.size(),
             findings.digest);
  if (!findings.failures.empty()) {
    fmt::print("To replay one: {} --trace{} --from {}\n", argv[0],
               campaign.saves            ? " --saves"
               : campaign.random_planner ? " --random-planner"
                                         : "",
               findings.failures.begin()->first);
  }
  return passed ? 0 : 1;
}

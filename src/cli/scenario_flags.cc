#include "cli/scenario_flags.h"

#include "cli/flags.h"

namespace caravan {

void add_scenario_flags(CLI::App& command, ScenarioFlags& flags) {
  command.add_option("file", flags.file, "A scenario: see scenarios/README.md")->required();
  add_parsed(command, "--scale", "FRACTION", flags.options.scale, parse_scale,
             "Multiplies every size, such as 1/16");
  add_parsed(command, "--seed", "N", flags.options.seed, parse_seed, "Overrides the file's");
  // This gives VMs real memory, which compresses: lumenfield then drained in 0.328 times the floor
  // (journal/figures.md). It is off because it needs an image, and random memory is the harder
  // case. Turn it on to measure compression.
  command
      .add_option("--content-file", flags.content_file, "A memory image, for content = \"file\"")
      ->type_name("FILE");
}

}  // namespace caravan

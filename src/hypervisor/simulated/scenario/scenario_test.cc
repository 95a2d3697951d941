#include "hypervisor/simulated/scenario/scenario.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "base/units.h"
#include "project.h"

namespace caravan {
namespace {

using testing::HasSubstr;

const std::string kFolder = project_file("scenarios");

// Seven lines, so that whatever a test adds starts on line 8.
const std::string kSmall = R"([[template]]
name = "t"
size = "1MiB"
[[guests]]
name = "a"
count = 2
template = "t"
)";

std::string error_of(const std::string& text, const ScenarioOptions& options = {}) {
  return message_of(parse_scenario(text, options).status());
}

TEST(Scenario, EveryShippedScenarioLoads) {
  for (const auto& file : std::filesystem::directory_iterator(kFolder)) {
    if (file.path().extension() != ".toml") continue;
    EXPECT_EQ(load_scenario(file.path(), {.scale = 1.0 / 16}).status(), ok());
  }
  EXPECT_THAT(message_of(load_scenario(kFolder).status()), HasSubstr("Is a directory"));
}

TEST(Scenario, ReadsLineage) {
  const Scenario scenario = *load_scenario(kFolder + "/lineage.toml", {.scale = 1.0 / 16});
  EXPECT_EQ(scenario.destination_memory_bytes, 8 * kGiB);
  EXPECT_EQ(scenario.templates[0].zero_fraction, 0.1);
  EXPECT_NE(scenario.templates[0].seed, scenario.templates[1].seed);
  const GuestSet& pinned = scenario.sets[3];
  EXPECT_EQ(pinned.clone_of, "replica-0");
  EXPECT_EQ(pinned.template_name, "db");
  EXPECT_EQ(pinned.pages, 65'536);
  EXPECT_EQ(pinned.guest(1),
            (WorkloadSpec{.name = "pinned-1", .set = "pinned", .private_fraction = 0.05}));
  EXPECT_EQ(std::ranges::count_if(scenario.sets, &GuestSet::moves), 3);
}

TEST(Scenario, ScaleChangesSizesAndTimesOnly) {
  const std::string text =
      kSmall + "drift_s = 8\nmax_steps = 100\nburst = { every_s = 60, for_s = 10, factor = 8 }";
  const GuestSet set = parse_scenario(text, {.scale = 0.25, .seed = 9}).value().sets[0];
  EXPECT_EQ(set.pages, 64);
  EXPECT_EQ(set.guest(0), (WorkloadSpec{.seed = 9,
                                        .name = "a-0",
                                        .set = "a",
                                        .drift_s = 2,
                                        .burst = {15, 2.5, 8},
                                        .max_steps = 100}));
}

TEST(Scenario, AWholeNumberMayHaveAnExponent) {
  EXPECT_EQ(parse_scenario(kSmall + "max_steps = 2e6").value().sets[0].workload.max_steps,
            2'000'000);
}

TEST(Scenario, AResidentBringsItsTemplateToTheDestination) {
  EXPECT_FALSE(parse_scenario(kSmall).value().templates[0].on_destination);
  EXPECT_TRUE(parse_scenario(kSmall + "host = 'destination'").value().templates[0].on_destination);
}

TEST(Scenario, ErrorsSayWhereAndWhat) {
  const std::string second = "[[guests]]\nname = 'b'\ncount = 1\n";
  const std::pair<std::string, std::string> cases[] = {
      {"writes = 5", "line 8: 'writes' is not a key of [[guests]]"},
      {"seed = 5", "line 8: 'seed' is not a key"},
      {"zipf = '1'", "line 8: zipf must be a number from 0 to 16, not '1'"},
      {"zipf = nan", "line 8: zipf must be"},
      {"write_bytes = 1.5", "line 8: write_bytes must be a whole number from 1 to 4096"},
      {"max_steps = true", "line 8: max_steps must be a whole number"},
      {"max_steps = 1e300", "line 8: max_steps must be a whole number"},
      {"stays = 1", "line 8: stays must be true or false"},
      {"host = 'x'", R"(line 8: host must be "source" or "destination")"},
      {"stays = true\nhost = 'destination'", "line 8: only VMs on the source can stay"},
      {"burst = 3", "line 8: burst must be a table"},
      {"burst = { every_s = 1 }", "line 8: [burst] needs the key 'for_s'"},
      {"burst = { every_s = 1, for_s = 2, factor = 3 }", "line 8: burst must be like"},
      {"merged_fraction = 0.7", "line 5: private_fraction (0.4) and merged_fraction (0.7)"},
      {"clone_of = 'a-0'", "line 8: [[guests]] needs one of template and clone_of"},
      {"= 3", "line 8: "},
      {"[link]\nmbit = -1", "line 9: mbit must be"},
      {"[source]\nmemory = 4096", "line 9: memory must be a size in quotes"},
      {"[[template]]\nname = 't'", "line 9: an earlier template is already named 't'"},
      {"[[template]]\nname = 'u'", "line 8: [[template]] needs the key 'size'"},
      {"[[template]]\nname = 'u'\nsize = '64KiB'", "line 10: size 64.0 KiB at scale 1 is 16 pages"},
      {"[[guests]]\nname = 'a'", "line 9: an earlier set is already named 'a'"},
      {"[[guests]]\nname = 'b'\ncount = 99999", "line 10: this makes 100001 VMs"},
      {second + "template = 'u'", "line 11: no [[template]] is named 'u'"},
      {second + "clone_of = 'a-2'", "line 11: no earlier VM is named 'a-2'"},
      {second + "clone_of = 'b-0'", "line 11: no earlier VM"},
      {second + "clone_of = 'a-0'\nhost = 'destination'", "line 11: a clone starts on its parent"},
  };
  for (const auto& [extra, message] : cases) {
    EXPECT_THAT(error_of(kSmall + extra), HasSubstr(message));
  }
  EXPECT_THAT(error_of(kSmall, {.scale = 1.0 / 16}), HasSubstr("is 16 pages"));
  EXPECT_THAT(error_of(""), HasSubstr("empty"));
}

TEST(Scenario, DeepKeysDoNotOverflowTheStack) {
  for (const int depth : {10'000, 400'000}) {
    std::string text = "a";
    for (int i = 0; i < depth; ++i) text += ".a";
    EXPECT_FALSE(parse_scenario(text + " = 1").ok());
  }
}

TEST(Scenario, ParsesScales) {
  EXPECT_EQ(parse_scale("1/16").value(), 0.0625);
  EXPECT_EQ(parse_scale("0.25").value(), 0.25);
  for (const char* text : {"", "0", "-1", "1/0", "-1/-2", "1/", "nan", "inf", "1/2/3", "half"}) {
    EXPECT_FALSE(parse_scale(text).ok()) << text;
  }
}

}  // namespace
}  // namespace caravan

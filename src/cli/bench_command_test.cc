// The real program, from end to end, on scenarios small enough to take a few seconds.

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/json/json.h"
#include "base/process.h"
#include "base/testing.h"
#include "base/units.h"
#include "project.h"

namespace caravan {
namespace {

using testing::HasSubstr;

std::string scenario(std::string_view name) {
  return project_file(fmt::format("scenarios/{}.toml", name));
}

Result<std::string> bench(const std::string& path, std::vector<std::string> flags) {
  const auto build = own_program().parent_path().parent_path();
  flags.insert(flags.begin(), {build / "bin/caravan", "bench", "--scale=1/512", path});
  return output_of(flags);
}

TEST(Bench, MeasuresAndVerifiesEveryKindOfSharing) {
  // With room for all that the guests can ever split, it commits however slow the build. Guests
  // work at a fixed rate, and under a sanitizer all 54 would leave the agents no processor, so each
  // large set is cut down. tests/cluster/test_programs.py moves the whole scenario.
  const ScratchFolder folder;
  const std::string roomy = folder.path() / "roomy.toml";
  std::ofstream(roomy) << absl::StrReplaceAll(must(read_file(scenario("lineage"), kMiB)),
                                              {{"128GiB", "256GiB"},
                                               {"count = 20", "count = 3"},
                                               {"count = 15", "count = 2"},
                                               {"count = 16", "count = 2"}});

  const Result<std::string> output = bench(roomy, {"--seed=7", "-ojson"});
  ASSERT_EQ(output.status(), ok());
  const Json figures = Json::parse(*output);
  EXPECT_EQ(figures["seed"], 7);
  EXPECT_EQ(figures["state"], "committed");
  EXPECT_EQ(figures["pages_checked"], 10 * 2048);
  EXPECT_GE(figures["wire_bytes"], figures["footprint_bytes"]);
  EXPECT_GE(figures["over_floor"], 1.0);
  EXPECT_GT(figures["stall_ms"]["max"], 0);
  EXPECT_GT(figures["late_client_ms"], 0);
}

TEST(Bench, FailsWhenTheDrainDoesNotEndAsExpected) {
  EXPECT_THAT(message_of(bench(scenario("lumenfield"), {"--timeout=50ms"}).status()),
              HasSubstr("code 1"));
  const Result<std::string> refusal = bench(scenario("too-big"), {});
  ASSERT_EQ(refusal.status(), ok());
  EXPECT_THAT(*refusal, HasSubstr("refused, with no frame sent"));
}

}  // namespace
}  // namespace caravan

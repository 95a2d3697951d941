#include "cli/command.h"

#include <gmock/gmock.h>

#include "cli/migration_flags.h"

namespace caravan {
namespace {

using testing::HasSubstr;

// A program with one command, `move`, that takes the migration flags and reports them.
class CommandTest : public testing::Test {
 protected:
  int run(std::vector<const char*> words) {
    Program program;
    CLI::App& command = add_command(program.root(), "move", "");
    const auto act = [&](const api::MigrationOptions& options) -> Result<Report> {
      RETURN_IF_ERROR(failure_);
      return Report{as_json(options), "moved\n"};
    };
    add_migration_flags(command, program.on<api::MigrationOptions>(command, act));
    command.add_flag("-y,--yes");
    words.insert(words.begin(), "caravan");
    testing::internal::CaptureStdout();
    const int exit_code = program.run(static_cast<int>(words.size()), words.data());
    output_ = testing::internal::GetCapturedStdout();
    return exit_code;
  }

  Json json() const { return Json::parse(output_); }
  std::string error_text() const { return json().at("error"); }

  Status failure_;
  std::string output_;
};

TEST_F(CommandTest, TakesTheOutputFlagOnEitherSide) {
  EXPECT_EQ(run({"move"}), 0);
  EXPECT_EQ(output_, "moved\n");
  EXPECT_EQ(run({"-o", "json", "move"}), 0);
  EXPECT_EQ(json()["mode"], "auto");
  EXPECT_EQ(run({"move", "--output=json"}), 0);
  EXPECT_EQ(json()["mode"], "auto");
}

TEST_F(CommandTest, TakesTheOutputFlagJoinedToAnother) {
  EXPECT_EQ(run({"move", "-yo", "json"}), 0);
  EXPECT_THAT(output_, HasSubstr("\"mode\""));
  EXPECT_EQ(run({"move", "-o", "json", "-yotext"}), 0);
  EXPECT_EQ(output_, "moved\n");
  EXPECT_EQ(run({"move", "-yojson", "--mode", "magic"}), 2);
  EXPECT_THAT(output_, HasSubstr("\"error\""));
}

TEST_F(CommandTest, TurnsMigrationFlagsIntoOptions) {
  ASSERT_EQ(run({"move", "-ojson", "--mode", "relay", "--commit", "each", "--bandwidth", "500mbit",
                 "--max-stall", "50ms", "--timeout", "30m", "--compress", "off", "--no-sharing",
                 "--resume-within", "2m"}),
            0);
  EXPECT_EQ(json(), (Json{{"mode", "relay"},
                          {"commit_each", true},
                          {"bandwidth_bits_per_s", 500'000'000},
                          {"max_stall_us", 50'000},
                          {"timeout_ms", 1'800'000},
                          {"no_compression", true},
                          {"no_sharing", true},
                          {"dry_run", false},
                          {"resume_within_ms", 120'000}}));
}

TEST_F(CommandTest, TakesTheDefaultBandwidthByItsName) {
  ASSERT_EQ(run({"move", "-ojson", "--bandwidth", "unlimited"}), 0);
  EXPECT_EQ(json()["bandwidth_bits_per_s"], 0);
}

TEST_F(CommandTest, ReportsBadUsageAsOneJsonValue) {
  EXPECT_EQ(run({"move", "--bandwidth", "fast", "-o", "json"}), 2);
  EXPECT_THAT(error_text(), HasSubstr("500mbit"));
  EXPECT_EQ(run({"move", "--timeout", "0s", "-o", "json"}), 2);
  EXPECT_EQ(run({"move", "--mode", "magic", "-o", "json"}), 2);
  EXPECT_THAT(error_text(), HasSubstr("caravan move --help"));
  EXPECT_EQ(run({"-o", "json", "mvoe"}), 2);
  EXPECT_THAT(error_text(), HasSubstr("'mvoe'"));
}

TEST_F(CommandTest, TellsBadInputFromFailure) {
  failure_ = error(Code::kNotFound, "no such host");
  EXPECT_EQ(run({"move", "-o", "json"}), 2);
  EXPECT_EQ(error_text(), "no such host");
  failure_ = error(Code::kUnavailable, "etcd is silent");
  EXPECT_EQ(run({"move"}), 1);
  EXPECT_EQ(output_, "");
}

}  // namespace
}  // namespace caravan

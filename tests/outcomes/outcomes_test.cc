// What the policy achieves, on the benchmark's scenarios at a small scale.
//
// The figures are exact, but any change to the code shuffles the timing of threads as another seed
// would. So each limit lies a little beyond what three seeds gave. They are what holds now, and not
// goals: tighten them when the policy gets better. `simulate-drain` runs one case by hand.

#include <gtest/gtest.h>

#include <iostream>

#include "migration/protocol/timing.h"
#include "outcomes/contest.h"
#include "outcomes/drain.h"
#include "outcomes/range.h"
#include "outcomes/verdict.h"
#include "project.h"

namespace caravan::sim {
namespace {

using Options = api::MigrationOptions;

struct Case {
  const char* name;
  const char* scenario;
  Options::Mode mode;
  Weather weather;
  double most_over_floor;
  double longest_stall_ms;
  double least_work_kept;
};

std::vector<Case> cases() {
  const Weather fast;
  const Weather slow{{300, 300}};
  const Weather far{{400, 400}, 30ms};
  const Weather slow_back{{1000, 400}};
  const Weather little_back{{1000, 100}};
  const Weather filling{.changes = {{600ms, {1000, 200}}}};
  const Weather clearing{.rates = {1000, 100}, .changes = {{400ms, {}}}};
  const Weather dip{.changes = {{500ms, {300, 300}}, {1s, {}}}};
  const Weather cut{.changes = {{700ms, {0, 0}}, {1700ms, {}}}};
  // clang-format off
  return {
      {"Lumenfield",              "lumenfield", Options::AUTO,     fast,      1.04,   20, 0.99},
      {"LumenfieldByPreCopy",     "lumenfield", Options::PRECOPY,  fast,      1.23,   20, 0.99},
      {"LumenfieldByPostCopy",    "lumenfield", Options::POSTCOPY, fast,      1.03,   25, 0.50},
      {"Uniform",                 "uniform",    Options::AUTO,     fast,      1.06,   20, 0.99},
      {"Heavy",                   "heavy",      Options::AUTO,     fast,      1.06,   50, 0.92},
      {"HeavyByPreCopy",          "heavy",      Options::PRECOPY,  fast,      1.65,   50, 0.85},
      {"Storm",                   "storm",      Options::AUTO,     fast,      1.06,   20, 0.99},
      {"StormByPostCopy",         "storm",      Options::POSTCOPY, fast,      1.03,   25, 0.18},
      {"LumenfieldOnASlowLink",   "lumenfield", Options::AUTO,     slow,      1.15,   40, 0.95},
      {"LumenfieldOnALongLink",   "lumenfield", Options::AUTO,     far,       1.13,   90, 0.95},
      {"UniformOnALongLink",      "uniform",    Options::AUTO,     far,       1.30,  150, 0.95},
      {"LumenfieldWithASlowWayBack", "lumenfield", Options::AUTO,  slow_back, 1.06,   30, 0.97},
      {"LumenfieldWithLittleWayBack", "lumenfield", Options::AUTO, little_back, 1.15, 70, 0.95},
      {"LumenfieldAsTheWayBackFills", "lumenfield", Options::AUTO, filling,  1.14,  100, 0.91},
      {"LumenfieldAsTheWayBackClears", "lumenfield", Options::AUTO, clearing, 1.12,  70, 0.95},
      {"LumenfieldThroughADip",   "lumenfield", Options::AUTO,     dip,       1.08,   60, 0.96},
      {"LumenfieldThroughACut",   "lumenfield", Options::AUTO,     cut,       1.11,  600, 0.78},
  };
  // clang-format on
}

Drain drain_of(const char* scenario, double scale) {
  const std::string path = project_file(fmt::format("scenarios/{}.toml", scenario));
  return {.scenario = load_scenario(path, {scale}).value(), .limit = 10s};
}

class Outcome : public testing::TestWithParam<Case> {};

TEST_P(Outcome, IsWithinItsLimits) {
  const Case& expected = GetParam();
  Drain drain = drain_of(expected.scenario, 1.0 / 512);
  drain.weather = expected.weather;
  drain.options.set_mode(expected.mode);
  const Result<Figures> figures = measure(drain);
  ASSERT_TRUE(figures.ok()) << figures.status();
  std::cout << figures->to_string() << "\n";

  EXPECT_EQ(figures->state, api::Migration::COMMITTED);
  EXPECT_GE(figures->over_floor, 1) << "the wire carries more than it should";
  EXPECT_LE(figures->over_floor, expected.most_over_floor);
  EXPECT_LE(figures->worst_stall_ms, expected.longest_stall_ms);
  EXPECT_GE(figures->work_kept, expected.least_work_kept);
}

INSTANTIATE_TEST_SUITE_P(Drains, Outcome, testing::ValuesIn(cases()),
                         [](const auto& each) { return each.param.name; });

// Those that no case above has.
TEST(Scenarios, CommitWithinTheirOwnCapsAtFullGrowth) {
  for (const char* scenario : {"lineage", "splitting"}) {
    const Result<Figures> figures = measure(drain_of(scenario, 1.0 / 512));
    ASSERT_TRUE(figures.ok()) << scenario << ": " << figures.status();
    EXPECT_EQ(figures->state, api::Migration::COMMITTED) << scenario;
  }
}

class Default : public testing::TestWithParam<uint64_t> {};

TEST_P(Default, IsNoWorseThanTheBestFixedMode) {
  const Result<Contest> contest = hold_contest(GetParam());
  ASSERT_TRUE(contest.ok()) << contest.status();
  ASSERT_GT(contest->over_best(), 0) << "no fixed mode is sound: " << contest->to_string();
  EXPECT_LE(contest->over_best(), 1.02) << contest->to_string();
  EXPECT_TRUE(contest->sound(contest->automatic)) << contest->to_string();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Default, testing::Range<uint64_t>(1, 9));

class Range : public testing::TestWithParam<uint64_t> {};

TEST_P(Range, EveryModeKeepsEveryPromise) {
  const Survey survey = survey_range(draw_drain, GetParam(), 1, 1);
  EXPECT_TRUE(survey.failures.empty()) << survey.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Range, testing::Range<uint64_t>(1, 31));

class Crowd : public testing::TestWithParam<uint64_t> {};

TEST_P(Crowd, EveryModeKeepsEveryPromise) {
  const Survey survey = survey_range(draw_crowd, GetParam(), 1, 1);
  EXPECT_TRUE(survey.failures.empty()) << survey.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Crowd, testing::Values(2, 4));

class Giants : public testing::TestWithParam<uint64_t> {};

TEST_P(Giants, EveryModeKeepsEveryPromise) {
  const Survey survey = survey_range(draw_giants, GetParam(), 1, 1);
  EXPECT_TRUE(survey.failures.empty()) << survey.to_string();
}

// On hosts that are 10, 100 and 1 times as slow as usual.
INSTANTIATE_TEST_SUITE_P(Seeds, Giants, testing::Values(7, 17, 37));

class Mixed : public testing::TestWithParam<uint64_t> {};

TEST_P(Mixed, EveryModeKeepsEveryPromise) {
  const Survey survey = survey_range(draw_mixed, GetParam(), 1, 1);
  EXPECT_TRUE(survey.failures.empty()) << survey.to_string();
}

// Their guests write a fifth of the link, and nearly twice the link.
INSTANTIATE_TEST_SUITE_P(Seeds, Mixed, testing::Values(3, 28));

// Nothing shows in advance that these hosts cannot carry the loans.
TEST(ABusyCrowdOnSlowHosts, MovesAsSoonByDefaultAsByPreCopy) {
  Drain drain = draw_mixed(8).value().drain;
  const Figures by_default = measure(drain).value();
  drain.options.set_mode(Options::PRECOPY);
  const Figures by_precopy = measure(drain).value();
  ASSERT_EQ(by_default.state, api::Migration::COMMITTED);
  ASSERT_EQ(by_precopy.state, api::Migration::COMMITTED);
  EXPECT_LE(by_default.seconds, 1.02 * by_precopy.seconds);
}

// Post-copies with a queue on one way or the other, in which the report was once far out.
class ReportedStall : public testing::TestWithParam<uint64_t> {};

TEST_P(ReportedStall, IsWhatClientsSaw) {
  Drain drain = draw_drain(GetParam()).value().drain;
  drain.options.set_mode(Options::POSTCOPY);
  for (const Complaint& complaint : judge(drain, measure(drain).value()))
    ADD_FAILURE() << complaint.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReportedStall, testing::Values(5015, 5165, 5197, 5202, 5314));

// Post-copies on slow links, in which a client once missed several of its guest's stays at home.
INSTANTIATE_TEST_SUITE_P(Recalls, ReportedStall, testing::Values(50178, 50683));

Figures judged(const Drain& drain) {
  const Figures figures = measure(drain).value();
  for (const Complaint& complaint : judge(drain, figures)) ADD_FAILURE() << complaint.to_string();
  return figures;
}

Drain quiet_drain() {
  return {.scenario = load_scenario(project_file("tests/outcomes/scenarios/quiet.toml")).value()};
}

TEST(QuietGuests, CommitOverARoundTripOfASecond) {
  Drain drain = quiet_drain();
  drain.weather.round_trip = 1s;
  EXPECT_EQ(judged(drain).state, api::Migration::COMMITTED);
}

TEST(QuietGuests, DoNotKeepAStuckDrainGoingByTheirSplits) {
  Drain drain = quiet_drain();
  drain.weather.round_trip = 1400ms;  // Too long for any handover.
  drain.limit = 2 * kPatience;
  drain.clients.think_time.reset();
  EXPECT_EQ(measure(drain).value().state, api::Migration::ABORTED);
}

TEST(QuietGuests, StayAtHomeIfThePathDropsLargePackets) {
  for (const Options::Mode mode : {Options::AUTO, Options::POSTCOPY}) {
    Drain drain = quiet_drain();
    drain.weather.largest_packet = 1400;
    drain.options.set_mode(mode);
    const Figures figures = judged(drain);
    EXPECT_EQ(figures.state, api::Migration::ABORTED);
    EXPECT_LE(figures.seconds, to_seconds(kDefaultResumeWithin + 3 * kSilenceLimit));
  }
}

TEST(QuietGuests, DoNotWaitForAWayBackThatIsIdle) {
  Drain drain = quiet_drain();
  drain.scenario.sets.front().count = 50;
  drain.options.set_bandwidth_bits_per_s(8'000'000);
  drain.clients.think_time.reset();
  EXPECT_LE(judged(drain).over_floor, 1.1);
}

// Probes are at most 15 s apart. Without one that shows the change, the ladder ends this at 39 s.
TEST(QuietGuests, CommitSoonAfterAStarvedWayBackHasCleared) {
  constexpr const char* kScenario = R"(
    template = [{name = "app", size = "1MiB", on_destination = true}]
    [[guests]]
    name = "app"
    count = 40
    template = "app"
    writes_per_s = 1
    reads_per_s = 1
    cow_fraction = 0.01
  )";
  for (const double back_mbit : {0.2, 0.5}) {
    Drain drain{.scenario = parse_scenario(kScenario, {}).value(),
                .weather = {.round_trip = 2ms, .changes = {{6s, {1000, back_mbit}}, {16s, {}}}},
                .clients = {5s}};
    drain.options.set_bandwidth_bits_per_s(16'000'000);
    const Figures figures = measure(drain).value();
    EXPECT_EQ(figures.state, api::Migration::COMMITTED);
    EXPECT_LE(figures.seconds, 16 + 15) << figures.to_string();
  }
}

TEST(ALateSetback, IsMadeUpForThoughThatTakesMinutes) {
  constexpr const char* kScenario = R"(
    template = [{name = "base", size = "32MiB", on_destination = true}]
    [[guests]]
    name = "even"
    count = 4
    template = "base"
    private_fraction = 0.9
    writes_per_s = 200
    reads_per_s = 1
    zipf = 0
    cow_fraction = 0
  )";
  Drain drain{.scenario = parse_scenario(kScenario, {}).value(),
              .weather = {.rates = {100, 100}, .changes = {{9s, {3, 3}}}}};
  drain.clients.think_time.reset();
  const Figures figures = measure(drain).value();
  EXPECT_EQ(figures.state, api::Migration::COMMITTED) << figures.to_string();
}

// They write seven times what the link carries, and their splits all but fill the destination.
TEST(GuestsThatOutrunASlowLink, GiveUpSomeWorkAndCommitBeforeTheyOutgrowTheDestination) {
  Drain drain = drain_of("lumenfield", 1.0 / 512);
  drain.weather.rates = {100, 100};
  drain.clients.think_time = 100ms;
  drain.limit = 1min;
  const Figures figures = judged(drain);
  std::cout << figures.to_string() << "\n";
  EXPECT_EQ(figures.state, api::Migration::COMMITTED);
  EXPECT_LE(figures.over_floor, 1.52);
  EXPECT_LE(figures.worst_stall_ms, 300);
  EXPECT_GE(figures.work_kept, 0.8);
}

TEST(AFullSource, RecallsItsGuestsBeforeTheyWaitForFrames) {
  Drain drain = drain_of("lumenfield", 1.0 / 256);
  drain.source_free_bytes = 4 << 20;
  const Figures figures = measure(drain).value();
  EXPECT_EQ(figures.state, api::Migration::COMMITTED);
  EXPECT_LE(figures.over_floor, 1.2);
  EXPECT_LE(figures.worst_stall_ms, 300);
}

Figures measure_to_the_end(const Drain& drain) {
  const Figures figures = measure(drain).value();
  EXPECT_TRUE(figures.ended) << figures.to_string();
  return figures;
}

TEST(OutcomeHarness, GivesTheSameFiguresEveryTime) {
  const Drain drain = drain_of("lumenfield", 1.0 / 4096);
  EXPECT_EQ(measure_to_the_end(drain).to_string(), measure_to_the_end(drain).to_string());
}

TEST(OutcomeHarness, DelaysRepliesOnlyWhileTheWayBackIsFull) {
  Drain drain = drain_of("lumenfield", 1.0 / 4096);
  drain.options.set_mode(Options::POSTCOPY);
  EXPECT_LT(measure_to_the_end(drain).median_stall_ms, 20);
  // What is queued at that rate would take seconds, unless it too speeds up again.
  drain.weather.changes = {{50ms, {1000, 0.1}}, {150ms, {}}};
  EXPECT_NEAR(measure_to_the_end(drain).median_stall_ms, 110, 20);
}

TEST(OutcomeHarness, AddsOutagesToTheFloor) {
  constexpr double kMbit = 1e6 / 8;
  const Weather weather{.rates = {100, 1}, .changes = {{1s, {100, 0}}, {3s, {50, 1}}}};
  EXPECT_EQ(weather.floor(50 * kMbit), 500ms);
  EXPECT_EQ(weather.floor(200 * kMbit), 5s);
}

}  // namespace
}  // namespace caravan::sim

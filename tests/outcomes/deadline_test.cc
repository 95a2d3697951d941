// What a drain saves, if its source is killed at its deadline. These limits are the goals. Every
// run also checks P12, the saved VMs' memory, and that they share what they did.

#include <gtest/gtest.h>

#include <iostream>

#include "outcomes/drain.h"
#include "sim/dice.h"

namespace caravan::sim {
namespace {

using Ranks = std::map<std::string, int64_t>;

struct Host {
  const char* name;
  const char* scenario;
  double scale;
  double mbit;
  double floor_s;
  Ranks priorities;  // Those of 1 and more need less than half of it.
  Duration round_trip = 100us;
};

void PrintTo(const Host& host, std::ostream* out) { *out << host.name; }

Drain drain_of(const Host& host, double floors, const Ranks& priorities, uint64_t seed = 1) {
  const std::string path = fmt::format("{}/scenarios/{}.toml", CARAVAN_SOURCE_DIR, host.scenario);
  Drain drain{.scenario = load_scenario(path, {host.scale, seed}).value(),
              .weather = {{host.mbit, host.mbit}, host.round_trip},
              .seed = seed};
  set_deadline(drain, from_seconds(floors * host.floor_s), priorities);
  return drain;
}

Figures run(const Drain& drain) {
  const Result<Figures> figures = measure(drain);
  EXPECT_TRUE(figures.ok()) << figures.status();
  if (!figures.ok()) return {.rescue = Figures::Rescue{}};
  std::cout << figures->to_string() << "\n";
  EXPECT_EQ(figures->rescue->reported_and_lost, 0);
  EXPECT_LE(figures->rescue->forecast_s, 2);
  EXPECT_GE(figures->work_kept, 0.8);
  return *figures;
}

const Ranks kDatabasesFirst = {{"db", 2}, {"cache-3", 1}, {"web-7", 1}, {"web-0", -1}};
const Host kLumenfield{"Lumenfield", "lumenfield", 1.0 / 256, 1000, 2.44, kDatabasesFirst};

class Deadline : public testing::TestWithParam<Host> {};

TEST_P(Deadline, AFifthOverTheFloorSavesAll) {
  const Figures figures = run(drain_of(GetParam(), 1.2, {}));
  EXPECT_NEAR(figures.seconds / figures.over_floor / GetParam().floor_s, 1, 0.01);
  EXPECT_EQ(figures.rescue->saved, figures.rescue->vms);
  EXPECT_LE(figures.worst_stall_ms, 50 + 4 * to_milliseconds(GetParam().round_trip));
}

TEST_P(Deadline, HalfTheFloorSavesTheFirstAndWastesLittle) {
  const Figures::Rescue rescue = *run(drain_of(GetParam(), 0.5, GetParam().priorities)).rescue;
  EXPECT_EQ(rescue.highest_priority_lost, 0);
  EXPECT_EQ(rescue.lowest_priority_saved, 0);
  EXPECT_GE(rescue.useful_share, 0.9);
  EXPECT_EQ(rescue.called_in_time_and_lost, 0);
}

INSTANTIATE_TEST_SUITE_P(
    , Deadline,
    testing::Values(kLumenfield, Host{"Heavy", "heavy", 1.0 / 512, 1000, 1.23, kDatabasesFirst},
                    Host{"Lineage", "lineage", 1.0 / 256, 1000, 1.69, {}},
                    Host{"LongLink", "lumenfield", 1.0 / 256, 400, 6.1, kDatabasesFirst, 30ms}),
    [](const auto& each) { return each.param.name; });

class SteadyLink : public testing::TestWithParam<int> {};

// A hundred runs in all.
TEST_P(SteadyLink, NoVmThatWasCalledInTimeIsLost) {
  int called = 0;
  int saved = 0;
  for (uint64_t seed = 10UL * GetParam() + 1; seed <= 10UL * GetParam() + 10; ++seed) {
    Dice dice(seed);
    const double mbit = dice.real(100, 200);
    const Host host{"",
                    dice.one_of({"lumenfield", "uniform"}),
                    1.0 / 2048,
                    mbit,
                    305 / mbit,
                    {},
                    dice.scale(100us, 20ms)};
    Drain drain =
        drain_of(host, dice.real(0.5, 1.2), dice.chance(0.5) ? kDatabasesFirst : Ranks(), seed);
    drain.clients.think_time = 200ms;
    drain.scenario.destination_memory_bytes.reset();
    for (GuestSet& set : drain.scenario.sets) {  // As busy as it would be at 1 Gbit/s.
      set.workload.writes_per_s *= mbit / 1000;
      set.workload.reads_per_s = 100;
    }
    const Figures::Rescue rescue = *run(drain).rescue;
    EXPECT_EQ(rescue.called_in_time_and_lost, 0) << "seed " << seed;
    called += rescue.called_in_time;
    saved += rescue.saved;
  }
  EXPECT_GE(called, 0.6 * saved);  // It would be easy to call all of them late.
}

INSTANTIATE_TEST_SUITE_P(, SteadyLink, testing::Range(0, 10));

TEST(DeadlineOutcome, ALinkThatFallsCostsTheLowestPriority) {
  Drain drain = drain_of(kLumenfield, 1.2, kDatabasesFirst);
  drain.weather.changes = {{600ms, {200, 200}}};
  const Figures::Rescue rescue = *run(drain).rescue;
  EXPECT_EQ(rescue.highest_priority_lost, 0);
  EXPECT_EQ(rescue.lowest_priority_saved, 0);
}

TEST(DeadlineOutcome, AThousandForksNeedFewRoundsOfAFarCentre) {
  Drain drain = drain_of({"", "sandboxes", 1.0 / 1024, 50, 10}, 1.2, {});
  drain.centre = 300ms;
  drain.clients.think_time.reset();
  for (GuestSet& set : drain.scenario.sets) {  // As busy as it would be at 25 Gbit/s.
    set.workload.writes_per_s /= 250;
    set.workload.reads_per_s /= 250;
  }
  const Figures figures = run(drain);
  EXPECT_LE(figures.over_floor, 1.2);
  EXPECT_EQ(figures.rescue->saved, 1000);
  EXPECT_LE(figures.rescue->rounds, 30);
}

}  // namespace
}  // namespace caravan::sim

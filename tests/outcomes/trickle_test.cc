#include <gtest/gtest.h>

#include <algorithm>

#include "outcomes/drain.h"
#include "outcomes/range.h"
#include "outcomes/verdict.h"
#include "project.h"

namespace caravan::sim {
namespace {

// Any change shuffles the timing, so it tries several.
double worst_wait_ms(double there_mbit) {
  Drain drain{
      .scenario = load_scenario(project_file("scenarios/lumenfield.toml"), {1.0 / 2048}).value(),
      .limit = 40s};
  for (GuestSet& set : drain.scenario.sets) set.count = 2;
  drain.options.set_mode(api::MigrationOptions::POSTCOPY);
  double worst_ms = 0;
  for (const double back_mbit : {0.3, 0.4, 0.5, 0.6, 0.8}) {
    drain.weather = {
        {there_mbit, there_mbit}, 1ms, {{500ms, {there_mbit, back_mbit}}, {9s, {30, 30}}}};
    const Figures figures = measure(drain).value();
    EXPECT_EQ(figures.state, api::Migration::COMMITTED);
    worst_ms = std::max(worst_ms, figures.worst_stall_ms);
  }
  return worst_ms;
}

TEST(Trickle, KeepsNoClientWaitingForOverASecond) { EXPECT_LT(worst_wait_ms(30), 1000); }

TEST(Trickle, NorOnALinkThatIsSlowFromTheStart) {
  EXPECT_LT(std::max(worst_wait_ms(4), worst_wait_ms(2)), 1000);
}

// Its 173 guests write over three times what the link carries, and the round trip is 492 ms.
TEST(Trickle, NorForOverFiveOnALongPath) {
  Drain drain = draw_drain(738012).value().drain;
  drain.options.set_mode(api::MigrationOptions::POSTCOPY);
  const Figures figures = measure(drain).value();
  EXPECT_EQ(figures.state, api::Migration::COMMITTED);
  EXPECT_LT(figures.worst_stall_ms, 5000);
}

// The destination holds its clients for a second after their guests have come home.
TEST(Trickle, TheReportedStallOfManyGuestsIsNotTooLow) {
  Drain drain = draw_drain(860053).value().drain;
  drain.options.set_mode(api::MigrationOptions::RELAY);
  for (const Complaint& complaint : judge(drain, measure(drain).value()))
    ADD_FAILURE() << complaint.to_string();
}

}  // namespace
}  // namespace caravan::sim

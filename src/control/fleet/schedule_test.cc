#include "control/fleet/schedule.h"

#include <numeric>
#include <random>

#include "base/testing.h"
#include "control/fleet/forecast.h"
#include "control/fleet/testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Whole rolls, as the forecast plays them.
class Schedule : public testing::Test {
 protected:
  // Hosts h0, h1 and so on, with so many VMs. Each has room for twenty.
  void set_hosts(const std::vector<uint32_t>& vms) {
    fleet_.clear();
    for (size_t i = 0; i < vms.size(); ++i) {
      const std::string name = fmt::format("h{}", i);
      fleet_[name] = host_with(name, vms[i] * uint64_t{50});
      fleet_[name].set_vms(vms[i]);
    }
  }

  api::RollForecast play(uint32_t parallel = 1) {
    options_.set_max_parallel(parallel);
    return forecast(must(make_roll("r1", options_, fleet_, 0)), fleet_, rules_, 1min);
  }

  // Such as "h0>h1", and "h0>>h1" for a refill.
  static std::vector<std::string> moves_of(const api::RollForecast& plan) {
    std::vector<std::string> moves;
    for (const auto& wave : plan.waves()) {
      for (const auto& move : wave.moves()) {
        if (!move.destination().empty())
          moves.push_back(move.host() + (move.refill() ? ">>" : ">") + move.destination());
      }
    }
    return moves;
  }

  api::RollOptions options_;
  Fleet fleet_;
  RuleMap rules_;
};

TEST_F(Schedule, WithASpareEachVmMovesOnceAndWithoutOneOnlyTwoGroupsMoveAgain) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<uint32_t> vms(2 + random() % 12);
    for (uint32_t& count : vms) count = 1 + random() % 10;
    std::vector<uint32_t> least = vms;
    std::ranges::sort(least);
    const size_t spares = trial % 3;
    vms.resize(vms.size() + spares);
    std::ranges::shuffle(vms, random);
    set_hosts(vms);

    const api::RollForecast plan = play(1 + random() % 6);
    SCOPED_TRACE(testing::PrintToString(vms));
    ASSERT_THAT(plan.stranded(), IsEmpty());
    ASSERT_EQ(plan.vms_moved(), std::reduce(vms.begin(), vms.end()));
    ASSERT_EQ(plan.vms_moved_again(), spares > 0 ? 0 : least[0] + least[1]);
    ASSERT_EQ(moves_of(plan).size(), least.size() + (spares > 0 ? 0 : 1));
    ASSERT_EQ(plan.most_vms_after(), plan.most_vms_before());
  }
}

TEST_F(Schedule, MakesASpareAndGivesItBack) {
  set_hosts({4, 2, 3});
  EXPECT_THAT(moves_of(play(3)), ElementsAre("h1>h2", "h2>h1", "h0>h2", "h1>>h0"));
}

TEST_F(Schedule, MakesItsSpareOnAHostThatNeedsNoService) {
  set_hosts({4, 4, 5});
  for (const char* name : {"h0", "h1"})
    (*fleet_[name].mutable_labels())["os"] = (*options_.mutable_selector())["os"] = "old";
  const api::RollForecast plan = play();
  EXPECT_THAT(moves_of(plan), ElementsAre("h1>h2", "h0>h1", "h2>>h0"));
  EXPECT_EQ(plan.vms_moved_again(), 4);
}

TEST_F(Schedule, DoesNotTradeALargeSpareForASmallOneThatTheRestWillNotFit) {
  set_hosts({2, 15, 0});
  fleet_["h0"].set_memory_cap_bytes(200 * kPageBytes);
  EXPECT_THAT(moves_of(play()), ElementsAre("h1>h2", "h0>h1"));
}

TEST_F(Schedule, DoesNotDoubleUpVmsThatAreToBeApart) {
  set_hosts({4, 2, 3});
  rules_.add("h1", {{"db-0", "databases"}});
  rules_.add("h2", {{"db-1", "databases"}});
  EXPECT_EQ(moves_of(play()).front(), "h1>h0");
  rules_.add("h0", {{"db-2", "databases"}});
  EXPECT_THAT(play().stranded(), ElementsAre("h0", "h1", "h2"));
}

TEST_F(Schedule, SkipsAHostWhereAVmMustStay) {
  set_hosts({4, 4, 0});
  rules_.add("h0", {{"licence", "dongle", api::Rule::STAY}});
  const api::RollForecast plan = play();
  EXPECT_THAT(plan.skipped(), ElementsAre("h0"));
  EXPECT_THAT(moves_of(plan), ElementsAre("h1>h2"));
}

TEST_F(Schedule, AllowsForTheHoursInWhichItsWindowIsClosed) {
  set_hosts({0, 0, 0});
  options_.set_window("01:00-01:02");
  EXPECT_NEAR(play().seconds(), to_seconds(25h + 1min), 1);
}

}  // namespace
}  // namespace caravan

#include "control/roll/schedule.h"

#include <numeric>
#include <random>

#include "base/testing.h"
#include "control/roll/forecast.h"
#include "plan/testing.h"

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
    const auto survey = [&](Fleet&, const std::vector<std::string>& names) {
      Surveys asked;
      for (const std::string& name : names) asked[name] = surveys_[name];
      return asked;
    };
    return forecast(must(make_roll("r1", options_, fleet_, 0)), fleet_, rules_, 1min, survey);
  }

  // With so many families of two, each of 100 frames, and a template of 20.
  void add_surveyed(const std::string& name, int families, const std::string& site = "oslo") {
    fleet_[name] = host_with(name, 0, site);
    surveys_[name] = {};
    for (int i = 0; i < families; ++i)
      arrive(fleet_[name], surveys_[name], family_of(fmt::format("{}-{}", name, i), 2, 45, 10, 20));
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
  Surveys surveys_;
};

TEST_F(Schedule, BeginsOnlySoManyHostsInOneStep) {
  set_hosts(std::vector<uint32_t>(3000, 0));
  options_.set_max_parallel(3000);
  const api::Roll roll = must(make_roll("r1", options_, fleet_, 0));
  EXPECT_EQ(next_turns(roll, fleet_, rules_, 0).turns.size(), kMostTurnsAtOnce);
}

TEST_F(Schedule, DoublesUpWhereThereIsRoomToGrow) {
  fleet_ = {{"h0", growing_host("h0", 200, 500)},
            {"h1", growing_host("h1", 300, 1900)},
            {"h2", growing_host("h2", 400, 400)}};
  EXPECT_EQ(moves_of(play()).front(), "h0>h2");
}

TEST_F(Schedule, PassesOverASpareThatTheVmsWouldOutgrowUnlessItIsTheOnlyWay) {
  fleet_ = {{"h0", growing_host("h0", 300, 900)},
            {"h1", growing_host("h1", 300, 900)},
            {"small", host_with("small", 0)}};
  fleet_["small"].set_memory_cap_bytes(310 * kPageBytes);
  EXPECT_THAT(moves_of(play()), testing::Not(testing::Contains(testing::EndsWith("small"))));

  fleet_.erase("h1");
  const api::RollForecast plan = play();
  EXPECT_THAT(moves_of(plan), testing::ElementsAre("h0>small"));
  EXPECT_TRUE(plan.waves(1).moves(0).tight());
}

TEST_F(Schedule, HostsThatAreAllAsTightStillDrainSideBySide) {
  for (const char* name : {"h0", "h1"}) fleet_[name] = growing_host(name, 900, 5000);
  for (const char* name : {"h2", "h3"}) fleet_[name] = host_with(name, 0);
  const api::RollForecast plan = play(2);
  ASSERT_EQ(plan.waves_size(), 2);
  EXPECT_EQ(plan.waves(1).moves_size(), 2);
}

TEST_F(Schedule, HostsWithoutASiteAreNeighboursOnlyIfNoHostHasOne) {
  set_hosts({3, 0});
  for (auto& [name, host] : fleet_) host.clear_labels();
  EXPECT_THAT(moves_of(play()), testing::ElementsAre("h0>h1"));
  fleet_["far"] = host_with("far", 0);
  EXPECT_THAT(moves_of(play()), testing::IsEmpty());
  EXPECT_THAT(play().stranded(), testing::ElementsAre("h0"));
}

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

TEST_F(Schedule, RefillsASmallHostWithTheGroupThatFitsThere) {
  set_hosts({1, 2, 3});
  fleet_["h1"].set_frames_used(500);
  fleet_["h2"].set_memory_cap_bytes(180 * kPageBytes);
  const api::RollForecast plan = play();
  EXPECT_THAT(moves_of(plan), ElementsAre("h0>h1", "h1>h0", "h2>h1", "h0>>h2"));
  EXPECT_THAT(plan.not_refilled(), IsEmpty());
}

TEST_F(Schedule, SaysSoIfNeitherGroupFitsOnTheHostThatIsLeft) {
  set_hosts({6, 7, 8});
  fleet_["h2"].set_frames_used(100);
  fleet_["h2"].set_memory_cap_bytes(110 * kPageBytes);
  fleet_["h0"].set_memory_cap_bytes(700 * kPageBytes);
  fleet_["h1"].set_memory_cap_bytes(700 * kPageBytes);
  rules_.add("h2", {{"db-2", "databases"}, {"web-2", "webs"}});
  rules_.add("h0", {{"db-0", "databases"}});
  rules_.add("h1", {{"web-1", "webs"}});
  EXPECT_THAT(play().not_refilled(), ElementsAre("h0"));
}

TEST_F(Schedule, KeepsItsOnlySpareFromAHostThatStaysCordoned) {
  set_hosts({4, 3, 2, 0});
  fleet_["h0"].set_state(api::Host::CORDONED);
  fleet_["h0"].set_cordoned_by("bo");
  EXPECT_THAT(moves_of(play(2)), ElementsAre("h1>h3", "h2>h1", "h0>h2"));
}

TEST_F(Schedule, DoesNotForecastAWindowThatThisMachineCannotRead) {
  set_hosts({0, 0});
  options_.set_max_parallel(1);
  options_.set_window("01:00-02:00 Nowhere/Land");
  const api::Roll roll = must(make_roll("r1", options_, fleet_, 0));
  EXPECT_THAT(forecast_rest(roll, fleet_, rules_, {}, 0s, {}, 0),
              FailsWith(Code::kInvalidArgument, "Nowhere/Land"));
}

TEST_F(Schedule, SplitsOneHostOfASiteWhereNoneFitsOnAnother) {
  for (const char* name : {"h0", "h1", "h2"}) add_surveyed(name, 6);
  const api::RollForecast plan = play();
  EXPECT_EQ(plan.hosts_serviced(), 3);
  EXPECT_EQ(plan.most_vms_after(), 12);
  EXPECT_THAT(plan.not_refilled(), IsEmpty());
}

TEST_F(Schedule, ServicesNoHostOfASiteWhereNoneFitsOnAllOthers) {
  for (const char* name : {"h0", "h1", "h2"}) add_surveyed(name, 7);
  EXPECT_THAT(play().stranded(), ElementsAre("h0", "h1", "h2"));
  EXPECT_TRUE(is_futile(play()));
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

TEST_F(Schedule, NeitherServicesNorFillsAHostOfAnotherRelease) {
  set_hosts({4, 0, 0});
  fleet_["h1"].set_version("0.1.0");
  EXPECT_THAT(play().stranded(), ElementsAre("h1"));
  EXPECT_EQ(play().spares(), 1);

  fleet_.erase("h2");
  (*fleet_["h0"].mutable_labels())["os"] = (*options_.mutable_selector())["os"] = "old";
  EXPECT_THAT(moves_of(play()), IsEmpty());
  EXPECT_TRUE(is_futile(play()));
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

TEST_F(Schedule, ForecastsWavesSparesAndTime) {
  constexpr uint64_t kFull = 700;
  set_hosts({14, 14, 14, 14, 14, 14, 0, 0});
  fleet_["b0"] = host_with("b0", kFull, "lima");
  options_.set_max_parallel(2);
  options_.set_max_unavailable(10);
  // A drain takes 10 s, of a link that is 90% useful.
  options_.mutable_migration()->set_bandwidth_bits_per_s(kFull * kPageBytes * 8 / 9);
  const api::RollForecast expected =
      forecast(must(make_roll("r1", options_, fleet_, 0)), fleet_, rules_, 5s);
  EXPECT_THAT(expected.waves(), testing::SizeIs(4));
  EXPECT_NEAR(expected.seconds(), 5 + 3 * (10 + 5), 0.1);
  EXPECT_THAT(expected.stranded(), ElementsAre("b0"));
  EXPECT_EQ(expected.spares(), 2);
  EXPECT_EQ(expected.spares_needed(), 3);
}

}  // namespace
}  // namespace caravan

#include "plan/drain_plan.h"

#include "base/testing.h"
#include "migration/evidence/evidence.h"
#include "plan/fate.h"
#include "plan/leg_ids.h"
#include "plan/testing.h"
#include "plan/waves.h"

namespace caravan {
namespace {

using api::Migration;
using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

class DrainPlanTest : public testing::Test {
 protected:
  std::vector<Leg> legs(const std::vector<api::Host>& hosts) const {
    return plan_drain(order_, group_, {"a", hosts}).legs;
  }

  api::DrainOrder order_;
  api::Census group_ = family_of("web", 6, 100, 0, 50);
};

TEST_F(DrainPlanTest, APlainDrainIsAllOrNone) {
  EXPECT_THAT(legs({host_with("b", 500), host_with("c", 500)}), IsEmpty());
  order_.set_split(true);
  EXPECT_EQ(legs({host_with("b", 500), host_with("c", 500)}).size(), 2);
  EXPECT_THAT(legs({host_with("b", 500)}), IsEmpty());
}

TEST_F(DrainPlanTest, TheDiskAloneTakesAllAndBesideANeighbourOnlyTheRest) {
  order_.set_to_disk(true);
  EXPECT_THAT(legs({host_with("b", 0)}), IsEmpty());
  order_.set_split(true);
  EXPECT_EQ(legs({host_with("b", 0)}).at(0).vms.size(), 6);
  EXPECT_LT(legs({host_with("b", 500)}).at(0).vms.size(), 6);
  order_.add_held("web-2");
  EXPECT_THAT(legs({host_with("b", 0)}).at(0).vms, testing::Not(testing::Contains("web-2")));
}

TEST_F(DrainPlanTest, BesideTheDiskANeighbourKeepsRoomToGrowAndFamiliesStayWhole) {
  order_.set_to_disk(true);
  order_.set_split(true);
  EXPECT_EQ(legs({growing_host("b", 440, 2000)}).at(0).vms.size(), 4);
  EXPECT_EQ(legs({growing_host("b", 490, 2000)}).at(0).vms.size(), 3);
  group_ = family_of("web", 6, 100, 10, 50);
  EXPECT_THAT(legs({host_with("b", 500)}), IsEmpty());
}

TEST_F(DrainPlanTest, ASparingOrderSplitsOnlyIfItMust) {
  const std::vector cramped = {growing_host("b", 340, 900), growing_host("c", 340, 900)};
  order_.set_split(true);
  EXPECT_EQ(legs(cramped).size(), 2);
  order_.set_sparing(true);
  EXPECT_EQ(legs(cramped).size(), 1);
  EXPECT_EQ(legs({host_with("b", 500), host_with("c", 500)}).size(), 2);
}

TEST_F(DrainPlanTest, AVmThatGrowsWhileItWaitsGoesFirst) {
  order_.set_deadline_ms(10'000);
  const SiteView site("a", {host_with("b", 0)});
  EXPECT_EQ(plan_drain(order_, group_, site, {{"web-4", 1e4}}).legs.at(0).vms.front(), "web-4");
}

TEST(LegIds, FollowFromTheOrdersAndLeadBackToIt) {
  const std::string order = "m-ffffffffff01";
  EXPECT_EQ(leg_id(order, 0), order);
  for (const uint32_t number : {0, 1, 2, 999, 65535})
    EXPECT_EQ(leg_number(order, leg_id(order, number)), number);
  for (const char* const other : {"m-ffffffffff02", "m-ffffffffff01.1", "", "m-"})
    EXPECT_EQ(leg_number(order, other), std::nullopt) << other;
}

TEST_F(DrainPlanTest, TheDiskWaitsForTheMovesUnlessADeadlineWouldPass) {
  api::Drain status;
  status.add_waiting_vms("next");
  status.add_waiting_vms("last");
  status.mutable_fates()->insert({{"gone", api::Drain::MOVED}, {"going", api::Drain::MOVING}});
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/true, 1h), IsEmpty());
  order_.set_to_disk(true);
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/false, 1h), IsEmpty());
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/true, 0s), ElementsAre("last", "next"));

  order_.set_deadline_ms(30'000);
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/false, 1s), IsEmpty());
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/false, 2s),
              ElementsAre("going", "last", "next"));
  status.add_vms_in_time("going");
  status.add_vms_in_time("next");
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/false, 2s), ElementsAre("last"));

  order_.set_deadline_ms(600'000);
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/false, 39s), IsEmpty());
  EXPECT_THAT(plan_save(order_, status, /*moves_over=*/false, 40s), ElementsAre("last"));
}

TEST_F(DrainPlanTest, AnOfferStandsOnlyWhileNoOtherHostIsClearlyBetter) {
  const uint64_t need = 650 * kPageBytes;
  EXPECT_GT(legs({host_with("b", 0), host_with("c", 0)})[0].least_room_bytes, need);
  EXPECT_LT(legs({host_with("b", 0), host_with("c", 340)})[0].least_room_bytes, need);
  EXPECT_EQ(legs({host_with("b", 0)})[0].least_room_bytes, 0);
}

TEST_F(DrainPlanTest, ADeadlineGivesWhatRoomThereIsToTheHighestPriorities) {
  order_.set_deadline_ms(1000);
  order_.mutable_priorities()->insert({{"web-5", 9}, {"web-3", 1}, {"web-0", -1}});
  const std::vector<Leg> waves = legs({host_with("b", 600)});
  ASSERT_EQ(waves.size(), 3);
  EXPECT_THAT(waves[0].vms, ElementsAre("web-5"));
  EXPECT_THAT(waves[1].vms, ElementsAre("web-3"));
  EXPECT_THAT(waves[2].vms, ElementsAre("web-1"));
  EXPECT_TRUE(waves[0].options.commit_each());
}

TEST_F(DrainPlanTest, AWaveKeepsAFamilyTogether) {
  order_.set_deadline_ms(1000);
  api::Host unused;
  arrive(unused, group_, family_of("db", 2, 10, 100, 50, "u"));
  const std::vector<Leg> waves = legs({host_with("b", 0)});
  ASSERT_EQ(waves.size(), 2);
  EXPECT_THAT(waves[0].vms, ElementsAre("db-0", "db-1"));
}

TEST_F(DrainPlanTest, ADisksWritesCountAndItsBaseOnceForEachHostThatLacksIt) {
  const DiskLoads disks = {{"web-0", {1, "base", 100}}, {"web-1", {2, "base", 100}}};
  api::Host holder = host_with("c", 0);
  api::Template& image = *holder.add_templates();
  image.set_digest(group_.pools(0).digest());
  image.set_on_disk(true);
  const SiteView site("a", {host_with("b", 0), holder});
  const auto bytes = [&](const std::string& host, bool started, const api::Drain& so_far = {}) {
    std::vector<WaveLoad> waves = {
        {.started = started, .vms = {{"web-0", 0}, {"web-1", 0}, {"web-2", 0}}, .host = host}};
    add_disks(waves, disks, group_, site, so_far);
    const auto each = waves[0].vms | std::views::values;
    return std::vector(each.begin(), each.end());
  };
  EXPECT_THAT(bytes("b", false), ElementsAre(101, 2, 0));
  EXPECT_THAT(bytes("b", true), ElementsAre(100, 0, 0));
  EXPECT_THAT(bytes("c", false), ElementsAre(1, 2, 0));
  api::Drain so_far;
  so_far.add_legs()->set_destination("b");
  so_far.mutable_legs(0)->add_committed_vms("web-1");
  EXPECT_THAT(bytes("b", false, so_far), ElementsAre(1, 2, 0));
}

TEST(Waves, AVmIsInTimeOnlyIfAllBeforeItAreSentWithSlack) {
  const WaveLoad wave{100, 0s, true, 100, {{"a", 100}, {"b", 100}}};
  EXPECT_THAT(in_time({wave}, 2s), IsEmpty());
  EXPECT_THAT(in_time({wave}, 3s), ElementsAre("a"));
  EXPECT_THAT(in_time({wave}, 4s), ElementsAre("a", "b"));
  EXPECT_THAT(in_time({wave}, 4s, {{"b", 10}}), ElementsAre("a"));
}

TEST(Waves, SmallVmsGoAtThePaceThatTheirWaveHasShown) {
  WaveLoad wave{.bytes_per_s = 1e9, .started = true};
  for (int i = 0; i < 1000; ++i) wave.vms.emplace_back(std::to_string(i), 1000);
  EXPECT_LT(in_time({wave}, 10s).size(), 350);
  wave.boot_of_a_vm = 12ms;
  EXPECT_THAT(in_time({wave}, 10s), IsEmpty());
  wave.booted = true;
  EXPECT_EQ(in_time({wave}, 10'040ms).size(), 110);  // 80 ms each, and 1.2 s to commit.
  wave.boot_of_a_vm = 1ms;
  wave.moved = 500;
  wave.seconds = 1;
  EXPECT_EQ(in_time({wave}, 10s).size(), 1000);
  wave.seconds = 50;
  EXPECT_LT(in_time({wave}, 10s).size(), 110);
}

Migration leg(Migration::State state, const Names& vms, const Names& committed = {}) {
  Migration status;
  status.set_state(state);
  status.mutable_vms()->Assign(vms.begin(), vms.end());
  status.mutable_committed_vms()->Assign(committed.begin(), committed.end());
  return status;
}

TEST(Fates, TheListsFollowFromTheEvidenceAndTheState) {
  Migration status = leg(Migration::COMMITTED, {"home", "moved", "lost", "kept", "revived"});
  GroupEvidence all(status);
  all["moved"] = {.committed = true};
  all["lost"] = {.committed = true, .lacking = true};
  all["kept"] = {.committed = true, .lacking = true, .quarantined = true};
  all["revived"] = {.lacking = true, .resolved = true};
  all.write_to(status);
  EXPECT_THAT(status.committed_vms(), ElementsAre("moved", "lost", "kept"));
  EXPECT_THAT(status.missing_vms(), ElementsAre("lost"));
  EXPECT_THAT(status.quarantined_vms(), ElementsAre("kept"));
  EXPECT_THAT(status.resolved_vms(), ElementsAre("revived"));
  EXPECT_THAT(with_only_arrived(status).committed_vms(), ElementsAre("moved"));

  status.set_state(Migration::UNCONFIRMED);
  all.write_to(status);
  EXPECT_THAT(status.committed_vms(), ElementsAre("moved", "kept"));
  EXPECT_THAT(status.missing_vms(), IsEmpty());
}

TEST(Fates, ADrainFaresLikeTheWorstLegThatHasTheLastWordOnAVm) {
  const Migration moved = leg(Migration::COMMITTED, {"a"}, {"a"});
  Migration damaged = leg(Migration::COMMITTED, {"b"}, {"b"});
  damaged.add_quarantined_vms("b");
  const struct {
    std::vector<Migration> legs;
    api::Drain::Fate of_b;
    Resolution whole;
  } cases[] = {
      {{leg(Migration::REFUSED, {"a"}), leg(Migration::REFUSED, {"b"})},
       api::Drain::AT_HOME,
       Resolution::kRefused},
      {{moved, leg(Migration::REFUSED, {"b"})}, api::Drain::AT_HOME, Resolution::kAborted},
      {{leg(Migration::ABORTED, {"a", "b"}), moved}, api::Drain::AT_HOME, Resolution::kAborted},
      {{leg(Migration::ABORTED, {"a", "b"}, {"b"}), moved}, api::Drain::MOVED, Resolution::kDone},
      {{moved, leg(Migration::COPYING, {"b"})}, api::Drain::MOVING, Resolution::kUnsettled},
      {{leg(Migration::UNCONFIRMED, {"b"}), moved}, api::Drain::UNKNOWN, Resolution::kUnsettled},
      {{damaged, moved}, api::Drain::QUARANTINED, Resolution::kDamaged},
  };
  for (const auto& each : cases) {
    EXPECT_EQ(fates_of(each.legs).at("b"), each.of_b) << &each - cases;
    EXPECT_EQ(verdict_on(sum_up(each.legs)), each.whole) << &each - cases;
  }
}

}  // namespace
}  // namespace caravan

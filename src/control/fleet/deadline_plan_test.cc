#include "control/fleet/deadline_plan.h"

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include "base/ids.h"

#include "base/per_guest.h"

namespace caravan {
namespace {

class DeadlinePlanTest : public testing::Test {
 protected:
  DeadlinePlanTest() { facts.group.add_pools()->set_frames(100); }

  api::Census::Guest& add_vm(const std::string& name, uint64_t frames, int64_t priority = 0) {
    api::Census::Guest& vm = *facts.group.add_guests();
    vm.set_name(name);
    vm.set_private_pages(frames);
    facts.priorities[name] = priority;
    return vm;
  }
  void add_fork(const std::string& name) { add_vm(name, 50).add_shares()->set_pages(100); }
  void add_host(const std::string& name, uint64_t frames, double frames_per_s = 0) {
    facts.refuges.push_back({{}, frames * kPageBytes, frames_per_s * kPageBytes});
    facts.refuges.back().host.set_name(name);
  }

  std::string plan() const {
    const DeadlinePlan made = plan_for_deadline(facts);
    std::string text;
    for (const auto& group : made.groups)
      text += group.destination + ":" + absl::StrJoin(group.vms, "") + " ";
    return text + "out:" + absl::StrJoin(made.left_out, "");
  }

  DeadlineFacts facts{.seconds_left = 10};
};

TEST_F(DeadlinePlanTest, AllGoToOneHostIfAnyHasTheRoom) {
  add_vm("a", 100);
  add_vm("b", 100);
  add_host("small", 150);
  add_host("large", 300);
  EXPECT_EQ(plan(), "large:ab out:");
}

TEST_F(DeadlinePlanTest, TheLowestFindNoRoomAndOneThatIsTooLargeHoldsUpNoOther) {
  add_vm("a", 11, 0);
  add_vm("b", 90, 1);
  add_vm("c", 500, 2);
  add_host("h", 100);
  EXPECT_EQ(plan(), "h:b out:ca");
}

TEST_F(DeadlinePlanTest, RoomIsKeptForGrowthUnlessAllFitWithout) {
  add_vm("a", 90, 2).set_pages(900);
  facts.group.mutable_guests(0)->set_splits_per_s(3);
  add_vm("b", 10, 1);
  add_host("h", 100);
  EXPECT_EQ(plan(), "h:ab out:");
  add_vm("c", 10);
  EXPECT_EQ(plan(), "h:a out:bc");
  facts.group.mutable_guests(0)->set_splits_per_s(4);  // That must not cost it its place.
  EXPECT_EQ(plan(), "h:ab out:c");
}

TEST_F(DeadlinePlanTest, HostsThatAreAllNeededShareTheirSlack) {
  for (const char* name : {"a", "b", "c", "d"}) add_vm(name, 100).set_pages(200);
  add_host("g", 300);
  add_host("h", 300);
  EXPECT_EQ(plan(), "g:ab h:cd out:");
}

TEST_F(DeadlinePlanTest, AFamilyGoesWhereItFitsWhole) {
  add_vm("a", 100, 1);
  add_fork("x");
  add_fork("y");
  add_host("g", 280);
  add_host("h", 220);
  EXPECT_EQ(plan(), "g:a h:xy out:");
}

TEST_F(DeadlinePlanTest, ThoseThatHaveAHostTakeUpItsRoom) {
  add_vm("a", 100);
  add_vm("b", 100);
  (*add_vm("c", 1).mutable_refused_by())["h"] = "a rule";
  add_host("g", 150);
  add_host("h", 150);
  facts.placed["a"] = "g";
  EXPECT_EQ(plan(), "g:c h:b out:");
}

TEST_F(DeadlinePlanTest, LinksOfTheirOwnAreLoadedEvenly) {
  for (const char* name : {"a", "b", "c"}) add_vm(name, 100);
  add_host("fast", 1000, 21);
  add_host("slow", 1000, 10);
  EXPECT_EQ(plan(), "fast:ab slow:c out:");
}

TEST(OwnLinks, AreThoseThatAddToWhatTheFirstCarriedAlone) {
  const auto links = [](const std::vector<double>& rates) {
    std::vector<Refuge> refuges;
    for (const double rate : rates) refuges.push_back({.bytes_per_s = rate});
    return with_own_links(refuges, 100).size();
  };
  EXPECT_EQ(links({98, 50, 0}), 2);
  EXPECT_EQ(links({52, 51}), 0);
  EXPECT_EQ(links({92, 10}), 0);
  EXPECT_EQ(links({70, 70, 70}), 2);
}

TEST_F(DeadlinePlanTest, MoreThanAGroupGoAsSeveral) {
  for (size_t i = 0; i <= kMaxMigrating; ++i) add_vm(std::to_string(i), 1);
  add_host("h", 5 * kMaxMigrating);
  const DeadlinePlan made = plan_for_deadline(facts);
  ASSERT_EQ(made.groups.size(), 2);
  EXPECT_EQ(made.groups[0].vms.size() + made.groups[1].vms.size(), kMaxMigrating + 1);
}

}  // namespace
}  // namespace caravan

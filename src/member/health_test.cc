#include "member/health.h"

#include <gmock/gmock.h>

#include "base/clock.h"

namespace caravan::member {
namespace {

// Its quota is 100 bytes, and "L" leads.
View member_with(const std::string& name, uint64_t size, uint64_t used, bool full = false) {
  View view;
  view.set_name(name);
  view.set_state(View::WORKING);
  view.set_leader(name == "L");
  view.set_quota_bytes(100);
  view.set_size_bytes(size);
  view.set_used_bytes(used);
  view.set_full(full);
  return view;
}

TEST(HealthTest, AWrongClockIsNamed) {
  constexpr int64_t kNow = 1'800'000'000'000;
  const std::vector<std::pair<Duration, std::string>> table = {{0s, "^$"},
                                                               {59s, "^$"},
                                                               {2h, "^its clock is .* ahead of"},
                                                               {-2400h, "^its clock is .* behind"}};
  for (const auto& [ahead, detail] : table) {
    std::vector<View> views(1);
    views[0].set_state(View::WORKING);
    views[0].set_unix_ms(kNow + ahead / 1ms);
    add_causes(views, kNow);
    EXPECT_THAT(views[0].detail(), testing::ContainsRegex(detail));
  }
}

TEST(HealthTest, SaysWhatIsWrongAndWhatToDo) {
  const View away;
  View cut_off = member_with("c", 10, 10);
  cut_off.set_state(View::NO_LEADER);
  View expects_more = member_with("L", 80, 10);
  for (int seat = 0; seat < 2; ++seat) expects_more.add_seats();
  const struct {
    const char* when;
    std::vector<View> views;
    Health health;
    const char* defragmented;
    bool room = false;
  } cases[] = {
      {"small", {member_with("L", 70, 1)}, Health::kHealthy, ""},
      {"large, and in use", {member_with("L", 95, 90)}, Health::kHealthy, ""},
      {"bloated",
       {member_with("L", 80, 10), member_with("a", 80, 10), member_with("b", 10, 10)},
       Health::kHealthy,
       "aL"},
      {"one is away",
       {member_with("L", 80, 10), member_with("a", 80, 10), away},
       Health::kDegraded,
       ""},
      {"one has yet to start", {expects_more}, Health::kDegraded, ""},
      {"full",
       {member_with("L", 99, 99, true), member_with("a", 99, 99, true), away},
       Health::kFull,
       "aL"},
      {"one is still large",
       {member_with("L", 50, 50, true), member_with("a", 91, 50, true)},
       Health::kFull,
       "a"},
      {"room again", {member_with("L", 90, 90, true), away}, Health::kFull, "", true},
      {"no leader", {cut_off, away, away}, Health::kNoLeader, ""},
  };
  for (const auto& each : cases) {
    std::string defragmented;
    for (const View& view : to_defragment(each.views)) defragmented += view.name();
    EXPECT_EQ(health_of(each.views), each.health) << each.when;
    EXPECT_EQ(defragmented, each.defragmented) << each.when;
    EXPECT_EQ(has_room(each.views), each.room) << each.when;
  }
}

}  // namespace
}  // namespace caravan::member

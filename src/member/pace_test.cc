#include "member/pace.h"

#include <gtest/gtest.h>

namespace caravan::member {
namespace {

Pace paced(uint32_t write_ms, std::optional<uint32_t> sync_ms = {}, bool leads = false) {
  Pace pace;
  pace.set_write_ms(write_ms);
  if (sync_ms) pace.set_sync_ms(*sync_ms);
  pace.set_leads(leads);
  return pace;
}

TEST(PaceTest, BlamesOnlyAMemberThatIsFarSlowerThanAnother) {
  constexpr int kNobody = -1;
  Pace at_fault = paced(300, 2);
  at_fault.set_fault("it is slow");
  const struct {
    const char* when;
    Pace own;
    std::vector<Pace> others;
    const char* fault;
    int successor;
  } cases[] = {
      {"all are quick", paced(3), {paced(2), paced(4)}, "", kNobody},
      {"the leader's disk", paced(800, 400, true), {paced(900, 300), paced(900, 2)}, "its disk", 1},
      {"a follower's disk", paced(800, 400), {paced(3), paced(3)}, "its disk", kNobody},
      {"a disk that all share", paced(800, 400, true), {paced(800, 300), paced(700)}, "", kNobody},
      {"the leader's link", paced(400, 2, true), {at_fault, paced(800, 2)}, "", 1},
      {"a follower of that leader", paced(800, 2), {paced(400, 2), paced(800, 2)}, "", kNobody},
      {"a follower's link", paced(800, 2), {paced(3), paced(3)}, "it is sl", kNobody},
      {"nobody would do better", paced(400, 2, true), {at_fault}, "", kNobody},
      {"nobody answers", paced(1000, 900, true), {}, "", kNobody},
  };
  for (const auto& each : cases) {
    EXPECT_EQ(fault_in(each.own, each.others).substr(0, 8), each.fault) << each.when;
    EXPECT_EQ(static_cast<int>(successor_of(each.own, each.others).value_or(kNobody)),
              each.successor)
        << each.when;
  }
}

}  // namespace
}  // namespace caravan::member

#include "migration/timeline.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "base/ids.h"
#include "base/units.h"

namespace caravan {
namespace {

using api::Migration;
using testing::Each;
using testing::ElementsAre;

class Timelines : public testing::Test {
 protected:
  void spend(Migration::State state, Duration time, uint64_t bytes = 0,
             const std::string& reason = "") {
    status.set_state(state);
    status.set_waits_for(state == Migration::SUSPENDED ? Migration::LINK : Migration::NOTHING);
    status.set_reason(reason);
    timeline.follow(status);
    status.set_seconds(to_seconds(now += time));
    status.set_wire_bytes(status.wire_bytes() + bytes);
    timeline.follow(status);
  }
  const Migration::Timeline& drawn() {
    timeline.describe(status);
    return status.timeline();
  }
  std::vector<std::string> spans() {
    std::vector<std::string> texts;
    for (const auto& span : drawn().spans()) texts.push_back(span.ShortDebugString());
    return texts;
  }

  Timeline timeline;
  Migration status;
  Duration now{};
};

TEST_F(Timelines, ThereIsNoneForAMigrationThatWasNotTimed) {
  spend(Migration::COMMITTING, 0s);
  spend(Migration::COMMITTED, 0s);
  drawn();
  EXPECT_FALSE(status.has_timeline());
}

TEST_F(Timelines, EachPhaseHasItsTimeAndEachStepItsBytes) {
  spend(Migration::ADMITTING, 50ms);
  spend(Migration::COPYING, 200ms, 4000);
  status.set_recalls(2);
  spend(Migration::SUSPENDED, 250ms, 0, "lost the link; it is dialled again for 30 s more");
  spend(Migration::COPYING, 100ms, 700);
  spend(Migration::UNCONFIRMED, 1ms, 5, "b has not confirmed");
  spend(Migration::COMMITTED, 0s);
  EXPECT_THAT(spans(),
              ElementsAre("length_ms: 50", "state: COPYING start_ms: 50 length_ms: 200 recalls: 2",
                          "state: SUSPENDED waits_for: LINK start_ms: 250 length_ms: 250 "
                          "reason: \"lost the link\"",
                          "state: COPYING start_ms: 500 length_ms: 100",
                          "state: UNCONFIRMED start_ms: 600 length_ms: 1"));
  EXPECT_EQ(drawn().totals(1).ShortDebugString(), "state: COPYING length_ms: 300 times: 2");
  EXPECT_THAT(drawn().wire_bytes(), ElementsAre(1000, 2000, 1000, 0, 0, 705));
  EXPECT_THAT(drawn().recalls(), ElementsAre(0, 0, 2, 0, 0, 0));
}

TEST_F(Timelines, StepsGrowSoThatAYearFits) {
  for (int day = 0; day < 365; ++day) spend(Migration::COPYING, 24h, 86'400'000);
  const Migration::Timeline year = drawn();
  EXPECT_EQ(year.step_ms(), 100 << 23);
  ASSERT_EQ(year.wire_bytes_size(), 38);
  EXPECT_THAT(std::vector(year.wire_bytes().begin(), year.wire_bytes().end() - 1),
              Each(year.step_ms()));
}

TEST_F(Timelines, OneLongCutIsKeptAmongThousandsOfBriefPhases) {
  const auto lend_in_turns = [&] {
    for (int guest = 0; guest < 1000; ++guest) {
      spend(Migration::COPYING, 300ms);
      spend(Migration::LENT, 200ms);
    }
  };
  lend_in_turns();
  spend(Migration::SUSPENDED, 7s, 0, "cut");
  lend_in_turns();
  const auto cut =
      std::ranges::find(drawn().spans(), "cut", [](const auto& span) { return span.reason(); });
  ASSERT_NE(cut, status.timeline().spans().end());
  EXPECT_EQ(cut->state(), Migration::SUSPENDED);
  EXPECT_EQ(cut->length_ms() - cut->other_ms(), 7000);
  EXPECT_LE(cut->other_ms(), 1000);
  EXPECT_EQ(drawn().totals(1).ShortDebugString(), "state: LENT length_ms: 400000 times: 2000");
}

TEST_F(Timelines, AnyMigrationAddsUpAndFitsInFourKiB) {
  std::mt19937_64 dice(1);
  for (int change = 0; change < 2000; ++change) {
    status.set_reverse_wire_bytes(status.wire_bytes());
    status.set_pages_dirtied(status.wire_bytes() / kPageBytes);
    status.set_recalls(status.recalls() + dice() % 1000);
    spend(static_cast<Migration::State>(dice() % 12), 1ms + dice() % 100'000'000 * 1ms,
          dice() % (1024 * kGiB), std::string(500, 'x'));
    const Migration::Timeline& all = drawn();
    ASSERT_LE(all.ByteSizeLong(), 4 * kKiB);
    ASSERT_LE(all.wire_bytes_size(), Timeline::kMostSteps);
    ASSERT_EQ(std::reduce(all.wire_bytes().begin(), all.wire_bytes().end()), status.wire_bytes());
    uint64_t end_ms = 0;
    uint64_t recalls = 0;
    for (const auto& span : all.spans()) {
      ASSERT_EQ(span.start_ms(), std::exchange(end_ms, end_ms + span.length_ms()));
      recalls += span.recalls();
    }
    ASSERT_EQ(end_ms, now / 1ms);
    ASSERT_EQ(recalls, status.recalls());
  }
  RecordProperty("bytes", static_cast<int>(drawn().ByteSizeLong()));
}

}  // namespace
}  // namespace caravan

#include "cli/views/timeline_view.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace caravan {
namespace {

std::string drawn(const std::string& text) {
  api::Migration::Timeline timeline;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &timeline));
  return format_timeline(timeline);
}

TEST(TimelineView, DrawsPhasesAndRatesAlongOneAxis) {
  EXPECT_EQ(drawn(R"(
      length_ms: 16000 step_ms: 4000 wire_bytes: [4500000, 0, 0, 1500000]
      pages_dirtied: [0, 0, 0, 0]
      spans { length_ms: 20 }
      spans { state: LENT start_ms: 20 length_ms: 3980 recalls: 3 }
      spans { state: SUSPENDED waits_for: LINK start_ms: 4000 length_ms: 8000 reason: "cut" }
      spans { state: LENT start_ms: 12000 length_ms: 4000 other_ms: 500 }
      totals { length_ms: 20 times: 1 }
      totals { state: LENT length_ms: 7480 times: 3 }
      totals { state: SUSPENDED waits_for: LINK length_ms: 8500 times: 2 })"),
            R"(
AT      PHASE      FOR     TIMELINE
0 ms    admitting  20 ms   #...............................
20 ms   lent       3.98 s  ########........................  3 recalls
4.00 s  no link    8.00 s  ........################........  cut
12.0 s  lent       4.00 s  ........................########  500 ms in other phases
        sent               99999999................33333333  9 is 9.00 Mbit/s
In all: admitting 20 ms, lent 7.48 s (3 times), no link 8.50 s (2 times).
)");
}

TEST(TimelineView, DrawsNothingForARecordWithoutOne) { EXPECT_EQ(drawn(""), ""); }

TEST(TimelineView, StaysWithinItsAxisWhateverTheRecordHolds) {
  EXPECT_THAT(drawn(R"(length_ms: 1 wire_bytes: [1, 18446744073709551615]
                       spans { start_ms: 18446744073709551615 length_ms: 18446744073709551615 })"),
              testing::HasSubstr(" " + std::string(31, '.') + "#\n"));
}

}  // namespace
}  // namespace caravan

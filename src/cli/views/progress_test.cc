#include "cli/views/progress.h"

#include <gmock/gmock.h>

#include "base/units.h"

#include "cli/views/migration_views.h"

namespace caravan {
namespace {

using testing::HasSubstr;

api::Migration a_quarter_copied() {
  api::Migration status;
  status.set_state(api::Migration::COPYING);
  status.set_footprint_bytes(4 * kGiB);
  status.set_unshared_bytes(10 * kGiB);
  status.set_wire_bytes(1 * kGiB);
  status.set_remaining_bytes(3 * kGiB);
  status.set_rate_bytes_per_s(100'000'000);
  status.set_seconds_left(32.2);
  return status;
}

TEST(Progress, LogsChangesAtOnceAndOtherwiseSeldom) {
  Progress log(std::nullopt);
  api::Migration status = a_quarter_copied();
  const Instant start = Clock::now();
  EXPECT_EQ(
      log.update(status, start),
      "copying     1.00 GiB of 4.00 GiB  800 Mbit/s  32.2 s left  6.00 GiB saved by sharing\n");
  EXPECT_EQ(log.update(status, start + 1s), "");
  EXPECT_NE(log.update(status, start + Progress::kLogInterval), "");
  status.set_state(api::Migration::AUDITING);
  EXPECT_THAT(log.update(status, start + Progress::kLogInterval), HasSubstr("auditing"));
  EXPECT_EQ(log.finish(), "");
}

TEST(Progress, RedrawsOneLineThatFitsTheTerminal) {
  EXPECT_THAT(Progress(92).update(a_quarter_copied(), {}), HasSubstr("[#####...............]"));
  EXPECT_THAT(Progress(80).update(a_quarter_copied(), {}), HasSubstr("6.00 GiB saved"));
  Progress narrow(40);
  EXPECT_EQ(narrow.update(a_quarter_copied(), {}).size(), narrow.finish().size() + 39);
}

TEST(Outcome, AVmWhoseCopyIsInQuarantineMayHaveLeft) {
  api::Migration status;
  status.set_state(api::Migration::ABORTED);
  status.set_source("a");
  EXPECT_THAT(format_outcome(status), testing::HasSubstr("No VM has left a"));
  status.add_quarantined_vms("web");
  EXPECT_THAT(format_outcome(status), testing::HasSubstr("No VM is known to have left a"));
}

}  // namespace
}  // namespace caravan

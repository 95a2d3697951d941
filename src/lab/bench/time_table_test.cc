#include "lab/bench/time_table.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

using api::Migration;
using Guest = Migration::Guest;

class TimeTables : public testing::Test {
 protected:
  void see(Duration at, uint64_t sent, Migration::State state,
           const std::vector<Guest::Phase>& phases) {
    Migration status;
    status.set_state(state);
    for (const char* name : {"small", "large"}) status.add_vms(name);
    for (const Guest::Phase phase : phases) {
      Guest& guest = *status.add_guests();
      guest.set_phase(phase);
      guest.set_private_bytes(status.guests_size() == 1 ? 100 : 900);
    }
    course.follow(status, {at, sent});
  }

  Course course;
};

TEST_F(TimeTables, SayWhenEachShareHadComeHowFarAndWhoWasLast) {
  see(1s, 0, Migration::ADMITTING, {});
  see(2s, 0, Migration::COPYING, {Guest::COPYING, Guest::WAITING});
  see(4s, 200, Migration::LENT, {Guest::VERIFIED, Guest::COPYING});
  see(12s, 1000, Migration::AUDITING, {Guest::VERIFIED, Guest::HANDED_OVER});
  see(13s, 1000, Migration::COMMITTED, {});
  const TimeTable table = course.table();
  EXPECT_EQ(table.admitted, 2s);
  EXPECT_NEAR(to_seconds(table.first_bytes), 2.1, 1e-6);
  EXPECT_NEAR(to_seconds(table.bytes.half), 7, 1e-6);
  EXPECT_NEAR(to_seconds(table.bytes.most), 11, 1e-6);
  EXPECT_EQ(table.handed_over.half, 4s);
  EXPECT_EQ(table.handed_over.last, 12s);
  EXPECT_EQ(table.at_most.at, 13s);
  EXPECT_EQ(table.mean_stay.waiting, 3s);
  EXPECT_EQ(table.mean_stay.verified, 4500ms);
  EXPECT_EQ(table.last_vm, "large");
  EXPECT_EQ(table.last_stay.copying, 8s);
  EXPECT_EQ(table.last_private_bytes, 900);
}

TEST_F(TimeTables, CountARecalledVmByItsLastHandover) {
  see(1s, 10, Migration::LENT, {Guest::VERIFIED, Guest::HANDED_OVER});
  see(2s, 20, Migration::LENT, {Guest::COPYING, Guest::VERIFIED});
  see(5s, 30, Migration::COMMITTED, {});
  EXPECT_EQ(course.table().handed_over.last, 5s);
  EXPECT_EQ(course.table().last_vm, "small");
}

}  // namespace
}  // namespace caravan

#include "migration/policy/growth_watch.h"

#include <gtest/gtest.h>

namespace caravan::policy {
namespace {

TEST(GrowthWatch, EndsADrainOnlyWhenSeveralReportsAgreeWithTheLinkAtItsBest) {
  wire::Offer offer;
  offer.add_guests()->set_pages(1'000'000);
  GrowthWatch watch(offer, {});
  const struct {
    uint64_t free_frames;
    double link_pages_per_s;
    bool goes_on;
  } kReports[] = {
      // Ten seconds are left at the link's best, and the group splits 300 frames a second.
      {2100, 1000, true},  {2100, 10, true},   {2100, 10, true},   {2100, 10, true},
      {2100, 10, true},    {1900, 1000, true}, {1900, 1000, true}, {1900, 1000, true},
      {2100, 1000, true},  {1900, 1000, true}, {1900, 1000, true}, {1900, 1000, true},
      {1900, 1000, false},
  };
  for (int report = 0; const auto& [free_frames, link_pages_per_s, goes_on] : kReports) {
    wire::Capacity room;
    room.set_free_frames(free_frames);
    const Status status =
        watch.check_copy(room, {10'000, link_pages_per_s, {growth_of(300, 0, 1'000'000)}}, "h2");
    EXPECT_EQ(status.ok(), goes_on) << "report " << report;
    ++report;
  }
}

}  // namespace
}  // namespace caravan::policy

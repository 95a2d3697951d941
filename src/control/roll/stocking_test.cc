#include "control/roll/stocking.h"

#include "base/testing.h"
#include "plan/testing.h"

namespace caravan {
namespace {

// A group that maps 390 of a template's 400 frames, and has 100 of its own.
class WorthStocking : public testing::Test {
 protected:
  WorthStocking() {
    whole_.set_name("web");
    whole_.set_pages(400);
    whole_.set_frames(400);
    pool_.set_name("web");
    pool_.set_is_template(true);
    pool_.set_frames(390);
    group_.add_guests()->set_private_pages(100);
  }

  bool worth() const { return !worth_stocking(order_, group_, spare_).empty(); }

  StockOrder order_{.spare_waits = true};
  api::Template& whole_ = order_.catalogue["web"];
  api::Census group_;
  api::Census::Pool& pool_ = *group_.add_pools();
  api::Host spare_ = host_with("spare", 0);
};

TEST_F(WorthStocking, BytesAreSentAheadOnlyWhileTheSpareWaits) {
  EXPECT_TRUE(worth());
  order_.spare_waits = false;
  EXPECT_FALSE(worth());
}

TEST_F(WorthStocking, NotIfTheDrainWouldSendMuchLess) {
  spare_.set_memory_cap_bytes(10'000 * kPageBytes);
  pool_.set_frames(190);
  EXPECT_FALSE(worth());
}

TEST_F(WorthStocking, ASeedIsSentEvenAtTheLastMomentIfTheLinkIsSlow) {
  whole_.set_generated(true);
  order_.spare_waits = false;
  EXPECT_FALSE(worth());
  order_.options.set_bandwidth_bits_per_s(10'000'000);
  EXPECT_TRUE(worth());
}

TEST_F(WorthStocking, NotIfTheSpareIsShortOfRoom) {
  spare_.set_frames_used(200);
  EXPECT_FALSE(worth());
}

TEST_F(WorthStocking, NotIfTheSpareHasItOrTheNameMeansOtherBytes) {
  whole_.set_digest("other");
  EXPECT_FALSE(worth());
  whole_.clear_digest();
  *spare_.add_templates() = whole_;
  EXPECT_FALSE(worth());
}

}  // namespace
}  // namespace caravan

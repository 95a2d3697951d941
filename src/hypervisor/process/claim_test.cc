#include "hypervisor/process/claim.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "base/process.h"
#include "hypervisor/process/abi/guest_region.h"

namespace caravan {
namespace {

class ClaimTest : public testing::Test {
 protected:
  ~ClaimTest() override {
    while (!guests_.empty()) end_last();
  }

  // As an agent that then ends, so that only the guests hold shares.
  void start_guests(int count) {
    const HostClaim claim = take();
    std::vector<HostClaim::Share> shares;
    for (int i = 0; i < count; ++i) {
      const Fd region = *create_memory_file("region", 0);
      std::vector<int> descriptors(kClaimFd, SpawnOptions::kDevNull);
      descriptors[kRegionFd] = region.get();
      shares.push_back(*claim.share_for(region.get()));
      std::ranges::copy(shares.back().descriptors(), std::back_inserter(descriptors));
      guests_.push_back(*spawn({"sleep", "600"}, {descriptors}));
    }
  }

  void end_last() {
    ::kill(guests_.back(), SIGKILL);
    wait_for_exit(guests_.back());
    guests_.pop_back();
  }

  HostClaim take() const { return *HostClaim::take(badge_, "/no/folder", {}); }

  std::set<HostClaim::Place> places_of_first(size_t count) const {
    HostClaim::Known known;
    for (size_t i = 0; i < count; ++i) EXPECT_TRUE(known.add(guests_[i]).ok());
    return *known.places();
  }

  const std::string badge_ = fmt::format("claim-test-{}", ::getpid());
  std::vector<pid_t> guests_;
};

TEST_F(ClaimTest, OneProcessThatIsNotRecognisedShowsAmongItsCohort) {
  start_guests(3);
  EXPECT_TRUE(*take().shared_beyond(places_of_first(0)));
  EXPECT_TRUE(*take().shared_beyond(places_of_first(2)));
  EXPECT_FALSE(*take().shared_beyond(places_of_first(3)));
  end_last();
  EXPECT_FALSE(*take().shared_beyond(places_of_first(2)));
  while (!guests_.empty()) end_last();
  EXPECT_FALSE(*take().shared_beyond({}));
}

TEST_F(ClaimTest, ACrowdTakesFewPlaces) {
  start_guests(130);
  EXPECT_EQ(places_of_first(130).size(), 3U);
  EXPECT_FALSE(*take().shared_beyond(places_of_first(130)));
  EXPECT_TRUE(*take().shared_beyond(places_of_first(129)));
}

}  // namespace
}  // namespace caravan

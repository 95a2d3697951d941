#include "migration/transfer/differences.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace caravan {
namespace {

std::string noise(size_t size, uint64_t seed) {
  std::string bytes(size, '\0');
  fill_with_noise(std::as_writable_bytes(std::span(bytes)), seed);
  return bytes;
}

class DifferencesTest : public testing::Test {
 protected:
  std::string pack() { return there.pack(pages, state, std::as_bytes(std::span(bytes))); }
  bool arrives_whole(const std::string& packed) {
    const auto checkpoint = here.unpack(pages, packed);
    return checkpoint && checkpoint->state == state && checkpoint->bytes == bytes;
  }

  Differences there;
  Differences here;
  std::vector<PageNumber> pages = {PageNumber{3}, PageNumber{9}};
  std::string state = noise(60'000, 1);
  std::string bytes = noise(2 * kPageBytes, 2);
};

TEST_F(DifferencesTest, ASmallChangeTakesFewBytes) {
  EXPECT_TRUE(arrives_whole(pack()));
  ++state[777];
  ++bytes[5000];
  const std::string packed = pack();
  EXPECT_LT(packed.size(), 100);
  EXPECT_TRUE(arrives_whole(packed));
}

TEST_F(DifferencesTest, BothForgetTheSamePagesAndTheStateMayChangeItsSize) {
  for (uint32_t round = 0; round < 1000; ++round) {
    pages = {PageNumber{round % 7}, PageNumber{7 + round % 300}};
    state.resize(1000 + mix(round) % 1000, 'x');
    ++bytes[mix(round) % bytes.size()];
    ASSERT_TRUE(arrives_whole(pack())) << round;
  }
}

TEST_F(DifferencesTest, OneThatFollowsALostOneOrIsDamagedDoesNotUnpack) {
  const std::string first = pack();
  EXPECT_FALSE(here.unpack(pages, pack()));
  EXPECT_FALSE(here.unpack(pages, first.substr(0, first.size() - 1)));
  EXPECT_FALSE(here.unpack(pages, ""));
  EXPECT_TRUE(arrives_whole(first));
}

}  // namespace
}  // namespace caravan

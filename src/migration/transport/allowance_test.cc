#include "migration/transport/allowance.h"

#include <gtest/gtest.h>

#include "proto/wire.pb.h"

namespace caravan {
namespace {

uint64_t estimate(const wire::Header& header) {
  return decoded_bytes(*wire::Header::descriptor(), header.SerializeAsString()).value();
}

TEST(Allowance, IsSharedAndComesBack) {
  const auto allowance = std::make_shared<Allowance>();
  Allowance::Claim second(allowance);
  {
    Allowance::Claim first(allowance);
    EXPECT_TRUE(first.grow_to(Allowance::kBytes - 1).ok());
    EXPECT_FALSE(second.grow_to(2).ok());
    EXPECT_TRUE(second.grow_to(1).ok());
  }
  EXPECT_TRUE(second.grow_to(Allowance::kBytes).ok());
}

TEST(DecodedBytes, CoverWhatTheDecoderTakes) {
  constexpr int kMany = 100'000;
  wire::Header templates;
  wire::Header numbers;
  wire::Header names;
  for (int i = 0; i < kMany; ++i) {
    templates.mutable_offer()->add_templates();
    numbers.mutable_frames()->add_shares(0);
    names.mutable_accept()->add_linked();
  }
  for (const wire::Header& header : {templates, numbers, names})
    EXPECT_GE(estimate(header), header.SpaceUsedLong());
}

TEST(DecodedBytes, LeaveRoomForTheLargestHonestMessages) {
  constexpr uint32_t kPages = 64 * kGiB / 4096;
  wire::Header offer;
  for (int i = 0; i < 1000; ++i) {
    offer.mutable_offer()->add_guests()->set_boot(std::string(4096, 'x'));
    offer.mutable_offer()->add_growth()->set_splits_per_s(1);
  }
  for (int i = 0; i < 24; ++i)
    offer.mutable_offer()->add_templates()->set_mapped(std::string(kPages / 8, '\1'));
  wire::Header stale;
  wire::Pages& written = *stale.mutable_stale()->add_pages();
  for (uint32_t page = 0; page < kPages; ++page) written.add_pages(page);

  for (const wire::Header* header : {&offer, &stale})
    EXPECT_LT(2 * header->ByteSizeLong() + estimate(*header), Allowance::kBytes * 4 / 5);
}

}  // namespace
}  // namespace caravan

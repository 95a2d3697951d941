#include "migration/transfer/map_codec.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(MapCodec, AnySharesComeBack) {
  MapCodec encoder;
  MapCodec decoder;
  for (uint32_t page = 8192; const uint32_t share : {0U, ~0U, 0U, 1U << 31, 0U, 7U, 7U, 6U}) {
    const uint64_t code = encoder.encode(PageNumber{page}, ShareId{share});
    EXPECT_GT(code, MapCodec::kZero);
    EXPECT_EQ(decoder.decode(PageNumber{page++}, code), ShareId{share});
  }
}

TEST(MapCodec, ATemplateTakesOneByteAPageDespiteGaps) {
  MapCodec codec;
  codec.encode(PageNumber{0}, ShareId{1'000'000});
  for (const uint32_t page : {1, 2, 500, 8000}) {
    EXPECT_LT(codec.encode(PageNumber{page}, ShareId{1'000'000 + page}), 128U);
  }
}

}  // namespace
}  // namespace caravan

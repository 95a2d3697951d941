#include "migration/transfer/map_codec.h"

#include <gtest/gtest.h>

#include "base/environment.h"
#include "base/random.h"

namespace caravan {
namespace {

using enum MapRun::Kind;
using Table = std::vector<std::pair<MapRun::Kind, uint32_t>>;

constexpr uint32_t kFirstPage = 8192;

wire::Map encode(const Table& table) {
  wire::Map map;
  map.set_first_page(kFirstPage);
  MapWriter writer(map);
  for (uint32_t page = kFirstPage; const auto& [kind, share] : table) {
    kind == kShares ? writer.add(PageNumber{page}, ShareId{share}) : writer.add(kind);
    ++page;
  }
  writer.finish();
  return map;
}

Table round_trip(const Table& table) {
  Table decoded;
  const std::vector<MapRun> runs = runs_of(encode(table)).value();
  for (const MapRun& run : runs) {
    EXPECT_EQ(run.first_page, kFirstPage + decoded.size());
    for (uint32_t i = 0; i < run.pages; ++i)
      decoded.emplace_back(run.kind, run.kind == kShares ? run.first_share + i : 0);
  }
  return decoded;
}

TEST(MapCodec, AnySharesComeBack) {
  Table table;
  for (const uint32_t share : {0U, ~0U, 0U, 1U << 31, 0U, 7U, 7U, 6U})
    table.emplace_back(kShares, share);
  EXPECT_EQ(round_trip(table), table);
}

TEST(MapCodec, AnyTableComesBackAndTakesAtMostACodeAPage) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Table table;
    uint32_t offset = 0;
    for (uint32_t page = 0; page < 500; ++page) {
      const uint64_t dice = mix(seed, page);
      if (dice % 7 == 0) offset = dice >> 32;
      const auto kind = static_cast<MapRun::Kind>(mix(~seed, page / (seed + 1)) % 3);
      table.emplace_back(kind, kind == kShares ? page + offset : 0);
    }
    EXPECT_EQ(round_trip(table), table) << seed;
    EXPECT_LE(encode(table).codes_size(), 500);
  }
}

TEST(MapCodec, ATemplateTakesACodeForEachRunDespiteGaps) {
  Table table;
  for (uint32_t page = 0; page < 8000; ++page) table.emplace_back(kShares, 1'000'000 + page);
  table[20] = {kPrivate, 0};
  const wire::Map map = encode(table);
  ASSERT_EQ(map.codes_size(), 4);
  EXPECT_LT(map.codes(1), 128U);
  EXPECT_LT(map.codes(2), 128U);
}

TEST(MapCodec, AMapOfNoPagesOrTooManyIsRefused) {
  EXPECT_FALSE(runs_of({}));
  EXPECT_FALSE(runs_of(encode(Table(kSliceEntries + 1, {kZero, 0}))));
  wire::Map map = encode(Table(kSliceEntries, {kZero, 0}));
  EXPECT_TRUE(runs_of(map));
  map.add_codes(uint64_t{~0U} << 2);  // Its length is 0 in 32 bits.
  EXPECT_FALSE(runs_of(map));
}

}  // namespace
}  // namespace caravan

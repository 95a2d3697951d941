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

// How many bytes each takes.
std::vector<size_t> codes_of(const wire::Map& map) {
  std::vector<size_t> codes;
  for (size_t bytes = 0; const char byte : map.codes()) {
    ++bytes;
    if ((byte & 0x80) == 0) codes.push_back(std::exchange(bytes, 0));
  }
  return codes;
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
    EXPECT_LE(codes_of(encode(table)).size(), 500);
  }
}

TEST(MapCodec, ATemplateTakesACodeForEachRunDespiteGaps) {
  Table table;
  for (uint32_t page = 0; page < 8000; ++page) table.emplace_back(kShares, 1'000'000 + page);
  table[20] = {kPrivate, 0};
  const std::vector<size_t> codes = codes_of(encode(table));
  ASSERT_EQ(codes.size(), 4);
  EXPECT_EQ(codes[1], 1);
  EXPECT_EQ(codes[2], 1);
}

TEST(MapCodec, AMapOfNoPagesOrTooManyIsRefused) {
  EXPECT_FALSE(runs_of({}));
  EXPECT_FALSE(runs_of(encode(Table(kSliceEntries + 1, {kZero, 0}))));
  wire::Map map = encode(Table(kSliceEntries, {kZero, 0}));
  EXPECT_TRUE(runs_of(map));
  *map.mutable_codes() += "\xfc\xff\xff\xff\x3f";  // Its length is 0 in 32 bits.
  EXPECT_FALSE(runs_of(map));
}

TEST(MapCodec, ACodeThatIsCutShortIsRefused) {
  wire::Map map = encode(Table(1, {kZero, 0}));
  *map.mutable_codes() += '\x80';
  EXPECT_FALSE(runs_of(map));
}

}  // namespace
}  // namespace caravan

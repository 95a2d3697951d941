#include "migration/transport/compressor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "base/random.h"

namespace caravan {
namespace {

std::vector<std::byte> pages_of_which(size_t noisy_bytes) {
  std::vector<std::byte> bytes(8 * kPageBytes);
  fill_with_noise(std::span(bytes).first(noisy_bytes), 7);
  return bytes;
}

TEST(Compressor, WhatShrinksComesBackTheSame) {
  const std::vector<std::byte> bytes = pages_of_which(2 * kPageBytes);
  Compressor compressor;
  const auto packed = compressor.compress(bytes);
  ASSERT_TRUE(packed.has_value());
  EXPECT_LT(packed->size(), 3 * kPageBytes);

  Payload payload;
  ASSERT_TRUE(Decompressor().decompress(*packed, payload).ok());
  EXPECT_TRUE(std::ranges::equal(payload.bytes(), bytes));
  EXPECT_FALSE(Decompressor().decompress(packed->first(packed->size() - 1), payload).ok());
  EXPECT_FALSE(Decompressor().decompress(bytes, payload).ok());
}

TEST(Compressor, RestsOnNoiseAndWakesAgain) {
  const std::vector<std::byte> noise = pages_of_which(8 * kPageBytes);
  const std::vector<std::byte> zeros = pages_of_which(0);
  Compressor compressor;
  for (int i = 0; i < 1000; ++i) ASSERT_FALSE(compressor.compress(noise).has_value());

  int passed_over = 0;
  while (!compressor.compress(zeros)) ASSERT_LE(++passed_over, 64);
  EXPECT_GT(passed_over, 0);
  EXPECT_TRUE(compressor.compress(zeros).has_value());
}

TEST(Compressor, ADeeperLevelRefersToEarlierPayloadsWhateverComesBetween) {
  const std::vector<std::byte> half = pages_of_which(4 * kPageBytes);
  Compressor compressor;
  Decompressor decompressor;
  int tiny = 0;
  for (uint64_t turn = 0; turn < 600; ++turn) {
    std::vector<std::byte> bytes = half;
    if (mix(turn, 1) % 20 == 0) fill_with_noise(bytes, turn);
    const auto packed = compressor.compress(bytes, std::array{1, 3, 9, 5}.at(mix(turn / 9) % 4));
    if (!packed) continue;
    tiny += packed->size() < 100 ? 1 : 0;
    Payload payload;
    ASSERT_TRUE(decompressor.decompress(*packed, payload).ok());
    ASSERT_TRUE(std::ranges::equal(payload.bytes(), bytes));
  }
  EXPECT_GT(tiny, 200);

  Compressor other;
  const auto packed = other.compress(half, 3).value();
  Payload payload;
  EXPECT_FALSE(Decompressor().decompress(packed.first(packed.size() - 1), payload).ok());
}

// The share of its time at each level, on a link that takes so many processors at level 1.
std::map<int, double> levels_of(double at_level_1, double allowed, double to_be_had) {
  const std::map<int, double> costs{{1, 1}, {3, 2.5}, {5, 6.5}, {9, 15}};
  Effort effort;
  std::map<int, double> shares;
  uint64_t bytes = 0;
  for (Instant now{}; now < Instant(1min); now += 5ms) {
    const double needed = at_level_1 * costs.at(effort.level());
    effort.spend(from_seconds(0.005 * std::min(needed, to_be_had)));
    bytes += static_cast<uint64_t>(1e6 * (needed > to_be_had ? to_be_had / needed : 1));
    effort.review(allowed, bytes, now);
    shares[effort.level()] += to_seconds(5ms) / 60;
  }
  return shares;
}

TEST(Effort, GoesAsDeepAsItsProcessorsAllow) {
  EXPECT_GT(levels_of(1.4, 2, 32)[1], 0.95);
  EXPECT_GT(levels_of(1.4, 5, 32)[3], 0.95);
  EXPECT_GT(levels_of(0.14, 5, 32)[9], 0.95);
  EXPECT_GT(levels_of(0, 5, 32)[1], 0.95);
}

TEST(Effort, ButSeldomSoDeepThatTheLinkWaits) {
  EXPECT_GT(levels_of(1.4, 10, 4)[3], 0.9);
  EXPECT_GT(levels_of(1.4, 10, 1)[1], 0.9);
}

}  // namespace
}  // namespace caravan

#include "migration/transport/compressor.h"

#include <gtest/gtest.h>

#include <algorithm>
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

}  // namespace
}  // namespace caravan

#include "base/units.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(Units, ParsesWhatPeopleWrite) {
  EXPECT_EQ(*parse_bytes("256MiB"), 256 * kMiB);
  EXPECT_EQ(*parse_bytes("1.5 GiB"), 1536 * kMiB);
  EXPECT_EQ(*parse_bytes("4096"), 4096U);
  EXPECT_EQ(*parse_bits_per_s("2.5gbit"), 2'500'000'000U);
  EXPECT_EQ(*parse_duration("30m"), 30min);
}

TEST(Units, TakesASizeHoweverItIsSpelt) {
  for (const char* text : {"400MB", "400Mi", "400M", "400 mb", " 400MiB ", "409600KB"})
    EXPECT_EQ(parse_bytes(text).value_or(0), 400 * kMiB) << text;
  for (const char* text : {"400iB", "400MBB", "400Mbit", "1,024MiB"})
    EXPECT_FALSE(parse_bytes(text).ok()) << text;
}

TEST(Units, DoesNotTakeMonthsForMinutes) {
  EXPECT_FALSE(parse_duration("3M").ok());
  EXPECT_EQ(*parse_duration("1H30M"), 90min);
}

TEST(Units, AddsTheTermsOfADuration) {
  EXPECT_EQ(*parse_duration("1h30m"), 90min);
  EXPECT_EQ(*parse_duration("1d2m0.5s"), 24h + 2min + 500ms);
  EXPECT_EQ(*parse_duration(format_duration(646s)), 646s);
  for (const char* text : {"", "h", "1h30", "1h-5m", "1hh", "50000d50000d"})
    EXPECT_FALSE(parse_duration(text).ok()) << text;
}

TEST(Units, TakesARateInBitsHoweverItIsSpelt) {
  for (const char* text : {"100Mbps", "100mbps", "100 Mb/s", "100 Mbit/s", "0.1Gbps"})
    EXPECT_EQ(parse_bits_per_s(text).value_or(0), 100'000'000U) << text;
  for (const char* text : {"100MBps", "100MB/s", "bps"})
    EXPECT_FALSE(parse_bits_per_s(text).ok()) << text;
}

TEST(Units, RefusesTheRest) {
  for (const char* text : {"", "MiB", "-1MiB", "1e3", "nan", "inf", "4 parsecs", "99999999TiB"}) {
    EXPECT_FALSE(parse_bytes(text).ok()) << text;
  }
  EXPECT_FALSE(parse_duration("50").ok());
  EXPECT_FALSE(parse_bits_per_s("500").ok());
}

TEST(Units, FormatsThreeDigits) {
  EXPECT_EQ(format_bytes(73421 * kMiB), "71.7 GiB");
  EXPECT_EQ(format_bytes(0), "0 B");
  EXPECT_EQ(format_bits_per_s(954e6), "954 Mbit/s");
  EXPECT_EQ(format_duration(646s), "10 min 46 s");
}

}  // namespace
}  // namespace caravan

#include "lab/bench/weather.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

// Its floor on the clear link is 20 s.
Weather weather_of(std::initializer_list<std::string_view> texts) {
  std::vector<Spell> spells;
  for (const std::string_view text : texts) spells.push_back(Spell::parse(text).value());
  return {spells, 1e9, 2'385'000'000};
}

double floor_s(const Weather& weather, Duration drain_time) {
  return to_seconds(weather.floor(drain_time).value_or(0s));
}

TEST(Weather, ASpellHoldsForItsLengthInEachPeriod) {
  const Weather weather = weather_of({"link=reset,at=5s,for=3s,every=20s"});
  Duration time{};
  for (const auto& [next, cut] : {std::pair(5s, Cut::kReset), std::pair(8s, Cut::kNone),
                                  std::pair(25s, Cut::kReset), std::pair(28s, Cut::kNone)}) {
    time = weather.next_change(time).value_or(0s);
    EXPECT_EQ(time, next);
    EXPECT_EQ(weather.at(time).link, cut);
    EXPECT_NE(weather.at(time - 1ns).link, cut);
  }
}

TEST(Weather, ALaterSpellOverridesAnEarlierOneWhileItLasts) {
  const Weather weather = weather_of({"back=400mbit", "back=2mbit,at=50%,for=2s"});
  EXPECT_EQ(weather.at(9s).back_bits_per_s, 400e6);
  EXPECT_EQ(weather.at(11s).back_bits_per_s, 2e6);
  EXPECT_EQ(weather.at(11s).there_bits_per_s, 1e9);
  EXPECT_EQ(weather.at(13s).back_bits_per_s, 400e6);
  EXPECT_FALSE(weather.next_change(13s));
}

TEST(Weather, TheFloorIsOverWhatIsLeftOnTheWayThere) {
  EXPECT_NEAR(floor_s(weather_of({}), 30s), 20, 1e-3);
  EXPECT_NEAR(floor_s(weather_of({"back=2mbit,tenants-back=1mbit"}), 30s), 20, 1e-3);
  EXPECT_NEAR(floor_s(weather_of({"tenants-there=477mbit"}), 50s), 40, 1e-3);
  EXPECT_NEAR(floor_s(weather_of({"there=500mbit,at=10s,for=4s"}), 30s), 22, 1e-3);
  EXPECT_FALSE(weather_of({"tenants-there=2gbit,at=1s"}).floor(30s));
}

TEST(Weather, TheFloorAddsTheOutagesThatTheDrainMet) {
  const Weather weather = weather_of({"link=silent,at=5s,for=3s,every=20s"});
  EXPECT_NEAR(floor_s(weather, 24s), 23, 1e-3);
  EXPECT_NEAR(floor_s(weather, 29s), 26, 1e-3);
  EXPECT_NEAR(floor_s(weather_of({"source-etcd=silent,at=5s,for=3s"}), 30s), 20, 1e-3);
}

TEST(Weather, RejectsWhatItCannotMake) {
  for (const char* text :
       {"", "at=5s", "rain=heavy", "link", "link=slow", "back=fast", "link=silent,every=5s",
        "link=silent,for=5s,every=5s", "back=1mbit,at=-1%"})
    EXPECT_FALSE(Spell::parse(text).ok()) << text;
}

}  // namespace
}  // namespace caravan

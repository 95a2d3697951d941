#include "control/roll/window.h"

#include "base/testing.h"
#include "base/units.h"

namespace caravan {
namespace {

std::string opens(const std::string& window, const std::string& now) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime(absl::RFC3339_sec, now, &time, nullptr));
  return format_utc(must(Window::parse(window)).opens_at(absl::ToUnixMillis(time)));
}

TEST(Window, MayRunOverMidnight) {
  EXPECT_EQ(opens("22:00-06:00", "2027-01-05T21:59:59Z"), "2027-01-05T22:00:00Z");
  EXPECT_EQ(opens("22:00-06:00", "2027-01-05T05:59:59Z"), "2027-01-05T05:59:59Z");
  EXPECT_EQ(opens("22:00-06:00", "2027-01-05T06:00:00Z"), "2027-01-05T22:00:00Z");
  EXPECT_EQ(opens("", "2027-01-05T23:59:59Z"), "2027-01-05T23:59:59Z");
}

// The 5th is a Tuesday.
TEST(Window, BelongsToTheDayOnWhichItOpens) {
  EXPECT_EQ(opens("Mon 22:00-06:00", "2027-01-05T03:00:00Z"), "2027-01-05T03:00:00Z");
  EXPECT_EQ(opens("Mon 22:00-06:00", "2027-01-05T23:00:00Z"), "2027-01-11T22:00:00Z");
  EXPECT_EQ(opens("sat-mon,Thursday 0:00-24:00", "2027-01-05T12:00:00Z"), "2027-01-07T00:00:00Z");
  EXPECT_EQ(opens("sat-mon,Thursday 0:00-24:00", "2027-01-10T12:00:00Z"), "2027-01-10T12:00:00Z");
}

TEST(Window, FollowsItsZonesClocks) {
  EXPECT_EQ(opens("02:00-03:00 Europe/Oslo", "2027-01-05T00:00:00Z"), "2027-01-05T01:00:00Z");
  // On the 28th that hour is left out.
  EXPECT_EQ(opens("02:00-03:00 Europe/Oslo", "2027-03-27T12:00:00Z"), "2027-03-29T00:00:00Z");
}

TEST(Window, RefusesWhatIsNotOne) {
  for (const char* text : {" ", "Mon", "22:00", "1:00-1:00", "25:00-1:00", "1:60-2:00",
                           "Mon- 1:00-2:00", "Mo 1:00-2:00", "1:00-2:00 UTC more"}) {
    EXPECT_THAT(Window::parse(text), FailsWith(Code::kInvalidArgument, "not a window")) << text;
  }
  for (const std::string zone : {"Mars/Olympus", "/etc/localtime", "Europe/../UTC"})
    EXPECT_THAT(Window::parse("1:00-2:00 " + zone), FailsWith(Code::kInvalidArgument, "zone"));
}

}  // namespace
}  // namespace caravan

#include "base/json/json.h"

#include <gtest/gtest.h>

#include "proto/model.pb.h"

namespace caravan {
namespace {

TEST(Json, AStallThatIsNotKnownIsNotZero) {
  api::Migration status;
  status.set_seconds(1);
  EXPECT_TRUE(as_json(status)["stall_ms"].is_null());
  status.mutable_stall_ms();
  EXPECT_EQ(as_json(status)["stall_ms"]["max"], 0);
}

TEST(Json, HasEveryFieldEvenWhenZero) {
  const Json json = as_json(api::Migration());
  EXPECT_EQ(json.size(), api::Migration::descriptor()->field_count());
  EXPECT_EQ(json["state"], "admitting");
  EXPECT_EQ(json["wire_bytes"], 0);
  EXPECT_EQ(json["vms"], Json::array());
  EXPECT_EQ(json["stall_ms"], (Json{{"median", 0.0}, {"max", 0.0}}));
}

TEST(Json, KeepsLargeNumbersExactAndMapsAsObjects) {
  api::Host host;
  host.set_state(api::Host::CORDONED);
  host.set_memory_cap_bytes((uint64_t{1} << 60) + 1);
  (*host.mutable_labels())["site"] = "oslo";
  const Json json = Json::parse(to_text(as_json(std::vector{host}))).at(0);
  EXPECT_EQ(json["state"], "cordoned");
  EXPECT_EQ(json["memory_cap_bytes"], host.memory_cap_bytes());
  EXPECT_EQ(json["labels"], (Json{{"site", "oslo"}}));
  EXPECT_EQ(as_json(api::Host())["labels"], Json::object());
}

TEST(Json, SurvivesBytesThatAreNotText) { EXPECT_TRUE(Json::accept(to_text(Json("\xff")))); }

}  // namespace
}  // namespace caravan

#include "control/fleet/drain.h"

#include "registry/memory_store.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;

// No agent answers, so the registry is all that there is to go by.
class RemainsTest : public testing::Test {
 protected:
  RemainsTest() {
    must(registry_.add_vms(a_, vms_));
    must(registry_.open_migration(a_, move_));
  }

  Remains remains_on(const std::string& host) {
    must(registry_.keep_alive(a_));
    return must(look_for_remains(client_, host, must(client_.agent(host))));
  }

  Client client_{std::make_shared<MemoryStore>(), std::nullopt};
  Registry& registry_ = client_.registry();
  Incarnation a_ = must(registry_.register_host(host_at("a", "127.0.0.1:1")));
  Incarnation b_ = must(registry_.register_host(host_at("b", "127.0.0.1:1")));
  std::vector<records::Vm> vms_ = group_on(a_, 1);
  records::Migration move_ = move_of(vms_, "m1", b_);
};

TEST_F(RemainsTest, AHostIsNotEmptyWhileVmsAreOnTheirWayToIt) {
  EXPECT_THAT(remains_on("b").migrations, ElementsAre("m1"));
  must(registry_.decide(a_, "m1", Outcome::kAbort));
  EXPECT_TRUE(remains_on("b").empty());
}

TEST_F(RemainsTest, AHostIsNotEmptyWhileItMayHoldTheOnlyCopy) {
  must(registry_.decide(b_, "m1", Outcome::kCommit));
  EXPECT_THAT(remains_on("a").vms, ElementsAre("vm0"));
  must(registry_.confirm_arrivals(b_, move_, std::vector<std::string>{"vm0"}));
  EXPECT_TRUE(remains_on("a").empty());
}

}  // namespace
}  // namespace caravan

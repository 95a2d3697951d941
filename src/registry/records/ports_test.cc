#include "registry/calls/calls_testing.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

class PortCooldown : public CallsFixture {
 protected:
  static constexpr int kBlock = 16384;
  static constexpr const char* kIp = "192.0.2.1";

  // An agent of host a has held the block, and its successor has started the cooldown.
  void SetUp() override {
    must(a_.hold_ports(kIp, 0s, [](auto&) { return PortBlocks{{kBlock}}; }));
    ASSERT_TRUE(taken_for(start("a")));
  }

  static bool taken_for(HostRegistry& agent) {
    bool taken = false;
    must(agent.hold_ports(kIp, 1h, [&](const PortBlocks& others) {
      taken = others.first_ports.contains(kBlock);
      return PortBlocks{};
    }));
    return taken;
  }
  void edit(const std::function<void(records::Ports::Holding&)>& change) {
    const std::string key = keys::ports(kIp);
    records::Ports ports;
    ASSERT_TRUE(
        ports.ParseFromString(must(store_->glance({KeyRange::only(key)})).entries.at(key).value));
    change(*ports.mutable_holdings(0));
    must(store_->transact({.writes = {{key, ports.SerializeAsString()}}}));
  }
};

TEST_F(PortCooldown, HoldsForEveryAgentOnTheMachine) {
  EXPECT_TRUE(taken_for(agents_.back()));
  EXPECT_TRUE(taken_for(start("b")));
}

TEST_F(PortCooldown, EndsByTheMonotonicClock) {
  edit([](auto& holding) { holding.set_free_at_ms(holding.free_at_ms() - 1h / 1ms); });
  EXPECT_FALSE(taken_for(start("a")));
}

TEST_F(PortCooldown, StartsAgainAfterAReboot) {
  edit([](auto& holding) {
    holding.set_boot("an earlier one");
    holding.set_free_at_ms(0);
  });
  EXPECT_TRUE(taken_for(start("b")));
  EXPECT_TRUE(taken_for(start("a")));
  edit([](auto& holding) { holding.set_free_at_ms(0); });
  EXPECT_FALSE(taken_for(start("a")));
}

}  // namespace
}  // namespace caravan

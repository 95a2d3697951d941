#include "registry/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

class PortCooldown : public testing::Test {
 protected:
  static constexpr int kBlock = 16384;
  static constexpr const char* kIp = "192.0.2.1";

  // An agent of host a has held the block, and its successor has started the cooldown.
  void SetUp() override {
    must(registry_.hold_ports(start("a"), kIp, 0s, [](auto&) { return PortBlocks{{kBlock}}; }));
    successor_ = start("a");
    ASSERT_TRUE(taken_for(successor_));
  }

  Incarnation start(const std::string& host) {
    return must(
        registry_.register_host(host_at(host, host == "a" ? "192.0.2.1:7400" : "192.0.2.1:7401")));
  }
  bool taken_for(const Incarnation& self) {
    bool taken = false;
    must(registry_.hold_ports(self, kIp, 1h, [&](const PortBlocks& others) {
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

  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  Registry registry_{store_};
  Incarnation successor_;
};

TEST_F(PortCooldown, IsNotCutShortByAWallClockThatWasBehind) {
  edit([](auto& holding) { holding.set_free_at_unix_ms(unix_ms() - 1h / 1ms); });
  EXPECT_TRUE(taken_for(successor_));
  EXPECT_TRUE(taken_for(start("b")));
}

TEST_F(PortCooldown, EndsByTheMonotonicClockWhateverTheWallClockSays) {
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

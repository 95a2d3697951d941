// GuestPorts with the registry as its ledger, as the agent has it.

#include "hypervisor/process/guest_ports.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <optional>

#include "base/testing.h"
#include "registry/calls/host_calls.h"
#include "registry/registry_testing.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

class GuestPortsTest : public testing::Test {
 protected:
  static constexpr PortRange kRange{20'000, 20'127};
  static constexpr PortRange kWideRange{16'384, 32'767};
  static constexpr int kUsable = 8 * (GuestPorts::kBlockPorts - 1);

  // Starts a host's next agent, which inherits nothing but what the registry has.
  GuestPorts& agent(const std::string& name, Duration cooldown = 1h, PortRange range = kRange) {
    agents_.erase(name);
    GuestPorts& ports = agents_.try_emplace(name, host_, range, cooldown).first->second;
    const auto self = std::make_shared<HostRegistry>(name, calls_.channel());
    must(self->register_host(host_at(name, host_.with_port(7400).to_string())));
    ports.open([this, self, cooldown](const PortBlocks::Choice& choose) {
      if (etcd_is_away_) return error(Code::kUnavailable, "etcd does not answer");
      return self->hold_ports(host_.ip(), cooldown, choose);
    });
    return ports;
  }

  // Starts a copy that ends at once, and fails the test if its port was ever another VM's.
  std::optional<uint16_t> visit(GuestPorts& ports, uint64_t vm) {
    const Result<GuestPorts::Listener> listener = ports.listen(VmId{vm});
    if (!listener.ok()) return std::nullopt;
    const uint16_t port = Endpoint::of_socket(listener->socket).port();
    EXPECT_EQ(owners_.try_emplace(port, vm).first->second, vm) << port;
    return port;
  }

  // A loopback address of this process's own.
  const Endpoint host_ = Endpoint::unpack((uint64_t{0x7f400000} + ::getpid()) << 16);
  std::shared_ptr<UnrulyStore> store_ =
      std::make_shared<UnrulyStore>(std::make_shared<MemoryStore>());
  HostCalls calls_{store_};
  bool etcd_is_away_ = false;
  std::map<std::string, GuestPorts> agents_;
  std::map<uint16_t, uint64_t> owners_;
};

TEST_F(GuestPortsTest, RunsOutRatherThanReuseAPortInCooldown) {
  GuestPorts& ports = agent("a");
  for (int vm = 0; vm < kUsable; ++vm) ASSERT_TRUE(visit(ports, vm));
  EXPECT_FALSE(visit(ports, kUsable));
}

TEST_F(GuestPortsTest, OneWriteReservesThePortsOfAWholeGroup) {
  GuestPorts& ports = agent("a", 1h, kWideRange);
  must(ports.listen(VmId{0}, /*copies=*/1000));
  etcd_is_away_ = true;
  for (int vm = 1; vm < 1000; ++vm) ASSERT_TRUE(visit(ports, vm));
}

TEST_F(GuestPortsTest, AGroupCanBeRetriedWithoutEnd) {
  GuestPorts& ports = agent("a");
  EXPECT_NE(visit(ports, 0), visit(ports, 0));
  for (int attempt = 0; attempt < 100; ++attempt) {
    for (int vm = 0; vm < 40; ++vm) ASSERT_TRUE(visit(ports, vm));
  }
  EXPECT_TRUE(visit(ports, 40));
}

TEST_F(GuestPortsTest, AgentsOnOneAddressKeepApart) {
  GuestPorts& a = agent("a");
  GuestPorts& b = agent("b");
  int served = 0;
  for (int vm = 0; vm < 4 * kUsable; ++vm) served += visit(vm % 2 == 0 ? a : b, vm).has_value();
  EXPECT_EQ(served, kUsable);
}

TEST_F(GuestPortsTest, TheNextAgentKeepsTheCooldown) {
  for (int vm = 0; vm < 20; ++vm) {
    GuestPorts& ports = agent("a");
    EXPECT_EQ(visit(ports, vm).has_value(), vm < 8);
  }
}

TEST_F(GuestPortsTest, PortsComeRoundInOrderOnceTheirGuestsAreGone) {
  GuestPorts& ports = agent("a", 0s);
  const GuestPorts::Listener stayer = ports.listen(VmId{0}).value();
  const int block = Endpoint::of_socket(stayer.socket).port() / GuestPorts::kBlockPorts;
  for (int vm = 1; vm < kUsable; ++vm) ASSERT_TRUE(visit(ports, vm));
  for (int vm = kUsable; vm < 3 * kUsable; ++vm) {
    owners_.clear();
    ASSERT_NE(visit(ports, vm).value() / GuestPorts::kBlockPorts, block);
  }
}

TEST_F(GuestPortsTest, AnAgentThatIsDownKeepsItsPortsFromItsNeighbour) {
  ASSERT_TRUE(visit(agent("a"), kUsable));
  agents_.erase("a");
  GuestPorts& b = agent("b");
  int served = 0;
  for (int vm = 0; vm < kUsable; ++vm) served += visit(b, vm).has_value();
  EXPECT_EQ(served, kUsable - (GuestPorts::kBlockPorts - 1));
}

TEST_F(GuestPortsTest, AnEarlierAgentsPortsComeBackAfterTheCooldownUnlessAGuestHasThem) {
  const uint16_t adopted = visit(agent("a", 0s), 0).value();
  for (int restart = 0; restart < 20; ++restart) {
    GuestPorts& ports = agent("a", 0s);
    const GuestPorts::Lease lease = ports.lease(adopted);
    EXPECT_NE(visit(ports, 0).value() / GuestPorts::kBlockPorts, adopted / GuestPorts::kBlockPorts);
  }
}

TEST_F(GuestPortsTest, NoPortIsGivenOutUnlessItsReservationIsKnownToStand) {
  GuestPorts& ports = agent("a");
  store_->delay_next_write();
  EXPECT_THAT(ports.listen(VmId{0}), FailsWith(Code::kUnavailable, "no port for a VM"));
  store_->repeats = true;
  for (int vm = 0; vm < kUsable; ++vm) ASSERT_TRUE(visit(ports, vm));
  store_->deliver();
  store_->repeats = false;  // A registration that always lands twice is always sent again.
  EXPECT_FALSE(visit(agent("a"), kUsable));
}

TEST_F(GuestPortsTest, WithoutEtcdThereAreSparePortsAndAProcessCanBeReplaced) {
  GuestPorts& ports = agent("a", 1h, kWideRange);
  must(ports.tend());
  etcd_is_away_ = true;
  must(ports.tend());  // It has nothing to ask.
  for (int vm = 0; vm < 120; ++vm) ASSERT_TRUE(visit(ports, vm));
  EXPECT_FALSE(visit(ports, 120));
  must(ports.listen_again(owners_.begin()->first));
}

TEST_F(GuestPortsTest, AnAgentThatKeepsRestartingLeavesPortsForVms) {
  for (int restart = 0; restart < 200; ++restart) must(agent("a", 1h, kWideRange).tend());
  for (int vm = 0; vm < 1000; ++vm) ASSERT_TRUE(visit(agents_.at("a"), vm));
}

}  // namespace
}  // namespace caravan

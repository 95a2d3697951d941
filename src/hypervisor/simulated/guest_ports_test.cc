#include "hypervisor/simulated/guest_ports.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <optional>

namespace caravan {
namespace {

class GuestPortsTest : public testing::Test {
 protected:
  static constexpr PortRange kRange{20'000, 20'127};
  static constexpr int kUsable = 8 * (GuestPorts::kBlockPorts - 1);

  ~GuestPortsTest() override { std::filesystem::remove_all(folder_); }

  GuestPorts agent(const std::string& name, Duration cooldown = 1h) const {
    return {host_, kRange, folder_ / name, cooldown};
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
  const std::filesystem::path folder_ =
      make_unique_folder(std::filesystem::temp_directory_path(), "ports").value();
  std::map<uint16_t, uint64_t> owners_;
};

TEST_F(GuestPortsTest, RunsOutRatherThanReuseAPortInCooldown) {
  GuestPorts ports = agent("a");
  for (int vm = 0; vm < kUsable; ++vm) ASSERT_TRUE(visit(ports, vm));
  EXPECT_FALSE(visit(ports, kUsable));
}

TEST_F(GuestPortsTest, AGroupCanBeRetriedWithoutEnd) {
  GuestPorts ports = agent("a");
  EXPECT_NE(visit(ports, 0), visit(ports, 0));
  for (int attempt = 0; attempt < 100; ++attempt) {
    for (int vm = 0; vm < 40; ++vm) ASSERT_TRUE(visit(ports, vm));
  }
  EXPECT_TRUE(visit(ports, 40));
}

TEST_F(GuestPortsTest, AgentsOnOneAddressKeepApart) {
  GuestPorts a = agent("a");
  GuestPorts b = agent("b");
  int served = 0;
  for (int vm = 0; vm < 4 * kUsable; ++vm) served += visit(vm % 2 == 0 ? a : b, vm).has_value();
  EXPECT_EQ(served, kUsable);
}

TEST_F(GuestPortsTest, TheNextAgentKeepsTheCooldown) {
  for (int vm = 0; vm < 20; ++vm) {
    GuestPorts ports = agent("a");
    EXPECT_EQ(visit(ports, vm).has_value(), vm < 8);
  }
}

TEST_F(GuestPortsTest, PortsComeRoundInOrderOnceTheirGuestsAreGone) {
  GuestPorts ports = agent("a", 0s);
  const GuestPorts::Listener stayer = ports.listen(VmId{0}).value();
  const int block = Endpoint::of_socket(stayer.socket).port() / GuestPorts::kBlockPorts;
  for (int vm = 1; vm < kUsable; ++vm) ASSERT_TRUE(visit(ports, vm));
  for (int vm = kUsable; vm < 3 * kUsable; ++vm) {
    owners_.clear();
    ASSERT_NE(visit(ports, vm).value() / GuestPorts::kBlockPorts, block);
  }
}

}  // namespace
}  // namespace caravan

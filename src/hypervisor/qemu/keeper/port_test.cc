#include "hypervisor/qemu/keeper/port.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/check.h"

namespace caravan::qemu {
namespace {

// A guest on loan, which has sent one frame.
class PortTest : public testing::Test {
 protected:
  static constexpr std::string_view kFrame = "clientguest!..payload";

  PortTest() {
    control_.started = control_.polled = true;
    control_.checkpoints_acknowledged = 0;
    CHECK(::send(guest_.get(), kFrame.data(), kFrame.size(), 0) > 0);
    port_.take_from_guest(card_);
  }

  static Fd join(Fd& far) {
    std::array<int, 2> ends{};
    CHECK(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()) == 0);
    far = Fd(ends[0]);
    return Fd(ends[1]);
  }

  std::string released() {
    port_.release();
    std::string frame(100, '\0');
    frame.resize(std::max<ssize_t>(::recv(network_.get(), frame.data(), frame.size(), 0), 0));
    return frame;
  }

  ControlBlock control_;
  std::atomic<uint64_t> address_;
  const Doorbell agent_{Fd()};
  Fd guest_;
  Fd network_;
  const Fd card_ = join(guest_);
  Port port_{control_, address_, agent_, join(network_)};
};

TEST_F(PortTest, AFrameLeavesOnlyOnceTheSourceHasItsCheckpoint) {
  EXPECT_EQ(control_.checkpoint_wanted, 1);
  control_.checkpoints_taken = 1;
  EXPECT_EQ(released(), "");
  control_.checkpoints_acknowledged = 1;
  EXPECT_EQ(released(), kFrame);
}

TEST_F(PortTest, AFrameThatWasDiscardedDoesNotLeaveAtALaterCommit) {
  ++control_.discards;
  control_.checkpoints_acknowledged = ControlBlock::kUnlimited;
  EXPECT_EQ(released(), "");
}

TEST_F(PortTest, AFrameThatLeavesAfterTheLeaseDoesNotDrawTheGuestsTrafficHere) {
  control_.lease_end = Instant{};
  control_.checkpoints_acknowledged = 1;
  const std::string frame = released();
  EXPECT_TRUE(frame.starts_with("client") && frame.ends_with("..payload"));
  EXPECT_NE(frame, kFrame);
}

TEST_F(PortTest, RequestsThatARollbackUndoesFollowTheGuestHome) {
  const auto hear = [&](std::string_view frame) {
    CHECK(::send(network_.get(), frame.data(), frame.size(), 0) > 0);
    port_.take_from_uplink();
    port_.deliver(card_, Instant{});
  };
  port_.arrive(port_.mac());
  const std::string announcement = released();
  hear("guest!client..answered");
  control_.checkpoints_taken = 1;
  hear("guest!client..undone");
  control_.checkpoints_acknowledged = 1;
  EXPECT_EQ(released(), kFrame);

  control_.lease_end = Instant{};
  hear(announcement);
  EXPECT_TRUE(released().ends_with("..undone"));
  EXPECT_EQ(released(), "");
}

}  // namespace
}  // namespace caravan::qemu

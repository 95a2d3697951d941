#include "hypervisor/qemu/keeper/port.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <memory>
#include <vector>

#include "base/check.h"

namespace caravan::qemu {
namespace {

using Mode = ClientQueue::Mode;
using Frames = std::vector<std::string>;
using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;
using testing::Ne;

// Each starts with the MACs of its destination and its source.
constexpr std::string_view kRequest = "guest!client..request";
constexpr std::string_view kReply = "clientguest!..reply";
constexpr std::string_view kBroadcast = "\xff\xff\xff\xff\xff\xffother!..who has";

class PortTest : public testing::Test {
 protected:
  PortTest() {
    control_.started = control_.polled = true;
    std::ignore = control_.gate.open_and_ring();
    port_.expect(destination_of(kRequest));
  }

  static Fd join(Fd& far) {
    std::array<int, 2> ends{};
    CHECK(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()) == 0);
    far = Fd(ends[0]);
    return Fd(ends[1]);
  }
  static Frames drain(const Fd& end) {
    Frames frames;
    std::array<char, 100> frame{};
    for (ssize_t bytes = 0; (bytes = ::recv(end.get(), frame.data(), frame.size(), 0)) > 0;)
      frames.emplace_back(frame.data(), bytes);
    return frames;
  }
  static Frames drain(Ring& ring) {
    Frames frames;
    while (const std::optional<Ring::Record> record = ring.front()) {
      frames.push_back(record->bytes);
      ring.consumed = record->end;
    }
    return frames;
  }

  void network_sends(std::string_view frame) {
    CHECK(::send(network_.get(), frame.data(), frame.size(), 0) > 0);
    port_.take_from_uplink();
    port_.serve_loan(now_);
  }
  void guest_sends(std::string_view frame) {
    CHECK(::send(guest_.get(), frame.data(), frame.size(), 0) > 0);
    port_.take_from_guest(card_);
  }
  std::string announcement() const { return announcement_of(port_.mac()); }

  const Instant now_ = Instant{} + 1h;
  ControlBlock control_;
  const std::unique_ptr<ClientQueue> queue_ = std::make_unique<ClientQueue>();
  std::atomic<uint64_t> address_;
  const Doorbell agent_{Fd()};
  Fd guest_;
  Fd network_;
  const Fd card_ = join(guest_);
  Port port_{control_, *queue_, address_, agent_, join(network_)};
};

// The guest has run here, and has stopped.
class SourcePort : public PortTest {
 protected:
  SourcePort() {
    port_.deliver(card_, now_);
    EXPECT_THAT(drain(network_), ElementsAre(announcement()));
    control_.gate.close();
  }
  void set_mode(Mode mode) {
    queue_->mode = mode;
    port_.serve_loan(now_);
  }
};

TEST_F(SourcePort, FramesOfThePauseFollowAGuestThatMovesWithoutALoan) {
  network_sends(kRequest);
  EXPECT_THAT(drain(network_), IsEmpty());
  network_sends(announcement());
  EXPECT_THAT(drain(network_), ElementsAre(AllOf(EndsWith("request"), Ne(kRequest))));
}

TEST_F(SourcePort, FramesOfThePauseAreTheFirstRequestsOfALoan) {
  network_sends(kRequest);
  set_mode(Mode::kLent);
  network_sends(kBroadcast);
  EXPECT_EQ(queue_->waiting_since.load(), now_);
  EXPECT_THAT(drain(queue_->requests), ElementsAre(kRequest, kBroadcast));
}

TEST_F(SourcePort, NobodyWaitsForABroadcast) {
  set_mode(Mode::kLent);
  network_sends(kBroadcast);
  EXPECT_EQ(queue_->waiting_since.load(), kNever);
}

TEST_F(SourcePort, RepliesBearTheGuestsNameOnlyUntilItMayHaveMoved) {
  queue_->replies.push(0, kReply);
  queue_->replies.push(0, "");
  set_mode(Mode::kLent);
  EXPECT_THAT(drain(network_), ElementsAre(kReply));
  control_.may_move_to = 1;
  queue_->replies.push(0, kReply);
  port_.serve_loan(now_);
  EXPECT_THAT(drain(network_), ElementsAre(AllOf(EndsWith("reply"), Ne(kReply))));
}

TEST_F(SourcePort, AGuestThatComesHomeGetsWhatNoCheckpointHasCovered) {
  set_mode(Mode::kLent);
  network_sends("guest!client..answered");
  drain(queue_->requests);
  network_sends(kRequest);
  set_mode(Mode::kHome);
  network_sends("guest!client..later");
  port_.deliver(card_, now_);
  EXPECT_THAT(drain(guest_), ElementsAre(kRequest, "guest!client..later"));
}

TEST_F(SourcePort, UnansweredRequestsFollowTheGuestOnceTheSwitchesKnowTheWay) {
  set_mode(Mode::kLent);
  network_sends(kRequest);
  set_mode(Mode::kClosed);
  EXPECT_THAT(drain(network_), IsEmpty());
  network_sends(announcement());
  EXPECT_THAT(drain(network_), ElementsAre(EndsWith("request")));
}

// The guest runs here on loan.
class DestinationPort : public PortTest {
 protected:
  DestinationPort() {
    control_.lease_end = now_ + 1s;
    queue_->mode = Mode::kBorrowed;
  }
};

TEST_F(DestinationPort, ItsTapIsSilentUntilTheGuestResidesHere) {
  queue_->requests.push(0, kRequest);
  network_sends("guest!client..flooded");
  port_.deliver(card_, now_);
  guest_sends(kReply);
  EXPECT_THAT(drain(guest_), ElementsAre(kRequest));
  EXPECT_THAT(drain(queue_->replies), ElementsAre(kReply));

  queue_->mode = Mode::kClosed;  // As for a copy in quarantine too.
  guest_sends(kReply);
  port_.deliver(card_, now_);
  EXPECT_THAT(drain(network_), IsEmpty());

  control_.lease_end = kNever;
  port_.deliver(card_, now_);
  port_.take_from_guest(card_);
  EXPECT_THAT(drain(network_), ElementsAre(announcement(), kReply));
}

TEST_F(DestinationPort, AFrameThatGetsNoAnswerIsAcknowledgedByAnEmptyReply) {
  queue_->requests.push(0, kRequest);
  const Instant due = port_.deliver(card_, now_);
  EXPECT_LT(due, now_ + 100ms);
  EXPECT_THAT(drain(queue_->replies), IsEmpty());
  EXPECT_EQ(port_.deliver(card_, due), kNever);
  EXPECT_THAT(drain(queue_->replies), ElementsAre(""));
}

TEST_F(DestinationPort, AGuestsFramesWaitInItsCardWhileTheRepliesHaveNoRoom) {
  queue_->replies.push(0, std::string(Ring::kBytes - 100, 'x'));
  guest_sends(kReply);
  EXPECT_EQ(drain(queue_->replies).size(), 1);
  port_.take_from_guest(card_);
  EXPECT_THAT(drain(queue_->replies), ElementsAre(kReply));
}

}  // namespace
}  // namespace caravan::qemu

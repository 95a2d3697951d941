// Requests run once and in order, wherever they have waited.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "hypervisor/simulated/guest/arrival.h"
#include "hypervisor/simulated/guest/testing/rig.h"

namespace caravan {
namespace {

using testing::EndsWith;
using testing::StartsWith;

constexpr char kOk[] = "+OK\r\n";
constexpr char kNew[] = "$3\r\nnew\r\n";
constexpr char kRefused[] = "-ERR not executed";
const std::string kAway = "-MOVED 0 127.0.0.9:7000\r\n";
const std::string kHere = "-MOVED 0 0.0.0.0:0\r\n";

class Order : public testing::Test, public Rig {
 protected:
  Order() : Rig("writes_per_s=0 reads_per_s=0") {
    start();
    run_for(10s);
  }

  std::string say(int client, std::string_view requests) {
    send(requests, client);
    run_for(0s);
    return take_output(client);
  }
  void send_on() { control.moved_to = Endpoint::parse("127.0.0.9:7000")->pack(); }
  void take_back() { control.moved_to = 0; }
};

TEST_F(Order, NothingRunsBehindARequestThatWasSentOn) {
  send_on();
  EXPECT_EQ(say(1, "SET 1 a\nSET 1"), kAway);
  take_back();
  EXPECT_EQ(say(1, " b\nGET 1\nSET 2 c\n"), kHere + kHere + kHere);
  EXPECT_THAT(harvest(), testing::IsEmpty());
  EXPECT_FALSE(guest->connection(1).finished());  // More of the pipeline may be on its way.
  EXPECT_EQ(ask("SET 1 a"), kOk);
}

TEST_F(Order, AClientThatStaysAfterItWasSentOnIsMadeToConnectAgain) {
  send_on();
  EXPECT_EQ(say(1, "GET 1\n") + say(2, "GET 1\n"), kAway + kAway);
  take_back();
  EXPECT_EQ(say(1, "GET 1\n"), kHere);
  EXPECT_TRUE(guest->connection(1).finished());
  EXPECT_EQ(say(2, "GET 1\nGET 2\n"), kHere + kHere);
  run_for(5s);
  EXPECT_EQ(say(2, "GET 1\nGET 2\n"), kHere + kHere);
  EXPECT_TRUE(guest->connection(2).finished());
}

TEST_F(Order, ATransactionIsRefusedToItsEndWhereverTheGuestIs) {
  send_on();
  EXPECT_THAT(ask("MULTI"), StartsWith("-ERR"));
  EXPECT_THAT(ask("SET 1 a"), StartsWith(kRefused));
  take_back();
  EXPECT_THAT(ask("SET 2 a"), StartsWith(kRefused));
  EXPECT_THAT(ask("EXEC"), StartsWith("-EXECABORT"));
  EXPECT_THAT(harvest(), testing::IsEmpty());
  EXPECT_EQ(ask("SET 2 a"), kOk);
}

TEST_F(Order, AClientFromTheBacklogLosesOnlyTheWritesThatWereOvertaken) {
  const Instant closed_at = now;
  run_for(1s);
  EXPECT_EQ(ask("SET 1 new"), kOk);
  guest->connection(1, closed_at).hang_up("SET 1 old\nSET 2 old\n");
  EXPECT_THAT(say(1, "SET 1 old\nSET 2 old\n"), AllOf(StartsWith(kRefused), EndsWith(kOk)));
  EXPECT_EQ(ask("GETRANGE 1 0 2"), kNew);
  guest->connection(2, closed_at);
  EXPECT_EQ(say(2, "SET 1 patient\n"), kOk);
}

TEST_F(Order, AWriteFromTheBacklogDoesNotLandOnOneThatWasQueuedOnLoan) {
  const Instant closed_at = now;
  control.gate.close();
  region.queue()->mode = ClientQueue::Mode::kLent;
  run_for(1s);
  EXPECT_EQ(ask("SET 1 new"), "");
  guest->connection(1, closed_at).hang_up("SET 1 old\n");
  EXPECT_THAT(say(1, "SET 1 old\n"), StartsWith(kRefused));
}

TEST_F(Order, APipelineKeepsItsPlaceWhileItWaitsForALoanThatStandsStill) {
  control.gate.close();
  region.queue()->mode = ClientQueue::Mode::kLent;
  const std::string write = "SET 1 " + std::string(4000, 'x') + "\n";
  std::string replies;
  for (int i = 0; i < 30; ++i, replies += kOk) send(write, 1);
  guest->connection(1).back_up(now, false);
  run_for(1ms);
  send("SET 1 new\n", 2);
  run_for(1s);
  region.queue()->mode = ClientQueue::Mode::kHome;
  std::ignore = control.gate.open_and_ring();
  run_for(1ms);
  guest->connection(1).hang_up("");
  run_for(1ms);
  EXPECT_EQ(take_output(1), replies);
  EXPECT_EQ(take_output(2), kOk);
}

TEST_F(Order, AlsoIfOthersHaveLeftTheQueueNoRoomForIt) {
  control.gate.close();
  region.queue()->mode = ClientQueue::Mode::kLent;
  const std::string value = std::string(4000, 'x') + "\n";
  for (int other = 3; region.queue()->requests.has_room_for(4096); ++other) {
    for (int i = 0; i < 10; ++i) send("SET 2 " + value, other);
    run_for(1ms);
  }
  send("SET 1 " + value, 1);
  guest->connection(1).back_up(now, false);
  run_for(1ms);
  send("SET 1 new\n", 2);
  run_for(1s);
  region.queue()->mode = ClientQueue::Mode::kHome;
  std::ignore = control.gate.open_and_ring();
  run_for(1ms);
  guest->connection(1).hang_up("");
  run_for(1ms);
  EXPECT_EQ(take_output(1), kOk);
  EXPECT_EQ(take_output(2), kOk);
}

TEST_F(Order, NorOnOneThatThisGuestExecutedOnLoan) {
  const Instant closed_at = now;
  region.queue()->mode = ClientQueue::Mode::kBorrowed;
  run_for(1s);
  region.queue()->requests.push(0, "SET 1 new\n");
  run_for(1s);
  region.queue()->mode = ClientQueue::Mode::kClosed;
  guest->connection(1, closed_at).hang_up("SET 1 old\n");
  EXPECT_THAT(say(1, "SET 1 old\n"), StartsWith(kRefused));
}

TEST_F(Order, AWriteWaitsForAFullConnectionUntilThatProvesOpen) {
  Connection& full = guest->connection(1);
  full.back_up(now, false);
  EXPECT_EQ(say(1, "SET 1 old\n"), kOk);
  run_for(1ms);
  send("SET 1 new\n");
  run_for(100ms);
  EXPECT_EQ(take_output(), "");
  EXPECT_EQ(say(2, "SET 2 other\n"), kOk);
  full.back_up(now, false);
  run_for(0s);
  EXPECT_EQ(take_output(), kOk);
}

// Each would otherwise wait for an acknowledgement that is put off, one after the other.
TEST_F(Order, ButNotIfTheProofThatIsOnItsWayCoversIt) {
  Connection& full = guest->connection(1);
  full.back_up(now, false);
  control.gate.close();
  send("SET 1 old\n", 1);
  run_for(1min);
  send("SET 1 new\n");
  run_for(1ms);
  open_gate();
  run_for(1ms);
  EXPECT_EQ(take_output(1), kOk);
  EXPECT_EQ(take_output(), kOk);
  EXPECT_EQ(say(1, "SET 1 tail\n"), "");
  EXPECT_EQ(ask("GETRANGE 1 0 2"), kNew);
  full.back_up(now, false);
  EXPECT_EQ(say(1, ""), kOk);
}

TEST_F(Order, AFullConnectionIsNeverRefusedButAskedForProof) {
  Connection& full = guest->connection(1);
  full.back_up(now, false);
  run_for(1ms);
  EXPECT_EQ(ask("SET 1 new"), kOk);
  EXPECT_EQ(say(1, "SET 1 old\n"), "+");
  const Instant asked_at = now;
  send("SET 1 new\n");
  run_for(1s);  // Its packets are lost, and the other does not wait for good.
  EXPECT_EQ(take_output(), kOk);
  full.back_up(asked_at, false);
  EXPECT_EQ(say(1, ""), "O");
  EXPECT_EQ(ask("GETRANGE 1 0 2"), kNew);
  full.back_up(now, false);
  EXPECT_EQ(say(1, ""), "K\r\n");
}

TEST_F(Order, AMoveIsToldToWaitForOneThatIsProvingItself) {
  guest->connection(1).back_up(now, false);
  run_for(1ms);
  EXPECT_EQ(ask("SET 1 new"), kOk);
  EXPECT_EQ(say(1, "SET 1 old\n"), "+");
  control.begins_no_reply_until = now + 3s;
  run_for(40ms);
  EXPECT_NE(control.has_begun_replies, 0);
  guest->connection(1).back_up(now, false);
  EXPECT_EQ(say(1, ""), "OK\r\n");
  EXPECT_EQ(control.has_begun_replies, 0);
}

TEST_F(Order, AndOneThatWouldBeginToThenIsSentOn) {
  guest->connection(1).back_up(now, false);
  run_for(1ms);
  EXPECT_EQ(ask("SET 1 new"), kOk);
  control.begins_no_reply_until = now + 3s;
  EXPECT_EQ(say(1, "SET 1 old\n"), "");
  EXPECT_EQ(control.has_begun_replies, 0);
  send_on();
  EXPECT_EQ(say(1, ""), kAway);
}

TEST_F(Order, APauseUsesUpNoPatienceWithAFullConnection) {
  guest->connection(1).back_up(now, false);
  EXPECT_EQ(say(1, "SET 1 old\n"), kOk);
  run();
  control.gate.close();
  run_for(1min);
  open_gate();
  EXPECT_EQ(ask("SET 1 new"), "");
}

TEST_F(Order, AFullConnectionThatWasOvertakenWritesOnlyOnceItProvesOpen) {
  for (const int client : {1, 2}) {
    Connection& full = guest->connection(client);
    full.back_up(now, false);
    EXPECT_EQ(say(client, "SET 1 old\n"), kOk);
    send("SET 1 new\n");
    run_for(1s);
    EXPECT_EQ(take_output(), kOk);
    EXPECT_EQ(say(client, "SET 1 old\n"), "");
    client == 1 ? full.hang_up({}) : full.flow();
    EXPECT_THAT(say(client, ""), StartsWith(client == 1 ? kRefused : kOk));
  }
}

class LateTail : public Order {
 protected:
  // It is client 1's, and arrives just after a write to page 1 has been sent.
  void overtake(const std::string& tail) {
    guest->connection(1);
    run_for(1s);
    guest->connection(2).hang_up("SET 1 new\n", now + 1ms);
    guest->connection(1).presume();
    guest->connection(1).hang_up(tail, now + 2ms);
    send(tail, 1);
    send("SET 1 new\n", 2);
    now += 3ms;
    run_for(1ms);
    EXPECT_EQ(take_output(2), kOk);
  }
};

TEST_F(LateTail, IsExecutedOnlyIfItsClientTakesTheFirstByteOfTheReply) {
  overtake("SETRANGE 1 0 end\nSET 1 last\n");
  EXPECT_EQ(take_output(1), ":");
  EXPECT_EQ(ask("GETRANGE 1 0 2"), kNew);
  guest->connection(1).confirm();
  EXPECT_EQ(say(1, ""), "4096\r\n+OK\r\n");
}

TEST_F(LateTail, WhoseClientHasVanishedHoldsNobodyUpForLong) {
  overtake("SET 1 old\n");
  send("SET 1 later\n");
  run_for(600ms);
  EXPECT_EQ(take_output(), kOk);
  EXPECT_TRUE(guest->connection(1).finished());
  EXPECT_EQ(ask("GETRANGE 1 0 2"), "$3\r\nlat\r\n");
}

TEST_F(LateTail, IsDoubtedFromWhenItsHeadBeganToWaitAtAPausedGuest) {
  guest->connection(1);
  run_for(1s);
  control.gate.close();
  send("SET 1 old\n", 1);
  run_for(1ms);
  send("SET 1 new\n", 2);
  run_for(30ms);
  guest->connection(1).presume();
  guest->connection(1).hang_up("SET 1 old\n", now);
  run_for(400ms);
  std::ignore = control.gate.open_and_ring();
  run_for(1ms);
  send("SET 1 old\n", 1);
  run_for(1s);
  EXPECT_EQ(take_output(2), kOk);
  EXPECT_EQ(take_output(1), kOk);
  EXPECT_EQ(ask("GETRANGE 1 0 2"), kNew);
}

TEST_F(LateTail, MayBeginWithAMistake) {
  overtake("SETRANGE 1 4096 x\n");
  EXPECT_EQ(take_output(1), "-");
  guest->connection(1).confirm();
  EXPECT_THAT(say(1, ""), StartsWith("ERR offset"));
}

TEST_F(Order, APipelineWhoseClientCannotReadUntilItHasSentEndsWithAnError) {
  for (int i = 0; i < 3000; ++i) send("GET 1\n", 1);
  send("SET 1 last\n", 1);
  guest->connection(1).back_up(now, false);
  run_for(11s);
  EXPECT_TRUE(take_output(1).ends_with("too many replies are unread\r\n"));
  EXPECT_TRUE(guest->connection(1).finished());
  EXPECT_THAT(harvest(), testing::IsEmpty());
}

TEST_F(Order, NoWriteWaitsForAFullConnectionThatOnlyReadsSlowly) {
  guest->connection(1).back_up(now, false);
  send("GET 1\n", 1);
  run_for(1ms);
  EXPECT_EQ(ask("SET 1 new"), kOk);
  send("SET 1 old\n", 1);
  run_for(1s);
  EXPECT_EQ(ask("GETRANGE 1 0 2"), kNew);
}

TEST_F(Order, NorForOneThatWroteBeforeItsReads) {
  guest->connection(1).back_up(now, false);
  send("SET 1 old\nGET 1\n", 1);
  run_for(1ms);
  EXPECT_EQ(ask("SET 2 new"), kOk);
  EXPECT_EQ(ask("SET 1 new"), kOk);
}

TEST_F(Order, AConnectionThatHasBeenIdleCountsAsOpenUntilItIsHeardOf) {
  guest->connection(1);
  run_for(1s);
  EXPECT_EQ(ask("SET 1 new"), kOk);
  run_for(1s);
  guest->connection(1).hang_up("SET 1 later\n");
  EXPECT_EQ(say(1, "SET 1 later\n"), kOk);
}

// A cluster client that is told its key's slot learns no other, and loses those with the address.
TEST_F(Order, EveryClientIsToldSlotZeroHoweverOftenARequestComes) {
  send_on();
  for (int client = 1; client < 30; ++client)
    EXPECT_EQ(say(client, "CLIENT SETNAME shop\nGET 1\n"), kOk + kAway);
}

TEST_F(Order, OnlyAClusterClientThatComesBackIsMadeToAskForTheLayout) {
  say(1, "COMMAND\n");
  send_on();
  EXPECT_EQ(say(1, "GET 1\nGET 1\n"), kAway + kAway);
  for (const int client : {1, 2, 2, 2}) EXPECT_EQ(say(client, "GET 1\n"), kAway);
  EXPECT_EQ(say(1, "GET 2\n"), kAway);
  EXPECT_THAT(say(1, "GET 2\n"), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(say(1, "GET 2\n"), kAway);
}

TEST_F(Order, AConnectionThatKeepsComingBackIsToldItsKeysSlot) {
  send_on();
  for (int time = 0; time < 16; ++time) EXPECT_EQ(say(1, "GET 1\n"), kAway);
  EXPECT_EQ(say(1, "GET 1\n"), "-MOVED 9842 127.0.0.9:7000\r\n");
  EXPECT_EQ(say(1, "GET 2\n"), kAway);
}

TEST(Slots, AreThoseOfRedis) {
  EXPECT_EQ(slot_of("123456789"), 0x31C3);
  EXPECT_EQ(slot_of("a{3560}{b}"), 0);
  EXPECT_NE(slot_of("{}3560"), 0);
}

TEST(Arrival, KeepsItsOrderIfTheWallClockIsSet) {
  const Instant first(1h);
  const Instant second = first + 100ms;
  for (const Duration step : {-1000s + 0ms, -110ms, 110ms, 1000s + 0ms}) {
    EXPECT_EQ(time_of_arrival({first, first}, first + step), first);
    EXPECT_EQ(time_of_arrival({second, second}, second + 5us), second + 5us);
  }
}

TEST(Arrival, KnownDefectAlsoIfItIsSetBackByLittle) {
  const Instant first(1h);
  const Instant second = first + 5ms;
  const bool in_order =
      time_of_arrival({first, first}, first) < time_of_arrival({second, second}, second - 10ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_order), "in_order");
}

}  // namespace
}  // namespace caravan

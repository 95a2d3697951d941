// The guest's side of each rule in hypervisor/process/abi/control_block.h.

#include "hypervisor/simulated/guest/guest.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "base/units.h"
#include "hypervisor/simulated/guest/testing/rig.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr char kIdle[] = "writes_per_s=0 reads_per_s=0";
constexpr char kPong[] = "+PONG\r\n";
const uint64_t kElsewhere = Endpoint::parse("127.0.0.9:7000")->pack();
constexpr char kMoved[] = "-MOVED 0 127.0.0.9:7000\r\n";

void expect_equal_to_twin(Rig& rig) {
  Twin twin(*parse_boot_string(rig.region.boot()), rig.origin, rig.control.cpu.steps);
  for (uint32_t page = kClientPages; page < twin.pages(); ++page) {
    ASSERT_EQ(hash_bytes(rig.read(PageNumber{page})), twin.describe(PageNumber{page}).digest);
  }
}

// What a handover or a rollback does.
void copy_state(const Rig& from, Rig& to) {
  for (uint32_t page = 0; page < from.region.pages(); ++page) {
    std::ranges::copy(from.read(PageNumber{page}), to.make_writable(PageNumber{page}).begin());
  }
  to.control.cpu = from.control.cpu;
}

TEST(Guest, RefusesABadBootStringOrTooFewPages) {
  const FakeAgent misspelt(100, "zipff=1");
  EXPECT_FALSE(Guest::boot(misspelt.region, misspelt.arena).ok());
  const FakeAgent tiny(16, "");
  EXPECT_FALSE(Guest::boot(tiny.region, tiny.arena).ok());
}

TEST(Guest, PreparesInBatchesAndThenWaitsToBeStarted) {
  Rig rig("");
  rig.send("PING\r\n");
  rig.run();
  EXPECT_EQ(rig.control.workload_faults.access, Access::kReplace);
  EXPECT_EQ(rig.control.workload_faults.count, 256);
  EXPECT_FALSE(rig.control.prepared);

  EXPECT_EQ(rig.run_for(1s), 1);
  EXPECT_TRUE(rig.control.prepared);
  EXPECT_EQ(rig.harvest().size(), 400);
  EXPECT_EQ(rig.control.steps, 0);
  EXPECT_EQ(rig.take_output(), "");
}

TEST(Guest, OnADestinationItBootsOutsideTheGateAndGoesOnFromWhatArrives) {
  Rig source("");
  source.start();
  source.run_for(1s);

  Rig destination("");
  destination.control.gate.close();
  EXPECT_TRUE(destination.run().ring_agent);
  EXPECT_TRUE(destination.control.booted);
  EXPECT_EQ(destination.control.workload_faults.count, 0);

  copy_state(source, destination);
  destination.control.started = true;
  EXPECT_TRUE(destination.open_gate());
  destination.run_for(1s);
  EXPECT_NEAR(destination.control.steps, 11'000, 3);
  expect_equal_to_twin(destination);

  copy_state(destination, source);
  source.run_for(1s);
  EXPECT_NEAR(source.control.steps, 16'500, 6);
  expect_equal_to_twin(source);
}

TEST(Guest, EqualsItsTwinThroughFaultsAndClientWrites) {
  for (const char* boot : {"", "file_content=true", "file_content=true write_bytes=100",
                           "drift_s=0.1 burst=every_s=0.3,for_s=0.1,factor=8 cow_fraction=0.5"}) {
    Rig rig(boot);
    rig.start();
    for (int round = 0; round < 10; ++round) {
      for (uint32_t page = 0; page < 1000; ++page) rig.set_absent(page);
      EXPECT_EQ(rig.ask("SET 3 hello"), "+OK\r\n");
      rig.run_for(100ms);
    }
    EXPECT_GT(rig.control.steps, 5000);
    expect_equal_to_twin(rig);
  }
}

TEST(Guest, MarksExactlyThePagesThatItChanges) {
  Rig rig("");
  rig.start();
  rig.run_for(200ms);
  Twin before({}, rig.origin, 0);
  std::vector<uint32_t> changed;
  for (uint32_t page = 0; page < 1000; ++page) {
    const PageNumber number{page};
    if (hash_bytes(rig.read(number)) != before.describe(number).digest) changed.push_back(page);
  }
  EXPECT_EQ(rig.harvest(), changed);
  EXPECT_EQ(rig.control.pages_dirtied, 400 + changed.size());
  rig.ask("SET 5 x");
  EXPECT_THAT(rig.harvest(), ElementsAre(5));
}

TEST(Guest, KeepsItsRateOnFewWakeUps) {
  for (const auto& [rate, most_sleeps] : {std::pair{20'000, 1000}, {100, 100}, {1, 2}, {0, 1}}) {
    Rig rig(fmt::format("reads_per_s=0 writes_per_s={}", rate));
    rig.start();
    EXPECT_LE(rig.run_for(2s), most_sleeps);
    EXPECT_NEAR(rig.control.steps, 2 * rate, 1);
  }
}

TEST(Guest, AHiccupCostsNothingAndAStallIsLostWork) {
  Rig rig("writes_per_s=0 reads_per_s=10000");
  rig.start();
  rig.now += 8ms;
  rig.run_for(92ms);
  EXPECT_NEAR(rig.control.steps, 1000, 1);
  rig.now += 1s;
  rig.run_for(100ms);
  EXPECT_NEAR(rig.control.steps, 2100, 30);
}

TEST(Guest, GoesIdleAtMaxSteps) {
  Rig rig("max_steps=777");
  rig.start();
  rig.run_for(1s);
  EXPECT_EQ(rig.control.steps, 777);
  EXPECT_EQ(rig.run().wake_at, kNever);
  EXPECT_EQ(rig.ask("PING"), kPong);
}

TEST(Guest, AsksForAllWritesThatAreDueAndDoesNotStopBeforeItHasMadeThem) {
  Rig rig("cow_fraction=1 writes_per_s=5000 reads_per_s=5000");
  rig.start();
  rig.control.dirty_limit = rig.control.pages_dirtied + 20;
  rig.now += 10ms;
  rig.run();
  const FaultLine& line = rig.control.workload_faults;
  ASSERT_EQ(line.access, Access::kWriteAhead);
  ASSERT_EQ(line.count, 20);
  std::vector<uint32_t> asked;
  for (const PageNumber page : std::span(line.pages).first(line.count)) asked.push_back(raw(page));
  std::ranges::sort(asked);

  rig.control.gate.expect_writes();
  rig.answer_faults();
  rig.control.dirty_limit = 0;
  rig.control.gate.close();
  EXPECT_FALSE(rig.control.gate.stopped());
  EXPECT_TRUE(rig.run().ring_agent);
  EXPECT_TRUE(rig.control.gate.stopped());
  EXPECT_EQ(rig.harvest(), asked);
}

TEST(Guest, SleepsOnAnUnansweredFaultAndStillServesClients) {
  Rig rig("cow_fraction=1");
  rig.start();
  rig.now += 5ms;
  EXPECT_TRUE(rig.run().ring_agent);
  EXPECT_EQ(rig.control.workload_faults.access, Access::kWrite);
  EXPECT_EQ(rig.control.workload_faults.count, 1);

  rig.set_absent(500);
  rig.send("GETRANGE 500 0 0\r\nPING\r\n", 1);
  rig.send("SET 1 x\r\n", 2);
  rig.send("PING\r\n", 3);
  rig.run();
  EXPECT_EQ(rig.control.client_faults.access, Access::kRead);
  EXPECT_EQ(rig.take_output(1) + rig.take_output(2), "");
  EXPECT_EQ(rig.take_output(3), kPong);

  const Guest::Effects effects = rig.run();
  EXPECT_FALSE(effects.ring_agent);
  EXPECT_EQ(effects.wake_at, kNever);
  rig.control.gate.close();
  EXPECT_TRUE(rig.control.gate.stopped());
  rig.open_gate();

  rig.run_for(0s);
  EXPECT_THAT(rig.take_output(1), testing::EndsWith(kPong));
  EXPECT_EQ(rig.take_output(2), "+OK\r\n");
}

TEST(Guest, DoesNothingBehindAClosedGateOrPastItsLease) {
  for (const bool by_lease : {false, true}) {
    Rig rig("");
    rig.start();
    by_lease ? rig.control.lease_end.store(rig.now) : rig.control.gate.close();
    EXPECT_EQ(rig.ask("PING"), "");
    EXPECT_EQ(rig.run_for(1s), 1);
    EXPECT_EQ(rig.control.steps, 0);
    EXPECT_THAT(rig.harvest(), IsEmpty());

    rig.control.lease_end = rig.now + 1ns;
    EXPECT_EQ(rig.open_gate(), !by_lease);
    rig.run();
    EXPECT_EQ(rig.take_output(), kPong);
    EXPECT_GT(rig.control.steps, 0);
  }
}

TEST(Guest, WaitsAtTheDirtyLimitAndRingsOnceForEach) {
  Rig rig("cow_fraction=0 zipf=0");
  rig.start();
  for (const uint64_t limit : {410, 420}) {
    rig.control.dirty_limit = limit;
    int rings = 0;
    for (int i = 0; i < 100; ++i, rig.now += 1ms) rings += rig.run().ring_agent;
    EXPECT_EQ(rings, 1);
    EXPECT_EQ(rig.control.pages_dirtied, limit);
    EXPECT_EQ(rig.run().wake_at, kNever);
    EXPECT_EQ(rig.ask("PING"), kPong);
  }
}

TEST(Guest, IsNoLongerSlowedOnceItsAgentHasDied) {
  Rig rig("cow_fraction=0 zipf=0");
  rig.start();
  rig.control.dirty_limit = 410;
  for (int i = 0; i < 100; ++i, rig.now += 1ms) rig.run();
  rig.guest->agent_died(rig.now);
  for (int i = 0; i < 100; ++i, rig.now += 1ms) rig.run();
  EXPECT_GT(rig.control.pages_dirtied, 410);
}

TEST(Guest, IsSlowedOnlyWhileItsAgentRenewsTheLimitUnlessItIsOnLoan) {
  for (const bool on_loan : {false, true}) {
    Rig rig("cow_fraction=0 zipf=0");
    rig.start();
    if (on_loan) rig.control.lease_end = rig.now + 1h;
    rig.control.dirty_limit = 410;
    rig.control.limit_lapses_at = rig.now + 2s;
    rig.run_for(1900ms);
    EXPECT_EQ(rig.control.pages_dirtied, 410);
    rig.run_for(200ms);
    EXPECT_EQ(rig.control.pages_dirtied > 410, !on_loan);
  }
}

TEST(Guest, EndsAPauseItselfUnlessItWasPausedAgain) {
  for (const bool again : {false, true}) {
    Rig rig(kIdle);
    rig.start();
    rig.control.gate.close();
    rig.control.pause_lapses_at = rig.now + 5s;
    rig.control.gate.allow_lapse();
    EXPECT_EQ(rig.ask("PING"), "");
    EXPECT_EQ(rig.run().wake_at, rig.now + 5s);
    if (again) rig.control.gate.close();
    rig.run_for(6s);
    EXPECT_EQ(rig.take_output(), again ? "" : kPong);
  }
}

TEST(Guest, RedirectsWhatItHasNotExecutedAfterWhatItHas) {
  Rig rig(kIdle);
  rig.start();
  rig.send("PING\r\nSET 0 faults\r\n");
  rig.run();
  rig.control.gate.close();
  rig.control.moved_to = kElsewhere;
  EXPECT_EQ(rig.ask("PING"), std::string(kPong) + kMoved + kMoved);
  EXPECT_THAT(rig.harvest(), IsEmpty());

  rig.control.moved_to = 0;
  EXPECT_TRUE(rig.open_gate());
  EXPECT_EQ(rig.ask("PING"), kPong);
}

TEST(Guest, TurnsNobodyAwayWhomItCanRedirect) {
  Rig rig(kIdle);
  rig.start();
  rig.control.turn_away_at = rig.now;
  rig.control.moved_to = kElsewhere;
  EXPECT_EQ(rig.ask("PING"), kMoved);
  EXPECT_FALSE(rig.guest->connection(0).finished());
}

TEST(Guest, ExitsAtTheLatestTimeThatItWasGiven) {
  Rig rig(kIdle);
  rig.start();
  rig.control.exit_at = rig.now + 1s;
  rig.now = rig.run().wake_at;
  rig.control.exit_at = rig.now + 1s;
  EXPECT_FALSE(rig.run().exit);
  rig.now = rig.run().wake_at;
  EXPECT_EQ(rig.now, Instant(2s));
  EXPECT_TRUE(rig.run().exit);
}

TEST(Guest, BusyClientsTakeTurnsInShortBatches) {
  Rig rig(kIdle);
  rig.start();
  for (int i = 0; i < 1000; ++i) rig.send("PING\r\n", 1 + i % 2);
  for (const int client : {1, 2, 1}) {
    EXPECT_EQ(rig.run().wake_at, rig.now);
    EXPECT_NE(rig.take_output(client), "");
    EXPECT_EQ(rig.take_output(3 - client), "");
  }
}

TEST(Guest, NoWriteOvertakesWhatAClientLeftBehindWhenItHungUp) {
  for (const auto& [first, second] : {std::pair{1, 2}, std::pair{2, 1}}) {
    Rig rig(kIdle);
    rig.start();
    rig.send("PING\r\n", second);
    rig.run();
    rig.send("PING\r\n", first);
    rig.run();
    rig.control.gate.close();
    rig.send("SET 1 old\r\nSET 0 old\r\n", first);  // Each will fault.
    rig.guest->connection(first).end_input();
    rig.send("SET 0 new\r\n", second);
    rig.open_gate();
    rig.run_for(0s);
    EXPECT_EQ(rig.take_output(second), std::string(kPong) + "+OK\r\n");
    EXPECT_EQ(rig.ask("GETRANGE 0 0 2"), "$3\r\nnew\r\n");
  }
}

TEST(Guest, LeftoversHoldUpNoReadAndNoWriteForGood) {
  Rig rig(kIdle);
  rig.start();
  std::string reads;
  for (int i = 0; i < 3000; ++i) reads += "GET 1\r\n";
  rig.guest->connection(1).hang_up(reads + "SET 0 old\r\n");
  EXPECT_EQ(rig.ask("PING"), kPong);
  EXPECT_EQ(rig.ask("SET 0 new"), "");
  rig.send(reads, 1);  // It takes none of the replies.
  rig.run_for(0s);
  EXPECT_EQ(rig.take_output(), "+OK\r\n");
}

TEST(Guest, ALeftoverThatHasBeenOvertakenIsNeverExecuted) {
  Rig rig(kIdle);
  rig.start();
  std::string reads;
  for (int i = 0; i < 3000; ++i) reads += "GET 1\r\n";
  rig.send(reads + "SET 0 old\r\nSET 2 end\r\n", 1);
  rig.guest->connection(1).end_input();
  rig.run_for(0s);
  EXPECT_EQ(rig.ask("SET 0 new"), "+OK\r\n");
  std::string replies;
  for (std::string more; !(more = rig.take_output(1)).empty(); rig.run_for(0s)) replies += more;
  EXPECT_TRUE(replies.ends_with("went ahead\r\n+OK\r\n"));
  EXPECT_TRUE(rig.guest->connection(1).finished());
  EXPECT_EQ(rig.ask("GETRANGE 0 0 2"), "$3\r\nnew\r\n");
}

TEST(Guest, NorIsOneOvertakenWhoseClientIsStillReading) {
  for (const bool reads_on : {true, false}) {
    Rig rig(kIdle);
    rig.start();
    std::string reads;
    for (int i = 0; i < 3000; ++i) reads += "GET 1\r\n";
    rig.send(reads + "SET 0 old\r\nSET 2 end\r\n", 1);
    Connection& reader = rig.guest->connection(1);
    reader.end_input();
    rig.run_for(0s);
    reader.sent(1);
    EXPECT_EQ(rig.ask("SET 0 new"), "");
    while (reads_on && !rig.take_output(1).empty()) rig.run_for(100ms);
    rig.run_for(1s);
    EXPECT_EQ(rig.take_output(), "+OK\r\n");
    EXPECT_EQ(rig.ask("GETRANGE 0 0 2"), "$3\r\nnew\r\n");
    EXPECT_EQ(rig.ask("GETRANGE 2 0 2") == "$3\r\nend\r\n", reads_on);
  }
}

TEST(Guest, ALeftoverBehindAHeldReplyIsNotOvertakenThoughOthersReadSlowly) {
  Rig rig(kIdle);
  rig.start();
  for (int client = 2; client < 5; ++client) {
    for (int i = 0; i < 3000; ++i) rig.send("GET 1\r\n", client);
  }
  rig.run_for(0s);
  rig.control.gate.close();
  rig.region.queue()->mode = ClientQueue::Mode::kLent;
  rig.send("GET 1\r\nSET 0 old\r\n", 1);
  rig.guest->connection(1).end_input();
  rig.send("SET 0 new\r\n");
  rig.run_for(0s);
  rig.region.queue()->mode = ClientQueue::Mode::kHome;
  rig.open_gate();
  rig.run();
  EXPECT_NE(rig.take_output(1), "");
  rig.run_for(0s);
  EXPECT_EQ(rig.take_output(1), "+OK\r\n");
  EXPECT_EQ(rig.take_output(), "+OK\r\n");
  EXPECT_EQ(rig.ask("GETRANGE 0 0 2"), "$3\r\nnew\r\n");
}

TEST(Guest, LeftoversHoldUpNoWriteToAnotherPage) {
  Rig rig(kIdle);
  rig.start();
  ASSERT_EQ(rig.ask("SET 0 first"), "+OK\r\n");
  rig.send("SET 1 old\r\nGET 0\r\n", 1);  // No agent answers its fault.
  rig.guest->connection(1).end_input();
  rig.send("SET 0 new\r\n");
  rig.run();
  EXPECT_EQ(rig.take_output(), "+OK\r\n");
}

TEST(Guest, AClientsPageIsNotKeptWaitingByAnothersScan) {
  Rig rig(kIdle);
  rig.start();
  for (uint32_t page = 100; page < 201; ++page) rig.set_absent(page);
  for (int page = 100; page < 200; ++page) rig.send(fmt::format("GET {}\r\n", page), 1);
  rig.send("GET 200\r\n", 2);
  for (int fetches = 0; fetches < 4; ++fetches) {
    rig.run();
    rig.send("PING\r\n", 3);
    rig.run();
    rig.answer_faults();
  }
  EXPECT_NE(rig.take_output(2), "");
}

TEST(Guest, BoundsWhatItHoldsForClientsThatDoNotRead) {
  Rig rig(kIdle);
  rig.start();
  size_t unsent = 0;
  for (int client = 1; client <= 10; ++client) {
    for (int i = 0; i < 3000; ++i) rig.send("GET 1\r\n", client);
    rig.run_for(0s);
    EXPECT_FALSE(rig.guest->connection(client).wants_input());
    unsent += rig.guest->connection(client).unsent_bytes();
  }
  EXPECT_LT(unsent, 17 * kMiB);
  EXPECT_EQ(rig.ask("PING"), kPong);
}

}  // namespace
}  // namespace caravan

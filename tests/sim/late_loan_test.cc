// A loan that ends breaks no request. Each is executed once, on the destination or at home.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using LateLoan = Stage;

// A frame that is in flight is not fetched, so the workload waits for those that are held up.
// The client's pages, leases, checkpoints and receipts still flow.
TEST_F(LateLoan, APageThatOnlyTheWorkloadWaitsForBreaksNoRequest) {
  ASSERT_TRUE(create_template(source, image).ok());
  const WorkloadSpec reader{
      .set = "reader", .private_fraction = 0, .writes_per_s = 0, .reads_per_s = 100};
  const Names vms = create_set(source, image, reader, 1).value();
  held = [](const Crossing& crossing) {
    return bulk_frames(crossing) &&
           std::ranges::any_of(crossing.header.frames().shares(),
                               [](uint32_t page) { return page >= kClientPages; });
  };
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  Client writer = client(vms[0]);
  ASSERT_TRUE(writer.write(0, kWithinLease));

  const ControlBlock& lent = copy(vms[0], destination).control();
  const Time began = world.scheduler.now();
  Time waits_since = began;
  Duration longest_wait{};
  while (world.scheduler.now() < began + 2s) {
    const uint64_t steps = lent.cpu.steps;
    ASSERT_TRUE(writer.write(0, kLeaseSlack));
    if (count(Kind::kReturned) > 0) continue;
    if (lent.cpu.steps != steps) waits_since = world.scheduler.now();
    longest_wait = std::max(longest_wait, world.scheduler.now() - waits_since);
  }
  // The client was answered while the workload waited, and through the end of that loan.
  EXPECT_GT(longest_wait, kWithinLease);
  EXPECT_GT(count(Kind::kReturned), 0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(read(vms[0], 0));
}

// Its clients ask for far more than the link carries.
class SwampedLoan : public Stage {
 protected:
  void drain(Options::Mode mode) {
    for (int client = 0; client < 32; ++client)
      world.scheduler.spawn([this] { read_until_moved(); });
    start(vms, mode);
    EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 10s, 1ms));
    EXPECT_EQ(finish(), Migration::COMMITTED);
    over = true;
    world.scheduler.sleep(6s);
    EXPECT_GT(count(Kind::kReturned), 0);
    EXPECT_LE(longest_wait, 1s);
  }

  void narrow_the_link() {
    for (const auto& [from, to] :
         {std::pair(&source, &destination), std::pair(&destination, &source)})
      world.network.wire(from->name(), to->name()).bits_per_s = 4e6;
  }

  void read_until_moved() {
    Copy& home = copy(vms[0], source);
    const std::shared_ptr<Socket> socket = home.connect();
    const auto moved = [&] { return socket->to_client.find("-MOVED") != std::string::npos; };
    for (constexpr size_t kPipeline = 16; !over; socket->to_client.clear()) {
      for (size_t i = 0; i < kPipeline; ++i) socket->to_guest += "GET 20\n";
      home.ring();
      const Time asked_at = world.scheduler.now();
      socket->changed.wait_until(
          [&] { return socket->to_client.size() > kPipeline * kPageBytes || moved(); }, 5s);
      longest_wait = std::max(longest_wait, world.scheduler.now() - asked_at);
      if (moved()) return;
      world.scheduler.sleep(10ms);
    }
  }

  const Names vms = make_guests(1);
  bool over = false;
  Duration longest_wait{};
};

TEST_F(SwampedLoan, NeitherKeepsThemWaitingNorHoldsTheDrainUp) {
  bandwidth_bits_per_s = 2'000'000;
  drain(Options::POSTCOPY);
}

// No request waits for long once it is the first of its connection, but the last is far behind.
TEST_F(SwampedLoan, NorOneWhosePipelineIsFarLongerThanTheQueue) {
  bandwidth_bits_per_s = 2'000'000;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  for (const auto& [from, to] :
       {std::pair(&source, &destination), std::pair(&destination, &source)})
    world.network.wire(from->name(), to->name()).bits_per_s = 8e6;
  source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
  Copy& home = copy(vms[0], source);
  const std::shared_ptr<Socket> socket = home.connect();
  constexpr size_t kPipeline = 1000;
  for (size_t i = 0; i < kPipeline; ++i) socket->to_guest += "GET 1\n";
  home.ring();
  const auto answered = [&] { return socket->to_client.size() > kPipeline * kPageBytes; };
  socket->changed.wait_until(answered, 1s);
  EXPECT_TRUE(answered());
  source.holds_thread = [](auto, Gap) { return false; };
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// A pause of either host also leaves many requests waiting, but only once.
TEST_F(SwampedLoan, IsFollowedByAnotherIfThatWasOneBurst) {
  bandwidth_bits_per_s = 2'000'000;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kReady) == 1);
  source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
  AWAIT(count(Kind::kDigests) == 1);
  held = every(Kind::kCheckpoints);
  Copy& home = copy(vms[0], source);
  std::vector<std::shared_ptr<Socket>> sockets(32);
  for (auto& socket : sockets) {
    socket = home.connect();
    for (int i = 0; i < 16; ++i) socket->to_guest += "GET 20\n";
  }
  home.ring();
  world.scheduler.sleep(700ms);
  held = nothing;
  AWAIT(count(Kind::kReturned) > 0);
  world.scheduler.sleep(200ms);
  EXPECT_THAT(report().strategy(), testing::HasSubstr("run on loan"));
  source.holds_thread = [](auto, Gap) { return false; };
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// The audit of a pre-copy is over before any request has waited for long.
TEST_F(SwampedLoan, GetsNoLeave) {
  bandwidth_bits_per_s = 0;
  narrow_the_link();
  drain(Options::PRECOPY);
}

TEST_F(SwampedLoan, NorUnderALimitThatIsFarAboveTheLinksRate) {
  bandwidth_bits_per_s = 1'000'000'000;
  narrow_the_link();
  drain(Options::PRECOPY);
}

class HeldReply : public Stage {
 protected:
  // The guest stays on loan while the source's audit is held up.
  void SetUp() override {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(count(Kind::kDigests) == 1);
    ASSERT_TRUE(writer.write(1, kPatience));
  }

  void grow_queues_to(Duration longest) {
    for (Duration delay = usual; delay < longest; delay += 10ms) {
      there.latency = back.latency = delay;
      world.scheduler.sleep(2ms);
    }
  }
  void empty_queues() { there.latency = back.latency = usual; }

  Wire& there = world.network.wire(source.name(), destination.name());
  Wire& back = world.network.wire(destination.name(), source.name());
  const Duration usual = there.latency;
  const Names vms = make_guests(1, 0.5);
  Client writer = client(vms[0]);
};

TEST_F(HeldReply, WhoseCheckpointIsLateIsMadeAgainAtHome) {
  held = every(Kind::kCheckpoints);
  EXPECT_TRUE(writer.pipeline(1, "rwr", 600ms));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(read(vms[0], 1));
}

TEST_F(HeldReply, IsMadeAtHomeThoughTheNewsOfTheReturnIsLate) {
  held = [](const Crossing& crossing) {
    return crossing.header.has_checkpoints() || crossing.header.has_returned();
  };
  world.scheduler.spawn([&] {
    world.await([&] { return count(Kind::kReturned) == 1; }, 1s);
    world.scheduler.sleep(kWithinLease);
    held = every(Kind::kCheckpoints);
  });
  EXPECT_TRUE(writer.write(1, 1s));
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(HeldReply, OfAProcessThatStandsStillIsMadeAtHome) {
  held = every(Kind::kCheckpoints);
  world.scheduler.spawn([&] {
    Process& process = copy(vms[0], destination).process();
    world.scheduler.sleep(10ms);
    ++process.freezes;
    world.scheduler.sleep(2s);
    world.scheduler.thaw(process);
  });
  EXPECT_TRUE(writer.write(1, 1s));
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(HeldReply, NeedsNoReceipt) {
  world.scheduler.sleep(10ms);
  held = every(Kind::kApplied);
  EXPECT_TRUE(writer.write(1, 10ms));
  EXPECT_TRUE(writer.write(1, 1s));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// Leases are granted all the while, and the last must not be added to the wait.
TEST_F(HeldReply, IsMadeWithinASecondThoughACutFollowsItsWait) {
  held = every(Kind::kCheckpoints);
  there.latency = 100ms;
  world.scheduler.sleep(300ms);
  empty_queues();
  world.scheduler.spawn([&] {
    world.scheduler.sleep(500ms);
    cut_link(1);
  });
  EXPECT_TRUE(writer.write(1, 1s));
  cut_link(0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// Every message arrives, but behind a queue on each way.
TEST_F(HeldReply, KeepsItsConnectionWhileTheHostsHearEachOtherLate) {
  grow_queues_to(450ms);
  EXPECT_TRUE(writer.write(1, 1s));
  empty_queues();
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(HeldReply, AndThoughARoundTripTakesOverTwoSeconds) {
  grow_queues_to(1200ms);
  EXPECT_TRUE(writer.write(1, 1s));
  empty_queues();
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// The queues grow five times as fast as time passes, so the wait varies by 90 ms with the moment,
// between two ticks, at which they begin to.
class DeepQueues : public HeldReply {
 public:
  Duration wait_of_a_client(Duration phase) {
    SetUp();
    world.scheduler.sleep(phase);
    grow_queues_to(1200ms);
    const Time asked_at = world.scheduler.now();
    EXPECT_TRUE(writer.write(1, 5s));
    const Duration waited = world.scheduler.now() - asked_at;
    empty_queues();
    EXPECT_EQ(finish(), Migration::COMMITTED);
    TearDown();
    return waited;
  }

 private:
  void TestBody() override {}
};

TEST(HeldReplyAtEachPhase, KeepsNoClientWaitingForOverASecond) {
  for (Duration phase{}; phase < kTickInterval; phase += 1ms)
    EXPECT_LT(DeepQueues().wait_of_a_client(phase), 1s);
}

// The hosts hear each other, but give their link up.
TEST_F(HeldReply, KeepsItsConnectionBehindQueuesOfSeconds) {
  grow_queues_to(1200ms);
  world.scheduler.spawn([&] {
    for (; there.latency < 4s; there.latency += 10ms) world.scheduler.sleep(1ms);
  });
  EXPECT_TRUE(writer.write(1, 1s));
  world.scheduler.sleep(4s);
  EXPECT_TRUE(writer.read(1, 1s));
  EXPECT_EQ(writer.redirects(), 0);
  empty_queues();
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// Nothing is lost, but the source is not heard for a while.
TEST_F(HeldReply, KeepsItsConnectionIfAQueueFormsAtOnce) {
  there.latency = 1200ms;
  EXPECT_TRUE(writer.write(1, 1s));
  world.scheduler.sleep(4s);
  EXPECT_TRUE(writer.read(1, 1s));
  EXPECT_EQ(writer.redirects(), 0);
  empty_queues();
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

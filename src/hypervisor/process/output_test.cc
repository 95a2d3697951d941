#include <gtest/gtest.h>

#include "hypervisor/process/instance.h"
#include "hypervisor/simulated/guest/guest.h"

namespace caravan {
namespace {

constexpr std::string_view kIdle = "writes_per_s=0 reads_per_s=0";

// A real guest, whose output is held.
class OutputTest : public testing::Test, public Environment, public ProcessBackend {
 protected:
  OutputTest() {
    vm->execution().enter_service();
    vm->output().hold();
    vm->start();
    for (int batch = 0; batch < 10; ++batch) run();
  }

  Instant now() const override { return time; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}
  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>&) override {
    return nullptr;
  }

  void run() {
    EXPECT_FALSE(guest->run(now()).exit);
    host.guest_signalled(*vm);
  }
  Connection& ask(int client) {
    guest->connection(client).receive("PING\r\n");
    run();
    EXPECT_TRUE(vm->output().waiting());
    return guest->connection(client);
  }
  void seal() {
    const Vm::Stop stop(*vm);
    vm->output().seal();
  }

  Instant time{};
  Hypervisor host{*this, FrameStore::create(256).value(), *this};
  const std::shared_ptr<Vm> vm =
      host.create({.name = "vm", .pages = 128, .boot = std::string(kIdle)}).value();
  const std::unique_ptr<Guest> guest =
      Guest::boot(ProcessGuest::of(*vm).region(), host.store().arena()).value();
};

TEST_F(OutputTest, DiscardingClosesEveryConnectionUnansweredAndTheGuestGoesOnHolding) {
  const Connection& sealed = ask(1);
  seal();
  const Connection& open = ask(2);
  {
    const Vm::Stop stop(*vm);
    vm->output().discard();
    run();
  }
  EXPECT_FALSE(vm->output().waiting());
  EXPECT_TRUE(sealed.finished() && sealed.output().empty());
  EXPECT_TRUE(open.finished() && open.output().empty());

  const Connection& later = ask(3);
  seal();
  run();
  EXPECT_EQ(later.output(), "");
  vm->output().release();
  run();
  EXPECT_EQ(later.output(), "+PONG\r\n");
}

TEST_F(OutputTest, RetractingKeepsWhatWasReleasedAndSendsEachOtherRequestOn) {
  const Connection& client = ask(1);
  seal();
  ask(1);
  ask(1);
  guest->connection(1).receive("INFO\r\n");
  run();
  seal();
  ask(1);
  const Vm::Stop stop(*vm);
  vm->output().release();
  const Endpoint home = Endpoint::parse("127.0.0.1:7000").value();
  vm->output().retract(home);
  run();

  std::string replies;
  while (!client.output().empty()) {
    replies += client.output();
    guest->connection(1).sent(client.output().size());
  }
  const std::string moved = "-MOVED 0 127.0.0.1:7000\r\n";
  EXPECT_EQ(replies,
            "+PONG\r\n" + moved + moved + "$30\r\n# Cluster\r\ncluster_enabled:1\r\n\r\n" + moved);
  EXPECT_EQ(client.unsent_bytes(), 0);
  EXPECT_FALSE(client.finished());
  EXPECT_TRUE(client.was_sent_on());
}

TEST_F(OutputTest, AWriteFromBeforeAHandoverIsSentBack) {
  {
    const Vm::Stop stop(*vm);
    guest->connection(1).receive("SET 1 old\r\n", now());
    time += 1s;
    ASSERT_TRUE(vm->execution().load_state(vm->execution().save_state()).ok());
    vm->output().release_all();
  }
  run();
  EXPECT_TRUE(guest->connection(1).output().starts_with("-MOVED"));
}

TEST_F(OutputTest, AGuestThatMissesARetractionClosesItsConnections) {
  const Connection& client = ask(1);
  const Vm::Stop stop(*vm);
  vm->output().retract({});
  vm->output().retract({});
  run();
  EXPECT_TRUE(client.finished() && client.output().empty());
}

TEST_F(OutputTest, WhatWasDiscardedStaysInEvenIfAllIsReleasedBeforeTheGuestLooks) {
  const Connection& client = ask(1);
  const Vm::Stop stop(*vm);
  vm->output().discard();
  vm->output().release_all();
  run();
  EXPECT_TRUE(client.finished() && client.output().empty());
}

}  // namespace
}  // namespace caravan

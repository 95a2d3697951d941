// A revival meets the tombstone of its VM, or the loss of etcd.

#include "agent/vms/dump.h"
#include "agent/vms/reconciler.h"
#include "base/testing.h"
#include "registry/records/keys.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

// The destination has the only copy of a VM, in quarantine.
class Revival : public Stage {
 protected:
  void SetUp() override {
    start(vms, Options::POSTCOPY);
    ASSERT_TRUE(await_commit());
    ++destination.agent().process().freezes;
    ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 5s, 1us));
    world.scheduler.thaw(destination.agent().process());
    source.crash();
    AWAIT(copy(vms[0], destination).metadata().quarantined.load());
  }

  const Names vms = make_guests(1);
};

TEST_F(Revival, WhoseReplyIsLostIsFinishedOnceEtcdAnswers) {
  const auto oracle = world.etcd.on_change;
  world.etcd.on_change = [&](const Etcd::Caller& caller) {
    oracle(caller);
    if (must(world.etcd.truth().vm(vms[0])).epoch() >= kRevivalLeap) etcd_cuts(destination) = 1;
  };
  EXPECT_THAT(revive(destination, vms[0]), FailsWith(Code::kUnavailable, "may have been revived"));
  world.etcd.on_change = oracle;
  etcd_cuts(destination) = 0;
  EXPECT_TRUE(live_on(destination, vms, 10s));
  source.restart();
}

TEST_F(Revival, ThatNeverReachedEtcdLeavesItsCopyInQuarantine) {
  etcd_cuts(destination) = 1;
  EXPECT_EQ(revive(destination, vms[0]).code(), Code::kUnavailable);
  etcd_cuts(destination) = 0;
  EXPECT_FALSE(live_on(destination, vms, 10s));
  must(revive(destination, vms[0]));
  source.restart();
}

TEST_F(Revival, IsNotEndedByATombstoneThatWasReadBeforeIt) {
  // The tombstone is in a store of its own, so that only this look finds it.
  Host& host = destination.agent().host();
  const auto store = std::make_shared<MemoryStore>();
  records::Vm deleted = *world.oracle.lives().at(vms[0]).record;
  deleted.set_host(host.name());
  const Write tombstone{keys::tombstone(host.name(), std::to_string(deleted.uid())),
                        fmt::format("{}\n{}", deleted.name(), deleted.epoch())};
  ASSERT_TRUE(store->transact({.writes = {tombstone}}).ok());
  bool reading = false;
  bool revived = false;
  bool looked = false;
  HostCalls calls(store);
  HostRegistry registry(host.name(), [&](const calls::Request& request) {
    Result<calls::Answer> answer = calls.answer(host.name(), request);
    reading |= request.has_locate();  // The answer to that call is late.
    while (reading && !revived) host.platform.sleep(1ms);
    return answer;
  });
  Host view{host.platform, host.lock, destination.agent().hypervisor(), registry, host.self};
  host.platform.spawn("look", [&] {
    EXPECT_TRUE(end_deleted(view).ok());
    looked = true;
  });
  AWAIT(reading);
  revived = revive(destination, vms[0]).ok();
  AWAIT(looked);
  EXPECT_TRUE(copy(vms[0], destination).is(Standing::kResident));
  source.restart();
}

TEST_F(Revival, IsAdvisedAtOnceToWhoeverDumpsTheVm) {
  Host& host = destination.agent().host();
  const auto dumped = std::make_shared<std::optional<Status>>();
  host.platform.spawn("dump", [&host, dumped, name = vms[0]] {
    *dumped = dump_vm(host, name, [](const api::Chunk&) { return true; });
  });
  ASSERT_TRUE(world.await([&] { return dumped->has_value(); }, 1s, 1ms));
  EXPECT_THAT(message_of(**dumped), testing::HasSubstr("caravan vm revive"));
  must(revive(destination, vms[0]));
  source.restart();
}

}  // namespace
}  // namespace caravan::sim

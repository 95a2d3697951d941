// A revival meets the tombstone of its VM.

#include "agent/host/reconciler.h"
#include "registry/keys.h"
#include "registry/signatures.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

// The answer to its second call is late.
class SlowStore final : public Store {
 public:
  SlowStore(std::shared_ptr<Store> store, std::function<void()> meanwhile)
      : store_(std::move(store)), meanwhile_(std::move(meanwhile)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    Result<Reply> reply = store_->transact(transaction);
    if (++calls_ == 2) meanwhile_();
    return reply;
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return store_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_->revoke_lease(lease); }

 private:
  const std::shared_ptr<Store> store_;
  const std::function<void()> meanwhile_;
  int calls_ = 0;
};

using Revival = Stage;

TEST_F(Revival, IsNotEndedByATombstoneThatWasReadBeforeIt) {
  const Names vms = make_guests(1);
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  ++destination.agent().process().freezes;
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 5s, 1us));
  world.scheduler.thaw(destination.agent().process());
  source.crash();
  AWAIT(copy(vms[0], destination).metadata().quarantined.load());

  // The tombstone is in a store of its own, so that only this look finds it.
  Host& host = destination.agent().host();
  const auto store = std::make_shared<MemoryStore>();
  records::Vm deleted = *world.oracle.lives().at(vms[0]).record;
  deleted.set_host(host.name());
  const Write tombstone{keys::tombstone(host.name(), std::to_string(deleted.uid())),
                        Signatures(nullptr).tombstone(deleted)};
  ASSERT_TRUE(store->transact({.writes = {tombstone}}).ok());
  bool reading = false;
  bool revived = false;
  bool looked = false;
  Registry registry(std::make_shared<SlowStore>(store, [&] {
    reading = true;
    while (!revived) host.platform.sleep(1ms);
  }));
  Host view{host.platform, host.lock, destination.agent().hypervisor(), registry, host.self};
  host.platform.spawn("look", [&] {
    EXPECT_TRUE(Reconciler(view).end_deleted().ok());
    looked = true;
  });
  AWAIT(reading);
  revived = revive(destination, vms[0]).ok();
  AWAIT(looked);
  EXPECT_TRUE(copy(vms[0], destination).is(Standing::kResident));
  source.restart();
}

}  // namespace
}  // namespace caravan::sim

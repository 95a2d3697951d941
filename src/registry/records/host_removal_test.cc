#include "registry/records/host_removal.h"

#include "base/random.h"
#include "registry/calls/calls_testing.h"
#include "registry/store/receipts.h"

namespace caravan {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class HostRemovals : public CallsFixture {
 protected:
  HostRemoval look_at(const std::string& host) {
    return {.host = host,
            .since = must(store_->transact({})).revision,
            .vms = must(registry_.vms_on(host))};
  }
  void add_vms(size_t count, const std::string& stem = "vm") {
    std::vector<records::Vm> vms = group_on({"a"}, count, stem);
    for (records::Vm& vm : vms) vm.set_uid(hash_text(vm.name()));
    must(a_.add_vms(vms));
  }
  void expect_refusal(const HostRemoval& removal) {
    EXPECT_THAT(remove_host(*store_, removal), FailsWith(Code::kFailedPrecondition, "meanwhile"));
    must(registry_.host(removal.host));
    EXPECT_THAT(must(registry_.tombstones_of(removal.host)), IsEmpty());
  }
};

TEST_F(HostRemovals, AHostGoesWithItsVmsAndItsAgentIsShutOut) {
  add_vms(2);
  expect_refusal(look_at("a"));
  must(a_.sign_off());
  store_->repeats = true;
  must(remove_host(*with_receipts(store_), look_at("a")));
  store_->repeats = false;
  EXPECT_THAT(must(registry_.hosts()), SizeIs(2));
  EXPECT_THAT(must(registry_.vms()), IsEmpty());
  EXPECT_EQ(a_.sync().status().code(), Code::kAborted);
  EXPECT_THAT(must(start("a").tombstones()), SizeIs(2));
}

TEST_F(HostRemovals, AHostThatReturnsAtTheLastMomentKeepsItsVms) {
  add_vms(2);
  must(a_.sign_off());
  store_->before_next_write([&] { must(a_.sync()); });
  expect_refusal(look_at("a"));
}

TEST_F(HostRemovals, SoDoesOneThatHasBeenBack) {
  must(a_.sign_off());
  const HostRemoval empty = look_at("a");
  add_vms(2);
  expect_refusal(empty);
  const HostRemoval earlier = look_at("a");
  must(start("a").sign_off());
  expect_refusal(earlier);
}

TEST_F(HostRemovals, AHostThatIsGivenVmsAsItIsRemovedStays) {
  open_migration();
  must(b_.sign_off());
  store_->before_next_write([&] { commit(); });
  expect_refusal(look_at("b"));
}

TEST_F(HostRemovals, AWriteWithNoAnswerNamesTheVmsAndDoesAllOrNothing) {
  add_vms(2);
  must(a_.sign_off());
  store_->delay_next_write();
  EXPECT_THAT(remove_host(*store_, look_at("a")), FailsWith(Code::kUnavailable, "VMs vm0, vm1"));
  EXPECT_THAT(must(registry_.vms()), SizeIs(2));
  store_->deliver();
  EXPECT_THAT(must(registry_.vms()), IsEmpty());
  EXPECT_THAT(must(registry_.hosts()), SizeIs(2));
}

class ViewersStore final : public Store {
 public:
  explicit ViewersStore(Store& store) : store_(store) {}

  Result<Reply> transact(const Transaction& transaction) override {
    return transaction.has_writes() ? denial_ : store_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds) override { return denial_; }
  Result<bool> renew_lease(LeaseId) override { return denial_; }
  Status revoke_lease(LeaseId) override { return denial_; }

 private:
  Store& store_;
  const Status denial_ = error(Code::kPermissionDenied, "that needs an operator");
};

TEST_F(HostRemovals, AWriteThatIsRefusedLeavesNoDoubt) {
  add_vms(2);
  must(a_.sign_off());
  ViewersStore viewer(*store_);
  EXPECT_EQ(message_of(remove_host(viewer, look_at("a")).status()), "that needs an operator");
}

TEST_F(HostRemovals, AHostMayHaveMoreVmsThanOneWriteHolds) {
  add_vms(kMaxGroup);
  add_vms(1, "more");
  must(a_.sign_off());
  must(remove_host(*store_, look_at("a")));
  EXPECT_THAT(must(registry_.tombstones_of("a")), SizeIs(kMaxGroup + 1));
}

}  // namespace
}  // namespace caravan

#include "agent/vms/census.h"

#include <gtest/gtest.h>

#include "hypervisor/simulated/backend.h"

namespace caravan {
namespace {

class CensusTest : public testing::Test, public Environment, public SimulatedBackend {
 protected:
  Instant now() const override { return {}; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override { on_yield(); }
  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>&) override {
    return nullptr;
  }

  Vm& add_vm(const std::string& name) { return *host.create({.name = name, .pages = 8}).value(); }

  FrameId share(std::initializer_list<Vm*> users, uint32_t page) {
    const FrameId frame = reservation.allocate().value();
    for (Vm* const vm : users) vm->memory().map(PageNumber{page}, frame);
    host.store().release(frame);
    return frame;
  }

  std::function<void()> on_yield = [] {};
  Hypervisor host{*this, FrameStore::create(64).value(), *this};
  Reservation reservation{host.store()};
  Census census{host};
};

TEST_F(CensusTest, GuestsThatShareThroughAThirdAreOneFamily) {
  Vm &a = add_vm("a"), &b = add_vm("b"), &c = add_vm("c"), &d = add_vm("d"), &e = add_vm("e");
  share({&a, &c}, 0);
  share({&b, &c}, 1);
  share({&d, &e}, 0);
  share({&a}, 2);

  const api::Census found = census.take();
  EXPECT_EQ(found.frames_shared(), 3);
  ASSERT_EQ(found.pools_size(), 2);
  EXPECT_EQ(found.pools(0).name(), "a");
  EXPECT_EQ(found.pools(0).frames(), 2);
  EXPECT_EQ(found.guests(0).private_pages(), 1);
  EXPECT_EQ(found.guests(1).shares(0).pool(), 0);
  EXPECT_EQ(found.guests(2).shares(0).pages(), 2);
  EXPECT_EQ(found.guests(4).shares(0).pool(), 1);
}

TEST_F(CensusTest, ALeakCountsOnceItHasBeenSeenTwice) {
  const FrameId lost = reservation.allocate().value();
  EXPECT_EQ(census.take().frames_leaked(), 0);
  EXPECT_EQ(census.take().frames_leaked(), 1);
  host.store().release(lost);
  EXPECT_EQ(census.take().frames_leaked(), 0);
}

TEST_F(CensusTest, FramesThatAreMappedBehindTheWalkAreNoLeak) {
  Vm& vm = add_vm("a");
  on_yield = [&] {
    vm.memory().map(PageNumber{0}, kZeroFrame);
    share({&vm}, 0);  // The same frame each time, in a new life.
  };
  for (int i = 0; i < 4; ++i) EXPECT_EQ(census.take().frames_leaked(), 0);
}

TEST_F(CensusTest, TheFramesOfAGuestThatIsBeingDismantledAreNoLeak) {
  Vm& vm = add_vm("a");
  share({&vm}, 0);
  host.destroy(vm);
  census.take();
  const api::Census found = census.take();
  EXPECT_EQ(found.frames_leaked(), 0);
  EXPECT_EQ(found.guests_size(), 0);
}

}  // namespace
}  // namespace caravan

#include "hypervisor/recount.h"
#include "hypervisor/simulated/backend.h"

#include <gtest/gtest.h>

#include <random>

#include "hypervisor/process/instance.h"

namespace caravan {
namespace {

// Its guests and its frames each take several slices.
class RecountTest : public testing::Test, public Environment, public SimulatedBackend {
 protected:
  static constexpr uint32_t kPages = 2 * kSliceEntries + 1;

  RecountTest() {
    for (int guests = 0; guests < 3; ++guests) add_guest();
  }

  Instant now() const override { return {}; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}
  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>&) override {
    return nullptr;
  }

  // A clone of the last, if there is one.
  void add_guest() {
    const auto vm = host.create({.name = fmt::format("vm{}", ++born), .pages = kPages}).value();
    for (uint32_t number = 0; number < kPages; ++number) {
      const PageNumber page{number};
      if (newest) {
        ProcessGuest::of(*vm).frames().map(
            page, {ProcessGuest::of(*newest).frames().write_protect(page)});
      } else {
        ProcessGuest::of(*vm).frames().vacate(page, reservation);
      }
    }
    newest = vm;
  }

  // Pages leave their frames, and guests come and go.
  void carry_on(int slice) {
    for (const auto& [name, vm] : host.vms()) {
      for (int i = 0; i < 200; ++i) {
        ProcessGuest::of(*vm).frames().vacate(PageNumber{static_cast<uint32_t>(chance() % kPages)},
                                              reservation);
      }
    }
    if (slice == 1 || slice == 12) add_guest();
    if (slice == 2 || slice == 16) host.destroy(*host.vms().begin()->second);
    if (host.dismantling()) host.tidy_some();
  }

  Recount::Findings count_on_a_busy_host() {
    Recount recount(host.store());
    int slices = 0;
    while (recount.count_some(host)) carry_on(++slices);
    EXPECT_GT(slices, 16);
    return recount.findings();
  }

  Hypervisor host{*this, FrameStore::create(8 * kSliceEntries).value(), *this};
  Reservation reservation{host.store()};
  std::shared_ptr<Vm> newest;
  int born = 0;
  std::mt19937 chance;
};

TEST_F(RecountTest, FindsNothingWrongWithAHostThatChangesBetweenItsSlices) {
  for (int time = 0; time < 2; ++time) {
    const Recount::Findings found = count_on_a_busy_host();
    EXPECT_EQ(found.wrong, 0);
    EXPECT_EQ(found.leaked, 0);
    EXPECT_EQ(found.mapped, host.store().used());
  }
}

TEST_F(RecountTest, FindsALeakAndAWrongCountAmongAllThatChange) {
  (void)reservation.allocate();
  Pins pins(host.store());
  pins.add_new(reservation);
  const Recount::Findings first = count_on_a_busy_host();
  EXPECT_EQ(first.leaked, 1);
  EXPECT_EQ(first.wrong, 1);
  EXPECT_EQ(first.mapped, host.store().used() - 2);

  host.store().retain(ProcessGuest::of(*newest).frames().at(PageNumber{0}).frame);
  EXPECT_EQ(count_on_a_busy_host().wrong, 2);
}

TEST_F(RecountTest, FindsAWritablePageThatSharesItsFrame) {
  const PageNumber page{kPages - 1};
  ProcessGuest::of(*newest).region().page_table().set(
      page, {ProcessGuest::of(*newest).frames().at(page).frame, true});
  EXPECT_EQ(Recount::of(host).wrong, 1);
}

}  // namespace
}  // namespace caravan

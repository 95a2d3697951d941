#include "hypervisor/process/execution.h"

#include <gtest/gtest.h>

#include <utility>

namespace caravan {
namespace {

constexpr Instant kNow{1h};

struct StillClock final : Environment {
  Instant now() const override { return kNow; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}
};

struct Listener final : GuestProcess {
  explicit Listener(bool& rung) : rung(rung) {}

  void ring() override { rung = true; }
  void kill() override {}
  bool dying() const override { return false; }
  int pid() const override { return 1; }
  Endpoint address() const override { return {}; }

  bool& rung;
};

TEST(ProcessExecution, WakesAGuestOnlyForALeaseThatIsNewsToIt) {
  const StillClock clock;
  const GuestRegion region = GuestRegion::create(16, "").value();
  ProcessExecution guest(clock, region);
  bool rung = false;
  guest.attach(std::make_unique<Listener>(rung));
  const struct {
    const char* what;
    Instant until;
    bool wakes;
  } kLeases[] = {
      {"it is no resident", Instant{}, true}, {"it still has none", Instant{}, false},
      {"it may run", kNow + 1s, true},        {"it runs on", kNow + 2s, false},
      {"it is a resident", kNever, true},
  };
  for (const auto& [what, until, wakes] : kLeases) {
    guest.set_lease(until);
    EXPECT_EQ(std::exchange(rung, false), wakes) << what;
  }
}

}  // namespace
}  // namespace caravan

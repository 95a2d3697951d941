#include "control/roll/fleet_view.h"

#include <atomic>
#include <latch>
#include <thread>

#include "registry/registry_testing.h"

namespace caravan {
namespace {

// Once it is shut, it holds every read of all hosts until the latch opens.
class SlowListings final : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override {
    if (transaction.pick && shut) {
      held = true;
      opened.wait();
    }
    const MutexLock lock(mutex_);
    return inner_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds) override { return absl::UnavailableError(""); }
  Result<bool> renew_lease(LeaseId) override { return false; }
  Status revoke_lease(LeaseId) override { return ok(); }

  std::atomic<bool> shut = false;
  std::atomic<bool> held = false;
  std::latch opened{1};

 private:
  Mutex mutex_;
  MemoryStore inner_;
};

class LargeFleetsView : public testing::Test {
 protected:
  LargeFleetsView() {
    for (size_t i = 0; i < FleetView::kLargeFleet; ++i) add(fmt::format("h{}", i));
    must(view_.refresh({}));
  }

  // Nothing listens at its address.
  void add(const std::string& name) {
    must(client_.registry().register_host(host_at(name, "127.0.0.1:1")));
  }
  void refresh_until(const std::function<bool()>& done) {
    for (; !done(); std::this_thread::sleep_for(10ms)) must(view_.refresh({}));
  }

  const std::shared_ptr<SlowListings> store_ = std::make_shared<SlowListings>();
  const Client client_{store_, nullptr};
  FleetView view_{client_};
};

TEST_F(LargeFleetsView, NoStepWaitsForAReadingAndWhatATaskHasSeenSinceIsKept) {
  add("new");
  store_->shut = true;
  refresh_until([&] { return store_->held.load(); });
  api::Host seen = view_.fleet.at("h0");
  seen.set_vms(7);
  view_.note_seen(seen);
  store_->opened.count_down();
  refresh_until([&] { return view_.fleet.contains("new"); });
  EXPECT_EQ(view_.fleet.at("h0").vms(), 7);
}

TEST_F(LargeFleetsView, NorForASurveyWhichIsDroppedIfATaskHasSeenItsHostSince) {
  EXPECT_FALSE(view_.survey({"h0", "h1"}));
  view_.note_seen(api::Host(view_.fleet.at("h0")));
  refresh_until([&] { return view_.surveys.contains("h1"); });
  EXPECT_FALSE(view_.surveys.contains("h0"));
}

// The second reading from now begins later than a host's figures usually lag.
TEST_F(LargeFleetsView, AFilledHostStaysFullHoweverLongTheRegistryCallsItEmpty) {
  api::Host seen = view_.fleet.at("h0");
  seen.set_vms(7);
  view_.note_seen(seen);
  for (const char* name : {"first", "second"}) {
    add(name);
    refresh_until([&] { return view_.fleet.contains(name); });
    EXPECT_EQ(view_.fleet.at("h0").vms(), 7);
  }
}

TEST(LargeRollTest, EndsThoughEachOfItsHostsHadSeveralTemplates) {
  api::Roll before;
  for (size_t i = 0; i < 4 * kMostIdleChanges; ++i) {
    api::RollHost& host = *before.add_hosts();
    host.set_step(api::RollHost::DONE);
    for (const char* name : {"web", "db", "cache", "mail"})
      (*host.mutable_template_digests())[name] = "5f3a";
  }
  api::Roll after = before;
  after.set_state(api::Roll::DONE);
  defer_surplus(before, after);
  EXPECT_EQ(after.state(), api::Roll::DONE);
}

}  // namespace
}  // namespace caravan

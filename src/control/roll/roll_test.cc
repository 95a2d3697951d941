#include "control/roll/roll.h"

#include <random>
#include <set>

#include "base/testing.h"
#include "plan/testing.h"

namespace caravan {
namespace {

using api::Roll;
using api::RollHost;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kFull = 700;  // Two such hosts do not fit on one.

class RollTest : public testing::Test {
 protected:
  RollTest() {
    options_.set_exec("patch");
    options_.set_backoff_ms(1000);
    set_limits(1, 1);
  }

  void set_limits(uint32_t drains, uint32_t unavailable) {
    options_.set_max_parallel(drains);
    options_.set_max_unavailable(unavailable);
  }

  // Hosts SITE0, SITE1 and so on, of which the last are spares.
  void add_site(const std::string& site, int full, int spares) {
    for (int i = 0; i < full + spares; ++i) {
      const std::string name = site + std::to_string(i);
      fleet_[name] = host_with(name, i < full ? kFull : 0, site);
    }
  }

  void start() {
    roll_ = must(make_roll("r1", options_, fleet_, now_ms_));
    tick();
  }
  void tick(int64_t ms = 1) {
    advance(roll_, fleet_, rules_, now_ms_ += ms, nullptr,
            [&] { return known_ ? &mixes_ : nullptr; });
  }

  // Two hosts without a spare. The VMs of a1 go to a0, and then all go to a1.
  void start_doubling() {
    for (const char* name : {"a0", "a1"}) fleet_[name] = host_with(name, 200, "a");
    start();
    complete("a1");
    mixes_ = {{"a1", {"a1", {"vm1"}}, {"a0", {"vm0"}}}};
  }

  const RollHost& member(const std::string& name) const {
    return *std::ranges::find(roll_.hosts(), name, &RollHost::name);
  }

  // Such as "a0>a2" for a drain.
  std::vector<std::string> under_way() const {
    std::vector<std::string> hosts;
    for (const RollHost& host : roll_.hosts()) {
      const bool moves = host.step() == RollHost::DRAINING && !host.destination().empty();
      if (is_under_way(host))
        hosts.push_back(host.name() + (moves ? ">" + host.destination() : ""));
    }
    return hosts;
  }

  void end(const std::string& name, Status result = ok()) {
    api::Host& host = fleet_.at(name);
    if (member(name).step() == RollHost::DRAINING && host.vms() > 0 && result.ok()) {
      if (const auto to = fleet_.find(member(name).destination()); to != fleet_.end()) {
        to->second.set_frames_used(to->second.frames_used() + host.frames_used());
        to->second.set_vms(to->second.vms() + host.vms());
        host.clear_frames_used();
        host.clear_vms();
      } else {
        result = error(Code::kAborted, "no room");
      }
    }
    if (member(name).step() == RollHost::REFILLING && result.ok()) mixes_.clear();
    end_step(roll_, host, result, now_ms_);
    tick();
  }

  void complete(const std::string& name) {
    while (is_under_way(member(name))) end(name);
  }

  const Status failure_ = error(Code::kAborted, "it broke");
  api::RollOptions options_;
  Fleet fleet_;
  RuleMap rules_;
  Mixes mixes_;
  bool known_ = true;  // Whether the mixes are.
  Roll roll_;
  int64_t now_ms_ = 1;
};

TEST_F(RollTest, MovesInAChainFromTheSpare) {
  add_site("a", 2, 1);
  set_limits(5, 5);
  start();
  EXPECT_THAT(under_way(), ElementsAre("a2"));
  complete("a2");
  EXPECT_THAT(under_way(), ElementsAre("a0>a2"));
  EXPECT_TRUE(member("a0").cordoned());
  complete("a0");
  EXPECT_THAT(under_way(), ElementsAre("a1>a0"));
  complete("a1");
  EXPECT_EQ(roll_.state(), Roll::DONE);
  EXPECT_FALSE(member("a1").cordoned());
}

TEST_F(RollTest, UsesButDoesNotServiceHostsOutsideItsSelector) {
  add_site("a", 1, 1);
  (*fleet_["a0"].mutable_labels())["kernel"] = (*options_.mutable_selector())["kernel"] = "old";
  start();
  EXPECT_THAT(under_way(), ElementsAre("a0>a1"));
  complete("a0");
  EXPECT_EQ(roll_.state(), Roll::DONE);
}

TEST_F(RollTest, BacksOffAndThenGivesUpOnAHost) {
  add_site("a", 1, 2);
  options_.set_retries(2);
  set_limits(2, 2);
  start();
  complete("a1");
  complete("a2");
  for (const int64_t wait_ms : {1000, 2000}) {
    const std::string tried = member("a0").destination();
    end("a0", failure_);
    EXPECT_FALSE(member("a0").cordoned());
    tick(wait_ms - 2);
    EXPECT_THAT(under_way(), IsEmpty());
    tick();
    EXPECT_EQ(member("a0").step(), RollHost::DRAINING);
    EXPECT_NE(member("a0").destination(), tried);
  }
  end("a0", failure_);
  EXPECT_EQ(member("a0").reason(), "it broke");
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);
}

TEST_F(RollTest, HaltsWhenTooManyFailAndRunsNoFurtherHook) {
  add_site("a", 0, 4);
  set_limits(2, 2);
  start();
  end("a0");
  end("a0", failure_);
  end("a1");
  EXPECT_EQ(roll_.state(), Roll::HALTED);
  EXPECT_TRUE(member("a0").cordoned());
  EXPECT_EQ(member("a1").step(), RollHost::PENDING);

  must(resume_roll(roll_));
  tick();
  EXPECT_THAT(under_way(), ElementsAre("a1"));  // The other place is the failed host's.
}

TEST_F(RollTest, AHostWhoseHookHasFailedStaysCordonedThoughItsRetryNeverGetsToTheHook) {
  add_site("a", 0, 1);
  options_.set_retries(0);
  const auto retry = [&] {
    ASSERT_EQ(member("a0").step(), RollHost::FAILED);
    EXPECT_TRUE(member("a0").cordoned());
    must(retry_hosts(roll_, {"a0"}, 0));
    must(resume_roll(roll_));
    tick();
  };
  start();
  end("a0");
  end("a0", failure_);
  fleet_.at("a0").set_state(api::Host::UNREACHABLE);
  retry();
  fleet_.at("a0").set_state(api::Host::CORDONED);
  retry();
  end("a0", failure_);  // Its drain.
  retry();
  complete("a0");
  EXPECT_FALSE(member("a0").cordoned());
}

TEST_F(RollTest, LeavesAHookThatNobodySawEndToTheOperator) {
  add_site("a", 0, 3);
  set_limits(3, 3);
  start();
  end("a0");
  end("a1");
  take_over(roll_, "second");
  complete("a2");
  EXPECT_EQ(count_hosts(roll_, RollHost::INTERRUPTED), 2);
  EXPECT_TRUE(member("a0").cordoned());
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);

  EXPECT_THAT(retry_hosts(roll_, {"a2"}, 0), FailsWith(Code::kInvalidArgument, "a2"));
  must(retry_hosts(roll_, {"a0"}, 0));
  must(accept_hosts(roll_, {"a1"}));
  must(resume_roll(roll_));
  tick();
  EXPECT_EQ(member("a0").step(), RollHost::DRAINING);
  EXPECT_EQ(member("a1").step(), RollHost::RETURNING);
}

TEST_F(RollTest, CountsAHostWhoseHookMayStillRunAsUnavailable) {
  add_site("a", 0, 2);
  start();
  end("a0");
  take_over(roll_, "second");
  tick();
  EXPECT_THAT(under_way(), IsEmpty());
  EXPECT_EQ(roll_.state(), Roll::HALTED);

  must(accept_hosts(roll_, {"a0"}));
  must(resume_roll(roll_));
  complete("a0");
  EXPECT_THAT(under_way(), ElementsAre("a1"));
}

TEST_F(RollTest, CountsAHostThatHasFailedInItsHookOrItsReturnAsUnavailable) {
  for (const int steps : {1, 2}) {
    add_site("a", 0, 4);
    options_.set_max_failures(4);
    set_limits(1, 2);
    start();
    for (const char* name : {"a0", "a1"}) {
      for (int step = 0; step < steps; ++step) end(name);
      end(name, failure_);
    }
    EXPECT_THAT(under_way(), IsEmpty());
    EXPECT_EQ(roll_.state(), Roll::HALTED);
    EXPECT_THAT(roll_.reason(), testing::HasSubstr("--max-unavailable"));

    must(retry_hosts(roll_, {"a1"}, now_ms_));
    must(resume_roll(roll_));
    tick();
    EXPECT_THAT(under_way(), ElementsAre("a1"));
    complete("a1");
    EXPECT_THAT(under_way(), ElementsAre("a2"));
  }
}

TEST_F(RollTest, RemembersAHostsTemplatesUntilTheirLossIsAccepted) {
  add_site("a", 0, 1);
  api::Template& gold = *fleet_["a0"].add_templates();
  gold.set_name("gold");
  gold.set_held(true);
  start();
  end("a0");
  fleet_["a0"].clear_templates();
  end("a0", failure_);  // Its hook has wiped it, and then failed.

  must(retry_hosts(roll_, {"a0"}, 0));
  must(resume_roll(roll_));
  tick();
  end("a0");
  EXPECT_THAT(member("a0").templates(), ElementsAre("gold"));
  end("a0", failure_);
  must(accept_hosts(roll_, {"a0"}));
  EXPECT_THAT(member("a0").templates(), ElementsAre("gold"));

  end("a0", error(Code::kDataLoss, "{} gold", kLostLastCopy));
  must(accept_hosts(roll_, {"a0"}));
  EXPECT_THAT(member("a0").templates(), ElementsAre());
}

TEST_F(RollTest, APauseBeginsNothingAndACancelStartsNoHook) {
  add_site("a", 0, 4);
  set_limits(3, 3);
  start();
  must(pause_roll(roll_, "ada"));
  complete("a0");
  end("a1");
  EXPECT_THAT(under_way(), ElementsAre("a1", "a2"));

  must(cancel_roll(roll_, "bo"));
  EXPECT_EQ(roll_.reason(), "cancelled by bo");
  end("a2");
  EXPECT_FALSE(member("a2").cordoned());
  EXPECT_EQ(roll_.state(), Roll::CANCELLING);
  complete("a1");
  EXPECT_EQ(roll_.state(), Roll::CANCELLED);
  EXPECT_EQ(count_hosts(roll_, RollHost::DONE), 2);
  EXPECT_THAT(resume_roll(roll_), FailsWith(Code::kFailedPrecondition, "cancelled"));
}

TEST_F(RollTest, WaitsForAnUnreachableHostUntilLast) {
  add_site("a", 0, 3);
  fleet_["a0"].set_state(api::Host::UNREACHABLE);
  start();
  EXPECT_EQ(member("a0").step(), RollHost::PENDING);
  complete("a1");
  complete("a2");
  EXPECT_EQ(member("a0").reason(), "it is unreachable");
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);
}

TEST_F(RollTest, CountsTheWaitsForAnUnreachableHostFromWhenItWent) {
  add_site("a", 0, 3);
  options_.set_retries(2);  // After 1 s, and 2 s more.
  options_.set_max_failures(2);
  fleet_["a0"].set_state(api::Host::UNREACHABLE);
  start();
  tick(2000);
  fleet_["a2"].set_state(api::Host::UNREACHABLE);
  tick();
  tick(1500);
  EXPECT_EQ(member("a0").failed_attempts(), 0);
  complete("a1");
  EXPECT_EQ(member("a0").step(), RollHost::FAILED);
  EXPECT_EQ(member("a2").step(), RollHost::PENDING);
  tick(1500);
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);
}

TEST_F(RollTest, DoesNotRetryADrainThatHasLostVms) {
  add_site("a", 1, 1);
  options_.set_retries(2);
  start();
  complete("a1");
  end("a0", error(Code::kDataLoss, "VMs are missing"));
  EXPECT_EQ(member("a0").step(), RollHost::FAILED);
  EXPECT_EQ(member("a0").reason(), "VMs are missing");
}

TEST_F(RollTest, CountsNoAbsenceUntilHostsHaveHadTimeToRejoinAfterAnOutage) {
  add_site("a", 0, 3);
  options_.set_max_failures(2);
  fleet_["a1"].set_state(api::Host::UNREACHABLE);
  start();
  fleet_["a2"].set_state(api::Host::UNREACHABLE);  // Its lease has lapsed in the outage.
  now_ms_ += 20'000;
  excuse_absences(roll_, fleet_, now_ms_ + 5000, now_ms_);
  complete("a0");
  EXPECT_EQ(count_hosts(roll_, RollHost::PENDING), 2);
  fleet_["a1"].set_state(api::Host::READY);
  tick();
  complete("a1");
  tick(5000);
  EXPECT_EQ(member("a1").step(), RollHost::DONE);
  EXPECT_EQ(member("a2").step(), RollHost::FAILED);
}

TEST_F(RollTest, BeginsHostsOnlyInItsWindowAndLetsThemFinish) {
  constexpr int64_t kHourMs = 1h / 1ms;
  add_site("a", 0, 2);
  options_.set_window("01:00-02:00");
  start();
  EXPECT_THAT(under_way(), IsEmpty());
  EXPECT_EQ(roll_.opens_unix_ms(), kHourMs);
  tick(kHourMs);
  EXPECT_THAT(under_way(), ElementsAre("a0"));
  EXPECT_EQ(roll_.opens_unix_ms(), 0);
  tick(kHourMs);
  complete("a0");
  EXPECT_EQ(member("a0").step(), RollHost::DONE);
  EXPECT_THAT(under_way(), IsEmpty());
  EXPECT_EQ(roll_.opens_unix_ms(), 25 * kHourMs);
}

TEST_F(RollTest, ASkippedHostIsNoFailureAndCanBeTriedAgain) {
  add_site("a", 1, 1);
  rules_.add("a0", {{"licence", "dongle", api::Rule::STAY}});
  start();
  complete("a1");
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);
  EXPECT_EQ(member("a0").reason(), "rule dongle keeps licence where it is");

  rules_ = {};
  must(retry_hosts(roll_, {}, 0));
  must(resume_roll(roll_));
  tick();
  EXPECT_THAT(under_way(), ElementsAre("a0>a1"));
}

TEST_F(RollTest, TriesItsOnlySpareAgainBeforeItDoublesUp) {
  for (const char* name : {"a0", "a1"}) fleet_[name] = host_with(name, 200, "a");
  fleet_["a2"] = host_with("a2", 0, "a");
  (*fleet_["a0"].mutable_labels())["os"] = (*options_.mutable_selector())["os"] = "old";
  options_.set_retries(2);
  start();
  for (const char* expected : {"a0>a2", "a0>a2", "a0>a1"}) {
    EXPECT_THAT(under_way(), ElementsAre(expected));
    end("a0", failure_);
    tick(2000);
  }
}

TEST_F(RollTest, OwesNoRefillForADoublingUpThatFailed) {
  for (const char* name : {"a0", "a1"}) fleet_[name] = host_with(name, 100, "a");
  options_.set_retries(1);
  start();
  fleet_["a2"] = host_with("a2", 0, "a");
  end("a1", failure_);
  complete("a0");
  tick(1000);
  complete("a1");
  EXPECT_EQ(roll_.state(), Roll::DONE);
}

TEST_F(RollTest, ASpareIsNotBarredByVmsThatHaveLeftIt) {
  add_site("a", 1, 1);
  rules_.add("a0", {{"db-0", "databases"}});
  rules_.add("a1", {{"db-1", "databases"}});
  start();
  complete("a1");
  EXPECT_THAT(under_way(), ElementsAre("a0>a1"));
}

TEST_F(RollTest, IsNotOverWhileARefillWaitsForTheOperator) {
  start_doubling();
  must(pause_roll(roll_, "ada"));
  complete("a0");
  EXPECT_EQ(roll_.state(), Roll::PAUSED);

  must(resume_roll(roll_));
  tick();
  EXPECT_EQ(member("a0").step(), RollHost::REFILLING);
  end("a0", failure_);
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);
  EXPECT_THAT(member("a0").reason(), testing::HasSubstr("stay doubled up with others: it broke"));

  must(resume_roll(roll_));
  tick();
  EXPECT_EQ(member("a0").step(), RollHost::REFILLING);
  end("a0");
  EXPECT_EQ(roll_.state(), Roll::DONE);
  EXPECT_EQ(member("a0").reason(), "");
}

TEST_F(RollTest, IsNotDoneWhileTheHostToRefillIsDown) {
  start_doubling();
  while (is_under_way(member("a0")) && member("a0").step() != RollHost::REFILLING) end("a0");
  end("a0", failure_);
  fleet_["a0"].set_state(api::Host::UNREACHABLE);
  must(resume_roll(roll_));
  tick();
  ASSERT_EQ(roll_.state(), Roll::INCOMPLETE);

  fleet_["a0"].set_state(api::Host::READY);
  must(resume_roll(roll_));
  tick();
  EXPECT_EQ(member("a0").step(), RollHost::REFILLING);
  end("a0");
  EXPECT_EQ(roll_.state(), Roll::DONE);
}

TEST_F(RollTest, DoesNotEndWhileItDoesNotKnowWhereTheVmsAre) {
  start_doubling();
  known_ = false;
  complete("a0");
  EXPECT_EQ(roll_.state(), Roll::RUNNING);
  known_ = true;
  tick();
  EXPECT_EQ(member("a0").refill_source(), "a1");
  EXPECT_EQ(member("a0").refill_from(), "a0");
}

TEST_F(RollTest, IsDoneOnceAnOperatorHasPartedTheVms) {
  start_doubling();
  while (member("a0").step() != RollHost::REFILLING) end("a0");
  end("a0", failure_);
  mixes_.clear();
  must(resume_roll(roll_));
  tick();
  EXPECT_EQ(roll_.state(), Roll::DONE);
  EXPECT_EQ(member("a0").reason(), "");
}

TEST_F(RollTest, FailsTheHostWhoseRefillHasPartedTheVmsButHarmedThem) {
  start_doubling();
  while (member("a0").step() != RollHost::REFILLING) end("a0");
  mixes_.clear();
  end("a0", error(Code::kDataLoss, "they are in quarantine"));
  EXPECT_EQ(roll_.state(), Roll::INCOMPLETE);
  EXPECT_EQ(member("a0").reason(), "they are in quarantine");

  must(accept_hosts(roll_, {"a0"}));
  must(resume_roll(roll_));
  complete("a0");
  EXPECT_EQ(roll_.state(), Roll::DONE);
}

TEST_F(RollTest, RefillsWithTheGroupThatNoRuleHolds) {
  start_doubling();
  rules_.add("a1", {{"vm0", "dongle", api::Rule::STAY}});
  while (member("a0").step() != RollHost::REFILLING) end("a0");
  EXPECT_EQ(member("a0").refill_from(), "a1");
}

TEST_F(RollTest, OwesNoRefillToAHostThatHasBeenDeleted) {
  start_doubling();
  fleet_["a0"].set_state(api::Host::UNREACHABLE);
  excuse_deleted(roll_, "a0", now_ms_);
  complete("a0");
  EXPECT_EQ(roll_.state(), Roll::DONE);
}

TEST_F(RollTest, CountsARetriedHostAsUnavailableUntilItIsDone) {
  add_site("a", 0, 3);
  options_.set_return_timeout_ms(1000);
  options_.set_max_failures(1);
  start();
  for (const auto& [name, returns] : {std::pair("a0", true), {"a1", false}}) {
    end(name);
    take_over(roll_, "another");
    fleet_[name].set_state(api::Host::UNREACHABLE);
    must(retry_hosts(roll_, {name}, now_ms_));
    must(resume_roll(roll_));
    tick();
    tick(500);
    ASSERT_THAT(under_way(), IsEmpty());
    if (!returns) break;
    fleet_[name].set_state(api::Host::READY);
    tick();
    ASSERT_THAT(under_way(), ElementsAre(name));
    complete(name);
  }
  tick(1000);
  EXPECT_EQ(member("a1").reason(), "it is unreachable");
  tick();
  EXPECT_THAT(under_way(), IsEmpty());
  EXPECT_EQ(roll_.state(), Roll::HALTED);
  excuse_deleted(roll_, "a1", now_ms_);
  must(resume_roll(roll_));
  tick();
  EXPECT_THAT(under_way(), ElementsAre("a2"));
}

TEST_F(RollTest, GoesOnWhenOneOfTwoFailedHostsIsRetried) {
  for (const int hosts : {2, 4}) {  // It is incomplete, or it has halted.
    add_site("a", 0, hosts);
    set_limits(2, 2);
    start();
    for (const char* name : {"a0", "a1"}) end(name);
    for (const char* name : {"a0", "a1"}) end(name, failure_);
    ASSERT_TRUE(is_over(roll_));
    must(retry_hosts(roll_, {"a0"}, now_ms_));
    must(resume_roll(roll_));
    tick();
    EXPECT_THAT(under_way(), testing::Contains("a0"));
  }
}

TEST_F(RollTest, KeepsItsLimitsAndForgetsNoHostWhateverHappens) {
  options_.set_max_per_site(2);
  options_.set_max_failures(100);
  options_.set_retries(2);
  set_limits(5, 7);
  for (unsigned seed = 0; seed < 50; ++seed) {
    for (const char* site : {"a", "b", "c"}) add_site(site, 8, 4);
    std::mt19937 random(seed);
    std::set<std::string> hooked;
    const auto is_out = [](const RollHost& host) { return is_stuck(host) && host.cordoned(); };
    for (start(); is_open(roll_); tick(100)) {
      if (roll_.state() == Roll::HALTED) {  // As many hosts are out of service as may be.
        ASSERT_EQ(std::ranges::count_if(roll_.hosts(), is_out), 7);
        const auto first = std::ranges::find_if(roll_.hosts(), is_out);
        must(accept_hosts(roll_, {first->name()}));
        must(resume_roll(roll_));
      }
      std::vector<std::string> busy;
      std::multiset<std::string> involved;
      std::map<char, int> drains;
      for (const RollHost& host : roll_.hosts()) {
        if (!is_under_way(host)) continue;
        busy.push_back(host.name());
        involved.insert(host.name());
        ASSERT_TRUE(host.step() == RollHost::DRAINING || fleet_[host.name()].vms() == 0);
        if (host.step() != RollHost::DRAINING) continue;
        ASSERT_LE(++drains[host.name()[0]], 2);
        if (!host.destination().empty()) involved.insert(host.destination());
      }
      ASSERT_LE(count_hosts(roll_, RollHost::DRAINING), 5);
      ASSERT_LE(busy.size() + std::ranges::count_if(roll_.hosts(), is_out), 7);
      ASSERT_EQ(std::ranges::adjacent_find(involved), involved.end());
      if (busy.empty()) continue;

      const std::string name = busy[random() % busy.size()];
      if (member(name).step() == RollHost::SERVICING) {
        ASSERT_TRUE(hooked.insert(name).second);
      }
      end(name, random() % 20 == 0 ? failure_ : ok());
      if (random() % 50 == 0) take_over(roll_, "another");
      for (auto& [each, host] : fleet_) {
        host.set_state(member(each).cordoned() ? api::Host::CORDONED : api::Host::READY);
        ASSERT_LE(host.frames_used(), 1000);
      }
    }
    for (const RollHost& host : roll_.hosts()) ASSERT_GE(host.step(), RollHost::DONE);
  }
}

}  // namespace
}  // namespace caravan

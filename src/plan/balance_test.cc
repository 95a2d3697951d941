#include "plan/balance.h"

#include <random>

#include "base/testing.h"
#include "plan/growth.h"
#include "plan/testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Balance : public testing::Test {
 protected:
  void add(const std::string& host, const api::Census& vms = {}) {
    site_.hosts.try_emplace(host, host_with(host, 0));
    arrive(site_.hosts[host], site_.surveys[host], vms);
  }

  // VMs that share nothing, named HOST-0-0, HOST-1-0 and so on.
  void add_singles(const std::string& host, const std::vector<uint64_t>& sizes) {
    add(host);
    for (size_t i = 0; i < sizes.size(); ++i)
      add(host, family_of(fmt::format("{}-{}", host, i), 1, sizes[i]));
  }

  std::vector<Shift> run() {
    const std::vector<Shift> plan = plan_balance(site_);
    for (const Shift& shift : plan) play(shift, site_);
    return plan;
  }

  bool balanced() const {
    return std::ranges::all_of(site_.hosts, [&](const auto& entry) {
      return is_in_balance(entry.second, share_of(site_.hosts));
    });
  }

  SiteLayout site_;
};

TEST_F(Balance, MovesNoMoreThanLeavesAPointToGrowIn) {
  add_singles("a", std::vector<uint64_t>(40, 20));
  add("b");
  const std::vector<Shift> plan = run();
  ASSERT_THAT(plan, SizeIs(1));
  EXPECT_THAT(plan[0].vms, SizeIs(18));
  EXPECT_TRUE(balanced());

  site_ = {};
  add_singles("a", std::vector<uint64_t>(80, 10));
  add("b");
  run();
  add("a", family_of("growth", 1, 15));
  EXPECT_THAT(run(), IsEmpty());
}

TEST_F(Balance, SwapsWhereNoSingleMoveHelps) {
  add_singles("a", {300, 300});
  add_singles("b", {150, 150});
  EXPECT_THAT(run(), SizeIs(2));
  EXPECT_TRUE(balanced());
}

TEST_F(Balance, DoesNotTurnAnImbalanceRoundForALittleGain) {
  add_singles("a", {300, 302});
  add_singles("b", {299});
  EXPECT_THAT(run(), IsEmpty());
}

TEST_F(Balance, SendsTheVmsWhoseTemplateIsThere) {
  add("a", family_of("db", 1, 150, 0, 50, "db"));
  add("a", family_of("web", 1, 150, 0, 50, "web"));
  add("b", family_of("other", 1, 10, 0, 50, "web"));
  const std::vector<Shift> plan = run();
  ASSERT_THAT(plan, SizeIs(1));
  EXPECT_THAT(plan[0].vms, ElementsAre("web-0"));
  EXPECT_EQ(plan[0].bytes, 150 * kPageBytes);
}

TEST_F(Balance, PartsAFamilyOnlyIfNothingElseHelpsAndThatFreesMoreThanItCopies) {
  add("a", family_of("x", 4, 80, 40));
  add("b");
  EXPECT_THAT(plan_balance(site_).at(0).vms, SizeIs(2));
  add("a", family_of("y", 4, 80, 40));
  EXPECT_THAT(plan_balance(site_).at(0).vms, ElementsAre("x-0", "x-1", "x-2", "x-3"));

  site_ = {};
  add("a", family_of("clone", 10, 5, 400));
  add("b");
  EXPECT_THAT(run(), IsEmpty());
}

TEST_F(Balance, RelievesAHostWhoseVmsWaitThoughItIsWithinFivePoints) {
  add_singles("a", std::vector<uint64_t>(50, 20));
  add_singles("b", std::vector<uint64_t>(46, 20));
  EXPECT_THAT(run(), IsEmpty());
  site_.hosts["a"].set_vms_waiting_for_memory(3);
  EXPECT_THAT(run().at(0).vms, SizeIs(2));
}

TEST_F(Balance, EveryPlanFitsKeepsTheRulesAndLeavesNothingToDo) {
  int moves = 0;
  for (unsigned seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    site_ = {};
    for (int hosts = 2 + random() % 5; hosts > 0; --hosts) {
      const std::string name = fmt::format("h{}", hosts);
      add(name);
      api::Host& host = site_.hosts[name];
      host.set_memory_cap_bytes((1 + random() % 3) * 600 * kPageBytes);
      for (int left = random() % 12; left > 0; --left) {
        const int image = random() % 3;
        api::Census family =
            family_of(fmt::format("{}-{}", name, left), 1 + random() % 3, 5 + random() % 80,
                      1 + random() % 40, 30 * image, std::to_string(image));
        if (need_bytes(family, host) > free_bytes(host)) continue;
        add(name, family);
        const std::string vm = family.guests(0).name();
        if (random() % 8 == 0) site_.rules.add(name, {{vm, "apart"}});
        if (random() % 8 == 0) site_.rules.add(name, {{vm, "stay", api::Rule::STAY}});
      }
      host.set_vms_waiting_for_memory(share_of(host) > 0.95 ? 1 : 0);
    }
    for (const Shift& shift : plan_balance(site_)) {
      const api::Census part = part_of(site_.surveys[shift.from], shift.vms);
      ASSERT_EQ(names_in(part), shift.vms);
      ASSERT_TRUE(assess(part, site_.hosts.at(shift.to)).fits());
      ASSERT_EQ(site_.hosts.at(shift.to).vms_waiting_for_memory(), 0);
      Bindings bound = site_.rules.on(shift.from);
      std::erase_if(bound, [&](const Binding& each) { return !shift.vms.contains(each.vm); });
      ASSERT_EQ(why_held(bound) + site_.rules.why_barred(bound, shift.to), "");
      ASSERT_EQ(play(shift, site_), shift.bytes);
      ++moves;
    }
    ASSERT_THAT(plan_balance(site_), IsEmpty());
  }
  EXPECT_GT(moves, 300);
}

// Against every way to put nine VMs on three hosts.
TEST_F(Balance, FindsABalanceWhereThereIsOneAndSendsLittleMoreThanItMust) {
  constexpr int kVms = 9;
  int possible = 0;
  int missed = 0;
  uint64_t least_sum = 0;
  uint64_t sent_sum = 0;
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    site_ = {};
    for (const char* host : {"0", "1", "2"}) add(host);
    std::array<int, kVms> sizes{}, homes{};
    int total = 0;
    for (int vm = 0; vm < kVms; ++vm) {
      total += sizes[vm] = 20 + random() % 130;
      homes[vm] = vm < 5 ? 0 : vm < 7 ? 1 : 1 + random() % 2;
      add(std::to_string(homes[vm]), family_of(std::to_string(vm), 1, sizes[vm]));
    }
    int least = total + 1;
    for (int way = 0; way < 19683; ++way) {
      std::array<int, 3> used{};
      int sent = 0;
      for (int vm = 0, rest = way; vm < kVms; ++vm, rest /= 3) {
        used[rest % 3] += sizes[vm];
        sent += rest % 3 != homes[vm] ? sizes[vm] : 0;
      }
      if (std::ranges::all_of(used, [&](int each) { return std::abs(3 * each - total) <= 150; }))
        least = std::min(least, sent);
    }
    if (least > total) continue;
    ++possible;
    least_sum += least;
    for (const Shift& shift : run()) sent_sum += shift.bytes / kPageBytes;
    missed += balanced() ? 0 : 1;
  }
  RecordProperty("figures", fmt::format("{} {} {} {}", possible, missed, least_sum, sent_sum));
  EXPECT_GT(possible, 150);
  EXPECT_EQ(missed, 0);
  EXPECT_LE(sent_sum, least_sum * 1.1);
}

}  // namespace
}  // namespace caravan

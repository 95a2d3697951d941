// What a drain saves if its source loses its power at the deadline. The limits are the goals of
// journal/deadline-waves.md.

#include <gtest/gtest.h>

#include <iostream>

#include "agent/vms/census.h"
#include "outcomes/drain.h"
#include "plan/placement.h"
#include "project.h"
#include "sim/commands.h"

namespace caravan::sim {
namespace {

using Ranks = std::map<std::string, int64_t>;  // By a VM's name, or its set's.

struct Case {
  const char* name;
  const char* scenario;
  double scale;
  double mbit;
  double busy = 1;  // Multiplies the guests' writes.
  Duration round_trip = 100us;
};

void PrintTo(const Case& each, std::ostream* out) { *out << each.name; }

struct Rescue {
  VmNames all;
  VmNames saved;
  VmNames called;  // In time, at any moment.
  VmNames reported;
  double forecast_s = 0;
  double of_bytes_sent = 0;  // Those that were for VMs that lived.
  double of_link = 0;        // Their footprint, over what the link could have carried.
};

class Notice {
 public:
  Notice(const Case& host, uint64_t seed)
      : host_(host), world_(seed, {.on_violation = [](auto& what) { ADD_FAILURE() << what; }}) {
    const Scenario scenario =
        load_scenario(project_file(fmt::format("scenarios/{}.toml", host.scenario)),
                      {host.scale, seed})
            .value();
    frames_ = static_cast<uint32_t>(2 * most_bytes(scenario) / kPageBytes);
    source_ = &world_.add_machine(frames_);
    destination_ = &world_.add_machine(frames_);
    world_.calm = true;
    for (const auto& [from, to] : {std::pair(source_, destination_), {destination_, source_}}) {
      world_.network.wire(from->name(), to->name()) = {
          .bits_per_s = host.mbit * 1e6, .latency = host.round_trip / 2, .queues = true};
    }
    for (const GuestSet& set : scenario.sets) add(scenario, set);
    world_.scheduler.sleep(2s);  // The host learns how fast its guests split frames.
  }

  Rescue cut_power_after(double floors, const Ranks& ranks) {
    const api::Census group = census();
    const double bytes_per_s = 0.954 * host_.mbit * 1e6 / 8;
    const double seconds = floors * static_cast<double>(need_bytes(group, {})) / bytes_per_s;
    Rescue rescue{names_in(group)};
    api::DrainOrder order;
    order.set_deadline_ms(from_seconds(seconds) / 1ms);
    for (const std::string& vm : rescue.all) (*order.mutable_priorities())[vm] = rank_of(vm, ranks);
    const api::Drain last = watch(order, rescue);
    source_->crash();
    world_.scheduler.sleep(10s);
    for (const std::string& vm : rescue.all) {
      const auto& copies = world_.oracle.lives().at(vm).copies;
      if (std::ranges::any_of(copies, [](const Copy* copy) {
            return copy->alive() && copy->is(Standing::kResident);
          }))
        rescue.saved.insert(vm);
    }
    double sent = 0;
    double useful = 0;
    for (const api::Migration& leg : last.legs()) {
      const VmNames lived(leg.committed_vms().begin(), leg.committed_vms().end());
      const uint64_t needed = need_bytes(part_of(group, lived), {});
      sent += static_cast<double>(leg.wire_bytes());
      useful += static_cast<double>(std::ssize(lived) == leg.vms_size()
                                        ? leg.wire_bytes()
                                        : needed - std::min(needed, leg.linked_bytes()));
    }
    rescue.of_bytes_sent = useful / sent;
    rescue.of_link =
        static_cast<double>(need_bytes(part_of(group, rescue.saved), {})) / (bytes_per_s * seconds);
    std::cout << fmt::format(
        "{} with {:.1f} s: {} of {} saved in {} waves, {} called in time, first after {:.2f} s; "
        "{:.1f}% of the bytes sent were useful, {:.1f}% of the link\n",
        host_.name, seconds, rescue.saved.size(), rescue.all.size(), last.legs_size(),
        rescue.called.size(), rescue.forecast_s, 100 * rescue.of_bytes_sent, 100 * rescue.of_link);
    EXPECT_TRUE(std::ranges::includes(rescue.saved, rescue.reported));
    EXPECT_TRUE(std::ranges::includes(rescue.saved, rescue.called));
    EXPECT_GT(rescue.forecast_s, 0);
    EXPECT_LE(rescue.forecast_s, 2);
    return rescue;
  }

  static int64_t rank_of(const std::string& vm, const Ranks& ranks) {
    for (const std::string& name : {vm, vm.substr(0, vm.rfind('-'))}) {
      if (ranks.contains(name)) return ranks.at(name);
    }
    return 0;
  }

 private:
  void add(const Scenario& scenario, GuestSet set) {
    set.workload.writes_per_s *= host_.busy;
    set.workload.reads_per_s = std::min(set.workload.reads_per_s, set.workload.writes_per_s);
    if (!set.clone_of.empty())
      return void(clone_set(*source_, set.clone_of, set.workload, set.count).value());
    const auto of = std::ranges::find(scenario.templates, set.template_name, &TemplateSpec::name);
    const Image image{of->name, of->pages, of->seed, of->zero_fraction};
    ASSERT_TRUE(!images_.insert(of->name).second || create_template(*source_, image).ok());
    ASSERT_TRUE(create_set(*source_, image, set.workload, set.count).ok());
  }

  api::Census census() {
    Agent& agent = source_->agent();
    api::Census group;
    EXPECT_TRUE(source_
                    ->call([&](Agent&) {
                      const Locked locked(agent.host().lock);
                      group = survey(agent.hypervisor(),
                                     agent.hypervisor().select([](const Vm&) { return true; }));
                      return ok();
                    })
                    .ok());
    return group;
  }

  api::Drain watch(const api::DrainOrder& order, Rescue& rescue) {
    const Time began = world_.scheduler.now();
    const Time deadline = began + order.deadline_ms() * 1ms;
    api::Drain drain = order_drain(*source_, order, frames_).value();
    while (world_.scheduler.now() < deadline) {
      world_.scheduler.sleep(std::min<Duration>(100ms, deadline - world_.scheduler.now()));
      drain = source_->agent().drains().status(drain.id()).value();
      rescue.called.insert(drain.vms_in_time().begin(), drain.vms_in_time().end());
      if (rescue.forecast_s == 0 && drain.vms_in_time_size() + drain.vms_late_size() > 0)
        rescue.forecast_s = to_seconds(world_.scheduler.now() - began);
    }
    for (const auto& [vm, fate] : drain.fates()) {
      if (fate == api::Drain::MOVED) rescue.reported.insert(vm);
    }
    return drain;
  }

  const Case host_;
  World world_;
  uint32_t frames_ = 0;
  Machine* source_ = nullptr;
  Machine* destination_ = nullptr;
  std::set<std::string> images_;
};

// These need under half of the floor.
const Ranks kRanks = {{"db", 2},     {"cache-3", 1},  {"web-7", 1},
                      {"web-0", -1}, {"parent-2", 1}, {"compiler-1", 1}};

class Deadline : public testing::TestWithParam<Case> {};

TEST_P(Deadline, AFifthOverTheFloorSavesAll) {
  const Rescue rescue = Notice(GetParam(), 1).cut_power_after(1.2, {});
  EXPECT_EQ(rescue.saved.size(), rescue.all.size());
}

TEST_P(Deadline, HalfTheFloorSavesTheFirstAndWastesLittle) {
  const Rescue rescue = Notice(GetParam(), 1).cut_power_after(0.5, kRanks);
  for (const std::string& vm : rescue.all) {
    const int64_t rank = Notice::rank_of(vm, kRanks);
    EXPECT_TRUE(rank == 0 || rescue.saved.contains(vm) == (rank > 0)) << vm;
  }
  EXPECT_GE(rescue.of_bytes_sent, 0.9);
  EXPECT_GE(rescue.of_link, 0.85);
}

// Each has a floor of 10 to 25 s. The first is as busy, for its link, as the customer's host.
INSTANTIATE_TEST_SUITE_P(, Deadline,
                         testing::Values(Case{"Lumenfield", "lumenfield", 1.0 / 512, 100, 0.1},
                                         Case{"Far", "lumenfield", 1.0 / 512, 100, 0.1, 30ms},
                                         Case{"Outgrowing", "lumenfield", 1.0 / 256, 100},
                                         Case{"Lineage", "lineage", 1.0 / 512, 50, 0.05},
                                         Case{"Forks", "sandboxes", 1.0 / 1024, 40, 0.004}),
                         [](const auto& each) { return each.param.name; });

class SteadyLink : public testing::TestWithParam<uint64_t> {};

// A hundred runs in all.
TEST_P(SteadyLink, NoVmThatWasCalledInTimeIsLost) {
  size_t called = 0;
  size_t saved = 0;
  for (uint64_t seed = 10 * GetParam() + 1; seed <= 10 * GetParam() + 10; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const double mbit = dice.real(15, 30);
    const Case host{"A draw", dice.one_of({"lumenfield", "uniform"}), 1.0 / 2048,
                    mbit,     dice.real(0.5, 3) * mbit / 1000,        dice.scale(100us, 20ms)};
    const double floors = dice.real(0.5, 1.2);
    const Rescue rescue =
        Notice(host, seed).cut_power_after(floors, dice.chance(0.5) ? kRanks : Ranks());
    called += rescue.called.size();
    saved += rescue.saved.size();
  }
  EXPECT_GE(10 * called, 7 * saved);  // It would be easy to call all of them late.
}

INSTANTIATE_TEST_SUITE_P(, SteadyLink, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace caravan::sim

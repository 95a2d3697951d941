// Orders to empty a host, which its agent sees through by itself.

#include "plan/fate.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using testing::Each;
using testing::Pair;

constexpr uint32_t kFree = 1000;

api::Drain await_last_leg(Machine& source, const std::string& id) {
  api::Drain drain;
  const auto is_over = [&] {
    drain = source.agent().drains().status(id).value();
    return drain.last_leg_started() &&
           std::ranges::all_of(drain.legs(), [](const Migration& leg) { return is_final(leg); });
  };
  EXPECT_TRUE(source.world().await(is_over, 5min, 20ms)) << drain.DebugString();
  return drain;
}

Migration whole_of(const api::Drain& drain) {
  return sum_up(std::vector(drain.legs().begin(), drain.legs().end()));
}

class Draining : public Stage {
 protected:
  Draining() { order.mutable_options()->set_bandwidth_bits_per_s(bandwidth_bits_per_s); }

  void give(Machine& from) { id = order_drain(from, order, kFree).value().id(); }
  Move& first_leg() { return world.oracle.moves().front(); }
  Machine& other_than(const Machine& one) { return &one == &third ? destination : third; }

  Machine& third = world.add_machine(kRoomy);
  api::DrainOrder order;
  std::string id;
};

TEST_F(Draining, GoesOnToAnotherNeighbourWhenItsDestinationDies) {
  const Names vms = make_guests(3, 0.5);
  order.mutable_options()->set_resume_within_ms(100);
  held = bulk_frames;
  give(source);
  Machine& first = *first_leg().destination;
  AWAIT(first_leg().accepted);
  first.kill_agent();
  release();

  const api::Drain drain = await_last_leg(source, id);
  ASSERT_EQ(drain.legs_size(), 2);
  EXPECT_EQ(drain.legs(0).state(), Migration::ABORTED);
  EXPECT_EQ(whole_of(drain).state(), Migration::COMMITTED);
  EXPECT_THAT(drain.fates(), Each(Pair(testing::_, api::Drain::MOVED)));
  EXPECT_TRUE(live_on(other_than(first), vms, 1s));
  first.restart();
}

TEST_F(Draining, StartsNoOtherLegAfterACancel) {
  const Names vms = make_guests(3, 0.5);
  held = bulk_frames;
  give(source);
  AWAIT(first_leg().accepted);
  ASSERT_TRUE(cancel(first_leg()).ok());
  release();

  const api::Drain drain = await_last_leg(source, id);
  EXPECT_EQ(drain.legs_size(), 1);
  EXPECT_EQ(whole_of(drain).state(), Migration::ABORTED);
  EXPECT_TRUE(live_on(source, vms, 1s));
}

TEST_F(Draining, LeavesANeighbourThatOthersHaveFilledBeforeAnyFrameIsSent) {
  const Names vms = make_guests(4, 0.5);
  const uint32_t used = source.agent().hypervisor().store().used();
  order.mutable_options()->set_dry_run(true);
  give(source);
  const std::string favourite = await_last_leg(source, id).legs(0).destination();
  Machine& crowded = favourite == third.name() ? third : destination;
  fill(crowded, used + 1);

  order.mutable_options()->set_dry_run(false);
  give(source);
  const api::Drain drain = await_last_leg(source, id);
  EXPECT_EQ(drain.legs_size(), 1);
  EXPECT_TRUE(live_on(other_than(crowded), vms, 1s));
  const Move& withdrawn = *std::next(world.oracle.moves().begin());
  EXPECT_EQ(withdrawn.destination, &crowded);
  EXPECT_FALSE(withdrawn.share_delivered);
}

TEST_F(Draining, UnderADeadlineNoVmStartsBeforeOneOfHigherPriorityHasMoved) {
  const Names vms = make_guests(6, 0.5);
  order.set_deadline_ms(60'000);
  for (size_t i = 0; i < vms.size(); ++i)
    (*order.mutable_priorities())[vms[i]] = static_cast<int64_t>(i % 3) - 1;
  give(source);

  const api::Drain drain = await_last_leg(source, id);
  EXPECT_EQ(drain.vms_in_time_size(), 6);
  ASSERT_EQ(world.oracle.moves().size(), 3);
  int64_t priority = 1;
  Time won{};
  for (const Move& wave : world.oracle.moves()) {
    EXPECT_GE(wave.started, won);
    for (const Move::Member& member : wave.members) {
      EXPECT_EQ(order.priorities().at(member.life->spec.name), priority);
      won = std::max(won, member.won_at);
    }
    --priority;
  }
}

TEST_F(Draining, ACrowdsPagesGoWhileItsProcessesStartAndNoneIsCalledInTimeOnTrust) {
  const Names vms = make_guests(120, 0.25);
  destination.freezes_new_copies = true;
  order.set_destination(destination.name());
  order.set_deadline_ms(3'000);
  give(source);
  const auto drain = [&] { return source.agent().drains().status(id).value(); };
  AWAIT(drain().vms_late_size() > 0);
  EXPECT_GT(drain().legs(0).private_pages_sent(), 0);
  EXPECT_EQ(drain().vms_in_time_size(), 0);

  destination.freezes_new_copies = false;
  for (const std::string& vm : vms) {
    world.scheduler.thaw(copy(vm, destination).process());
    copy(vm, destination).ring();
  }
  EXPECT_EQ(whole_of(await_last_leg(source, id)).committed_vms_size(), 120);
}

TEST_F(Draining, OutlastsAnOutageOfTheRegistryBetweenTwoWaves) {
  const Names vms = make_guests(2, 0.5);
  order.set_deadline_ms(60'000);
  (*order.mutable_priorities())[vms[0]] = 1;
  give(source);
  ASSERT_TRUE(world.await([&] { return !first_leg().committed.empty(); }, 2s, 10us));
  etcd_cuts(source) = 1;
  world.scheduler.sleep(15s);
  EXPECT_TRUE(copy(vms[1], source).is(Standing::kResident));
  etcd_cuts(source) = 0;
  EXPECT_EQ(whole_of(await_last_leg(source, id)).committed_vms_size(), 2);
}

TEST_F(Draining, TheOnlyNeighbourGetsEveryWaveThoughEachCommitIsSlow) {
  const Names vms = make_guests(4, 0.5);
  order.set_destination(destination.name());
  order.set_deadline_ms(60'000);
  for (size_t i = 0; i < vms.size(); ++i)
    (*order.mutable_priorities())[vms[i]] = static_cast<int64_t>(i);
  give(source);
  const auto& waves = world.oracle.moves();
  for (size_t wave = 1; wave <= vms.size(); ++wave) {
    ASSERT_TRUE(world.await([&] { return waves.size() == wave && waves.back().accepted; }, 10s));
    etcd_cuts(destination) = 1;
    world.scheduler.sleep(1500ms);
    etcd_cuts(destination) = 0;
  }
  EXPECT_EQ(whole_of(await_last_leg(source, id)).committed_vms_size(), 4);
}

// The flags are drawn together. The source knows nothing true of its neighbours' room, and one of
// them fails, but one that is sound could take everything.
class DrawnOrders : public testing::TestWithParam<int> {};

TEST_P(DrawnOrders, EmptyTheHost) {
  World world(GetParam(), {.on_violation = [](const std::string& what) { ADD_FAILURE() << what; }});
  Dice& dice = world.dice;
  Machine& source = world.add_machine(kFree);
  world.add_machine(kFree);
  world.add_machine(dice.between(40, 300));
  Machine& failing = world.add_machine(dice.between(40, 1000));
  api::DrainOrder order;
  for (const char* const name : {"web", "db"}) {
    const Image image{name, 32, dice.bits()};
    ASSERT_TRUE(create_template(source, image).ok());
    const WorkloadSpec spec{.set = name, .private_fraction = 0.4, .writes_per_s = 20};
    for (const Names vms = create_set(source, image, spec, dice.between(1, 4)).value();
         const std::string& vm : vms)
      (*order.mutable_priorities())[vm] = dice.between(0, 2);
  }
  order.set_split(dice.chance(0.5));
  order.set_sparing(GetParam() % 3 == 0);
  if (dice.chance(0.5)) order.set_deadline_ms(dice.between(1, 2000));
  order.mutable_options()->set_commit_each(dice.chance(0.3));
  order.mutable_options()->set_bandwidth_bits_per_s(8'000'000);
  order.mutable_options()->set_resume_within_ms(2000);
  const std::string id = order_drain(source, order, dice.one_of({kFree, 2 * kFree})).value().id();
  world.scheduler.sleep(dice.scale(1ms, 1s));
  failing.kill_agent();
  world.scheduler.sleep(dice.scale(10ms, 5s));
  failing.restart();

  const api::Drain drain = await_last_leg(source, id);
  EXPECT_EQ(verdict_on(whole_of(drain)), Resolution::kDone) << drain.DebugString();
  EXPECT_EQ(drain.fates_size(), order.priorities_size());
  EXPECT_THAT(drain.fates(), Each(Pair(testing::_, api::Drain::MOVED)));
  EXPECT_THAT(
      source.copies([](const Copy& copy) { return copy.alive() && copy.is(Standing::kResident); }),
      testing::IsEmpty());
  check_ending(world);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnOrders, testing::Range(1, 61));

// Two hosts of ten get notice at about the same time, and know nothing of each other. All are over
// half full, and a host that is taking VMs loses its agent for a long time.
class Notices : public testing::TestWithParam<int> {};

TEST_P(Notices, StrandNoVm) {
  World world(GetParam(), {.on_violation = [](const std::string& what) { ADD_FAILURE() << what; }});
  Dice& dice = world.dice;
  constexpr uint32_t kCap = 400;
  constexpr uint32_t kRoom = kCap * 44 / 100;
  std::map<Machine*, api::DrainOrder> orders;
  const Image image{"web", 32, dice.bits()};
  for (int i = 0; i < 10; ++i) {
    Machine& host = world.add_machine(kCap);
    if (i >= 2) {
      fill(host, kRoom);
      continue;
    }
    ASSERT_TRUE(create_template(host, image).ok());
    api::DrainOrder& order = orders[&host];
    order.set_deadline_ms(30'000);
    order.mutable_options()->set_bandwidth_bits_per_s(8'000'000);
    const WorkloadSpec spec{.set = host.name(), .private_fraction = 0.75, .writes_per_s = 5};
    for (const Names vms = create_set(host, image, spec, 8).value(); const std::string& vm : vms)
      (*order.mutable_priorities())[vm] = dice.between(0, 2);
  }
  std::vector<Machine*> sources = {&world.machines[0], &world.machines[1]};
  for (Machine* const source : sources) {
    orders[source].set_id(order_drain(*source, orders[source], kRoom).value().id());
    world.scheduler.sleep(dice.scale(10us, 20ms));
  }
  world.scheduler.sleep(dice.scale(10ms, 600ms));
  Machine& failing = *world.oracle.moves().back().destination;
  if (!orders.contains(&failing)) failing.kill_agent();
  world.scheduler.sleep(29s);

  for (Machine* const source : sources) {
    const api::Drain drain = source->agent().drains().status(orders[source].id()).value();
    // One whose commit the dead agent had won may be on either host.
    EXPECT_THAT(drain.fates(),
                Each(Pair(testing::_, testing::AnyOf(api::Drain::MOVED, api::Drain::QUARANTINED))))
        << drain.DebugString();
    EXPECT_THAT(
        source->copies([](const Copy& c) { return c.alive() && c.is(Standing::kResident); }),
        testing::IsEmpty());
  }
  for (const Move& move : world.oracle.moves())
    EXPECT_TRUE(!orders.contains(move.destination) || move.committed.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Notices, testing::Range(1, 101));

}  // namespace
}  // namespace caravan::sim

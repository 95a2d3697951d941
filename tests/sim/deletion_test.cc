// What `vm delete` says must be true, whatever becomes of its write to etcd.

#include "agent/vms/vms.h"
#include "base/testing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using Deletion = Stage;

TEST_F(Deletion, WhoseReplyIsLostSaysThatItMayHaveBeenMade) {
  const std::string vm = make_guests(1)[0];
  const auto oracle = world.etcd.on_change;
  world.etcd.on_change = [&](const Etcd::Caller& caller) {
    oracle(caller);
    if (!world.etcd.truth().vm(vm).ok()) etcd_cuts(source) = 1;
  };
  const Status outcome = remove(source, vm);
  world.etcd.on_change = oracle;
  etcd_cuts(source) = 0;
  EXPECT_THAT(message_of(outcome), testing::HasSubstr("may have been deleted"));
  EXPECT_TRUE(world.await([&] { return !copy(vm, source).alive(); }, 1min, 100ms));
}

class ForcedDeletion : public Stage,
                       public testing::WithParamInterface<api::MigrationOptions::Mode> {};
INSTANTIATE_TEST_SUITE_P(, ForcedDeletion,
                         testing::Values(api::MigrationOptions::PRECOPY,
                                         api::MigrationOptions::POSTCOPY));

TEST_P(ForcedDeletion, EndsAVmWhoseMigrationWouldGoOn) {
  image.pages = 400;
  bandwidth_bits_per_s = 1'000'000;
  const Names vms = make_guests(2, 0.4);
  start(vms, GetParam());
  AWAIT(count(bulk_frames) > 0);
  remove_by_force(world, vms[0]);
  const auto ended = [&] {
    return !copy(vms[0], source).alive() && !copy(vms[0], destination).alive();
  };
  EXPECT_TRUE(world.await(ended, 8s, 10ms));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("deleted"));
  EXPECT_TRUE(write(vms[1], 0));
}

TEST_F(Deletion, ByForceEndsAVmThatHasArrivedWhileItsGroupMovesOn) {
  image.pages = 200;
  bandwidth_bits_per_s = 1'000'000;
  options.set_commit_each(true);
  const Names vms = make_guests(4, 0.9);
  start(vms, Options::RELAY);
  const auto has_arrived = [&](const std::string& vm) {
    return must(world.etcd.truth().vm(vm)).host() == destination.name();
  };
  ASSERT_TRUE(world.await([&] { return std::ranges::any_of(vms, has_arrived); }, 1min, 10ms));
  const std::string first = *std::ranges::find_if(vms, has_arrived);
  ASSERT_TRUE(live_on(destination, {first}, 1s));
  remove_by_force(world, first);
  EXPECT_TRUE(world.await([&] { return !copy(first, destination).alive(); }, 5s, 10ms));
  EXPECT_FALSE(move->ending.has_value());
  finish();
}

TEST_F(Deletion, LikeAnyOrderForAnEarlierVmSparesItsNamesake) {
  const std::string vm = make_guests(1)[0];
  api::VmOrder order;
  order.add_names(vm);
  (*order.mutable_uids())[vm] = raw(copy(vm, source).metadata().id) + 1;
  const auto deletion = [&](Agent& agent) { return delete_vms(agent.host(), order); };
  const auto pause = [&](Agent& agent) { return PauseOrders().give(agent.host(), order, true); };
  EXPECT_THAT(source.call(deletion), FailsWith(Code::kNotFound, "meant"));
  EXPECT_THAT(source.call(pause), FailsWith(Code::kNotFound, "meant"));

  order.add_names("gone");
  order.set_if_present(true);
  must(source.call(deletion));
  EXPECT_TRUE(write(vm, 0));
}

TEST_F(Deletion, DoesNotTakeAVmThatHasJustLeftForLost) {
  const Names vms = make_guests(1);
  api::VmOrder order;
  order.add_names(vms[0]);
  const auto deletion = [&](Agent& agent) {
    // The VM leaves while the answer to the first read is on its way.
    world.etcd.on_step = [&, steps = 0](const std::string& host) mutable {
      if (host != source.name() || ++steps != 4) return;
      world.scheduler.spawn([&] { start(vms, Options::POSTCOPY); });
      CHECK(world.await([&] { return move != nullptr && move->ending.has_value(); }, 2s));
    };
    return delete_vms(agent.host(), order);
  };
  EXPECT_THAT(source.call(deletion), FailsWith(Code::kFailedPrecondition, "has just moved"));
  EXPECT_TRUE(live_on(destination, vms, 1s));
}

// As after a reboot of the source, which has the record and no VM.
TEST_F(Deletion, NorOneWhoseDestinationCommitsAtAnyStepOfIt) {
  const auto incarnation_of = [](Machine& machine) {
    Incarnation self;
    must(machine.call([&](Agent& agent) {
      self = agent.host().self;
      return ok();
    }));
    return self;
  };
  const Incarnation from = incarnation_of(source);
  const Incarnation to = incarnation_of(destination);
  auto&& registry = world.etcd.truth();
  for (int step = 1; step <= 12; ++step) {
    records::Migration record;
    api::Migration& status = *record.mutable_status();
    status.set_id(fmt::format("m-{}", step));
    status.set_source(from.host);
    status.set_destination(to.host);
    records::Vm& vm = *record.add_vms();
    vm.set_name(fmt::format("vm-{}", step));
    vm.set_host(from.host);
    vm.set_uid(step);
    must(registry.add_vms(from, {&vm, 1}));
    must(registry.open_migration(from, record));

    world.etcd.on_step = [&, steps = 0](const std::string& host) mutable {
      if (host == from.host && ++steps == step)
        must(registry.decide(to, status.id(), Outcome::kCommit));
    };
    api::VmOrder order;
    order.add_names(vm.name());
    const Status said = source.call([&](Agent& agent) { return delete_vms(agent.host(), order); });
    world.etcd.on_step = [](const std::string&) {};
    EXPECT_NE(said.ok(), registry.vm(vm.name()).ok()) << "at step " << step << ": " << said;

    const Outcome outcome = must(registry.decide(from, status.id(), Outcome::kAbort));
    status.set_state(outcome == Outcome::kCommit ? api::Migration::COMMITTED
                                                 : api::Migration::ABORTED);
    if (const auto left = registry.vm(vm.name()); left.ok()) must(registry.remove_vms({&*left, 1}));
    must(registry.close_migration(status, /*overwrite=*/true));
  }
}

TEST_F(Deletion, NorOneWhoseCreationWaitsForEtcdsReply) {
  api::VmOrder order;
  order.add_names("set0-0");
  std::optional<Status> outcome;
  bool begun = false;
  world.etcd.on_step = [&](const std::string&) {
    if (!world.etcd.truth().vm(order.names(0)).ok() || std::exchange(begun, true)) return;
    world.scheduler.spawn([&] {
      outcome = source.call([&](Agent& agent) { return delete_vms(agent.host(), order); });
    });
    CHECK(world.await([&] { return outcome.has_value(); }, 2s));
  };
  const Names vms = make_guests(1);
  world.etcd.on_step = [](const std::string&) {};
  EXPECT_THAT(outcome.value_or(ok()), FailsWith(Code::kFailedPrecondition, "being created"));
  EXPECT_TRUE(write(vms[0], 0));
}

}  // namespace
}  // namespace caravan::sim

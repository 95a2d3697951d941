// `drain --prepare`, and the drain that finishes it.

#include "sim/prepared.h"

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using testing::HasSubstr;

class Prepared : public Stage {
 protected:
  void TearDown() override {
    end_prepared(world);
    Stage::TearDown();
  }

  void prepare_host() {
    id = prepare(source, destination).value();
    ASSERT_TRUE(comes_into_step());
  }
  Migration copy_status() { return status_of(source, id); }
  bool reaches(Migration::State state) {
    return world.await([&] { return copy_status().state() == state; }, 20s, 10ms);
  }
  bool comes_into_step() {
    world.scheduler.sleep(1s);
    return reaches(Migration::PREPARED) &&
           world.await([&] { return copy_status().remaining_bytes() == 0; }, 2s, 10ms);
  }
  static uint64_t frames_sent(const Migration& status) {
    return status.shared_frames_sent() + status.private_pages_sent();
  }
  Migration::State drain() {
    move = migrate(source, destination, {}, options, /*drain=*/true).value();
    return finish();
  }
  void expect_drain_to_send(uint64_t frames) {
    ASSERT_EQ(drain(), Migration::COMMITTED);
    EXPECT_EQ(frames_sent(*move->ending), frames);
    EXPECT_EQ(move->ending->pages_verified(), image.pages * move->members.size());
    EXPECT_EQ(copy_status().state(), Migration::COMMITTED);
  }
  void hold_copy() {
    const auto pause = [&](Agent& agent) { return agent.migrations().pause(id, "me").status(); };
    ASSERT_TRUE(source.call(pause).ok());
  }
  void fork(const std::string& parent, const char* set) {
    const WorkloadSpec idle{.set = set, .private_fraction = 0, .writes_per_s = 0, .reads_per_s = 0};
    ASSERT_TRUE(clone_set(source, parent, idle, 1).ok());
  }
  uint32_t used(Machine& machine) { return machine.agent().hypervisor().store().used(); }

  const Names group = make_guests(3, 0.3);
  std::string id;
};

TEST_F(Prepared, TheDrainSendsOnlyWhatWasWrittenSince) {
  prepare_host();
  EXPECT_EQ(frames_sent(copy_status()) * kPageBytes, copy_status().footprint_bytes());
  ASSERT_TRUE(write(group[0], 1));
  ASSERT_TRUE(comes_into_step());
  hold_copy();
  ASSERT_TRUE(write(group[0], 1) && write(group[1], 2));
  expect_drain_to_send(2);
}

TEST_F(Prepared, ADryRunTakesTheDirtyLogAndLosesNoWrite) {
  ASSERT_TRUE(write(group[0], 1));
  prepare_host();
  hold_copy();
  options.set_dry_run(true);
  move = migrate(source, destination, {}, options, /*drain=*/true).value();
  ASSERT_TRUE(write(group[0], 1));
  ASSERT_EQ(finish(), Migration::FITS);
  EXPECT_GT(move->ending->prepared_bytes(), 0);
  options.set_dry_run(false);
  expect_drain_to_send(1);
}

TEST_F(Prepared, AForkCostsOnlyThePageThatWasWrittenJustBeforeIt) {
  ASSERT_TRUE(write(group[0], 1));
  prepare_host();
  hold_copy();
  ASSERT_TRUE(write(group[0], 1));
  fork(group[0], "child");
  expect_drain_to_send(1);
}

TEST_F(Prepared, ItFollowsVmsThatComeAndGo) {
  prepare_host();
  const uint32_t before = used(destination);
  image = {"other", 32, 8};
  const Names more = make_guests(2, 0.5);
  ASSERT_TRUE(comes_into_step());
  EXPECT_EQ(copy_status().vms_size(), 5);
  for (const std::string& vm : more) ASSERT_TRUE(remove(source, vm).ok());
  ASSERT_TRUE(comes_into_step());
  EXPECT_EQ(used(destination), before);

  make_guests(1, 0.5);
  ASSERT_TRUE(pause(source, group[1], true).ok());
  ASSERT_TRUE(comes_into_step());
  expect_drain_to_send(0);
}

TEST_F(Prepared, ATemplateIsSentOnlyOnceTheDestinationLacksIt) {
  ASSERT_TRUE(create_template(destination, image).ok());
  prepare_host();
  EXPECT_EQ(copy_status().shared_frames_sent(), 0);
  ASSERT_TRUE(drop_template(destination, image.name).ok());
  ASSERT_TRUE(comes_into_step());
  expect_drain_to_send(0);
}

TEST_F(Prepared, ALongCutCostsOnlyWhatWasWrittenMeanwhile) {
  prepare_host();
  const uint64_t sent = frames_sent(copy_status());
  int& cuts = ++world.network.wire(source.name(), destination.name()).cuts;
  ASSERT_TRUE(write(group[0], 1));  // This is lost with the link, and goes twice.
  ASSERT_TRUE(reaches(Migration::SUSPENDED));
  EXPECT_EQ(copy_status().seconds_left(), 0);
  ASSERT_TRUE(write(group[0], 2));
  world.scheduler.sleep(2min);
  --cuts;
  ASSERT_TRUE(comes_into_step());
  EXPECT_EQ(frames_sent(copy_status()), sent + 3);
  expect_drain_to_send(0);
}

TEST_F(Prepared, ItStartsAgainAfterEitherAgentHas) {
  prepare_host();
  for (Machine* machine : {&destination, &source}) {
    machine->kill_agent();
    machine->restart();
    ASSERT_TRUE(comes_into_step());
    EXPECT_EQ(prepared_frames(destination) * kPageBytes, copy_status().footprint_bytes());
  }
  expect_drain_to_send(0);
}

TEST_F(Prepared, ADrainWhoseCopyHasJustGoneIsAnOrdinaryOne) {
  prepare_host();
  hold_copy();
  const uint64_t frames = frames_sent(copy_status());
  ASSERT_TRUE(destination.agent().hypervisor().expend_for(kRoomy));
  expect_drain_to_send(frames);
}

TEST_F(Prepared, ItsFramesAreFreedWhenItsSourceIsDead) {
  prepare_host();
  source.kill_agent();
  EXPECT_TRUE(world.await([&] { return used(destination) == 0; }, 10s, 10ms));
  source.restart();
}

TEST_F(Prepared, ItGivesWaySaysSoAndComesBack) {
  prepare_host();
  ASSERT_TRUE(create_template(destination, {"ballast", kRoomy - 10, 9}).ok());
  ASSERT_TRUE(reaches(Migration::SUSPENDED));
  EXPECT_THAT(copy_status().reason(), HasSubstr("given way"));
  world.scheduler.sleep(10s);
  EXPECT_THAT(copy_status().reason(), HasSubstr("no room"));
  EXPECT_EQ(copy_status().seconds_left(), 0);
  EXPECT_EQ(prepared_frames(destination), 0);

  ASSERT_TRUE(drop_template(destination, "ballast").ok());
  ASSERT_TRUE(comes_into_step());
  expect_drain_to_send(0);
}

TEST_F(Prepared, ItGivesWayToAnotherHostsDrain) {
  Machine& third = world.add_machine(kRoomy);
  ASSERT_TRUE(create_template(third, image).ok());
  const Names others = create_set(third, image, {.set = "other", .writes_per_s = 0}, 1).value();
  prepare_host();
  fill(destination, 5);
  move = migrate(third, destination, others, options).value();
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(reaches(Migration::SUSPENDED));
}

TEST_F(Prepared, ItsOwnDrainNeedsNoRoomBesideIt) {
  prepare_host();
  fill(destination, 0);
  expect_drain_to_send(0);
}

TEST_F(Prepared, OneThatDoesNotFitIsRefusedBeforeAnyFrameIsSent) {
  fill(destination, 10);
  id = prepare(source, destination).value();
  ASSERT_TRUE(reaches(Migration::REFUSED));
  EXPECT_THAT(copy_status().reason(), HasSubstr("(40960 bytes) are free"));
  EXPECT_EQ(frames_sent(copy_status()), 0);
}

TEST_F(Prepared, AVmThatComesBackFromALoanElsewhereIsCopiedAfresh) {
  Machine& third = world.add_machine(kRoomy);
  ASSERT_TRUE(write(group[0], 1));
  prepare_host();
  third.holds_thread = [&](std::string_view thread, Gap) {
    return thread == "work" && count(Kind::kHandover) > 0;
  };
  start({group[0]}, Options::POSTCOPY, &third);
  AWAIT(count(Kind::kRunning) == 1);
  ASSERT_TRUE(write(group[0], 1));
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_EQ(finish(), Migration::ABORTED);
  ASSERT_TRUE(comes_into_step());
  expect_drain_to_send(0);
}

TEST_F(Prepared, AFlippedByteInAnyFrameIsNeverCommitted) {
  violation_expected = true;  // The oracle objects to the damage itself.
  FrameStore& store = destination.agent().hypervisor().store();
  for (uint32_t nth = 0, frames = 1; nth < frames; nth += 7) {
    prepare_host();
    std::vector<FrameId> kept;
    for (uint32_t frame = 1; frame <= kRoomy; ++frame) {
      const FramesLocked locked(store);
      if (store.in_use(FrameId{frame})) kept.push_back(FrameId{frame});
    }
    frames = kept.size();
    store.arena().write(kept.at(nth))[1000] ^= std::byte{1};
    ASSERT_EQ(drain(), Migration::ABORTED);
    EXPECT_THAT(move->ending->reason(), HasSubstr("audit"));
    EXPECT_EQ(copy_status().state(), Migration::ABORTED);
    ASSERT_TRUE(world.await([&] { return store.used() == 0; }, 10s, 10ms));
  }
  EXPECT_EQ(drain(), Migration::COMMITTED);
}

// The copy has a fifth of the link, which is less than the guests write, and the drain has all.
class Forecast : public testing::TestWithParam<WorkloadSpec> {};

TEST_P(Forecast, IsWithinAFifthOrHalfASecond) {
  World world{1,
              {.on_violation = [](const std::string& violation) { ADD_FAILURE() << violation; }}};
  world.calm = true;
  Machine& source = world.add_machine(10'000);
  Machine& destination = world.add_machine(10'000);
  for (const auto& [from, to] : {std::pair(&source, &destination), {&destination, &source}})
    world.network.wire(from->name(), to->name()) = {.bits_per_s = 20e6, .queues = true};
  const Image image{"base", 1000, 7};
  ASSERT_TRUE(create_template(source, image).ok());
  ASSERT_TRUE(create_set(source, image, GetParam(), 6).ok());

  const std::string id = prepare(source, destination, {}, 4'000'000).value();
  world.scheduler.sleep(50s);
  const Migration shown = status_of(source, id);
  ASSERT_EQ(shown.state(), Migration::PREPARED);
  EXPECT_LE((shown.shared_frames_sent() + shown.private_pages_sent()) * kPageBytes * 8, 4e6 * 50);
  EXPECT_NEAR(shown.rate_bytes_per_s() * 8, 20e6, 2e6);

  const Move& move = *migrate(source, destination, {}, {}, /*drain=*/true).value();
  ASSERT_TRUE(world.await([&] { return move.ending.has_value(); }, 1min, 10ms));
  ASSERT_EQ(move.ending->state(), Migration::COMMITTED);
  const double seconds = move.ending->seconds();
  EXPECT_NEAR(shown.seconds_left(), seconds, std::max(seconds / 5, 0.5));
  check_ending(world);
}

INSTANTIATE_TEST_SUITE_P(
    Prepared, Forecast,
    testing::Values(WorkloadSpec{.set = "skewed", .writes_per_s = 60, .reads_per_s = 60},
                    WorkloadSpec{
                        .set = "uniform", .writes_per_s = 60, .reads_per_s = 60, .zipf = 0},
                    WorkloadSpec{.set = "drifting",
                                 .writes_per_s = 60,
                                 .reads_per_s = 60,
                                 .working_set = 0.3,
                                 .drift_s = 5},
                    WorkloadSpec{.set = "bursty",
                                 .writes_per_s = 30,
                                 .reads_per_s = 60,
                                 .burst = {.every_s = 7, .for_s = 1, .factor = 6}}),
    [](const auto& each) { return each.param.set; });

}  // namespace
}  // namespace caravan::sim

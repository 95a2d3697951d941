// A host ends up with one frame for each page of a template, whoever brings it and when.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class TemplateSharing : public Stage {
 protected:
  uint32_t pages_shared(const std::string& one, const std::string& other, Machine& machine) {
    uint32_t shared = 0;
    for (uint32_t page = 0; page < image.pages; ++page)
      shared += frame(one, machine, page) == frame(other, machine, page) ? 1 : 0;
    return shared;
  }
  void expect_sharing(const std::string& one, const std::string& other, Machine& machine) {
    world.scheduler.sleep(1s);
    EXPECT_EQ(pages_shared(one, other, machine), image.pages);
  }

  Move& start_another(const Names& group, Machine& from, Machine& to) {
    return *migrate(from, to, group, Options()).value();
  }
  void expect_commit(const Move& other) {
    AWAIT(other.ending.has_value());
    EXPECT_EQ(other.ending->state(), api::Migration::COMMITTED);
  }

  // The first two are admitted before either has landed.
  void move_side_by_side() {
    held = every(Kind::kFrames);
    start({vms[0]}, Options::PRECOPY);
    const Move& other = start_another({vms[1]}, source, destination);
    AWAIT(move->accepted && other.accepted);
    ASSERT_EQ(finish(), api::Migration::COMMITTED);
    expect_commit(other);
  }
  // It is never seen to stop, until it is let go.
  void wedge(Copy& guest) {
    ++guest.process().freezes;
    ASSERT_TRUE(guest.control().gate.try_enter());
  }
  void let_go(Copy& guest) {
    (void)guest.control().gate.leave_and_ring();
    world.scheduler.thaw(guest.process());
  }
  // Both have arrived and are wedged, each on frames of its own.
  void arrive_unmerged() {
    held = every(Kind::kFrames);
    start({vms[0]}, Options::PRECOPY);
    const Move& other = start_another({vms[1]}, source, destination);
    AWAIT(count(Kind::kReady) > 0 && other.accepted);
    world.scheduler.sleep(20ms);
    release();
    Names on_their_way = {vms[0], vms[1]};
    const auto arrived = [&](const std::string& vm) {
      if (!copy(vm, destination).is(Standing::kResident)) return false;
      wedge(copy(vm, destination));
      return true;
    };
    const auto both_arrived = [&] {
      std::erase_if(on_their_way, arrived);
      return on_their_way.empty();
    };
    ASSERT_TRUE(world.await(both_arrived, 2s, 10us));
    world.scheduler.sleep(1s);
    ASSERT_EQ(pages_shared(vms[0], vms[1], destination), 0U);
  }
  void let_both_go() {
    for (const std::string& vm : {vms[0], vms[1]}) let_go(copy(vm, destination));
  }

  const Names vms = make_guests(3);
};

TEST_F(TemplateSharing, TwoGroupsAtOnceShareItThereAndBackHome) {
  ASSERT_NO_FATAL_FAILURE(move_side_by_side());
  expect_sharing(vms[0], vms[1], destination);
  EXPECT_EQ(destination.agent().hypervisor().store().used(), image.pages);
  expect_commit(start_another({vms[0], vms[1]}, destination, source));
  expect_sharing(vms[0], vms[2], source);
  expect_sharing(vms[1], vms[2], source);
}

TEST_F(TemplateSharing, AGuestSharesTheCopyThatWasMadeWhileItWasOnItsWay) {
  held = every(Kind::kFrames);
  start({vms[0]}, Options::PRECOPY);
  AWAIT(move->accepted);
  ASSERT_TRUE(create_template(destination, image).ok());
  const WorkloadSpec idle{
      .set = "made", .private_fraction = 0, .writes_per_s = 0, .reads_per_s = 0};
  const std::string made = create_set(destination, image, idle, 1).value()[0];
  ASSERT_EQ(finish(), api::Migration::COMMITTED);
  expect_sharing(vms[0], made, destination);
}

TEST_F(TemplateSharing, AGuestThatMovesOnBeforeItsGroupHasArrivedKeepsIt) {
  constexpr uint32_t kLatePage = 9;
  ASSERT_TRUE(write(vms[1], kLatePage));
  options.set_commit_each(true);
  held = private_page(kLatePage);
  start({vms[0], vms[1]}, Options::POSTCOPY);
  AWAIT(count(Kind::kWord) == 1 && !source.agent().hypervisor().find(vms[0]));
  expect_commit(start_another({vms[0]}, destination, source));
  ASSERT_FALSE(move->ending);
  EXPECT_EQ(pages_shared(vms[0], vms[2], source), image.pages);
}

TEST_F(TemplateSharing, GuestsThatMoveOnBeforeTheyAreMergedKeepIt) {
  ASSERT_NO_FATAL_FAILURE(arrive_unmerged());
  const Move& back = start_another({vms[0], vms[1]}, destination, source);
  let_both_go();
  expect_commit(back);
  expect_sharing(vms[0], vms[2], source);
  expect_sharing(vms[1], vms[2], source);
}

TEST_F(TemplateSharing, TheNextAgentMergesWhatTheLastOneLeft) {
  ASSERT_NO_FATAL_FAILURE(arrive_unmerged());
  destination.kill_agent();
  let_both_go();
  destination.restart();
  ASSERT_TRUE(world.await([&] { return destination.healthy(); }, 1min, 10ms));
  expect_sharing(vms[0], vms[1], destination);
}

// An agent cannot freeze within a slice here, so this looks at when the stop would lapse.
TEST_F(TemplateSharing, AMergeStopsAGuestOnlyForAMoment) {
  ASSERT_NO_FATAL_FAILURE(arrive_unmerged());
  for (const std::string& vm : {vms[0], vms[1]})
    copy(vm, destination).control().pause_lapses_at = kNever;
  let_both_go();
  expect_sharing(vms[0], vms[1], destination);
  EXPECT_LT(std::min(copy(vms[0], destination).control().pause_lapses_at.load(),
                     copy(vms[1], destination).control().pause_lapses_at.load()),
            destination.agent().hypervisor().environment().now() + 500ms);
}

TEST_F(TemplateSharing, AFrameWithOtherBytesIsNotMerged) {
  violation_expected = true;
  constexpr uint32_t kPage = 3;
  ASSERT_NO_FATAL_FAILURE(arrive_unmerged());
  copy(vms[0], destination).arena().write(frame(vms[0], destination, kPage))[0] ^= std::byte{1};
  let_both_go();
  world.scheduler.sleep(1s);
  EXPECT_EQ(pages_shared(vms[0], vms[1], destination), image.pages - 1);
}

}  // namespace
}  // namespace caravan::sim

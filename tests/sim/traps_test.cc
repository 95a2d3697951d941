// The traps of sharing-aware migration, each with the interleaving that springs it.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using Trap = Stage;
using testing::HasSubstr;
constexpr auto kCommitted = api::Migration::COMMITTED;

// A frame number is not an identity.

TEST_F(Trap, AFrameIsFreedAndReusedOnTheSourceBeforeItsShareIsSent) {
  const Names vms = make_guests(2);
  ASSERT_TRUE(drop_template(source, image.name).ok());
  const FrameId shared = frame(vms[0], source, 0);
  held = every(Kind::kReady);
  start({vms[0]}, Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);

  ASSERT_TRUE(write(vms[0], 0));
  ASSERT_TRUE(remove(source, vms[1]).ok());
  ASSERT_TRUE(create_template(source, {"stranger", 1, 9}).ok());
  ASSERT_EQ(source.agent().hypervisor().store().references(shared), 1U);

  EXPECT_EQ(finish(), kCommitted);
  EXPECT_EQ(count(share(0)), 0) << "a stranger's bytes crossed the wire";
}

TEST_F(Trap, AShareArrivesAfterItsFrameOnTheDestinationHasANewLife) {
  options.set_no_compression(true);  // Or else that frame would be kept as a base.
  world.network.bulk_streams = 2;
  const Names vms = make_guests(1);
  held = bulk_frames;
  start(vms, Options::PRECOPY);
  AWAIT(count(share(0)) == 1);
  const FrameId meant_for_share = frame(vms[0], destination, 0);
  ASSERT_TRUE(write(vms[0], 0));
  AWAIT(count(Kind::kStale) == 1);

  held = share(0);
  AWAIT(landed(vms[0], 0));
  ASSERT_EQ(frame(vms[0], destination, 0), meant_for_share);
  EXPECT_EQ(finish(), kCommitted);
}

// The last sharer may write in place while the frame is in flight.

TEST_F(Trap, TheLastSharerWritesWhileItsFrameIsBeingCopied) {
  const Names vms = make_guests(2);
  ASSERT_TRUE(drop_template(source, image.name).ok());
  const FrameId shared = frame(vms[1], source, 0);
  pause_copying(Gap::kBeforeWork);
  start(vms, Options::PRECOPY);
  AWAIT(paused);

  ASSERT_TRUE(write(vms[0], 0));
  ASSERT_TRUE(write(vms[1], 0));
  EXPECT_NE(frame(vms[1], source, 0), shared) << "it wrote under the copy";
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Trap, TheLastSharerWritesInPlaceWhileItsFrameIsOnTheWire) {
  const Names vms = make_guests(2);
  ASSERT_TRUE(drop_template(source, image.name).ok());
  const FrameId shared = frame(vms[1], source, 0);
  held = bulk_frames;
  start(vms, Options::PRECOPY);
  AWAIT(count(share(0)) == 1);

  ASSERT_TRUE(write(vms[0], 0));
  ASSERT_TRUE(write(vms[1], 0));
  ASSERT_EQ(frame(vms[1], source, 0), shared);
  EXPECT_EQ(finish(), kCommitted);
}

// The first guest to arrive looks like a frame's only user.

TEST_F(Trap, TheFirstGuestToArriveWritesASharedPage) {
  const Names vms = make_guests(2, 0.4);
  held = [&](const Crossing& crossing) {
    return bulk_frames(crossing) && count(Kind::kHandover) > 0;
  };
  start(vms, Options::RELAY);
  AWAIT(count(Kind::kRunning) == 1);
  const bool in_order = copy(vms[0], source).is(Standing::kLent);
  const std::string& first = vms[in_order ? 0 : 1];
  const std::string& second = vms[in_order ? 1 : 0];
  const FrameId shared = frame(first, destination, 0);

  ASSERT_TRUE(write(first, 0));
  ASSERT_TRUE(copy(second, source).is(Standing::kResident));
  EXPECT_NE(frame(first, destination, 0), shared);
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_EQ(frame(second, destination, 0), shared);
}

// Nothing is ordered between streams.

TEST_F(Trap, AReferenceOvertakesItsFrame) {
  const Names vms = make_guests(2);
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 2 && count(share(0)) == 1);

  EXPECT_FALSE(read(vms[1], 0, kWithinLease)) << "it read a frame that is still on the wire";
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_TRUE(read(vms[1], 0));
}

TEST_F(Trap, AnOldCopyOfAPageArrivesAfterANewerOne) {
  world.network.bulk_streams = 2;
  image.pages = 128;
  const Names vms = make_guests(1, 0.5);
  ASSERT_TRUE(write(vms[0], 0));
  uint32_t old_stamp = 0;
  held = [&](const Crossing& crossing) {
    if (old_stamp == 0 && private_page(0)(crossing)) old_stamp = crossing.header.frames().stamp();
    return old_stamp != 0 && crossing.header.frames().stamp() == old_stamp;
  };
  start(vms, Options::PRECOPY);
  AWAIT(count(private_page(0)) == 1);

  ASSERT_TRUE(write(vms[0], 0));
  AWAIT(count(private_page(0)) == 2 && landed(vms[0], 0));
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Trap, APageArrivesBeforeTheWordThatItsLastCopyWasStale) {
  const Names vms = make_guests(1);
  held = [](const Crossing& crossing) {
    return bulk_frames(crossing) || crossing.header.has_stale();
  };
  start(vms, Options::PRECOPY);
  AWAIT(count(share(0)) == 1);
  ASSERT_TRUE(write(vms[0], 0));
  AWAIT(count(Kind::kStale) == 1);

  held = every(Kind::kStale);
  AWAIT(count(private_page(0)) == 1);
  world.scheduler.sleep(50ms);
  EXPECT_EQ(finish(), kCommitted);
}

// A write can land between reading a dirty bit and copying the page.

class TrapInGap : public Stage, public testing::WithParamInterface<Gap> {};

TEST_P(TrapInGap, AWriteRacesTheCopyOfItsPage) {
  image.pages = 128;
  const Names vms = make_guests(1, 0.5);
  ASSERT_TRUE(write(vms[0], 0));
  const FrameId own = frame(vms[0], source, 0);
  source.holds_thread = [&](std::string_view thread, Gap gap) {
    paused = thread == "bulk-out" && gap == GetParam() &&
             source.agent().hypervisor().store().pinned(own);
    return paused;
  };
  start(vms, Options::PRECOPY);
  AWAIT(paused);

  ASSERT_TRUE(write(vms[0], 0));
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_EQ(count(private_page(0)), 2);
}

INSTANTIATE_TEST_SUITE_P(, TrapInGap, testing::Values(Gap::kBeforeWork, Gap::kAfterWork));

TEST_F(Trap, TheAuditFindsAWriteThatWasNeverLoggedEvenOnceTheLentGuestHasOverwrittenIt) {
  image.pages = 128;
  const Names vms = make_guests(1, 0.5);
  ASSERT_TRUE(write(vms[0], 0));
  start(vms, Options::PRECOPY);
  AWAIT(count(private_page(0)) == 1);
  ASSERT_EQ(count(Kind::kHandover), 0);
  violation_expected = true;
  copy(vms[0], source).arena().write(frame(vms[0], source, 0))[0] ^= std::byte{1};

  source.holds_thread =
      destination.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
  AWAIT(count(Kind::kRunning) == 1);
  Client writer = client(vms[0]);
  EXPECT_TRUE(writer.write(0, kPatience));
  EXPECT_FALSE(writer.answered_on_loan());
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), HasSubstr("the audit failed"));
  EXPECT_THAT(move->ending->reason(), testing::EndsWith("in page 0"));
  EXPECT_TRUE(move->ran_on_loan.contains(&world.oracle.lives().at(vms[0])));
}

// Splits grow the footprint.

TEST_F(Trap, AdmissionIsExact) {
  const Names vms = make_guests(3);
  start(vms, Options::PRECOPY, &world.add_machine(image.pages - 1));
  EXPECT_EQ(finish(), api::Migration::REFUSED);
  EXPECT_EQ(count(Kind::kFrames), 0);

  start(vms, Options::PRECOPY, &world.add_machine(image.pages));
  EXPECT_EQ(finish(), kCommitted);
}

class TrapOfGrowth : public Stage {
 protected:
  static constexpr uint32_t kGuests = 8;
  // The last to split a frame keeps it.
  static constexpr uint32_t kGrowth = (kGuests - 1) * kClientPages;

  void split_after_admission(Machine& to) {
    const Names vms = make_guests(kGuests);
    held = every(Kind::kReady);
    start(vms, Options::PRECOPY, &to);
    AWAIT(count(Kind::kReady) == 1);
    ASSERT_LT(to.agent().hypervisor().store().reserved(), kGrowth);
    for (const std::string& vm : vms) {
      for (uint32_t page = 0; page < kClientPages; ++page) ASSERT_TRUE(write(vm, page));
    }
  }
};

TEST_F(TrapOfGrowth, TheReservationIsToppedUp) {
  split_after_admission(world.add_machine(image.pages + kGrowth));
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(TrapOfGrowth, AGroupThatOutgrowsTheCapByOneFrameStaysHome) {
  split_after_admission(world.add_machine(image.pages + kGrowth - 1));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), HasSubstr("outgrew"));
}

TEST_F(TrapOfGrowth, AResidentWritesWhileTheTablesAreBuilt) {
  constexpr uint32_t kSlack = 3;
  const Names vms = make_guests(1, 0.5);
  const Image own{"own", image.pages, 8};
  Machine& snug = world.add_machine(own.pages + image.pages + kSlack);
  ASSERT_TRUE(create_template(snug, own).ok());
  const WorkloadSpec idle{
      .set = "resident", .private_fraction = 0, .writes_per_s = 0, .reads_per_s = 0};
  ASSERT_TRUE(create_set(snug, own, idle, 1).ok());
  held = every(Kind::kMap);
  start(vms, Options::PRECOPY, &snug);
  AWAIT(count(Kind::kMap) == 1);
  ASSERT_EQ(snug.agent().hypervisor().store().available(), 0);

  for (uint32_t page = 0; page < kSlack; ++page)
    EXPECT_TRUE(Client(world, "resident-0").write(page, kPatience));
  EXPECT_EQ(finish(), kCommitted);
}

// A frame may be shared with a guest that stays behind.

TEST_F(Trap, AGuestThatStaysWritesAFrameThatItSharesWithALentOne) {
  const Names vms = make_guests(2);
  ASSERT_TRUE(drop_template(source, image.name).ok());
  held = bulk_frames;
  start({vms[0]}, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  ASSERT_EQ(count(share(15)), 0);

  ASSERT_TRUE(write(vms[1], 15));
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_EQ(source.agent().hypervisor().store().used(), image.pages);
  EXPECT_EQ(destination.agent().hypervisor().store().used(), image.pages);
}

// A template is known by its identity, and a host may hold only part of one.

TEST_F(Trap, TheDestinationHasOtherBytesUnderTheTemplatesName) {
  const Names vms = make_guests(2);
  ASSERT_TRUE(drop_template(source, image.name).ok());
  ASSERT_TRUE(create_template(destination, {image.name, image.pages, image.seed + 1}).ok());
  start(vms, Options::PRECOPY);
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_EQ(move->ending->linked_bytes(), 0U);
}

TEST_F(Trap, TheDestinationHasPartOfTheTemplate) {
  const Names vms = make_guests(2);
  ASSERT_TRUE(write(vms[0], 3));
  start({vms[0]}, Options::PRECOPY);
  ASSERT_EQ(finish(), kCommitted);

  start({vms[1]}, Options::PRECOPY);
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_EQ(move->shares_sent, std::set<uint32_t>{3});
  EXPECT_EQ(frame(vms[0], destination, 4), frame(vms[1], destination, 4));
}

// Nothing that walks page tables belongs in the stall.

TEST_F(Trap, AGuestServesOnTheDestinationWhileEveryWalkIsHeldUp) {
  image = {"vast", 2 * kSliceEntries + 1, 7, 0.995};
  const Names vms = make_guests(1);
  held = every(Kind::kMap);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kMap) > 0);
  ASSERT_TRUE(write(vms[0], 0)) << "it stands still while its page table is sent";

  held = nothing;
  source.holds_thread = destination.holds_thread = [&](std::string_view thread, Gap) {
    return thread == "work" && count(Kind::kReady) > 0;
  };
  AWAIT(count(Kind::kRunning) == 1);
  EXPECT_TRUE(write(vms[0], 1)) << "it stands still for the audit";
  EXPECT_EQ(count(Kind::kDigests), 0);
  EXPECT_EQ(finish(), kCommitted);
}

}  // namespace
}  // namespace caravan::sim

// Damage that strikes a page which has passed one check, and is relied on again: by a later
// handover, a later use, or a checkpoint that is repeated.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class LateDamage : public Stage {
 protected:
  static constexpr uint32_t kPage = 3;
  static constexpr size_t kByte = 1000;  // Clients write only the start of a page.

  // The oracle objects to the damage itself, so these tests judge for themselves.
  LateDamage() { violation_expected = true; }

  void flip(const std::string& vm) {
    copy(vm, destination).arena().write(frame(vm, destination, kPage))[kByte] ^= std::byte{1};
  }
  // Whether the lent guest answers. The request may be executed at home instead.
  bool answers(bool (Client::*request)(uint32_t, Duration), uint32_t page, Duration patience) {
    Client asker = client(vms[0]);
    return (asker.*request)(page, patience) && asker.answered_on_loan();
  }

  void expect_abort() {
    ASSERT_EQ(finish(), api::Migration::ABORTED);
    EXPECT_THAT(move->ending->reason(), testing::EndsWith(fmt::format("in page {}", kPage)));
    for (const std::string& vm : vms)
      EXPECT_EQ(world.oracle.lives().at(vm).find_difference(copy(vm, source)), "");
  }

  const Names vms = make_guests(2);
};

TEST_F(LateDamage, ToASharedFrameBetweenTwoLoansIsFound) {
  held = every(Kind::kDigests);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kDigests) > 0);
  world.scheduler.sleep(100ms);
  cut_link(1);
  ASSERT_TRUE(live_on(source, vms, 2s));
  world.scheduler.sleep(4s);
  flip(vms[0]);
  cut_link(0);
  expect_abort();
}

TEST_F(LateDamage, ToASharedFrameBetweenTwoGuestsHandoversIsFound) {
  Copy& slow_to_stop = copy(vms[1], source);
  ++slow_to_stop.process().freezes;
  ASSERT_TRUE(slow_to_stop.control().gate.try_enter());
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kDigests) == 1);
  ASSERT_FALSE(copy(vms[1], destination).may_execute());
  flip(vms[1]);
  (void)slow_to_stop.control().gate.leave_and_ring();
  world.scheduler.thaw(slow_to_stop.process());
  expect_abort();
}

// The guest has leave, and its host cannot commit, so it stays on loan, even across a new link.
class LateDamageOnLoan : public LateDamage {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write(vms[0], kPage));
    held = every(Kind::kLeave);
    start({vms[0]}, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    ++etcd_cuts(destination);
    release();
    AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  }
  void TearDown() override {
    cut_etcd(0);
    Stage::TearDown();
  }

  // The request is executed, and goes into a checkpoint of its own.
  void ask_in_vain(bool (Client::*request)(uint32_t, Duration), uint32_t page) {
    const int checkpoints = count(Kind::kCheckpoints);
    ASSERT_FALSE(answers(request, page, 10ms));
    ASSERT_GT(count(Kind::kCheckpoints), checkpoints);
  }
  void replace_link() {
    const int links = count(Kind::kResumed);
    world.network.circuit_of(move->id)->reset();
    AWAIT(count(Kind::kResumed) > links);
    release();
    world.scheduler.sleep(50ms);
  }
  void expect_abort() {
    (void)cancel(*move);
    LateDamage::expect_abort();
  }
};

// The page has been read, and no checkpoint can be taken for a moment.
class LateDamageAfterASoundRead : public LateDamageOnLoan {
 protected:
  void SetUp() override {
    LateDamageOnLoan::SetUp();
    held = [this, until = world.scheduler.now() + 30ms](const Crossing& crossing) {
      return crossing.header.has_checkpoints() && world.scheduler.now() < until;
    };
    ask_in_vain(&Client::write, kPage + 1);  // Its checkpoint blocks the lane.
    ASSERT_FALSE(answers(&Client::read, kPage, 10ms));
    ASSERT_NE(copy(vms[0], destination).control().read_digest, Digest{});
    flip(vms[0]);
  }
};

TEST_F(LateDamageAfterASoundRead, IsNotServed) {
  EXPECT_FALSE(answers(&Client::read, kPage, 100ms));
  expect_abort();
}

TEST_F(LateDamageAfterASoundRead, DoesNotGoBackWithAWrite) {
  EXPECT_FALSE(answers(&Client::write, kPage, 100ms));
  expect_abort();
}

using RepeatedCheckpoint = LateDamageOnLoan;

TEST_F(RepeatedCheckpoint, DoesNotCarryHomeWhatALostOneFoundDamaged) {
  held = every(Kind::kCheckpoints);
  flip(vms[0]);
  ask_in_vain(&Client::write, kPage);
  replace_link();
  expect_abort();
}

TEST_F(RepeatedCheckpoint, DoesNotReleaseAReplyThatWasReadFromADamagedPage) {
  held = every(Kind::kCheckpoints);
  flip(vms[0]);
  ask_in_vain(&Client::read, kPage);
  const int receipts = count(Kind::kApplied);
  replace_link();
  EXPECT_EQ(count(Kind::kApplied), receipts);
  expect_abort();
}

TEST_F(RepeatedCheckpoint, DoesNotCarryHomeAPageThatWasDamagedAfterItWasFirstSent) {
  held = every(Kind::kCheckpoints);
  ask_in_vain(&Client::write, kPage);
  flip(vms[0]);
  replace_link();
  expect_abort();
}

TEST_F(RepeatedCheckpoint, DoesNotOverwriteAPageWhoseReceiptAloneWasLost) {
  held = every(Kind::kApplied);
  ASSERT_TRUE(answers(&Client::write, kPage, 10ms));
  flip(vms[0]);
  replace_link();
  expect_abort();
}

TEST_F(RepeatedCheckpoint, IsAppliedIfItIsSoundWhicheverOfTheEarlierOnesWere) {
  violation_expected = false;
  int& cuts = world.network.wire(destination.name(), source.name()).cuts;
  ++cuts;
  for (const uint32_t page : {kPage, kPage + 1, kPage, kPage + 2, kPage + 2})
    ask_in_vain(&Client::write, page);
  for (const uint32_t page : {kPage, kPage + 1}) ask_in_vain(&Client::read, page);
  // The first two are applied, and their receipts are lost.
  held = [](const Crossing& crossing) {
    return crossing.header.has_applied() ||
           (crossing.header.has_checkpoints() &&
            crossing.header.checkpoints().checkpoints(0).number() > 2);
  };
  --cuts;
  AWAIT(count(Kind::kApplied) == 2);
  replace_link();
  EXPECT_TRUE(answers(&Client::write, kPage, 50ms));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(move->ending->mismatches_size(), 0);
}

}  // namespace
}  // namespace caravan::sim

// An Audit alone, against digests that are worked out a page at a time.

#include "migration/transfer/audit.h"

#include <gtest/gtest.h>

#include <functional>

#include "boundary/heap_guest.h"

namespace caravan {
namespace {

// Forks of one parent, whose tables take several steps and end within a block.
class AuditTest : public testing::Test, public Environment {
 protected:
  static constexpr uint32_t kGuests = 8;
  static constexpr uint32_t kPages = kSliceEntries + 1000;
  static constexpr GuestIndex kFirst{0};
  static constexpr GuestIndex kSecond{1};
  static constexpr PageNumber kShared{4001};

  Instant now() const override { return time; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}
  void preemptible(absl::FunctionRef<void()> work) override {
    ++batches_hashed;
    if (meanwhile) std::exchange(meanwhile, nullptr)();
    work();
  }

  AuditTest() {
    Pins parent(host.store());
    for (uint32_t page = 0; page < kPages; ++page) {
      if (page % 10 == 0) {
        parent.add(kZeroFrame);
      } else {
        fill_with_noise(host.store().arena().write(parent.add_new(unreserved).value()), page);
      }
    }
    for (uint32_t i = 0; i < kGuests; ++i) {
      group.push_back(host.create({.name = fmt::format("vm{}", i), .pages = kPages}).value());
      memory(GuestIndex{i}).map(PageNumber{0}, parent.frames());
      for (uint32_t page = 2 * i; page < kPages; page += 5000) replace(GuestIndex{i}, page);
    }
    audit.emplace(host, group, /*seed=*/7);
    for (const GuestIndex guest : group.indexes()) audit->prepare(guest);
  }

  GuestMemory& memory(GuestIndex guest) { return group[guest]->memory(); }
  void replace(GuestIndex guest, uint32_t page) {
    HeapGuest::Bytes bytes;
    fill_with_noise(bytes, mix(++writes));
    const auto writer = memory(guest).install(std::array{PageNumber{page}}, unreserved).value();
    writer->fill(bytes);
    writer->publish();
  }

  wire::Digests contents(GuestIndex guest) {
    std::vector<Digest> blocks(audit->blocks(guest));
    for (uint32_t page = 0; page < kPages; ++page) {
      memory(guest).read(std::array{PageNumber{page}})->visit([&](size_t, PageView bytes) {
        blocks[page / Audit::kBlockPages].add(PageNumber{page}, audit->hash(bytes));
      });
    }
    wire::Digests digests;
    for (const Digest& block : blocks) *digests.add_blocks() = to_wire(block);
    return digests;
  }
  void hand_over(GuestIndex guest, uint32_t loan = 1) {
    expected[guest] = contents(guest);
    audit->begin(guest, loan);
  }
  void sweep() {
    while (audit->sweep_some([](GuestIndex, uint32_t, uint32_t) {})) continue;
  }
  bool passes(GuestIndex guest) {
    return audit->complete(guest) && !audit->compare(guest, expected[guest]);
  }

  Instant time{1h};
  std::function<void()> meanwhile;  // It runs while the next batch is pinned.
  uint32_t batches_hashed = 0;
  uint64_t writes = 0;
  HeapBackend backend{64};
  Hypervisor host{*this, FrameStore::create(2 * kPages).value(), backend};
  Reservation unreserved{host.store()};
  Group group;
  PerGuest<wire::Digests> expected = PerGuest<wire::Digests>(kGuests);
  std::optional<Audit> audit;
};

TEST_F(AuditTest, ForksThatGoInTurnsDoNotEachHashWhatTheyShare) {
  audit->put_shares_off();
  uint32_t for_one = 0;
  for (const GuestIndex guest : group.indexes()) {
    hand_over(guest);
    sweep();
    if (guest == kFirst) for_one = batches_hashed;
  }
  for (const GuestIndex guest : group.indexes()) EXPECT_TRUE(passes(guest));
  EXPECT_LT(batches_hashed, 3 * for_one);
}

TEST_F(AuditTest, SharedFramesDoNotWaitForAHandoverThatNeverComes) {
  audit->put_shares_off();
  for (const GuestIndex guest : {kFirst, kSecond}) {
    hand_over(guest);
    sweep();
  }
  EXPECT_FALSE(audit->complete(kSecond));
  time += 2s;
  sweep();
  EXPECT_TRUE(passes(kSecond));
}

TEST_F(AuditTest, AHashFromBeforeAHandoverDoesNotServeIt) {
  hand_over(kFirst);
  sweep();
  const wire::Digests sound = contents(kSecond);
  host.store().arena().write(memory(kSecond).identify(kShared))[9] ^= std::byte{1};
  hand_over(kSecond);
  sweep();
  EXPECT_EQ(audit->compare(kSecond, sound).value().first_page, kShared);
}

TEST_F(AuditTest, PagesThatChangeUnderASweepCountAsTheyWere) {
  hand_over(kFirst);
  meanwhile = [&] {
    for (const uint32_t page : {0U, 1U, 10U, 70U, kPages - 1}) {
      audit->capture(kFirst, std::array{PageNumber{page}});
      replace(kFirst, page);
    }
    sweep();
    EXPECT_FALSE(audit->complete(kFirst));
  };
  sweep();
  EXPECT_TRUE(passes(kFirst));
}

TEST_F(AuditTest, ASweepOfAnEarlierLoanLeavesNothing) {
  hand_over(kFirst);
  meanwhile = [&] {
    audit->end(kFirst);
    replace(kFirst, 1);
    hand_over(kFirst, 2);
  };
  sweep();
  EXPECT_TRUE(passes(kFirst));
}

TEST_F(AuditTest, GoesOnAsAbsentPagesArrive) {
  hand_over(kFirst);
  const std::array frames{memory(kFirst).identify(kShared),
                          memory(kFirst).identify(PageNumber{kPages - 1})};
  for (const FrameId frame : frames) host.store().arena().set_absent(frame, true);
  for (const FrameId frame : frames) {
    sweep();
    EXPECT_FALSE(audit->complete(kFirst));
    host.store().arena().set_absent(frame, false);
  }
  sweep();
  EXPECT_TRUE(passes(kFirst));
}

}  // namespace
}  // namespace caravan

#include "hypervisor/simulated/guest/mmu.h"

#include <gtest/gtest.h>

#include "hypervisor/simulated/guest/testing/rig.h"

namespace caravan {
namespace {

class MmuOnLoan : public testing::Test {
 protected:
  static constexpr PageNumber kPage{3};

  MmuOnLoan() {
    rig.start();
    EXPECT_EQ(rig.ask("SET 3 sound"), "+OK\r\n");
    rig.control.tracks_reads = true;
    sound.add(kPage, rig.region.read_set().hash(bytes()));
  }

  MutablePageView bytes() { return rig.arena.write(rig.region.page_table().get(kPage).frame); }
  Digest take() {
    return rig.region.read_set().take([](PageNumber) {});
  }

  Rig rig{"name=g reads_per_s=0 writes_per_s=0"};
  Mmu mmu{rig.region, rig.arena};
  Digest sound;
};

TEST_F(MmuOnLoan, ASecondReadThatFindsOtherBytesSpoilsTheDigestAndNamesThePage) {
  mmu.readable(kPage);
  bytes()[1000] ^= std::byte{1};
  mmu.readable(kPage);
  bytes()[1000] ^= std::byte{1};
  EXPECT_TRUE(take().differs_only_in(kPage, sound));
}

TEST_F(MmuOnLoan, AReadIsGivenTheBytesThatWereHashed) {
  const std::byte* const read = mmu.readable(kPage);
  bytes()[1000] ^= std::byte{1};
  EXPECT_EQ(read[1000], std::byte{0});
}

TEST_F(MmuOnLoan, TheGuestsOwnWriteIsNotTakenForDamage) {
  mmu.readable(kPage);
  mmu.writable(kPage)[1000] = std::byte{1};
  mmu.mark_written(kPage);
  mmu.readable(kPage);
  EXPECT_EQ(take(), sound);
}

}  // namespace
}  // namespace caravan

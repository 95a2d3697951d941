#include "migration/transfer/states.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace caravan {
namespace {

std::string noise(size_t bytes) {
  std::string state(bytes, '\0');
  fill_with_noise(std::as_writable_bytes(std::span(state)), 1);
  return state;
}

wire::Checkpoints::Checkpoint packed(StatePacker& packer, uint64_t number, std::string state) {
  wire::Checkpoints::Checkpoint checkpoint;
  checkpoint.set_number(number);
  checkpoint.set_state(std::move(state));
  packer.pack(checkpoint);
  return checkpoint;
}

TEST(States, OnlyWhatHasChangedCrossesEvenIfTheRestHasShifted) {
  StatePacker packer;
  StateUnpacker unpacker;
  std::string state = noise(70'000);
  EXPECT_EQ(unpacker.unpack(packed(packer, 1, state)).value(), state);
  for (uint64_t number = 2; number < 6; ++number) {
    state.insert(number * 1000, "another timer");
    const auto checkpoint = packed(packer, number, state);
    EXPECT_LT(checkpoint.state().size(), 500);
    EXPECT_EQ(unpacker.unpack(checkpoint).value(), state);
  }
}

TEST(States, OneWhoseBaseWasLostIsOfNoUseUntilThePackerStartsAgain) {
  StatePacker packer;
  StateUnpacker unpacker;
  const std::string state = noise(10'000);
  ASSERT_TRUE(unpacker.unpack(packed(packer, 1, state)).ok());
  packed(packer, 2, state + "lost");
  EXPECT_TRUE(absl::IsNotFound(unpacker.unpack(packed(packer, 3, state)).status()));
  packer.start_again();
  EXPECT_EQ(unpacker.unpack(packed(packer, 4, state)).value(), state);
}

TEST(States, AWrongBaseOrACutShortStateIsAnError) {
  std::string state = noise(10'000);
  const std::string difference = pack_state(noise(10'000), state).value();
  EXPECT_FALSE(unpack_state(difference.substr(0, difference.size() - 1), state).ok());
  state[5000] ^= 1;
  EXPECT_FALSE(unpack_state(difference, state).ok());
  EXPECT_FALSE(unpack_state("").ok());
}

TEST(States, ASmallOneGoesAsItIs) {
  StatePacker packer;
  EXPECT_EQ(packed(packer, 1, "registers").state(), "registers");
}

}  // namespace
}  // namespace caravan

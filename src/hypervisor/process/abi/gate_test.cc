#include "hypervisor/process/abi/gate.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(Gate, RingsOnOpeningOnlyForAGuestThatWasTurnedAway) {
  Gate gate;
  EXPECT_TRUE(gate.stopped());
  EXPECT_FALSE(gate.try_enter());
  EXPECT_TRUE(gate.open_and_ring());

  gate.close();
  EXPECT_FALSE(gate.open_and_ring());
}

TEST(Gate, AGuestThatIsInsideStopsOnlyAsItLeaves) {
  Gate gate;
  ASSERT_FALSE(gate.open_and_ring());
  ASSERT_TRUE(gate.try_enter());
  EXPECT_FALSE(gate.leave_and_ring());

  ASSERT_TRUE(gate.try_enter());
  gate.close();
  EXPECT_TRUE(gate.closing());
  EXPECT_FALSE(gate.stopped());
  EXPECT_TRUE(gate.leave_and_ring());
  EXPECT_TRUE(gate.stopped());
}

}  // namespace
}  // namespace caravan

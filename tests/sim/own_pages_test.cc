// A write needs an agent only if it needs a frame.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class OwnPages : public Stage {
 protected:
  std::string clone() {
    const WorkloadSpec idle{.set = "clones", .writes_per_s = 0, .reads_per_s = 0};
    return clone_set(source, vm, idle, 1).value()[0];
  }

  bool writes_without_an_agent(uint32_t page) {
    world.scheduler.sleep(1s);
    ++source.agent().process().freezes;
    const bool answered = write(vm, page);
    world.scheduler.thaw(source.agent().process());
    return answered;
  }

  const std::string vm = make_guests(1)[0];
};

TEST_F(OwnPages, AGuestWritesThemWithoutAnAgentOnceItsCloneIsGone) {
  ASSERT_TRUE(write(vm, 3));
  ASSERT_TRUE(remove(source, clone()).ok());
  EXPECT_TRUE(writes_without_an_agent(3));
}

TEST_F(OwnPages, OrHasACopyOfItsOwn) {
  ASSERT_TRUE(write(vm, 3) && write(vm, 4));
  ASSERT_TRUE(write(clone(), 3));
  EXPECT_TRUE(writes_without_an_agent(3));
  EXPECT_FALSE(writes_without_an_agent(4));
}

TEST_F(OwnPages, OrOnceItIsHomeFromALoan) {
  held = bulk_frames;
  start({vm}, Options::POSTCOPY);
  AWAIT(copy(vm, source).is(Standing::kLent));
  ASSERT_TRUE(write(vm, 3));
  ASSERT_TRUE(cancel(*move).ok());
  release();
  ASSERT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_TRUE(writes_without_an_agent(3));
}

}  // namespace
}  // namespace caravan::sim

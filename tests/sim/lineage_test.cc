// Guests that change a little at a time, faster than the seeds' do.

#include "migration/transfer/lineage.h"

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class SmallWrites : public Stage {
 protected:
  Names make(const WorkloadSpec& spec) {
    image = {"base", 200, 7};
    CHECK(create_template(source, image).ok());
    return create_set(source, image, spec, 2).value();
  }

  static Filter differs_from(Base::Kind kind) {
    return [=](const Crossing& crossing) {
      return std::ranges::any_of(crossing.header.frames().differences(), [&](const auto& list) {
        return std::ranges::any_of(list.bases(),
                                   [&](uint64_t code) { return Base::of(code).kind == kind; });
      });
    };
  }

  const Filter differs_from_last = differs_from(Base::Kind::kSlot);
  const Filter differs_from_stale = differs_from(Base::Kind::kStale);
};

TEST_F(SmallWrites, AreResentAsDifferencesThoughALinkIsLostWithSomeOfThem) {
  const Names vms = make({.set = "hot",
                          .private_fraction = 0.5,
                          .writes_per_s = 1000,
                          .reads_per_s = 0,
                          .write_bytes = 16,
                          .cow_fraction = 0,
                          .zipf = 0});
  start(vms, Options::PRECOPY);
  ASSERT_TRUE(world.await([&] { return count(differs_from_last) > 2; }, 10s, 1ms));
  cut_link(1);
  world.scheduler.sleep(kSilenceLimit + 1s);
  const int before = count(differs_from_last);
  cut_link(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(count(Kind::kResumed), 1);
  EXPECT_GT(count(differs_from_last), before);
}

TEST_F(SmallWrites, ToColdPagesAreResentAsTheirLines) {
  const Names vms = make({.set = "cold",
                          .private_fraction = 0.5,
                          .writes_per_s = 20,
                          .reads_per_s = 0,
                          .write_bytes = 16,
                          .cow_fraction = 0,
                          .zipf = 0});
  start(vms, Options::PRECOPY);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_GT(count(differs_from_stale), 0);
}

TEST_F(SmallWrites, ThatSplitFramesInBatchesMoveWithTheirSharing) {
  const Names vms = make({.set = "splitting",
                          .private_fraction = 0.1,
                          .writes_per_s = 5000,
                          .reads_per_s = 0,
                          .write_bytes = 16,
                          .cow_fraction = 0.3,
                          .split_limit = 0.8});
  bandwidth_bits_per_s = 1'000'000'000;
  start(vms, Options::POSTCOPY);
  const auto owes = [&](const std::string& vm) {
    return copy(vm, destination).control().gate.owes_writes();
  };
  AWAIT(count(Kind::kRunning) > 0);
  EXPECT_TRUE(world.await([&] { return std::ranges::any_of(vms, owes); }, 100ms, 1us));
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

// P7: a write that the end of a loan has undone leaves the sharing as it was.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class UndoneWrite : public Stage {
 protected:
  static constexpr uint32_t kPage = 3;

  // Each writes the page on loan, and comes home before the source has heard of that. Its
  // process there dies meanwhile, or it would execute the request again.
  void undo_writes_of(const Names& writers) {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(count(Kind::kDigests) == 2);
    held = every(Kind::kCheckpoints);
    for (const std::string& vm : writers) ASSERT_FALSE(client(vm).write(kPage, 10ms));
    ASSERT_NE(frame(vms[0], destination, kPage), frame(vms[1], destination, kPage));
    for (const std::string& vm : writers) world.kill(copy(vm, source));
    ASSERT_TRUE(live_on(source, writers, 2s));
    ASSERT_EQ(frame(vms[0], source, kPage), frame(vms[1], source, kPage));
  }

  bool arrived_shared() {
    return frame(vms[0], destination, kPage) == frame(vms[1], destination, kPage);
  }

  const Names vms = make_guests(2);
};

TEST_F(UndoneWrite, CostsItsPageNoSharing) {
  ASSERT_NO_FATAL_FAILURE(undo_writes_of({vms[0]}));
  ASSERT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(arrived_shared());
}

TEST_F(UndoneWrite, NorDoThoseOfAllWhoSharedIt) {
  ASSERT_NO_FATAL_FAILURE(undo_writes_of(vms));
  ASSERT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(arrived_shared());
  EXPECT_EQ(move->ending->shared_frames_resent(), 0);
}

TEST_F(UndoneWrite, NorDoesOneWhosePageIsLostWithALink) {
  ASSERT_NO_FATAL_FAILURE(undo_writes_of({vms[0]}));
  bool lost = false;
  held = [&](const Crossing& crossing) {
    const bool undone = !crossing.header.frames().undone().empty();
    lost |= undone;
    return undone;
  };
  AWAIT(lost);
  world.network.circuit_of(move->id)->reset();
  ASSERT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(arrived_shared());
}

TEST_F(UndoneWrite, ButOneThatIsMadeAgainDoes) {
  ASSERT_NO_FATAL_FAILURE(undo_writes_of({vms[0]}));
  held = [](const Crossing&) { return false; };
  ASSERT_TRUE(write(vms[0], kPage));
  ASSERT_EQ(finish(), Migration::COMMITTED);
  EXPECT_FALSE(arrived_shared());
  EXPECT_TRUE(read(vms[0], kPage) && read(vms[1], kPage));
}

TEST_F(UndoneWrite, IsCountedSoThatTheReportExplainsEveryPageSent) {
  ASSERT_NO_FATAL_FAILURE(undo_writes_of(vms));
  ASSERT_EQ(finish(), Migration::COMMITTED);
  const Migration& report = *move->ending;
  EXPECT_EQ(report.shared_frames_sent() + report.private_pages_sent(),
            report.footprint_bytes() / kPageBytes + report.pages_dirtied());
}

}  // namespace
}  // namespace caravan::sim

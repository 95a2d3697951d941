// What a migration's record says afterwards of where its time went.

#include <numeric>

#include "base/testing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using Span = Migration::Timeline::Span;

class RecordedTimeline : public Stage {
 protected:
  // The guests are on loan, and stay so while the source's audit is held up.
  void lend() {
    start(vms, Options::POSTCOPY);
    began = world.scheduler.now();
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(report().vms_lent() == 2);
  }
  void wait_until(Duration time) { world.scheduler.sleep(began + time - world.scheduler.now()); }
  // In milliseconds from the start.
  int64_t when_it_waits_for(Migration::Obstacle obstacle) {
    EXPECT_TRUE(world.await([&] { return report().waits_for() == obstacle; }, 5s, 250us));
    return (world.scheduler.now() - began) / 1ms;
  }

  // From etcd.
  Migration record() {
    world.scheduler.sleep(1s);
    Result<MigrationEntry> entry;
    must(source.call([&](Agent& agent) {
      return (entry = agent.host().registry.migration(move->id)).status();
    }));
    EXPECT_FALSE(entry->open);
    return entry->record.status();
  }
  static Span only(Migration::Obstacle obstacle, const Migration& status) {
    const auto& spans = status.timeline().spans();
    const auto found = std::ranges::find(spans, obstacle, &Span::waits_for);
    EXPECT_EQ(std::ranges::count(spans, obstacle, &Span::waits_for), 1);
    return found == spans.end() ? Span() : *found;
  }

  const Names vms = make_guests(2, 0.5);
  Time began{};
};

TEST_F(RecordedTimeline, HasEachPhaseOfAPlainDrainAndAddsUpToItsFigures) {
  start(vms, Options::POSTCOPY);
  ASSERT_EQ(finish(), Migration::COMMITTED);
  const Migration status = record();
  std::vector<Migration::State> states;
  for (const Span& span : status.timeline().spans()) states.push_back(span.state());
  EXPECT_THAT(states, testing::IsSupersetOf({Migration::ADMITTING, Migration::COPYING,
                                             Migration::LENT, Migration::COMMITTING}));
  EXPECT_TRUE(std::ranges::is_sorted(states));
  EXPECT_EQ(status.timeline().length_ms(), std::lround(status.seconds() * 1e3));
  const auto& sent = status.timeline().wire_bytes();
  EXPECT_EQ(std::reduce(sent.begin(), sent.end()), status.wire_bytes());
  EXPECT_EQ(status.recalls(), 0);
}

TEST_F(RecordedTimeline, ShowsACutOfTenSecondsWithItsRecalls) {
  lend();
  wait_until(2s);
  cut_link(1);
  const int64_t lost_ms = when_it_waits_for(Migration::LINK);
  wait_until(12s);
  cut_link(0);
  const int64_t back_ms = when_it_waits_for(Migration::NOTHING);
  ASSERT_EQ(finish(), Migration::COMMITTED);
  const Migration status = record();
  const Span cut = only(Migration::LINK, status);
  EXPECT_NEAR(cut.start_ms(), lost_ms, 1);
  EXPECT_NEAR(cut.start_ms() + cut.length_ms(), back_ms, 1);
  EXPECT_THAT(cut.reason(), testing::MatchesRegex("lost the link to h2: [^;]*"));
  const Migration::Timeline& timeline = status.timeline();
  ASSERT_EQ(timeline.step_ms(), 400);
  EXPECT_GT(timeline.reverse_wire_bytes(4), 0);
  for (int step = 6; step < 29; ++step) EXPECT_EQ(timeline.reverse_wire_bytes(step), 0) << step;
  EXPECT_EQ(timeline.recalls(5) + timeline.recalls(6) + timeline.recalls(7), 2);
  EXPECT_EQ(status.recalls(), 2);
}

TEST_F(RecordedTimeline, ShowsAPauseToTheMillisecond) {
  lend();
  wait_until(1s);
  const auto steer = [&](const std::function<void(Source&)>& change) {
    must(source.call([&](Agent&) { return move->outbounds().at(0)->steer(change).status(); }));
  };
  steer([](Source& migration) { migration.pause("ops"); });
  const int64_t home_ms = when_it_waits_for(Migration::OPERATOR);
  wait_until(61s);
  steer([](Source& migration) { migration.resume(); });
  ASSERT_EQ(finish(), Migration::COMMITTED);
  const Migration status = record();
  const Span pause = only(Migration::OPERATOR, status);
  EXPECT_EQ(pause.reason(), "paused by ops");
  EXPECT_NEAR(pause.start_ms(), home_ms, 1);
  EXPECT_NEAR(pause.start_ms() + pause.length_ms(), 61'000, 1);
  EXPECT_EQ(status.recalls(), 2);
  EXPECT_EQ(status.timeline().step_ms(), 1600);
}

TEST_F(RecordedTimeline, ShowsAWaitForEtcd) {
  lend();
  wait_until(1s);
  cut_etcd(1);
  release();
  const int64_t stuck_ms = when_it_waits_for(Migration::ETCD);
  wait_until(21s);
  cut_etcd(0);
  const int64_t free_ms = when_it_waits_for(Migration::NOTHING);
  ASSERT_EQ(finish(), Migration::COMMITTED);
  const Migration status = record();
  const Span wait = only(Migration::ETCD, status);
  EXPECT_NEAR(wait.start_ms(), stuck_ms, 1);
  EXPECT_NEAR(wait.start_ms() + wait.length_ms(), free_ms, 1);
  EXPECT_EQ(wait.recalls(), 2);
}

TEST_F(RecordedTimeline, CountsNoRecallForAnAbort) {
  lend();
  wait_until(1s);
  must(source.call([&](Agent&) {
    move->outbounds().at(0)->cancel("enough");
    return ok();
  }));
  ASSERT_EQ(finish(), Migration::ABORTED);
  const Migration status = record();
  EXPECT_NEAR(status.timeline().length_ms(), 1000, 50);
  EXPECT_EQ(status.recalls(), 0);
}

}  // namespace
}  // namespace caravan::sim

#include "registry/store/read_batches.h"

#include <atomic>
#include <future>
#include <thread>

#include "base/notifier.h"
#include "base/testing.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::Key;

TEST(ReadBatches, ReadsThatHaveToWaitGoAsOneAndEachGetsItsOwnFreshAnswer) {
  MemoryStore store;
  Notifier held;
  std::atomic<int> sent = 0;
  std::atomic<int> ordered = 0;
  const auto send = [&](const Transaction& transaction) {
    Result<Store::Reply> reply = store.transact(transaction);
    ordered += transaction.ordered ? 1 : 0;
    ++sent;
    held.wait(1h);
    return reply;
  };
  ReadBatches batches(send, 1h);
  const auto begin = [&](const Transaction& transaction) {
    return std::async(std::launch::async,
                      [&, transaction] { return must(batches.read(transaction)).entries; });
  };
  const KeyRange all = KeyRange::under("k");
  std::vector<decltype(begin({}))> early(ReadBatches::kMostUnderWay);
  for (auto& read : early) read = begin({.reads = {{all}}});
  while (sent < ReadBatches::kMostUnderWay) std::this_thread::yield();

  must(store.transact({.writes = {{"k1", ""}, {"k2", ""}, {"k3", ""}}}));
  auto first_two = begin({.reads = {{all, 2}}});
  auto last = begin({.reads = {{KeyRange::only("k3")}}, .ordered = true});
  while (batches.waiting() < 2) std::this_thread::yield();
  held.close();

  EXPECT_THAT(first_two.get(), ElementsAre(Key("k1"), Key("k2")));
  EXPECT_THAT(last.get(), ElementsAre(Key("k3")));
  for (auto& read : early) EXPECT_THAT(read.get(), testing::IsEmpty());
  EXPECT_EQ(sent, ReadBatches::kMostUnderWay + 1);
  EXPECT_EQ(ordered, 1);
}

TEST(ReadBatches, TakeNothingThatEtcdMayRefuse) {
  EXPECT_TRUE(ReadBatches::takes({.reads = {{KeyRange::only("k")}}}));
  EXPECT_FALSE(ReadBatches::takes({.reads = {{KeyRange::under("")}}}));
  EXPECT_FALSE(ReadBatches::takes({.reads = {{KeyRange::only(std::string(1 << 20, 'k'))}}}));
  EXPECT_FALSE(ReadBatches::takes({.reads = {{KeyRange::only("k"), 0, Revision{1}}}}));
}

}  // namespace
}  // namespace caravan

#include "registry/store/write_batches.h"

#include <latch>
#include <set>
#include <thread>

#include "base/testing.h"

namespace caravan {
namespace {

Transaction put(const std::string& key) { return {.writes = {{key, ""}}}; }

class WriteBatchesTest : public testing::Test {
 protected:
  // Makes the writes in this order while etcd is kept busy. Gives each batch as its writes' keys.
  std::multiset<std::string> batches_of(const std::vector<Transaction>& writes) {
    std::vector<std::jthread> threads;
    for (int i = 0; i < WriteBatches::kMostUnderWay; ++i)
      threads.emplace_back([&] { must(batches_.write(put("busy"))); });
    busy_.wait();
    outcomes.resize(writes.size());
    for (size_t i = 0; i < writes.size(); ++i) {
      threads.emplace_back([&, i] {
        const Result<Store::Reply> reply = batches_.write(writes[i]);
        outcomes[i] = reply.ok() ? reply->entries.begin()->first : "failed";
        ++ended_;
      });
      while (batches_.waiting() + ended_ <= i) std::this_thread::yield();
    }
    released_.count_down();
    threads.clear();
    return sent_;
  }

  std::vector<std::string> outcomes;

 private:
  Result<std::vector<Store::Reply>> send(const std::vector<const Transaction*>& batch) {
    std::string keys;
    std::vector<Store::Reply> replies;
    for (const Transaction* const each : batch) {
      keys += each->writes.front().key;
      replies.emplace_back().entries[each->writes.front().key];
    }
    if (keys == "busy") {
      busy_.count_down();
      released_.wait();
      return replies;
    }
    const MutexLock lock(mutex_);
    sent_.insert(keys);
    if (keys.find('!') != std::string::npos) return error(Code::kResourceExhausted, "full");
    return replies;
  }

  std::latch busy_{WriteBatches::kMostUnderWay};
  std::latch released_{1};
  std::atomic<size_t> ended_ = 0;
  Mutex mutex_;
  std::multiset<std::string> sent_;
  WriteBatches batches_{std::bind_front(&WriteBatchesTest::send, this), 1h};
};

TEST_F(WriteBatchesTest, OnlyWritesThatDoNotMeetGoTogether) {
  Transaction needs_a = put("c");
  needs_a.parts = {{.conditions = {Condition::absent(KeyRange::under("a"))}}};
  Transaction reads_e = put("d");
  reads_e.reads = {{KeyRange::only("e")}};
  Transaction urgent = put("u");
  urgent.urgent = true;
  const Transaction leased{.writes = {{"l", "", LeaseId{1}}}};
  EXPECT_THAT(
      batches_of({put("a"), put("b"), needs_a, reads_e, put("e"), put("a"), urgent, leased}),
      testing::UnorderedElementsAre("abd", "ce", "a", "u", "l"));
  EXPECT_THAT(outcomes, testing::ElementsAre("a", "b", "c", "d", "e", "a", "u", "l"));
}

TEST_F(WriteBatchesTest, ARefusalFailsOnlyTheWriteThatCausedIt) {
  EXPECT_THAT(batches_of({put("a"), put("!")}), testing::UnorderedElementsAre("a!", "a", "!"));
  EXPECT_THAT(outcomes, testing::ElementsAre("a", "failed"));
}

TEST_F(WriteBatchesTest, ABatchStaysWithinEtcdsLimit) {
  Transaction wide = put("w");
  wide.reads.resize(Transaction::kMaxOperations - 3, {KeyRange::only("r")});
  EXPECT_THAT(batches_of({put("a"), wide, put("b")}), testing::UnorderedElementsAre("aw", "b"));
}

}  // namespace
}  // namespace caravan

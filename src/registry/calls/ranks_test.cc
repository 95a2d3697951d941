#include "registry/calls/ranks.h"

#include <google/protobuf/text_format.h>

#include <latch>
#include <thread>

#include "base/testing.h"
#include "registry/calls/hosts_service.h"
#include "registry/calls/server.h"
#include "registry/records/keys.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using testing::ElementsAre;

calls::Request request_of(const std::string& text) {
  calls::Request request;
  CHECK(google::protobuf::TextFormat::ParseFromString(text, &request));
  return request;
}

TEST(RanksTest, ACommitsStepsComeFirstAndAStartsCallsLast) {
  const std::vector<std::pair<std::string, Rank>> table = {
      {"commit { id: 'm' }", Rank::kCommit},
      {"record_leave { id: 'm' }", Rank::kCommit},
      {"list_arrivals { id: 'm' }", Rank::kCommit},
      {"rejoin {}", Rank::kCommit},
      {"sync {}", Rank::kLife},
      {"probe { id: 'm' }", Rank::kMigration},
      {"open_migration { record { status { id: 'm' } } }", Rank::kMigration},
      {"find_migration: 'm'", Rank::kMigration},
      {"incarnation: 1 find_host: 'b'", Rank::kMigration},
      {"find_host: 'a'", Rank::kRest},
      {"register_host {}", Rank::kRest},
      {"record_events {}", Rank::kRest},
      {"", Rank::kRest},
  };
  for (const auto& [text, rank] : table) EXPECT_EQ(rank_of(request_of(text)), rank) << text;
}

// One thread, which the first call holds until `go`. Time passes only when the test says so.
class CallQueueTest : public testing::Test {
 protected:
  CallQueueTest() {
    std::latch begun(1);
    queue_->add({[&] {
      begun.count_down();
      gate_.wait();
      return true;
    }});
    begun.wait();
  }

  void add(const std::string& name, size_t bytes = 0) {
    const auto note = [this](const std::string& what) {
      const MutexLock lock(mutex_);
      log_.push_back(what);
      return true;
    };
    queue_->add({[=] { return note(name); },
                 [=](bool moving) { note(name + (moving ? " is told busy" : " is sent on")); },
                 bytes});
  }
  std::vector<std::string> go() {
    gate_.count_down();
    queue_.reset();
    return log_;
  }

  std::latch gate_{1};
  std::atomic<Instant> now_{Instant(1h)};
  Mutex mutex_;
  std::vector<std::string> log_;
  std::unique_ptr<CallQueue> queue_ =
      std::make_unique<CallQueue>(1, 4s, [this] { return now_.load(); });
};

TEST_F(CallQueueTest, CallsAreServedInTheirOrder) {
  for (const char* name : {"a", "b", "c"}) add(name);
  EXPECT_THAT(go(), ElementsAre("a", "b", "c"));
}

TEST_F(CallQueueTest, OneThatHasWaitedTooLongIsToldBusyIfOthersGetThrough) {
  add("a");
  now_ = now_.load() + 3s;
  add("b");
  now_ = now_.load() + 2s;
  EXPECT_THAT(go(), ElementsAre("a is told busy", "b"));
}

TEST_F(CallQueueTest, AMemberWhoseEtcdHangsHoldsNobodyAndSendsThemOn) {
  add("a");
  EXPECT_FALSE(queue_->is_crowded());
  now_ = now_.load() + 5s;
  add("b");
  EXPECT_THAT(go(), ElementsAre("a is sent on", "b"));
}

TEST_F(CallQueueTest, TheRequestsThatWaitAreLimitedInBytes) {
  for (const char* name : {"a", "b", "c"}) add(name, CallQueue::kMostBytes / 2);
  EXPECT_THAT(go(), ElementsAre("a is sent on", "b", "c"));
}

// Holds every read of the host `slow` until it is opened.
class GatedStore final : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override {
    MutexLock lock(mutex_);
    if (std::ranges::count(transaction.reads, keys::host("slow"),
                           [](const Read& read) { return read.range.begin; }) > 0) {
      ++held_;
      changed_.notify_all();
      changed_.wait(lock, [&] { return open_; });
    }
    return inner_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds) override { return absl::UnavailableError(""); }
  Result<bool> renew_lease(LeaseId) override { return false; }
  Status revoke_lease(LeaseId) override { return ok(); }

  void await_held(int calls) {
    MutexLock lock(mutex_);
    changed_.wait(lock, [&] { return held_ >= calls; });
  }
  int open() {
    const MutexLock lock(mutex_);
    open_ = true;
    changed_.notify_all();
    return held_;
  }

 private:
  Mutex mutex_;
  std::condition_variable changed_;
  int held_ = 0;
  bool open_ = false;
  MemoryStore inner_;
};

TEST(RanksTest, StartsThatFillTheirRankHoldUpNoOtherAndTakeNoMoreThreads) {
  constexpr int kThreads = 128;
  const auto store = std::make_shared<GatedStore>();
  RegistryServer server(store, nullptr);
  must(server.listen(must(Endpoint::parse("127.0.0.1:0"))));
  const std::string url = "http://" + server.address().to_string();
  const auto insist_on = [](const HostRegistry::Channel& channel, const std::string& text) {
    const calls::Request request = request_of("host: 'a' " + text);
    for (Result<calls::Answer> answer;; answer = channel(request)) {
      if (answer.ok() && answer->error() != kBusy) return;
    }
  };

  const auto crowds = must(connect_as_host(url, nullptr, 0));
  std::vector<std::jthread> starts(kThreads + 64);
  for (std::jthread& start : starts)
    start = std::jthread([&] { insist_on(crowds, "find_host: 'slow'"); });
  store->await_held(kThreads);

  const auto own = must(connect_as_host(url, nullptr, 0));
  for (const char* text : {"commit { id: 'm' }", "sync {}", "find_migration: 'm'"})
    insist_on(own, text);
  EXPECT_EQ(store->open(), kThreads);
}

}  // namespace
}  // namespace caravan

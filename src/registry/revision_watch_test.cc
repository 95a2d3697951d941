#include "registry/revision_watch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace caravan {
namespace {

// Answers a request that goes through its log at `revision`, and any other `lag` behind that.
class Rewindable final : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override {
    Reply reply;
    reply.revision = Revision{revision - (transaction.ordered ? 0 : lag)};
    if (const auto hook = std::exchange(before_reply, nullptr)) hook();
    return reply;
  }
  Result<LeaseId> grant_lease(std::chrono::seconds) override { return LeaseId{1}; }
  Result<bool> renew_lease(LeaseId) override { return true; }
  Status revoke_lease(LeaseId) override { return ok(); }

  int64_t revision = 100;
  int64_t lag = 0;
  std::function<void()> before_reply;
};

class RevisionWatchTest : public testing::Test {
 protected:
  RevisionWatchTest() { glance(); }
  void glance() { ASSERT_TRUE(watched_->glance({KeyRange::only("key")}).ok()); }
  void read() { ASSERT_TRUE(watched_->read({KeyRange::only("key")}).ok()); }

  std::vector<std::pair<int64_t, int64_t>> setbacks_;
  std::shared_ptr<Rewindable> etcd_ = std::make_shared<Rewindable>();
  std::shared_ptr<Store> watched_ = watch_revisions(etcd_, [this](Revision from, Revision to) {
    setbacks_.emplace_back(static_cast<int64_t>(from), static_cast<int64_t>(to));
  });
};

TEST_F(RevisionWatchTest, ReportsEachSetbackOnce) {
  etcd_->revision = 40;
  glance();
  read();
  etcd_->revision = 30;
  read();
  EXPECT_THAT(setbacks_, testing::ElementsAre(std::pair(100, 40), std::pair(40, 30)));
}

TEST_F(RevisionWatchTest, AStaleReadIsNoSetback) {
  etcd_->lag = 10;
  glance();
  EXPECT_THAT(setbacks_, testing::IsEmpty());
}

TEST_F(RevisionWatchTest, NorIsAReplyThatWasOvertaken) {
  etcd_->before_reply = [this] {
    etcd_->revision = 110;
    read();
  };
  read();
  EXPECT_THAT(setbacks_, testing::IsEmpty());
}

}  // namespace
}  // namespace caravan

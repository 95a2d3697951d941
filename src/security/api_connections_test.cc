#include "security/api_connections.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/check.h"

namespace caravan {
namespace {

using Role = Principal::Role;
constexpr size_t kMost = ApiConnections::kMostOfAKind;

class ApiConnectionsTest : public testing::Test {
 protected:
  struct Pair {
    Fd ours;
    Fd theirs;
    Endpoint peer;
  };

  Endpoint connect(uint64_t address) {
    std::array<int, 2> ends{};
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
    const Endpoint peer = Endpoint::unpack(address << 16 | pairs_.size());
    pairs_.push_back({Fd(ends[0]), Fd(ends[1]), peer});
    connections_.add(pairs_.back().ours, peer, Instant{});
    return peer;
  }

  bool is_cut(size_t number) const {
    pollfd request{.fd = pairs_[number].theirs.get(), .events = POLLRDHUP};
    return ::poll(&request, 1, 0) > 0;
  }

  ApiConnections connections_;
  std::vector<Pair> pairs_;
};

TEST_F(ApiConnectionsTest, OnlyOneThatHasMadeNoCallRunsOutOfTime) {
  connect(1);
  connections_.note(connect(1), Role::kViewer);
  connections_.note(connect(1), Role::kOperator);
  connections_.sweep(Instant{} + ApiConnections::kPatience);
  EXPECT_FALSE(is_cut(0));
  connections_.sweep(Instant{} + 2 * ApiConnections::kPatience);
  EXPECT_TRUE(is_cut(0));
  EXPECT_FALSE(is_cut(1) || is_cut(2));
}

TEST_F(ApiConnectionsTest, OnlyNewcomersThatWaitToBeReadHoldUpOthersAndNotForLong) {
  for (size_t i = 0; i < ApiConnections::kMostUnread; ++i) connect(1);
  EXPECT_FALSE(connections_.is_behind(Instant{}));
  char byte = 0;
  for (const Pair& pair : pairs_) ASSERT_EQ(::send(pair.theirs.get(), &byte, 1, 0), 1);
  EXPECT_TRUE(connections_.is_behind(Instant{}));
  EXPECT_FALSE(connections_.is_behind(Instant{} + 1s));
  ASSERT_EQ(::recv(pairs_[0].ours.get(), &byte, 1, 0), 1);
  EXPECT_FALSE(connections_.is_behind(Instant{}));
}

TEST_F(ApiConnectionsTest, ACrowdFromOneAddressPushesOutOnlyItself) {
  connect(1);
  for (size_t i = 0; i < kMost; ++i) connect(2);
  EXPECT_TRUE(is_cut(1));
  EXPECT_FALSE(is_cut(0) || is_cut(2));
}

TEST_F(ApiConnectionsTest, ViewersHaveALimitToo) {
  connections_.note(connect(1), Role::kOperator);
  for (size_t i = 0; i <= kMost; ++i) connections_.note(connect(1), Role::kViewer);
  EXPECT_TRUE(is_cut(1));
  EXPECT_FALSE(is_cut(0) || is_cut(2));
}

}  // namespace
}  // namespace caravan

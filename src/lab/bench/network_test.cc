#include "lab/bench/network.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/random.h"
#include "base/socket.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr Duration kPatience = 30s;

struct Connection {
  Fd caller;
  Fd callee;
};

Result<Connection> call(const Node& from, const Node& to, const ConnectOptions& options = {}) {
  Fd listener;
  Connection connection;
  RETURN_IF_ERROR(to.space->visit([&] {
    ASSIGN_OR_RETURN(listener, listen_on(*Endpoint::parse(to.ip + ":0")));
    return ok();
  }));
  RETURN_IF_ERROR(from.space->visit([&] {
    ASSIGN_OR_RETURN(connection.caller,
                     connect_to(Endpoint::of_socket(listener), kPatience, options));
    return ok();
  }));
  wait_for(listener.get(), POLLIN, kPatience);
  connection.callee = accept_from(listener);
  return connection;
}

// Gives how long `size` bytes took, and checks that they came through intact.
Duration carry(const Fd& from, const Fd& to, size_t size) {
  std::vector<std::byte> sent(size);
  std::vector<std::byte> received(size);
  fill_with_noise(sent, size);
  const Instant start = Clock::now();
  for (size_t out = 0, in = 0; in < size && Clock::now() < start + kPatience;) {
    out += std::max<ssize_t>(::send(from.get(), sent.data() + out, size - out, 0), 0);
    wait_for(to.get(), POLLIN, 1ms);
    in += std::max<ssize_t>(::recv(to.get(), received.data() + in, size - in, 0), 0);
  }
  EXPECT_TRUE(received == sent);
  return Clock::now() - start;
}

// A busy machine can only make things slower, so these tests set lower bounds alone.
class NetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!NetworkNamespace::create().ok()) GTEST_SKIP() << "network namespaces need root";
  }
};

TEST_F(NetworkTest, HoldsTheLinkToItsRateBothWaysAndCountsIt) {
  const auto network = Network::build({.bits_per_s = 80e6}, 0s).value();
  const auto [source, destination] = call(network->source(), network->destination()).value();
  EXPECT_GT(carry(source, destination, 2'000'000), 190ms);
  EXPECT_GT(carry(destination, source, 1'000'000), 90ms);

  const auto [client, host] = call(network->clients(), network->source()).value();
  carry(host, client, 10'000'000);
  const Traffic traffic = network->link_traffic().value();
  EXPECT_NEAR(traffic.sent_bytes, 2'500'000, 500'000);
  EXPECT_NEAR(traffic.received_bytes, 1'500'000, 500'000);
}

TEST_F(NetworkTest, ChangesOneDirectionsRate) {
  const auto network = Network::build({}, 0s).value();
  const auto [source, destination] = call(network->source(), network->destination()).value();
  ASSERT_EQ(Network::shape(network->destination(), network->source(), 8e6), ok());
  EXPECT_GT(carry(destination, source, 200'000), 100ms);
}

TEST_F(NetworkTest, AConnectionOutlivesASilentCutButNotOneThatResets) {
  const auto network = Network::build({}, 0s).value();
  const auto cut = [&](Cut how) {
    return Network::cut(network->source(), network->destination(), how);
  };
  const auto [source, destination] = call(network->source(), network->destination()).value();
  char byte = 0;
  ASSERT_EQ(cut(Cut::kSilent), ok());
  ::send(source.get(), &byte, 1, 0);
  EXPECT_FALSE(wait_for(destination.get(), POLLIN, 50ms));
  EXPECT_TRUE(call(network->source(), network->etcd()).ok());
  ASSERT_EQ(cut(Cut::kNone), ok());
  EXPECT_TRUE(wait_for(destination.get(), POLLIN, kPatience));

  ASSERT_EQ(cut(Cut::kReset), ok());
  ::send(source.get(), &byte, 1, 0);
  ASSERT_TRUE(wait_for(source.get(), POLLIN, kPatience));
  EXPECT_EQ(::recv(source.get(), &byte, 1, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

TEST_F(NetworkTest, DelaysBothWaysAndSurvivesLoss) {
  if (::access("/dev/net/tun", W_OK) != 0 && errno == EACCES)
    GTEST_SKIP() << "this user may not open /dev/net/tun";
  const auto network = Network::build({.impairment = {10ms, 1}}, 60ms).value();
  const auto [source, destination] = call(network->source(), network->destination()).value();
  EXPECT_GE(carry(source, destination, 8), 5ms);
  EXPECT_GE(carry(destination, source, 8), 5ms);
  carry(source, destination, 2 * kMiB);

  const auto [host, etcd] = call(network->destination(), network->etcd()).value();
  EXPECT_GE(carry(host, etcd, 8), 30ms);
  EXPECT_GE(carry(etcd, host, 8), 30ms);
}

TEST_F(NetworkTest, DelaysEveryConnectionOfALinkThatNeedsManyThreads) {
  if (::access("/dev/net/tun", W_OK) != 0 && errno == EACCES)
    GTEST_SKIP() << "this user may not open /dev/net/tun";
  const LinkShape link{.bits_per_s = 10e9, .impairment = {4ms}};
  ASSERT_GT(DelayLine::queues_for(link.bits_per_s), 1);
  const auto network = Network::build(link, 0s).value();
  for (int connection = 0; connection < 20; ++connection) {
    const auto [source, destination] = call(network->source(), network->destination()).value();
    EXPECT_GE(carry(source, destination, 8), 2ms);
    EXPECT_GE(carry(destination, source, 8), 2ms);
    carry(source, destination, 100 * kKiB);
  }
}

TEST_F(NetworkTest, ACallThatIsRepeatedGetsThroughOnAPathThatIsLongerThanManyRepeats) {
  if (::access("/dev/net/tun", W_OK) != 0 && errno == EACCES)
    GTEST_SKIP() << "this user may not open /dev/net/tun";
  const auto network = Network::build({.impairment = {400ms}}, 0s).value();
  const auto [source, destination] =
      call(network->source(), network->destination(), {.repeat_every = 20ms}).value();
  EXPECT_GE(carry(source, destination, 8), 200ms);
}

}  // namespace
}  // namespace caravan

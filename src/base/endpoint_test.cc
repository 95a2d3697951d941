#include "base/endpoint.h"

#include <gtest/gtest.h>

#include "base/own_address.h"
#include "base/socket.h"
#include "base/testing.h"

namespace caravan {
namespace {

Endpoint at(std::string_view text) { return must(Endpoint::parse(text)); }

TEST(Endpoint, HasOneSpellingInEitherFamily) {
  EXPECT_EQ(at("192.0.2.1:7400").to_string(), "192.0.2.1:7400");
  EXPECT_EQ(at("[2001:DB8:0::1]:7400").to_string(), "[2001:db8::1]:7400");
  EXPECT_EQ(at("[::ffff:192.0.2.1]:7400"), at("192.0.2.1:7400"));
  EXPECT_TRUE(at("[::]:1").is_wildcard());
  for (const char* text : {"", "192.0.2.1", "2001:db8::1:7400", "[2001:db8::1]", "[192.0.2.1]:1",
                           "[::1:1", "[fe80::1%eth0]:1", "[::1]:65536", "one.example:1"})
    EXPECT_FALSE(Endpoint::parse(text).ok()) << text;
}

TEST(Endpoint, SurvivesPackingAndTheKernel) {
  EXPECT_EQ(at("192.0.2.1:7400").pack(), 0xc0000201'1ce8U);  // Running guests hold such words.
  for (Endpoint each : {Endpoint(), at("192.0.2.1:7400"), at("[2001:db8::1]:0")}) {
    EXPECT_EQ(Endpoint::unpack(each.pack(), each.ipv6()), each);
    EXPECT_EQ(Endpoint::of(*each.to_sockaddr().get()), each);
    EXPECT_EQ(each.pack() == 0, each == Endpoint());
  }
}

TEST(HostPort, TakesAnyNameThatDnsDoes) {
  const std::string label(63, 'a');
  const std::string longest = fmt::format("{0}.{0}.{0}.{1}", label, label.substr(2));
  EXPECT_EQ(must(HostPort::parse(longest + ":2379")).host, longest);
  EXPECT_EQ(must(HostPort::parse("[2001:DB8::1]:2379")).to_string(), "[2001:db8::1]:2379");
  for (const std::string& host : std::vector<std::string>{longest + "a", label + "a", "a..b",
                                                          "a,IP:1", "192.0.2.256", "-a", ""})
    EXPECT_FALSE(HostPort::parse_host(host).ok()) << host;
}

TEST(OwnAddress, IsWhereAConnectionLeavesFrom) {
  const Fd listener = must(listen_on(at("127.0.0.1:0")));
  const Fd socket =
      must(connect_to(Endpoint::of_socket(listener), 30s, {.from = at("127.0.0.9:7400")}));
  EXPECT_EQ(Endpoint::of_socket(socket).ip(), "127.0.0.9");
}

TEST(OwnAddress, IsNotUsedWhereNoAnswerCouldReachIt) {
  EXPECT_FALSE(source_towards(at("192.0.2.1:1"), at("127.0.0.1:1")));
  EXPECT_FALSE(source_towards(at("127.0.0.1:1"), at("192.0.2.1:1")));
  EXPECT_FALSE(source_towards(at("192.0.2.1:1"), at("[2001:db8::1]:1")));
}

}  // namespace
}  // namespace caravan

#include "registry/calls/beacon_port.h"

#include <sys/socket.h>

#include "base/testing.h"
#include "registry/calls/hosts_service.h"

namespace caravan {
namespace {

TEST(BeaconPort, AHostsBeaconsReachEveryMemberThoughNoneTakesCalls) {
  constexpr uint64_t kHost = 0x0102030405060708;
  std::array<Beacons, 2> members;
  std::vector<std::jthread> hearing;
  std::vector<std::string> urls;
  for (Beacons& member : members) {
    EXPECT_EQ(member.latest(kHost), Instant());
    Fd port = must(open_beacon_port(must(Endpoint::parse("127.0.0.1:0"))));
    urls.push_back("http://" + Endpoint::of_socket(port).to_string());
    SocketAddress own = Endpoint::of_socket(port).to_sockaddr();
    for (const std::string& junk : {std::string(), std::string(16, 'x'), std::string(999, 'x')})
      ::sendto(port.get(), junk.data(), junk.size(), 0, own.get(), own.size);
    hearing.push_back(hear_beacons(std::move(port), member));
  }
  const auto channel = must(connect_as_host(urls[0] + "," + urls[1], nullptr, kHost));
  for (Beacons& member : members) {
    for (const Instant end = Clock::now() + 1min; member.latest(kHost) == Instant();) {
      ASSERT_LT(Clock::now(), end);
      std::this_thread::sleep_for(1ms);
    }
  }
}

TEST(Beacons, OneOfAHostThatNobodyHasAskedAboutIsNotKept) {
  Beacons beacons;
  beacons.hear(1, Instant(1h));
  EXPECT_EQ(beacons.latest(1), Instant());
}

}  // namespace
}  // namespace caravan

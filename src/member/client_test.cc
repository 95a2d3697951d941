#include "member/client.h"

#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "base/testing.h"
#include "security/api_server.h"
#include "security/testing.h"

namespace caravan::member {
namespace {

class Working final : public Member::Service {
  grpc::Status Describe(grpc::ServerContext*, const Nothing*, View* view) override {
    view->set_state(View::WORKING);
    return grpc::Status::OK;
  }
};

TEST(MemberClientTest, AMemberReachesOneWhoseQueueOfConnectionsOutlastsEveryCall) {
  const TestAuthority authority;
  const Security identity = authority.of_member();
  const Endpoint loopback = must(Endpoint::parse("127.0.0.1:0"));
  Working service;
  const auto server = must(ApiServer::start(loopback, identity, {&service}));
  const Fd queue = must(listen_on(loopback));
  const std::string url = "https://" + Endpoint::of_socket(queue).to_string();

  EXPECT_EQ(MemberClient(url, identity).describe().state(), View::UNREACHABLE);
  // The queue moves only between calls, so no connection that a call makes is ever served.
  View view;
  for (int i = 0; i < 8 && view.state() != View::WORKING; ++i) {
    while (wait_for(queue.get(), POLLIN, 1s)) server->serve(accept_from(queue));
    view = MemberClient(url, identity).describe();
  }
  EXPECT_EQ(view.state(), View::WORKING);
}

// A bare etcd that is shutting down can answer so.
TEST(MemberClientTest, AnAnswerWithoutAStatusIsAFailureAndEndsNoProcess) {
  using namespace std::string_view_literals;
  constexpr auto kEmptySettings = "\0\0\0\x04\0\0\0\0\0"sv;
  constexpr auto kOnlyHttpOk = "\0\0\x01\x01\x05\0\0\0\x01\x88"sv;  // It ends the first stream.
  const Fd listener = must(listen_on(must(Endpoint::parse("127.0.0.1:0"))));
  Fd connection;
  const std::jthread peer([&] {
    if (!wait_for(listener.get(), POLLIN, 1min)) return;
    connection = accept_from(listener);
    ::send(connection.get(), kEmptySettings.data(), kEmptySettings.size(), MSG_NOSIGNAL);
    std::string heard;
    for (char byte = 0; heard.find("Describe") == std::string::npos; heard += byte) {
      if (!wait_for(connection.get(), POLLIN, 1min) || ::recv(connection.get(), &byte, 1, 0) != 1)
        return;
    }
    ::send(connection.get(), kOnlyHttpOk.data(), kOnlyHttpOk.size(), MSG_NOSIGNAL);
  });
  const std::string url = "http://" + Endpoint::of_socket(listener).to_string();
  EXPECT_EQ(MemberClient(url, nullptr).describe().state(), View::UNREACHABLE);
}

}  // namespace
}  // namespace caravan::member

#include "member/client.h"

#include <poll.h>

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

}  // namespace
}  // namespace caravan::member

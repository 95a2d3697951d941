#include "registry/store/crowding.h"

#include <grpcpp/server_builder.h>
#include <poll.h>

#include <thread>

#include "base/socket.h"
#include "base/testing.h"
#include "proto/calls.grpc.pb.h"
#include "registry/calls/hosts_service.h"
#include "registry/store/etcd_members.h"
#include "security/testing.h"

namespace caravan {
namespace {

using Stream = grpc::ServerUnaryStreamer<calls::Request, calls::Answer>;
using Script = std::function<void(grpc::ServerContext&, Stream&)>;

// A host with two members. Its own answers once a script has run, and the other has a queue of
// connections that it never gets to.
class CrowdingTest : public testing::Test,
                     public calls::Hosts::WithStreamedUnaryMethod_Call<calls::Hosts::Service> {
 protected:
  Status call(Script script) {
    script_ = std::move(script);
    int port = 0;
    server_ = grpc::ServerBuilder()
                  .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                  .RegisterService(this)
                  .BuildAndStart();
    const std::string urls = fmt::format("http://127.0.0.1:{},https://{}", port,
                                         Endpoint::of_socket(other_).to_string());
    host_ = must(connect_as_host(urls, authority_.of_host("a"), 0));
    return host_(calls::Request()).status();
  }

  // Once the host's greeting is there, so that it is past TCP's own handshake.
  Fd await_dial() const {
    CHECK(wait_for(other_.get(), POLLIN, 30s));
    Fd dial = accept_from(other_);
    CHECK(wait_for(dial.get(), POLLIN, 30s));
    return dial;
  }

  static void hold(grpc::ServerContext& call, Stream& stream) {
    crowding::ask_to_hold(call, 10s);
    stream.SendInitialMetadata();
  }

 private:
  // A destructor would be too late, since the server's threads call this object.
  void TearDown() override { server_.reset(); }

  grpc::Status StreamedCall(grpc::ServerContext* call, Stream* stream) override {
    calls::Request request;
    stream->Read(&request);
    std::call_once(once_, script_, *call, *stream);
    stream->Write(calls::Answer());
    return grpc::Status::OK;
  }

  const TestAuthority authority_;
  Script script_;
  std::once_flag once_;
  const Fd other_ = must(listen_on(must(Endpoint::parse("127.0.0.1:0"))));
  std::unique_ptr<grpc::Server> server_;
  HostRegistry::Channel host_;
};

TEST_F(CrowdingTest, AHostWaitsForLongerThanUsualIfItsMemberAsksItTo) {
  EXPECT_EQ(call([](grpc::ServerContext& call, Stream& stream) {
              hold(call, stream);
              std::this_thread::sleep_for(EtcdMembers::kPatience + 200ms);
            }),
            ok());
}

TEST_F(CrowdingTest, AHostThatIsAskedToWaitLeavesTheQueuesOfOtherMembers) {
  std::atomic<bool> has_left = false;
  must(call([&](grpc::ServerContext& call, Stream& stream) {
    const Fd dial = await_dial();
    hold(call, stream);
    has_left = wait_for(dial.get(), POLLRDHUP, 8s);
  }));
  EXPECT_TRUE(has_left);
}

TEST_F(CrowdingTest, SoDoesAHostOfALargeFleetThatHasItsAnswer) {
  std::atomic<std::shared_ptr<Fd>> dial;
  must(call([&](grpc::ServerContext& call, Stream&) {
    dial = std::make_shared<Fd>(await_dial());
    crowding::say_fleet_is_large(call);
  }));
  EXPECT_TRUE(wait_for(dial.load()->get(), POLLRDHUP, 20s));
}

}  // namespace
}  // namespace caravan

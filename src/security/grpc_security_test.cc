#include "security/grpc_security.h"

#include <fcntl.h>
#include <grpcpp/server.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/socket.h"
#include "proto/agent.grpc.pb.h"
#include "security/api_server.h"
#include "security/testing.h"
#include "security/x509.h"

namespace caravan {
namespace {

// An agent that does nothing but say who is calling, and dump zeros without end.
class TestAgent final : public api::Agent::Service {
 public:
  explicit TestAgent(Security security) : security_(std::move(security)) {
    server_ = must(ApiServer::start(must(Endpoint::parse("127.0.0.1:0")), security_, {this},
                                    {"/caravan.api.Agent/GetHost"}));
    address_ = server_->address().to_string();
  }

  const std::string& address() const { return address_; }

  grpc::Status GetHost(grpc::ServerContext* context, const api::Empty*, api::Host* reply) override {
    if (const Status admitted = ApiServer::admission(); !admitted.ok()) return to_grpc(admitted);
    reply->set_name(calling_operator(security_, *context));
    return {};
  }

  grpc::Status DumpVm(grpc::ServerContext*, const api::Name*,
                      grpc::ServerWriter<api::Chunk>* stream) override {
    if (const Status admitted = ApiServer::admission(); !admitted.ok()) return to_grpc(admitted);
    api::Chunk chunk;
    chunk.mutable_data()->resize(1 << 20);
    while (stream->Write(chunk)) continue;
    return {};
  }

 private:
  Security security_;
  std::string address_;
  std::unique_ptr<ApiServer> server_;
};

Result<std::string> who_am_i(const Security& security, const std::string& host,
                             const std::string& address) {
  grpc::ClientContext context;
  api::Host reply;
  api::Agent::Stub stub(channel_to_agent(security, host, address));
  RETURN_IF_ERROR(from_grpc(stub.GetHost(&context, {}, &reply)));
  return reply.name();
}

bool shakes_hands(const Security& keyring, const std::string& address, int version) {
  const Credentials credentials = *keyring->credentials();
  const Fd socket = must(connect_to(must(Endpoint::parse(address)), 10s));
  ::fcntl(socket.get(), F_SETFL, 0);
  const OpenSsl<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  const OpenSsl<SSL> connection(SSL_new(context.get()));
  SSL_set_max_proto_version(connection.get(), version);
  SSL_use_certificate(connection.get(), parse_certificate(credentials.certificate).get());
  SSL_use_PrivateKey(connection.get(), parse_key(credentials.key).get());
  SSL_set_fd(connection.get(), socket.get());
  return SSL_connect(connection.get()) == 1;
}

class GrpcSecurityTest : public testing::Test {
 protected:
  TestAuthority authority_;
  Security operator_ = authority_.of_operator();
  Security a_ = authority_.of_host("a");
  TestAgent agent_{a_};
};

TEST_F(GrpcSecurityTest, ServesOperatorsAtOnce) {
  std::vector<std::jthread> callers(8);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      for (int i = 0; i < 20; ++i) {
        EXPECT_EQ(who_am_i(operator_, "a", agent_.address()), Result<std::string>("operator"));
      }
    });
  }
}

TEST_F(GrpcSecurityTest, AHostCannotGiveAnOperatorsCommand) {
  EXPECT_THAT(who_am_i(authority_.of_host("operator"), "a", agent_.address()),
              FailsWith(Code::kPermissionDenied, "belongs to host 'operator'"));
}

TEST_F(GrpcSecurityTest, AViewerMakesOnlyTheCallsThatAreListed) {
  const Security viewer = authority_.of_viewer("noc");
  EXPECT_EQ(must(who_am_i(viewer, "a", agent_.address())), "noc");
  grpc::ClientContext context;
  api::Agent::Stub stub(channel_to_agent(viewer, "a", agent_.address()));
  EXPECT_THAT(from_grpc(stub.DumpVm(&context, {})->Finish()),
              FailsWith(Code::kPermissionDenied, "belongs to viewer 'noc'"));
}

TEST_F(GrpcSecurityTest, ARevocationHoldsOnAConnectionThatIsOpen) {
  api::Agent::Stub stub(channel_to_agent(operator_, "a", agent_.address()));
  const auto call = [&] {
    grpc::ClientContext context;
    api::Host reply;
    return from_grpc(stub.GetHost(&context, {}, &reply));
  };
  EXPECT_EQ(call(), ok());
  a_->offer_revocations(authority_.revoke(operator_));
  EXPECT_THAT(call(), FailsWith(Code::kPermissionDenied, "has been revoked"));
}

TEST_F(GrpcSecurityTest, ARevokedHostIsShunnedUntilItServesItsNewCertificate) {
  operator_->offer_revocations(authority_.revoke(a_));
  EXPECT_THAT(who_am_i(operator_, "a", agent_.address()),
              FailsWith(Code::kUnavailable, "host 'a' has been revoked"));
  authority_.of_host("a");
  must(a_->reload());
  must(who_am_i(operator_, "a", agent_.address()));
}

TEST_F(GrpcSecurityTest, RefusesClientsWithoutOurCertificate) {
  const Security foreign = authority_.trusted_by(TestAuthority().of_operator());
  EXPECT_THAT(who_am_i(foreign, "a", agent_.address()), FailsWith(Code::kUnavailable, ""));
  EXPECT_THAT(who_am_i(nullptr, "a", agent_.address()), FailsWith(Code::kUnavailable, ""));
}

TEST_F(GrpcSecurityTest, AChannelAcceptsOnlyItsHost) {
  EXPECT_THAT(who_am_i(operator_, "A", agent_.address()),
              FailsWith(Code::kUnavailable, "expected host 'A', but host 'a' answered"));
  EXPECT_THAT(who_am_i(operator_, "operator", TestAgent(operator_).address()),
              FailsWith(Code::kUnavailable, ""));

  const Security foreign = authority_.trusted_by(TestAuthority().of_host("a"));
  EXPECT_THAT(who_am_i(operator_, "a", TestAgent(foreign).address()),
              FailsWith(Code::kUnavailable, ""));
}

TEST_F(GrpcSecurityTest, SpeaksOnlyTls13) {
  EXPECT_TRUE(shakes_hands(operator_, agent_.address(), TLS1_3_VERSION));
  EXPECT_FALSE(shakes_hands(operator_, agent_.address(), TLS1_2_VERSION));
}

TEST_F(GrpcSecurityTest, PlainTextWorksWhenBothAskForIt) {
  EXPECT_EQ(must(who_am_i(nullptr, "a", TestAgent(nullptr).address())), "anonymous");
}

TEST_F(GrpcSecurityTest, GivesUpOnAPortThatNeverAnswers) {
  const Fd silent = must(listen_on(must(Endpoint::parse(agent_.address())).with_port(0)));
  EXPECT_THAT(who_am_i(operator_, "a", Endpoint::of_socket(silent).to_string()),
              FailsWith(Code::kUnavailable, ""));
}

// An agent in a process of its own, which dies with this object.
class RemoteAgent {
 public:
  explicit RemoteAgent(const Security& credentials) {
    std::array<int, 2> ends{};
    CHECK(::pipe(ends.data()) == 0);
    const Fd reader(ends[0]);
    const Fd writer(ends[1]);
    pid_ = ::fork();
    if (pid_ == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      const TestAgent agent(credentials);
      const uint64_t word = must(Endpoint::parse(agent.address())).pack();
      CHECK(::write(writer.get(), &word, sizeof word) == sizeof word);
      for (;;) ::pause();
    }
    CHECK(pid_ > 0 && ::read(reader.get(), &endpoint_, sizeof endpoint_) == sizeof endpoint_);
  }
  RemoteAgent(const RemoteAgent&) = delete;
  ~RemoteAgent() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  std::string address() const { return Endpoint::unpack(endpoint_).to_string(); }
  void freeze() const { ::kill(pid_, SIGSTOP); }

 private:
  pid_t pid_;
  uint64_t endpoint_ = 0;
};

// A suite named *DeathTest runs first, while there are no threads and forking is safe.
TEST(AgentDeathTest, AStreamOutlastsASlowReaderButNotAFrozenAgent) {
  const TestAuthority authority;
  const RemoteAgent agent(authority.of_host("a"));
  api::Agent::Stub stub(channel_to_agent(authority.of_operator(), "a", agent.address()));
  grpc::ClientContext context;
  const auto stream = stub.DumpVm(&context, {});
  api::Chunk chunk;
  ASSERT_TRUE(stream->Read(&chunk));
  std::this_thread::sleep_for(6s);  // Longer than a ping may go unanswered.
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(stream->Read(&chunk));  // More than buffers hold.

  agent.freeze();
  while (stream->Read(&chunk)) continue;
  EXPECT_THAT(from_grpc(stream->Finish()), FailsWith(Code::kUnavailable, ""));
}

}  // namespace
}  // namespace caravan

#include "security/grpc_security.h"

#include <absl/base/internal/sysinfo.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>

#include <cstdlib>
#include <vector>

#include "base/check.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace tls = grpc::experimental;

constexpr Duration kAgentPingInterval = 1500ms;
constexpr Duration kPingTimeout = 3s;

constexpr int in_ms(Duration duration) { return static_cast<int>(duration / 1ms); }

// These settings are in the environment alone, which is safe to change only before there are
// threads.
[[gnu::constructor]] void configure_grpc() {
  // While a client is not waiting in a call, say because a dump's reader is slow, gRPC looks at its
  // sockets only every 5 s, and would take an unread answer to a ping for a dead peer.
  ::setenv("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "250", 0);
  // Resolve names as every other program on the host does. The default, c-ares, also leaks.
  ::setenv("GRPC_DNS_RESOLVER", "native", 0);
}

// gRPC 1.51 allows TLS 1.2 and has no setting against it, and a process-wide one would cut us off
// from etcd 3.4, which speaks nothing newer. But OpenSSL runs the constructor of each "extra data"
// slot on every new connection, and there we can raise the floor of those that we accept.
void refuse_clients_below_tls_1_3() {
  static const int slot = SSL_get_ex_new_index(
      0, nullptr,
      [](void* parent, void*, CRYPTO_EX_DATA*, int, long, void*) {
        SSL* const connection = static_cast<SSL*>(parent);
        if ((SSL_get_verify_mode(connection) & SSL_VERIFY_FAIL_IF_NO_PEER_CERT) != 0) {
          SSL_set_min_proto_version(connection, TLS1_3_VERSION);
        }
      },
      nullptr, nullptr);
  CHECK(slot >= 0);
}

// Runs after the chain has been verified. It replaces the usual check of DNS names, which ignores
// case and knows nothing of roles.
class HostVerifier final : public tls::ExternalCertificateVerifier {
 public:
  explicit HostVerifier(std::string host) : expected_{Principal::Role::kHost, std::move(host)} {}

  bool Verify(tls::TlsCustomVerificationCheckRequest* request, std::function<void(grpc::Status)>,
              grpc::Status* verdict) override {
    const grpc::string_ref pem = request->peer_cert();
    const Result<Principal> peer = principal_of({pem.data(), pem.size()});
    *verdict = to_grpc(peer.status());
    if (peer.ok() && *peer != expected_) {
      *verdict = to_grpc(error(Code::kPermissionDenied, "expected {}, but {} answered",
                               describe(expected_), describe(*peer)));
    }
    return true;
  }

  void Cancel(tls::TlsCustomVerificationCheckRequest*) override {}

 private:
  Principal expected_;
};

Result<std::string> operator_of(const grpc::AuthContext& peer) {
  const auto pems = peer.FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  if (pems.size() != 1) return error(Code::kPermissionDenied, "the caller has no certificate");
  ASSIGN_OR_RETURN(const Principal caller, principal_of({pems[0].data(), pems[0].size()}));
  if (caller.role != Principal::Role::kOperator) {
    return error(Code::kPermissionDenied,
                 "this needs an operator's certificate, and the one shown belongs to {}",
                 describe(caller));
  }
  return caller.name;
}

// Runs before every call, so it also covers services that are not ours, such as reflection.
class OperatorsOnly final : public grpc::AuthMetadataProcessor {
 public:
  bool IsBlocking() const override { return false; }
  grpc::Status Process(const InputMetadata&, grpc::AuthContext* peer, OutputMetadata*,
                       OutputMetadata*) override {
    return to_grpc(operator_of(*peer).status());
  }
};

std::shared_ptr<grpc::ChannelCredentials> credentials_to_reach(const Security& security,
                                                               const std::string& host) {
  if (!security) return grpc::InsecureChannelCredentials();
  tls::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(std::make_shared<tls::StaticDataCertificateProvider>(
      security->authority,
      std::vector<tls::IdentityKeyCertPair>{{security->key, security->certificate}}));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_certificate_verifier(tls::ExternalCertificateVerifier::Create<HostVerifier>(host));
  options.set_check_call_host(false);
  return tls::TlsCredentials(options);
}

}  // namespace

std::shared_ptr<grpc::ServerCredentials> agent_server_credentials(const Security& security) {
  if (!security) return grpc::InsecureServerCredentials();
  refuse_clients_below_tls_1_3();
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = security->authority;
  options.pem_key_cert_pairs.push_back({security->key, security->certificate});
  auto credentials = grpc::SslServerCredentials(options);
  credentials->SetAuthMetadataProcessor(std::make_shared<OperatorsOnly>());
  return credentials;
}

void configure_agent_server(grpc::ServerBuilder& builder) {
  builder.SetMaxReceiveMessageSize(kMaxApiMessageBytes);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS,
                             in_ms(kAgentPingInterval / 2));
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  // A client that vanishes must not hold a thread and a VM's snapshot for good.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, in_ms(30s));
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
}

grpc::ChannelArguments direct_channel_arguments(Duration ping_interval) {
  // gRPC 1.51 takes a lock between connect(2) and its look at errno. The first time that any lock
  // is contended, Abseil looks for a file that few machines have, and the connection would fail
  // with "No such file or directory". So that look is got over with here.
  absl::base_internal::NominalCPUFrequency();

  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxApiMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // So that a new channel does not inherit the back-off of an old one.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, in_ms(100ms));
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, in_ms(500ms));
  // Despite its name, this is the time allowed for connecting.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, in_ms(4s));
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, in_ms(ping_interval));
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, in_ms(kPingTimeout));
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return arguments;
}

std::shared_ptr<grpc::Channel> channel_to_agent(const Security& security, const std::string& host,
                                                const std::string& address) {
  grpc::ChannelArguments arguments = direct_channel_arguments(kAgentPingInterval);
  arguments.SetSslTargetNameOverride(host);
  return grpc::CreateCustomChannel("ipv4:" + address, credentials_to_reach(security, host),
                                   arguments);
}

std::string calling_operator(const Security& security, const grpc::ServerContext& context) {
  if (!security) return kAnonymous;
  const Result<std::string> name = operator_of(*context.auth_context());
  CHECK(name.ok());
  return *name;
}

// Abseil and gRPC number their codes alike.
grpc::Status to_grpc(const Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), message_of(status)};
}

Status from_grpc(const grpc::Status& status) {
  return {static_cast<Code>(status.error_code()), status.error_message()};
}

}  // namespace caravan

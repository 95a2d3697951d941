#include "security/grpc_security.h"

#include <absl/base/internal/sysinfo.h>
#include <absl/synchronization/mutex.h>
#include <grpc/grpc_security.h>
#include <grpcpp/security/credentials.h>

#include <cstdlib>
#include <utility>
#include <vector>

#include "base/check.h"
#include "security/dialling.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace tls = grpc::experimental;

constexpr Duration kAgentPingInterval = 1500ms;
constexpr Duration kPingTimeout = 3s;

constexpr int in_ms(Duration duration) { return static_cast<int>(duration / 1ms); }

// These settings are the whole process's, and are safe to change only before there are threads.
[[gnu::constructor]] void configure_grpc() {
  // While a client is not waiting in a call, say because a dump's reader is slow, gRPC looks at its
  // sockets only every 5 s, and would take an unread answer to a ping for a dead peer.
  ::setenv("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "250", 0);
  // Resolve names as every other program on the host does. The default, c-ares, also leaks.
  ::setenv("GRPC_DNS_RESOLVER", "native", 0);
  // Debian's Abseil is a debug build, in which each of gRPC's locks takes one lock of the whole
  // process as well, to look for cycles.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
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
  HostVerifier(Security keyring, std::string host)
      : keyring_(std::move(keyring)), expected_{Principal::Role::kHost, std::move(host)} {}

  bool Verify(tls::TlsCustomVerificationCheckRequest* request, std::function<void(grpc::Status)>,
              grpc::Status* verdict) override {
    const grpc::string_ref pem = request->peer_cert();
    const Result<Principal> peer = keyring_->vet({pem.data(), pem.size()});
    *verdict = to_grpc(peer.status());
    const bool any_host = peer.ok() && expected_.name == kAnyHost && peer->role == expected_.role;
    if (peer.ok() && *peer != expected_ && !any_host) {
      *verdict = to_grpc(error(Code::kPermissionDenied, "expected {}, but {} answered",
                               describe(expected_), describe(*peer)));
    }
    return true;
  }

  void Cancel(tls::TlsCustomVerificationCheckRequest*) override {}

 private:
  Security keyring_;
  Principal expected_;
};

// Only gRPC's C interface lets a server take a new certificate from memory while it runs.
class Gatekeeper final : public grpc::ServerCredentials {
 public:
  explicit Gatekeeper(Security keyring) : port_{std::move(keyring)} {}

  void SetAuthMetadataProcessor(const std::shared_ptr<grpc::AuthMetadataProcessor>&) override {}

 private:
  struct Port {
    Security keyring;
    Mutex mutex;
    std::shared_ptr<const Credentials> in_use GUARDED_BY(mutex);
  };

  int AddPortToServer(const std::string& address, grpc_server* server) override {
    grpc_server_credentials* const credentials = grpc_ssl_server_credentials_create_with_options(
        grpc_ssl_server_credentials_create_options_using_config_fetcher(
            GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY, before_handshake, &port_));
    const int number = grpc_server_add_http2_port(server, address.c_str(), credentials);
    grpc_server_credentials_release(credentials);
    return number;
  }

  static grpc_ssl_certificate_config_reload_status before_handshake(
      void* state, grpc_ssl_server_certificate_config** config) {
    Port& port = *static_cast<Port*>(state);
    const MutexLock lock(port.mutex);
    const std::shared_ptr<const Credentials> latest = port.keyring->credentials();
    if (std::exchange(port.in_use, latest) == latest)
      return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_UNCHANGED;
    const grpc_ssl_pem_key_cert_pair pair{latest->key.c_str(), latest->certificate.c_str()};
    *config = grpc_ssl_server_certificate_config_create(latest->authority.c_str(), &pair, 1);
    return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_NEW;
  }

  Port port_;
};

std::shared_ptr<grpc::ChannelCredentials> credentials_to_reach(const Security& security,
                                                               const std::string& host) {
  if (!security) return grpc::InsecureChannelCredentials();
  const std::shared_ptr<const Credentials> own = security->credentials();
  tls::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(std::make_shared<tls::StaticDataCertificateProvider>(
      own->authority, std::vector<tls::IdentityKeyCertPair>{{own->key, own->certificate}}));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_certificate_verifier(
      tls::ExternalCertificateVerifier::Create<HostVerifier>(security, host));
  options.set_check_call_host(false);
  return tls::TlsCredentials(options);
}

// gRPC goes by the first value that an argument is given. `ping_timeout` is also how long TCP may
// get nowhere.
grpc::ChannelArguments arguments_for(Duration ping_interval, Duration ping_timeout,
                                     Duration handshake) {
  // gRPC 1.51 takes a lock between connect(2) and its look at errno. The first time that any lock
  // is contended, Abseil looks for a file that few machines have, and the connection would fail
  // with "No such file or directory". So that look is got over with here.
  absl::base_internal::NominalCPUFrequency();

  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxApiMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // gRPC's filter for retries aborts the process if a peer ends a call without a status.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // So that a new channel does not inherit the back-off of an old one.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, in_ms(100ms));
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, in_ms(500ms));
  // Despite its name, this is the time allowed for connecting.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, in_ms(handshake));
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, in_ms(ping_interval));
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, in_ms(ping_timeout));
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return arguments;
}

std::shared_ptr<grpc::Channel> dial_agent(const Security& security, const std::string& host,
                                          const std::string& address,
                                          grpc::ChannelArguments arguments) {
  arguments.SetSslTargetNameOverride(host);
  return channel_to(HostPort::parse(address).value_or(HostPort{"0.0.0.0"}),
                    credentials_to_reach(security, host), arguments);
}

}  // namespace

std::shared_ptr<grpc::ServerCredentials> agent_server_credentials(const Security& security) {
  if (!security) return grpc::InsecureServerCredentials();
  refuse_clients_below_tls_1_3();
  return std::make_shared<Gatekeeper>(security);
}

void configure_agent_server(grpc::ServerBuilder& builder) {
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS,
                             in_ms(kAgentPingInterval / 2));
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  // A client that vanishes must not hold a thread and a VM's snapshot for good.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, in_ms(30s));
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
}

grpc::ChannelArguments direct_channel_arguments(Duration ping_interval, Duration handshake) {
  return arguments_for(ping_interval, kPingTimeout, handshake);
}

std::shared_ptr<grpc::Channel> channel_to_agent(const Security& security, const std::string& host,
                                                const std::string& address) {
  return dial_agent(security, host, address, direct_channel_arguments(kAgentPingInterval));
}

std::shared_ptr<grpc::Channel> channel_for_upload(const Security& security, const std::string& host,
                                                  const std::string& address) {
  // TCP must give up at some time, since no cancel ends a write that waits for its socket.
  constexpr Duration kLongestStall = 15s;
  return dial_agent(security, host, address, arguments_for(24h, kLongestStall, /*handshake=*/4s));
}

std::string calling_operator(const Security& security, const grpc::ServerContext& context) {
  if (!security) return kAnonymous;
  const Result<Certificate> shown =
      Certificate::parse(peer_certificate(context.auth_context().get()));
  CHECK(shown.ok());
  return shown->holder.name;
}

std::string_view peer_certificate(const grpc::AuthContext* peer) {
  if (peer == nullptr) return "";
  const auto pems = peer->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  return pems.empty() ? "" : std::string_view(pems[0].data(), pems[0].size());
}

gpr_timespec to_deadline(Instant instant) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos((instant - Clock::now()).count(), GPR_TIMESPAN));
}

// Abseil and gRPC number their codes alike.
grpc::Status to_grpc(const Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), message_of(status)};
}

Status from_grpc(const grpc::Status& status) {
  return {static_cast<Code>(status.error_code()), status.error_message()};
}

}  // namespace caravan

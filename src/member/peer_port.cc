#include "member/peer_port.h"

#include <httplib.h>

#include "base/http/bounded_server.h"
#include "base/json/json.h"
#include "base/units.h"
#include "member/client.h"
#include "security/x509.h"

namespace caravan::member {
namespace {

constexpr const char* kGuardPath = "/caravan-guard";
constexpr auto kPatience = 2s;
constexpr int kHttpOk = 200;

int verify_member(X509_STORE_CTX* chain, void* keyring) {
  if (X509_verify_cert(chain) != 1) return 0;
  const Result<Principal> holder =
      static_cast<Keyring*>(keyring)->vet(to_pem(*X509_STORE_CTX_get0_cert(chain)));
  if (holder.ok() && holder->role == Principal::Role::kEtcd) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_APPLICATION_VERIFICATION);
  return 0;
}

bool set_up_tls(SSL_CTX& context, Keyring& keyring) {
  const std::shared_ptr<const Credentials> own = keyring.credentials();
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(&context, verify_member, &keyring);
  X509_STORE* const trusted = X509_STORE_new();
  X509_STORE_add_cert(trusted, parse_certificate(own->authority).get());
  SSL_CTX_set0_verify_cert_store(&context, trusted);
  return SSL_CTX_set_min_proto_version(&context, TLS1_2_VERSION) == 1 &&
         SSL_CTX_use_certificate(&context, parse_certificate(own->certificate).get()) == 1 &&
         SSL_CTX_use_PrivateKey(&context, parse_key(own->key).get()) == 1;
}

std::unique_ptr<httplib::ClientImpl> client_of(const Peer& peer, const Security& security) {
  if (!security) return std::make_unique<httplib::ClientImpl>(peer.host, peer.port);
  auto client = std::make_unique<httplib::SSLClient>(peer.host, peer.port);
  // The library's own check would trust the system's authorities. Without it, ours ends the
  // handshake with anybody but a member.
  client->enable_server_certificate_verification(false);
  if (!set_up_tls(*client->ssl_context(), *security)) return nullptr;
  return client;
}

// Its registry's URL, from the list that etcd serves to its peers. Empty if it has none yet.
std::string registry_in(const std::string& list, const Peer& peer) {
  const Json seats = Json::parse(list, nullptr, /*allow_exceptions=*/false);
  for (const Json& seat : seats) {
    if (!seat.is_object() || seat.value("peerURLs", Json()) != Json::array({peer.url()})) continue;
    for (const Json& url : seat.value("clientURLs", Json())) {
      if (url.is_string()) return url;
    }
  }
  return "";
}

}  // namespace

Result<std::unique_ptr<PeerPort>> PeerPort::open(const std::string& ip, uint16_t port,
                                                 const Security& security, const Disk& disk) {
  std::unique_ptr<PeerPort> self(new PeerPort);
  self->show(disk);
  std::shared_ptr<SSL_CTX> tls;
  if (security) {
    tls.reset(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
    if (!tls || !set_up_tls(*tls, *security))
      return error(Code::kInternal, "cannot use this member's certificate for its peer port");
  }
  self->server_ = std::make_unique<BoundedServer>(tls);
  BoundedServer& server = *self->server_;
  server.set_payload_max_length(kMiB);
  server.Get(kGuardPath, [port = self.get()](const httplib::Request&, httplib::Response& reply) {
    const MutexLock lock(port->mutex_);
    reply.set_content(port->disk_, "application/x-protobuf");
  });
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse_ip(ip));
  if (const Status started = server.start(address.with_port(port)).status(); !started.ok())
    return with_errno(errno_of(started), fmt::format("cannot listen for peers on {}:{}", ip, port));
  // The library makes its static tables at its first reply. The thread sanitizer cannot see their
  // guards, so that comes before threads can meet there.
  if (const auto client = client_of({.host = ip, .port = port}, security)) client->Get(kGuardPath);
  return self;
}

PeerPort::~PeerPort() = default;

void PeerPort::show(const Disk& disk) {
  const MutexLock lock(mutex_);
  disk_ = disk.SerializeAsString();
}

Sighting look_at(const Peer& peer, const Security& security) {
  Sighting seen{peer.name};
  const std::unique_ptr<httplib::ClientImpl> client = client_of(peer, security);
  if (!client) return seen;
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(kPatience);
  client->set_read_timeout(kPatience);
  client->set_write_timeout(kPatience);
  const httplib::Result guard = client->Get(kGuardPath);
  if (!guard) return seen;
  if (guard->status == kHttpOk) {
    if (seen.disk.ParseFromString(guard->body)) seen.state = Sighting::State::kWaiting;
    return seen;
  }
  const httplib::Result list = client->Get("/members");
  if (!list || list->status != kHttpOk) return seen;
  seen.state = Sighting::State::kRunning;
  const std::string cluster_id = list->get_header_value("X-Etcd-Cluster-ID");
  seen.disk.set_cluster_id(std::strtoull(cluster_id.c_str(), nullptr, 16));
  seen.url = registry_in(list->body, peer);
  if (seen.url.empty()) return seen;
  const View view = MemberClient(seen.url, security).describe();
  if (view.state() == View::WORKING && view.name() == peer.name &&
      view.cluster_id() == seen.disk.cluster_id()) {
    seen.state = Sighting::State::kWorking;
  }
  return seen;
}

}  // namespace caravan::member

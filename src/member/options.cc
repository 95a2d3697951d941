#include "member/options.h"

#include <openssl/x509v3.h>

#include "base/file.h"
#include "member/folder.h"
#include "registry/store/etcd_socket.h"
#include "security/x509.h"

namespace caravan::member {
namespace {

namespace fs = std::filesystem;

bool is_ip(const std::string& host) { return Endpoint::parse_ip(host).ok(); }

// The certificate has the name of --members, if that is what it gives.
Peer registry_of(const Options& options) {
  Peer registry = options.peers.self;
  registry.port = options.listen.port();
  if (!options.listen.is_wildcard() && is_ip(registry.host)) registry.host = options.listen.ip();
  return registry;
}

std::vector<std::string> peer_port_flags(const Options& options) {
  const Peer& self = options.peers.self;
  std::vector<std::string> flags = {
      "--listen-peer-urls=" + Peer{"", options.peer_ip(), self.port, self.tls}.url(),
      // A member that was cut off then cannot unseat the leader on its return.
      "--pre-vote",
  };
  if (!options.security) return flags;
  const fs::path certs = absolute_path(options.certs);
  const auto own = IdentityFiles::of_etcd(certs);
  flags.insert(
      flags.end(),
      {"--peer-cert-file=" + own.certificate.string(), "--peer-key-file=" + own.key.string(),
       "--peer-trusted-ca-file=" + IdentityFiles::of_authority(certs).certificate.string(),
       // The port gives all of etcd's data away. No host or person can have this name, and it
       // cannot be revoked. Given the list, etcd would refuse every peer while that is unreadable.
       "--peer-client-cert-auth", "--peer-cert-allowed-cn=etcd",
       // A member with several addresses may dial from one that the certificate lacks.
       "--experimental-peer-skip-client-san-verification"});
  return flags;
}

}  // namespace

std::string Options::registry_url() const { return registry_of(*this).url(); }

std::string Options::peer_ip() const {
  return is_ip(peers.self.host) ? peers.self.host : listen.ip();
}

Status check_certificate(const Options& options) {
  if (!options.security || options.peers.others.empty()) return ok();
  const OpenSsl<X509> certificate = parse_certificate(options.security->credentials()->certificate);
  for (const Peer& peer : {options.peers.self, registry_of(options)}) {
    const char* const host = peer.host.c_str();
    if (X509_check_ip_asc(certificate.get(), host, 0) != 1 &&
        X509_check_host(certificate.get(), host, 0, 0, nullptr) != 1) {
      return invalid(
          "{} does not name {}; give every member's address to `caravan certs issue "
          "--etcd-address`",
          IdentityFiles::of_etcd(options.certs).certificate.string(), host);
    }
  }
  return ok();
}

std::vector<std::string> etcd_command(const Options& options, const FirstStart& first) {
  std::vector<std::string> command = {
      "etcd",
      "--name=" + options.peers.self.name,
      "--data-dir=..",
      "--logger=zap",
      fmt::format("--listen-client-urls=unix://{}", Folder::kSocketName),
      "--advertise-client-urls=" + options.registry_url(),
      "--initial-advertise-peer-urls=" + options.peers.self.url(),
      "--initial-cluster=" + first.members,
      first.token.empty() ? "--initial-cluster-state=existing"
                          : "--initial-cluster-token=" + first.token,
      fmt::format("--quota-backend-bytes={}", options.quota_bytes),
      "--auto-compaction-retention=5m",
      EtcdSocket::token_flag(Folder::kKeyName),
  };
  // A lone member needs no port for peers, and has nobody to wait for before it elects itself.
  const std::vector<std::string> alone = {"--listen-peer-urls=unix://peers:0", "--log-level=warn",
                                          "--heartbeat-interval=20", "--election-timeout=100"};
  std::ranges::copy(options.peers.others.empty() ? alone : peer_port_flags(options),
                    std::back_inserter(command));
  return command;
}

}  // namespace caravan::member

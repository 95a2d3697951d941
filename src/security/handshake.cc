#include "security/handshake.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <openssl/err.h>
#include <poll.h>

#include <algorithm>
#include <csignal>

#include "base/own_address.h"
#include "base/socket.h"
#include "base/threads.h"
#include "base/units.h"
#include "security/dialling.h"
#include "security/x509.h"

namespace caravan {
namespace {

constexpr Duration kPatience = 2s;

enum class Step { kDone, kRefused, kSilent };

Step finish(SSL& connection, Instant deadline, const std::function<int()>& step) {
  while (true) {
    ERR_clear_error();
    const int result = step();
    if (result > 0) return Step::kDone;
    const int need = SSL_get_error(&connection, result);
    if (need != SSL_ERROR_WANT_READ && need != SSL_ERROR_WANT_WRITE) return Step::kRefused;
    if (!wait_for(SSL_get_fd(&connection), need == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT,
                  std::max(deadline - Clock::now(), Duration::zero())))
      return Step::kSilent;
  }
}

std::string fault_of_peer(X509& shown, X509* signer, const HostPort& peer, const Credentials& own) {
  const Result<Certificate> certificate = Certificate::parse(to_pem(shown));
  if (!certificate.ok() || !signed_by(parse_certificate(own.authority).get(), &shown, signer)) {
    return "its certificate is from another authority than this machine's ca.crt; check the "
           "address, and the certificates at both ends";
  }
  const bool is_member = certificate->holder.role == Principal::Role::kEtcd;
  if (certificate->expired()) {
    return fmt::format(
        "its certificate expired at {}; unless this machine's clock is wrong, renew it with "
        "`caravan certs issue {}`, and copy it there",
        format_utc(certificate->expires_unix_ms), is_member ? "--etcd-address" : "--host");
  }
  if (const Status valid = certificate->check_dates(); !valid.ok()) return message_of(valid);
  const char* const name = peer.host.c_str();
  if (is_member && X509_check_ip_asc(&shown, name, 0) != 1 &&
      X509_check_host(&shown, name, 0, 0, nullptr) != 1) {
    return fmt::format(
        "its certificate does not name {}; give that address to `caravan certs issue "
        "--etcd-address`",
        name);
  }
  return "";
}

std::string why_turned_away(const Keyring& keyring) {
  for (const std::string& pem :
       {keyring.credentials()->certificate, keyring.credentials()->authority}) {
    const Result<Certificate> own = Certificate::parse(pem);
    if (own.ok() && !own->check_dates().ok()) return message_of(own->check_dates());
  }
  return fmt::format(
      "it hangs up on the certificate of {}, which is valid by this machine's clock; check its "
      "clock and its ca.crt",
      describe(keyring.holder()));
}

std::string shake_hands(const HostPort& peer, const Security& security) {
  const Instant deadline = Clock::now() + kPatience;
  const std::vector<Endpoint> addresses = addresses_of(peer);
  if (addresses.empty()) return "";
  const Result<Fd> socket =
      connect_to(addresses.front(), kPatience, {.from = own_addresses().calls});
  if (!socket.ok()) return "";

  const absl::Cleanup forget_errors = ERR_clear_error;
  const std::shared_ptr<const Credentials> own = security->credentials();
  const OpenSsl<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  const OpenSsl<SSL> connection(SSL_new(context.get()));
  static constexpr std::array<unsigned char, 3> kHttp2 = {2, 'h', '2'};
  SSL_set_alpn_protos(connection.get(), kHttp2.data(), kHttp2.size());
  SSL_use_certificate(connection.get(), parse_certificate(own->certificate).get());
  if (const OpenSsl<X509> own_signer = parse_signer(own->certificate))
    SSL_add1_chain_cert(connection.get(), own_signer.get());
  SSL_use_PrivateKey(connection.get(), parse_key(own->key).get());
  SSL_set_fd(connection.get(), socket->get());

  // The peer is not verified, so it is told nothing beyond the certificate.
  Step step = finish(*connection, deadline, [&] { return SSL_connect(connection.get()); });
  X509* const shown = SSL_get0_peer_certificate(connection.get());
  if (shown == nullptr) {
    return step == Step::kRefused && ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER
               ? "it does not speak TLS; check the address, and whether it runs with --insecure"
               : "";
  }
  X509* const signer = sk_X509_value(SSL_get_peer_cert_chain(connection.get()), 1);
  if (std::string fault = fault_of_peer(*shown, signer, peer, *own); !fault.empty()) return fault;
  // A server of HTTP/2 speaks first, once it has accepted the client's certificate.
  char first = 0;
  if (step == Step::kDone)
    step = finish(*connection, deadline, [&] { return SSL_read(connection.get(), &first, 1); });
  return step == Step::kRefused ? why_turned_away(*security) : "";
}

}  // namespace

bool may_be_of_a_handshake(const std::string& failure) {
  const auto signs = {"andshake failed", "andshake read failed", "Socket closed", "reset by peer",
                      "Broken pipe"};
  return std::ranges::any_of(signs,
                             [&](const char* sign) { return absl::StrContains(failure, sign); });
}

std::string handshake_fault(const std::string& failure, const HostPort& peer,
                            const Security& security) {
  std::string fault;
  if (!security || !may_be_of_a_handshake(failure)) return fault;
  {  // OpenSSL may write to a peer that has hung up, and the signal for that must end nothing.
    const Task shaking([&] {
      sigset_t broken_pipe;
      ::sigemptyset(&broken_pipe);
      ::sigaddset(&broken_pipe, SIGPIPE);
      ::pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
      fault = shake_hands(peer, security);
    });
  }
  return fault;
}

}  // namespace caravan

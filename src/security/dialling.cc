#include "security/dialling.h"

#include <absl/cleanup/cleanup.h>
#include <grpc/support/sync.h>
#include <grpcpp/create_channel.h>
#include <netdb.h>

#include <future>

#include "base/clock.h"
#include "base/own_address.h"
#include "base/threads.h"

// gRPC lets a program prepare its sockets only through this structure. It exports the functions,
// but installs no header for them. The layout is that of gRPC 1.39 and later.
struct grpc_mutate_socket_info;
struct grpc_socket_mutator_vtable {
  bool (*mutate_fd)(int, grpc_socket_mutator*);
  int (*compare)(grpc_socket_mutator*, grpc_socket_mutator*);
  void (*destroy)(grpc_socket_mutator*);
  bool (*mutate_fd_2)(const grpc_mutate_socket_info*, grpc_socket_mutator*);
};
struct grpc_socket_mutator {
  const grpc_socket_mutator_vtable* vtable;
  gpr_refcount refcount;
};
void grpc_socket_mutator_init(grpc_socket_mutator*, const grpc_socket_mutator_vtable*);

namespace caravan {
namespace {

std::vector<Endpoint> look_up(const HostPort& peer, int family) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(peer.host.c_str(), nullptr, &hints, &found) != 0) return {};
  const absl::Cleanup free_found = [found] { ::freeaddrinfo(found); };
  std::vector<Endpoint> all;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next)
    all.push_back(Endpoint::of(*each->ai_addr).with_port(peer.port));
  return all;
}

// gRPC does not say which of a name's addresses a socket is for. So the first of the own address's
// family decides, and a socket that is bound fails at once for one of the other family.
Endpoint address_like(Endpoint own, const std::string& name) {
  const std::vector<Endpoint> all = look_up({name}, own.is_ipv6() ? AF_INET6 : AF_INET);
  return all.empty() ? Endpoint() : all.front();
}

// gRPC owns it.
class Binder : public grpc_socket_mutator {
 public:
  explicit Binder(const std::string& host) {
    static constexpr grpc_socket_mutator_vtable kMethods = {
        .mutate_fd = [](int socket,
                        auto* self) { return static_cast<Binder*>(self)->bind(socket); },
        .compare = [](auto* one, auto* other) { return one == other  ? 0
                                                       : one < other ? -1
                                                                     : 1; },
        .destroy = [](auto* self) { delete static_cast<Binder*>(self); }};
    grpc_socket_mutator_init(this, &kMethods);
    const auto found = std::make_shared<std::promise<Endpoint>>();
    peer_ = found->get_future();
    if (const Result<Endpoint> ip = Endpoint::parse_ip(host); ip.ok()) {
      found->set_value(*ip);
    } else {  // DNS may hang, and neither the caller nor gRPC may hang with it.
      start_thread([found, host] { found->set_value(address_like(own_addresses().calls, host)); });
    }
  }

 private:
  // A host that has lost its address is still heard, from whichever it has.
  bool bind(int socket) const {
    if (peer_.wait_for(100ms) != std::future_status::ready || peer_.get().is_wildcard())
      return true;
    if (const auto source = source_towards(peer_.get(), own_addresses().calls))
      leave_from(socket, *source).IgnoreError();
    return true;
  }

  std::shared_future<Endpoint> peer_;
};

}  // namespace

std::shared_ptr<grpc::Channel> channel_to(
    const HostPort& peer, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
    grpc::ChannelArguments arguments) {
  if (!own_addresses().calls.is_wildcard()) arguments.SetSocketMutator(new Binder(peer.host));
  const Result<Endpoint> ip = Endpoint::parse_ip(peer.host);
  const char* const scheme = !ip.ok() ? "dns:///" : ip->is_ipv6() ? "ipv6:" : "ipv4:";
  return grpc::CreateCustomChannel(scheme + peer.to_string(), credentials, arguments);
}

std::vector<Endpoint> addresses_of(const HostPort& peer) {
  if (const Result<Endpoint> ip = Endpoint::parse_ip(peer.host); ip.ok())
    return {ip->with_port(peer.port)};
  const auto promised = std::make_shared<std::promise<std::vector<Endpoint>>>();
  std::future<std::vector<Endpoint>> all = promised->get_future();
  start_thread([promised, peer] { promised->set_value(look_up(peer, AF_UNSPEC)); });
  return all.wait_for(200ms) == std::future_status::ready ? all.get() : std::vector<Endpoint>();
}

}  // namespace caravan

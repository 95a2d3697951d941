#include "security/api_server.h"

#include <fcntl.h>
#include <google/protobuf/message.h>
#include <grpc/grpc.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/support/server_interceptor.h>
#include <malloc.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "security/api_connections.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

namespace hooks = grpc::experimental;
using Hook = hooks::InterceptionHookPoints;
using Role = Principal::Role;

constexpr int kMostRequestBytes = 4 * kMiB;
// For requests that have yet to be decoded. Beyond it, gRPC cancels calls.
constexpr size_t kMostBufferBytes = 256 * kMiB;
constexpr int kMostThreads = 768;
constexpr int kMostCallsOfAConnection = 256;
constexpr Duration kSweepInterval = 500ms;
constexpr Duration kRationInterval = 10ms;  // A fast network brings some 10 MiB in that time.

Status unvetted() { return error(Code::kPermissionDenied, "the call was not vetted"); }

std::optional<Endpoint> peer_of(const Fd& socket) {
  sockaddr_in peer{};
  socklen_t size = sizeof peer;
  if (::getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) != 0)
    return std::nullopt;
  return Endpoint::unpack(uint64_t{ntohl(peer.sin_addr.s_addr)} << 16 | ntohs(peer.sin_port));
}

void set_limits(grpc::ServerBuilder& builder) {
  builder.SetMaxReceiveMessageSize(kMostRequestBytes);
  builder.SetResourceQuota(
      grpc::ResourceQuota().Resize(kMostBufferBytes).SetMaxThreads(kMostThreads));
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, kMostCallsOfAConnection);
  // A compressed request would be measured only after it had been inflated.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_PER_MESSAGE_DECOMPRESSION, 0);
}

}  // namespace

// What all calls share.
class ApiServer::Gate {
 public:
  Gate(Security keyring, std::set<std::string> for_viewers)
      : keyring_(std::move(keyring)), for_viewers_(std::move(for_viewers)) {}

  Result<Role> admit(const grpc::ServerContextBase& context, const std::string& method) {
    Principal caller{Role::kOperator};
    if (keyring_) {
      ASSIGN_OR_RETURN(caller, keyring_->vet(peer_certificate(context.auth_context().get())));
    }
    if (!caller.is_person()) return needs_an_operator(caller);
    const std::string peer = context.peer();  // "ipv4:192.0.2.1:50000"
    if (const auto endpoint = Endpoint::parse(peer.substr(peer.find(':') + 1)); endpoint.ok())
      connections.note(*endpoint, caller.role);
    if (caller.role == Role::kOperator || for_viewers_.contains(method)) return caller.role;
    return needs_an_operator(caller);
  }

  ApiConnections connections;
  std::atomic<size_t> viewers_calls = 0;
  // A request can take fifty times its length once it is decoded, and gRPC decodes it before it
  // says who is calling. So calls take turns, from then until they have been vetted.
  std::mutex decoding;

 private:
  const Security keyring_;
  const std::set<std::string> for_viewers_;
};

// gRPC makes one for each call, on the thread that will serve it, before it decodes the request.
class ApiServer::Call final : public hooks::Interceptor {
 public:
  static inline thread_local const Call* current = nullptr;

  Call(Gate& gate, hooks::ServerRpcInfo& info)
      : gate_(gate), context_(*info.server_context()), method_(info.method()) {
    current = this;
    using Type = hooks::ServerRpcInfo::Type;
    if (info.type() == Type::UNARY || info.type() == Type::SERVER_STREAMING)
      turn_ = std::unique_lock(gate.decoding);
  }

  ~Call() override {
    if (counted_) --gate_.viewers_calls;
    if (current == this) current = nullptr;
  }

  const Status& verdict() const { return verdict_; }

  void Intercept(hooks::InterceptorBatchMethods* batch) override {
    const bool begins = batch->QueryInterceptionHookPoint(Hook::POST_RECV_INITIAL_METADATA);
    const bool hears = batch->QueryInterceptionHookPoint(Hook::POST_RECV_MESSAGE);
    if (begins) vet();
    if (hears && !of_operator_)
      examine(static_cast<google::protobuf::Message*>(batch->GetRecvMessage()));
    if (begins) turn_ = {};
    // A service of gRPC's own, such as reflection, does not ask for its admission.
    if ((begins || hears) && method_.starts_with("/grpc.") && !verdict_.ok()) {
      grpc_call_cancel_with_status(context_.c_call(),
                                   static_cast<grpc_status_code>(verdict_.code()),
                                   message_of(verdict_).c_str(), nullptr);
    }
    batch->Proceed();
  }

 private:
  void vet() {
    const Result<Role> role = gate_.admit(context_, method_);
    verdict_ = role.status();
    of_operator_ = role.ok() && *role == Role::kOperator;
    counted_ = role.ok() && !of_operator_;
    if (counted_ && gate_.viewers_calls++ >= kMostViewersCalls) {
      verdict_ = error(Code::kResourceExhausted,
                       "viewers have {} calls under way, which is the most", kMostViewersCalls);
    }
  }

  void examine(google::protobuf::Message* request) {
    if (request == nullptr) return;
    const bool large = request->SpaceUsedLong() > kMostViewersRequestBytes;
    if (verdict_.ok() && large)
      verdict_ = error(Code::kResourceExhausted, "the request is too large for a viewer");
    if (!large) return;
    std::unique_ptr<google::protobuf::Message> other(request->New());
    request->GetReflection()->Swap(request, other.get());  // `Clear` would keep the memory.
    other.reset();
    ::malloc_trim(0);  // And so would the heap of each thread.
  }

  Gate& gate_;
  grpc::ServerContextBase& context_;
  const std::string method_;
  Status verdict_ = unvetted();
  bool of_operator_ = false;
  bool counted_ = false;
  std::unique_lock<std::mutex> turn_;
};

class ApiServer::Calls final : public hooks::ServerInterceptorFactoryInterface {
 public:
  explicit Calls(std::shared_ptr<Gate> gate) : gate_(std::move(gate)) {}

  // A method that nobody serves has no name, and gRPC refuses the call by itself.
  hooks::Interceptor* CreateServerInterceptor(hooks::ServerRpcInfo* info) override {
    const bool served =
        info->method() != nullptr && std::string_view(info->method()).starts_with('/');
    return served ? new Call(*gate_, *info) : nullptr;
  }

 private:
  const std::shared_ptr<Gate> gate_;
};

Result<std::unique_ptr<ApiServer>> ApiServer::start(Endpoint address, const Security& security,
                                                    grpc::Service& service,
                                                    std::set<std::string> for_viewers) {
  std::unique_ptr<ApiServer> api(new ApiServer);
  Result<Fd> listener = listen_on(address);
  if (!listener.ok()) {
    return error(Code::kInternal,
                 "cannot listen on {}: the port is in use, or the address is not this machine's",
                 address.to_string());
  }
  api->listener_ = *std::move(listener);
  api->gate_ = std::make_shared<Gate>(security, std::move(for_viewers));

  api->credentials_ = agent_server_credentials(security);
  grpc::ServerBuilder builder;
  configure_agent_server(builder);
  set_limits(builder);
  std::vector<std::unique_ptr<hooks::ServerInterceptorFactoryInterface>> interceptors;
  interceptors.push_back(std::make_unique<Calls>(api->gate_));
  builder.experimental().SetInterceptorCreators(std::move(interceptors));
  api->acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, api->credentials_);
  api->server_ = builder.RegisterService(&service).BuildAndStart();
  if (!api->server_) return error(Code::kInternal, "cannot start the server of the API");
  api->accepting_ =
      std::jthread([self = api.get()](const std::stop_token& stop) { self->accept_all(stop); });
  return api;
}

ApiServer::~ApiServer() {
  if (!server_) return;
  accepting_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  accepting_.join();
  server_->Shutdown(std::chrono::system_clock::now());
}

Status ApiServer::admission() {
  return Call::current != nullptr ? Call::current->verdict() : unvetted();
}

void ApiServer::accept_all(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "api-accept");
  bool watchful = false;
  for (Instant sweep_at, ration_at; !stop.stop_requested();) {
    const bool called =
        wait_for(listener_.get(), POLLIN, watchful ? kRationInterval : kSweepInterval);
    const Instant now = Clock::now();
    if (now >= ration_at) {
      watchful = gate_->connections.ration();
      ration_at = now + kRationInterval / 2;
    }
    watchful |= called;
    if (now >= sweep_at) {
      gate_->connections.sweep(now);
      sweep_at = now + kSweepInterval / 2;
    }
    if (!called) continue;
    Fd socket = accept_from(listener_);
    if (!socket) std::this_thread::sleep_for(1ms);  // It may be for want of descriptors.
    const std::optional<Endpoint> peer = socket ? peer_of(socket) : std::nullopt;
    if (!peer) continue;
    const int on = 1;
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    gate_->connections.add(socket, *peer, now);
    hooks::ExternalConnectionAcceptor::NewConnectionParameters connection;
    connection.listener_fd = listener_.get();
    connection.fd = ::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0);  // gRPC closes it.
    if (connection.fd < 0) continue;
    acceptor_->HandleNewConnection(&connection);
  }
}

}  // namespace caravan

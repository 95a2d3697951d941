#include "security/api_server.h"

#include <absl/strings/str_replace.h>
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
#include <functional>
#include <mutex>
#include <optional>
#include <unordered_map>

#include <grpcpp/alarm.h>
#include "base/accept/accept.h"
#include "base/insist.h"
#include "base/threads.h"
#include "security/api_connections.h"
#include "security/grpc_security.h"
#include "security/held_calls.h"

namespace caravan {
namespace {

namespace hooks = grpc::experimental;
using Hook = hooks::InterceptionHookPoints;
using Role = Principal::Role;

constexpr int kMostRequestBytes = 4 * kMiB;
// For requests that have yet to be decoded. Beyond it, gRPC cancels calls.
constexpr size_t kMostBufferBytes = 256 * kMiB;
// It counts each connection too, and ends idle ones first. This allows for 20,000.
constexpr size_t kBytesForAFleet = 1280 * kMiB;
constexpr int kMostThreads = 768;
constexpr int kMostCallsOfAConnection = 256;
constexpr size_t kMostParsed = 32'768;
constexpr Duration kSweepInterval = 500ms;
constexpr Duration kRationInterval = 10ms;  // A fast network brings some 10 MiB in that time.

Status unvetted() { return error(Code::kPermissionDenied, "the call was not vetted"); }

// gRPC does not notice if it was refused one of its first threads. The server would then run for
// good, and never work. An alarm needs both its timer and its executor.
void insist_on_grpcs_threads() {
  static std::atomic<bool> rung = false;
  [[gnu::used]] static const grpc::Alarm* const alarm = [] {
    auto* const made = new grpc::Alarm;
    made->Set(to_deadline(Clock::now() + 1ms), [](bool) { rung = true; });
    return made;
  }();
  insist("start gRPC's threads", [] {
    errno = EAGAIN;
    return rung.load();
  });
}

void set_limits(grpc::ServerBuilder& builder, bool for_a_fleet) {
  const size_t bytes = kMostBufferBytes + (for_a_fleet ? kBytesForAFleet : 0);
  builder.SetMaxReceiveMessageSize(kMostRequestBytes);
  builder.SetResourceQuota(grpc::ResourceQuota().Resize(bytes).SetMaxThreads(kMostThreads));
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, kMostCallsOfAConnection);
  // The answer to each of gRPC's probes of the bandwidth would cost about as much as a heartbeat.
  if (for_a_fleet) builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  // A compressed request would be measured only after it had been inflated.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_PER_MESSAGE_DECOMPRESSION, 0);
}

}  // namespace

// What all calls share.
class ApiServer::Gate {
 public:
  using Policy = std::function<bool(const Principal& who, const std::string& method)>;
  using Shown = std::shared_ptr<const Certificate>;

  Gate(Security keyring, Policy allows, size_t most_unknown, Duration patience)
      : keyring(std::move(keyring)),
        serves_a_fleet(most_unknown > ApiConnections::kMostOfAKind),
        connections(most_unknown, patience),
        allows_(std::move(allows)) {}

  // Gives null in plain text, where everybody is an operator.
  Result<Shown> admit(const grpc::ServerContextBase& context, const std::string& method) {
    Shown shown;
    if (keyring) {
      ASSIGN_OR_RETURN(shown, vet(std::string(peer_certificate(context.auth_context().get()))));
    }
    const Role role = shown ? shown->holder.role : Role::kOperator;
    const bool allowed = !shown || allows_(shown->holder, method);
    // "ipv4:192.0.2.1:50000" or "ipv6:%5B2001:db8::1%5D:50000"
    const std::string peer = absl::StrReplaceAll(context.peer(), {{"%5B", "["}, {"%5D", "]"}});
    const auto endpoint = Endpoint::parse(peer.substr(peer.find(':') + 1));
    if (endpoint.ok() && (allowed || shown->holder.is_person())) connections.note(*endpoint, role);
    if (!allowed) return needs_an_operator(shown->holder);
    return shown;
  }

  void vet(const grpc::ServerContextBase& context, VettedCall& call) {
    const Result<Shown> shown = admit(context, call.method);
    call.verdict = shown.status();
    call.shown = shown.value_or(nullptr);
  }

  const Security keyring;
  const bool serves_a_fleet;
  ApiConnections connections;
  std::atomic<size_t> viewers_calls = 0;
  // A request can take fifty times its length once it is decoded, and gRPC decodes it before it
  // says who is calling. So calls take turns, from then until they have been vetted.
  std::mutex decoding;

 private:
  // OpenSSL takes longer to parse a certificate than the rest of a call takes.
  Result<Shown> vet(const std::string& pem) {
    MutexLock lock(mutex_);
    const auto known = parsed_.find(pem);
    Shown shown = known != parsed_.end() ? known->second : nullptr;
    lock.unlock();
    if (!shown) {
      Result<Certificate> parsed = Certificate::parse(pem);
      if (!parsed.ok()) return keyring->vet(pem).status();  // It words the refusal.
      shown = std::make_shared<Certificate>(*std::move(parsed));
      lock.lock();
      if (parsed_.size() >= kMostParsed) parsed_.clear();
      parsed_.emplace(pem, shown);
      lock.unlock();
    }
    RETURN_IF_ERROR(keyring->admit(*shown));
    return shown;
  }

  const Policy allows_;
  Mutex mutex_;
  std::unordered_map<std::string, Shown> parsed_ GUARDED_BY(mutex_);
};

// gRPC makes one for each call, on the thread that will serve it, before it decodes the request.
class ApiServer::Call final : public hooks::Interceptor, public VettedCall {
 public:
  Call(Gate& gate, hooks::ServerRpcInfo& info) : gate_(gate), context_(*info.server_context()) {
    method = info.method();
    current = this;
    using Type = hooks::ServerRpcInfo::Type;
    if (info.type() == Type::UNARY || info.type() == Type::SERVER_STREAMING)
      turn_ = std::unique_lock(gate.decoding);
  }

  ~Call() override {
    if (counted_) --gate_.viewers_calls;
    if (current == this) current = nullptr;
  }

  bool is_abandoned() const override { return context_.IsCancelled(); }

  void Intercept(hooks::InterceptorBatchMethods* batch) override {
    const bool begins = batch->QueryInterceptionHookPoint(Hook::POST_RECV_INITIAL_METADATA);
    const bool hears = batch->QueryInterceptionHookPoint(Hook::POST_RECV_MESSAGE);
    if (begins) vet();
    if (hears && !trusted_)
      examine(static_cast<google::protobuf::Message*>(batch->GetRecvMessage()));
    if (begins) turn_ = {};
    if (gate_.keyring && gate_.serves_a_fleet &&
        batch->QueryInterceptionHookPoint(Hook::PRE_SEND_STATUS))
      batch->GetSendTrailingMetadata()->emplace(Keyring::kTermKey, gate_.keyring->term());
    // A service of gRPC's own, such as reflection, does not ask for its admission.
    if ((begins || hears) && method.starts_with("/grpc.") && !verdict.ok()) {
      grpc_call_cancel_with_status(context_.c_call(), static_cast<grpc_status_code>(verdict.code()),
                                   message_of(verdict).c_str(), nullptr);
    }
    batch->Proceed();
  }

 private:
  void vet() {
    gate_.vet(context_, *this);
    // A token's holder shares the viewers' limits.
    counted_ = shown && (shown->holder.role == Role::kViewer || shown->holder.role == Role::kToken);
    trusted_ = verdict.ok() && !counted_;
    if (counted_ && gate_.viewers_calls++ >= kMostViewersCalls) {
      verdict = error(Code::kResourceExhausted,
                      "viewers have {} calls under way, which is the most", kMostViewersCalls);
    }
  }

  void examine(google::protobuf::Message* request) {
    if (request == nullptr) return;
    const bool large = request->SpaceUsedLong() > kMostViewersRequestBytes;
    if (verdict.ok() && large)
      verdict = error(Code::kResourceExhausted, "the request is too large for a viewer");
    if (!large) return;
    std::unique_ptr<google::protobuf::Message> other(request->New());
    request->GetReflection()->Swap(request, other.get());  // `Clear` would keep the memory.
    other.reset();
    ::malloc_trim(0);  // And so would the heap of each thread.
  }

  Gate& gate_;
  grpc::ServerContextBase& context_;
  bool trusted_ = false;
  bool counted_ = false;
  std::unique_lock<std::mutex> turn_;
};

class ApiServer::Calls final : public hooks::ServerInterceptorFactoryInterface {
 public:
  Calls(std::shared_ptr<Gate> gate, std::string held)
      : gate_(std::move(gate)), held_(std::move(held)) {}

  // A method that nobody serves has no name, and gRPC refuses the call by itself.
  hooks::Interceptor* CreateServerInterceptor(hooks::ServerRpcInfo* info) override {
    const bool served =
        info->method() != nullptr && std::string_view(info->method()).starts_with('/');
    return served && info->method() != held_ ? new Call(*gate_, *info) : nullptr;
  }

 private:
  const std::shared_ptr<Gate> gate_;
  const std::string held_;
};

ApiServer::ApiServer() = default;

Result<std::unique_ptr<ApiServer>> ApiServer::start(Endpoint address, const Security& security,
                                                    const std::vector<grpc::Service*>& services,
                                                    std::set<std::string> for_viewers,
                                                    std::set<std::string> for_own_host) {
  auto allows = [security, for_viewers = std::move(for_viewers),
                 for_own_host = std::move(for_own_host)](const Principal& who,
                                                         const std::string& method) {
    return who.role == Role::kOperator ||
           (who.role == Role::kViewer && for_viewers.contains(method)) ||
           (who == security->holder() && for_own_host.contains(method));
  };
  return start(address,
               std::make_shared<Gate>(security, std::move(allows), ApiConnections::kMostOfAKind,
                                      ApiConnections::kPatience),
               services, {});
}

Result<std::unique_ptr<ApiServer>> ApiServer::start_for_all(
    Endpoint address, const Security& security, const std::vector<grpc::Service*>& services,
    size_t most_unknown, Duration patience, HeldMethod held) {
  const auto allows = [](const Principal&, const std::string&) { return true; };
  const auto gate = std::make_shared<Gate>(security, allows, most_unknown, patience);
  held.take = [gate, take = std::move(held.take)](const std::shared_ptr<HeldCall>& call) {
    gate->vet(call->context(), *call);
    if (gate->keyring)
      call->context().AddTrailingMetadata(Keyring::kTermKey, gate->keyring->term());
    take(call);
  };
  return start(address, gate, services, std::move(held));
}

Result<std::unique_ptr<ApiServer>> ApiServer::start(Endpoint address, std::shared_ptr<Gate> gate,
                                                    const std::vector<grpc::Service*>& services,
                                                    HeldMethod held) {
  std::unique_ptr<ApiServer> api(new ApiServer);
  Result<Fd> listener = listen_on(address);
  if (!listener.ok()) {
    return error(Code::kInternal,
                 "cannot listen on {}: the port is in use, or the address is not this machine's",
                 address.to_string());
  }
  api->listener_ = *std::move(listener);
  api->gate_ = std::move(gate);

  api->credentials_ = agent_server_credentials(api->gate_->keyring);
  grpc::ServerBuilder builder;
  configure_agent_server(builder);
  set_limits(builder, api->gate_->serves_a_fleet);
  auto queue = held.take ? builder.AddCompletionQueue() : nullptr;
  std::vector<std::unique_ptr<hooks::ServerInterceptorFactoryInterface>> interceptors;
  interceptors.push_back(std::make_unique<Calls>(api->gate_, held.name));
  builder.experimental().SetInterceptorCreators(std::move(interceptors));
  api->acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, api->credentials_);
  for (grpc::Service* const service : services) builder.RegisterService(service);
  api->server_ = builder.BuildAndStart();
  if (!api->server_) return error(Code::kInternal, "cannot start the server of the API");
  if (queue) api->held_ = std::make_unique<HeldCalls>(std::move(held), std::move(queue));
  insist_on_grpcs_threads();
  api->accepting_ =
      own_thread([self = api.get()](const std::stop_token& stop) { self->accept_all(stop); });
  return api;
}

ApiServer::~ApiServer() {
  if (!server_) return;
  accepting_.request_stop();
  accepting_.join();
  server_->Shutdown(std::chrono::system_clock::now());
  held_.reset();
}

Status ApiServer::admission() {
  return VettedCall::current != nullptr ? VettedCall::current->verdict : unvetted();
}

const Certificate* ApiServer::callers_certificate() {
  return VettedCall::current != nullptr ? VettedCall::current->shown.get() : nullptr;
}

const std::string& ApiServer::method() { return VettedCall::current->method; }

bool ApiServer::is_abandoned() { return VettedCall::current->is_abandoned(); }

void ApiServer::accept_all(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "api-accept");
  bool watchful = false;
  Instant sweep_at;
  Instant ration_at;
  // Returns whether newcomers must wait.
  const auto tend = [&] {
    const Instant now = Clock::now();
    if (now >= ration_at) {
      watchful = gate_->connections.ration();
      // Newcomers wait while it looks at each connection.
      const int64_t crowds =
          std::max<int64_t>(gate_->connections.size() / ApiConnections::kMostOfAKind, 1);
      ration_at = now + crowds * kRationInterval / 2;
    }
    if (now >= sweep_at) {
      gate_->connections.sweep(now);
      sweep_at = now + kSweepInterval / 2;
    }
    return gate_->serves_a_fleet && gate_->connections.is_behind(now);
  };
  caravan::accept_all(
      listener_, stop,
      [&](const Fd& connection) {
        // After a wait in the kernel's queue, many a caller has been served by another member.
        if (gate_->serves_a_fleet && wait_for(connection.get(), POLLRDHUP, 0s)) return;
        watchful = true;
        serve(connection);
      },
      [&] {
        const bool was_watchful = watchful;
        while (tend() && !stop.stop_requested()) std::this_thread::sleep_for(1ms);
        return watchful || was_watchful ? kRationInterval : kSweepInterval;
      });
}

void ApiServer::serve(const Fd& connection) {
  const Endpoint peer = Endpoint::of_peer(connection);
  if (peer == Endpoint()) return;
  const int on = 1;
  ::setsockopt(connection.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  gate_->connections.add(connection, peer, Clock::now());
  hooks::ExternalConnectionAcceptor::NewConnectionParameters parameters;
  parameters.listener_fd = listener_.get();
  parameters.fd = ::fcntl(connection.get(), F_DUPFD_CLOEXEC, 0);  // gRPC closes it.
  if (parameters.fd >= 0) acceptor_->HandleNewConnection(&parameters);
}

}  // namespace caravan

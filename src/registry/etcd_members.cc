#include "registry/etcd_members.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/security/credentials.h>

#include <deque>
#include <utility>

#include "base/socket.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

using google::protobuf::Message;

// How long a member may be silent before the next is asked too.
constexpr Duration kSilence = 500ms;
// A member answers a write only once it has applied all that came before, and after a burst the
// slowest can be a quarter of a second behind the others.
constexpr Duration kUrgentSilence = 25ms;
// The pause after every member has refused, as they do during an election.
constexpr Duration kPause = 100ms;
// TCP repeats what was lost ever more seldom, so a connection can sleep for seconds after a cut has
// healed, and a lease lapse meanwhile. A renewal that is so long unanswered tries a new one too.
constexpr Duration kRedial = 1s;
// etcd hangs up on clients that ping more often than every 5 s.
constexpr Duration kPingInterval = 10s;

gpr_timespec to_deadline(Instant instant) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos((instant - Clock::now()).count(), GPR_TIMESPAN));
}

// How long a call has left. A process that stands still is not listening, so that does not count.
class Patience {
 public:
  // No wait may go beyond it.
  Instant next_look() const { return looked_at_ + std::min(left_, kSlice); }

  bool lasts() {
    const Instant now = Clock::now();
    const Duration passed = now - std::exchange(looked_at_, now);
    if (passed > kStandstill && ++standstills_ <= kMostStandstills) {
      left_ = std::max(left_, kSilence);  // Time to read an answer that has come meanwhile.
    } else {
      left_ -= passed;
    }
    return left_ > 0s;
  }

 private:
  static constexpr Duration kSlice = 100ms;
  static constexpr Duration kStandstill = 3 * kSlice;
  static constexpr int kMostStandstills = 8;

  Duration left_ = EtcdMembers::kPatience;
  Instant looked_at_ = Clock::now();
  int standstills_ = 0;
};

// The attempts at one request. Those still under way at the end are cancelled.
class Race {
 public:
  struct Attempt {
    size_t member = 0;
    std::shared_ptr<grpc::Channel> channel;
    grpc::ClientContext context;
    std::unique_ptr<Message> response;
    grpc::Status status;
  };

  Race(const std::string& method, const Message& request, const Message& response)
      : method_(method), request_(request), prototype_(response) {}

  ~Race() {
    for (Attempt& attempt : attempts_) attempt.context.TryCancel();
    queue_.Shutdown();
    void* tag = nullptr;
    for (bool ignored = false; queue_.Next(&tag, &ignored);) continue;
  }

  void start(size_t member, const std::shared_ptr<grpc::Channel>& channel) {
    Attempt& attempt = attempts_.emplace_back();
    attempt.member = member;
    attempt.channel = channel;
    attempt.response.reset(prototype_.New());
    // A member that is cut off from the rest then refuses at once.
    attempt.context.AddMetadata("hasleader", "true");
    const auto call = grpc::TemplatedGenericStub<Message, Message>(channel).PrepareUnaryCall(
        &attempt.context, method_, request_, &queue_);
    call->StartCall();
    call->Finish(attempt.response.get(), &attempt.status, &attempt);
  }

  // Null if none has ended by then.
  Attempt* next_to_end(Instant deadline) {
    void* tag = nullptr;
    bool ignored = false;
    const auto event = queue_.AsyncNext(&tag, &ignored, to_deadline(deadline));
    return event == grpc::CompletionQueue::GOT_EVENT ? static_cast<Attempt*>(tag) : nullptr;
  }

 private:
  const std::string& method_;
  const Message& request_;
  const Message& prototype_;
  grpc::CompletionQueue queue_;
  std::deque<Attempt> attempts_;
};

// Whether etcd itself has spoken, so that asking again would change nothing.
bool is_answer(const std::string& method, const grpc::Status& status) {
  switch (status.error_code()) {
    case grpc::OK:
    case grpc::NOT_FOUND:
      return true;
    case grpc::INVALID_ARGUMENT:
      // A change to any user voids every request that is in flight.
      return !absl::StrContains(status.error_message(), "revision of auth store is old");
    case grpc::FAILED_PRECONDITION:
      return method.starts_with(EtcdMembers::kAuthService);
    default:
      return false;
  }
}

}  // namespace

Result<std::unique_ptr<EtcdMembers>> EtcdMembers::parse(std::string_view urls,
                                                        const Security& security) {
  std::unique_ptr<EtcdMembers> members(new EtcdMembers(urls, security));
  for (const absl::string_view url : absl::StrSplit(members->urls_, ',')) {
    ASSIGN_OR_RETURN(members->targets_.emplace_back(), target_of(std::string(url)));
  }
  return members;
}

Result<EtcdMembers::Target> EtcdMembers::target_of(const std::string& url) {
  absl::string_view address = absl::StripSuffix(url, "/");
  const bool tls = absl::ConsumePrefix(&address, "https://");
  const bool has_scheme = tls || absl::ConsumePrefix(&address, "http://");
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (!has_scheme || colon == 0 || colon == absl::string_view::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port == 0 || port > UINT16_MAX) {
    return invalid("'{}' is not an etcd URL: write http://HOST:PORT or https://HOST:PORT", url);
  }
  const std::string target(address);
  return Target{(Endpoint::parse(target).ok() ? "ipv4:" : "dns:///") + target, tls};
}

EtcdMembers::Channels EtcdMembers::channels() {
  const MutexLock lock(mutex_);
  const auto latest = security_ ? security_->credentials() : nullptr;
  if (std::exchange(credentials_, latest) == latest && !channels_.empty()) return channels_;
  channels_.clear();
  for (const Target& target : targets_) channels_.push_back(dial(target));
  return channels_;
}

std::shared_ptr<grpc::Channel> EtcdMembers::dial(const Target& target) const {
  grpc::SslCredentialsOptions identity;
  if (const auto latest = security_ ? security_->credentials() : nullptr)
    identity = {latest->authority, latest->key, latest->certificate};
  return grpc::CreateCustomChannel(
      target.address,
      target.tls ? grpc::SslCredentials(identity) : grpc::InsecureChannelCredentials(),
      direct_channel_arguments(kPingInterval));
}

Status EtcdMembers::call(const std::string& method, const Message& request, Message& response,
                         bool urgent) {
  const size_t first = preferred_;
  const Channels to_members = channels();
  const size_t count = to_members.size();
  Race race(method, request, response);
  grpc::Status trouble(grpc::DEADLINE_EXCEEDED, "no reply");
  size_t started = 0;
  size_t redialled = 0;
  Instant next_start = Clock::now();
  Instant next_redial = method == kRenewal ? next_start + kRedial : kNever;
  for (Patience patience; patience.lasts();) {
    if (Clock::now() >= next_start) {
      const size_t member = (first + started++) % count;
      race.start(member, to_members[member]);
      const Duration silence = urgent && started < count ? kUrgentSilence : kSilence;
      next_start = count > 1 ? Clock::now() + silence : kNever;
    }
    if (Clock::now() >= next_redial) {
      const size_t member = (first + redialled++) % count;
      race.start(member, dial(targets_[member]));
      next_redial = Clock::now() + kRedial;
    }
    const Race::Attempt* const ended =
        race.next_to_end(std::min({next_start, next_redial, patience.next_look()}));
    if (ended == nullptr) continue;
    if (is_answer(method, ended->status)) {
      preferred_ = ended->member;
      if (ended->channel != to_members[ended->member]) {
        const MutexLock lock(mutex_);
        if (channels_[ended->member] == to_members[ended->member])
          channels_[ended->member] = ended->channel;
      }
      if (security_) security_->note_etcd(peer_certificate(ended->context.auth_context().get()));
      response.GetReflection()->Swap(&response, ended->response.get());
      return from_grpc(ended->status);
    }
    trouble = ended->status;
    next_start = Clock::now() + (started % count == 0 ? kPause : 0s);
  }
  if (trouble.error_code() == grpc::PERMISSION_DENIED) {
    return error(Code::kUnavailable,
                 "etcd at {} has not admitted this certificate; unless it was revoked, run "
                 "`caravan etcd secure` with the "
                 "folder in which it was issued",
                 urls_);
  }
  return error(Code::kUnavailable,
               "etcd at {} did not answer within {} s ({}); check that most of its members run and "
               "can be reached",
               urls_, to_seconds(kPatience), trouble.error_message());
}

}  // namespace caravan

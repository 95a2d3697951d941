#include "registry/store/etcd_members.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <grpcpp/security/credentials.h>

#include <utility>

#include "base/socket.h"
#include "registry/recovery/strays.h"
#include "registry/store/crowding.h"
#include "registry/store/race.h"
#include "registry/store/shunning.h"
#include "security/dialling.h"
#include "security/grpc_security.h"
#include "security/handshake.h"

namespace caravan {
namespace {

using google::protobuf::Message;

// How long a member may be silent before the next is asked too.
constexpr Duration kSilence = 500ms;
// A member answers a write only once it has applied all that came before, and after a burst the
// slowest can be a quarter of a second behind the others.
constexpr Duration kUrgentSilence = 25ms;
// The pause after every member has refused, as they do during an election.
constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 800ms;
constexpr Duration kLongestUrgentPause = 200ms;
// TCP repeats what was lost ever more seldom, so a connection can sleep for seconds after a cut has
// healed, and a lease lapse meanwhile. A call that is so long unanswered may try a new one too.
constexpr Duration kRedial = 1s;
constexpr Duration kLongestRedial = EtcdMembers::kPatience - kSilence;
// A ping that goes unanswered ends its connection, so frequent ones would have a whole fleet dial
// after a standstill of the members. TCP finds a dead path, and a redial any other.
constexpr Duration kPingInterval = 5min;
// When a fleet dials at once, callers who gave up sooner would only join the queue again, and it
// would never shorten. A member that cannot be reached is still given up within seconds, by TCP.
constexpr Duration kHandshake = 30s;

// One URL may stand for several members, by a balancer or by a name with several addresses. So if
// its member cannot serve, a few new connections are tried, and then none for a while.
constexpr size_t kOtherWays = 4;
// How long a caller that found no better member stays with a slow one.
constexpr Duration kMakingDo = 10s;

// How long a call has left. A process that stands still is not listening, so that does not count.
class Patience {
 public:
  // No wait may go beyond it.
  Instant next_look() const { return looked_at_ + std::min(left_, kSlice); }

  void outlast(Duration hold) { left_ = std::max(left_, hold + kSilence); }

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

void note_certificate(const grpc::ClientContext& answered, Keyring& keyring) {
  const auto& said = answered.GetServerTrailingMetadata();
  const auto term = said.find(Keyring::kTermKey);
  keyring.note_etcd(
      peer_certificate(answered.auth_context().get()),
      term == said.end() ? "" : std::string_view(term->second.data(), term->second.size()));
}

bool is_up(grpc::Channel& channel) { return channel.GetState(false) == GRPC_CHANNEL_READY; }

// Whether a member has said why it serves no such call for now.
bool is_refusal(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  return code == grpc::RESOURCE_EXHAUSTED || code == grpc::UNAUTHENTICATED ||
         code == grpc::UNIMPLEMENTED;
}

// Whether asking again, or elsewhere, would change nothing.
bool is_answer(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  return !is_refusal(status) && code != grpc::UNAVAILABLE && code != grpc::CANCELLED &&
         code != grpc::DEADLINE_EXCEEDED && code != grpc::UNKNOWN && code != grpc::INTERNAL;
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
  const Result<HostPort> target = HostPort::parse(std::string(address));
  if (!has_scheme || !target.ok()) {
    return invalid("'{}' is not an etcd URL: write http://HOST:PORT or https://HOST:PORT", url);
  }
  return Target{*target, tls};
}

std::vector<HostPort> EtcdMembers::addresses() const {
  std::vector<HostPort> all(targets_.size());
  std::ranges::transform(targets_, all.begin(), &Target::address);
  return all;
}

EtcdMembers::Channels EtcdMembers::channels() {
  const MutexLock lock(mutex_);
  const auto latest = security_ ? security_->credentials() : nullptr;
  if (std::exchange(credentials_, latest) != latest) channels_.clear();
  channels_.resize(targets_.size());
  // gRPC would wait for up to two minutes before it looked a name up again, and has no setting for
  // that.
  const bool looks_up = Clock::now() >= next_lookup_;
  if (looks_up) next_lookup_ = Clock::now() + kRedial;
  for (size_t i = 0; i < targets_.size(); ++i) {
    if (!channels_[i] || (looks_up && !Endpoint::parse_ip(targets_[i].address.host).ok() &&
                          channels_[i]->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE)) {
      channels_[i] = dial(targets_[i]);
    }
  }
  return channels_;
}

std::shared_ptr<grpc::Channel> EtcdMembers::dial(const Target& target,
                                                 std::optional<size_t> way) const {
  grpc::SslCredentialsOptions identity;
  if (const auto latest = security_ ? security_->credentials() : nullptr)
    identity = {latest->authority, latest->key, latest->certificate};
  grpc::ChannelArguments arguments = direct_channel_arguments(kPingInterval, kHandshake);
  // A host's calls are small, and each of gRPC's probes of the bandwidth would wake a member again.
  if (security_ && !security_->holder().is_person()) arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  HostPort address = target.address;
  if (const auto all = way ? addresses_of(address) : std::vector<Endpoint>(); all.size() > 1) {
    arguments.SetSslTargetNameOverride(address.host);
    address.host = all[*way % all.size()].ip();
  }
  return channel_to(
      address, target.tls ? grpc::SslCredentials(identity) : grpc::InsecureChannelCredentials(),
      arguments);
}

std::shared_ptr<grpc::Channel> EtcdMembers::another_way() {
  MutexLock lock(mutex_);
  if (targets_.size() > 1 || Clock::now() < next_way_) return nullptr;
  const size_t way = ++ways_tried_;
  if (way % kOtherWays == 0) next_way_ = Clock::now() + ways_.next();
  lock.unlock();
  return dial(targets_.front(), way);
}

// A member passes over a connection in its queue whose caller has left.
void EtcdMembers::drop_dials() {
  const MutexLock lock(mutex_);
  for (std::shared_ptr<grpc::Channel>& channel : channels_) {
    const grpc_connectivity_state state = channel ? channel->GetState(false) : GRPC_CHANNEL_IDLE;
    if (state != GRPC_CHANNEL_IDLE && state != GRPC_CHANNEL_READY) channel = nullptr;
  }
}

bool EtcdMembers::may_redial() {
  const MutexLock lock(mutex_);
  if (Clock::now() < next_redial_) return false;
  next_redial_ = Clock::now() + redials_.next();
  return true;
}

Status EtcdMembers::call(const std::string& method, const Message& request, Message& response,
                         bool urgent, bool redial) {
  const size_t first = preferred_;
  Channels to_members = channels();
  const size_t count = to_members.size();
  Expectation expected{count, chosen_};
  std::vector<std::optional<Card>> cards(count);  // From `first` on.
  Instant silence_counts_at = kNever;
  Race race(method, request, response, expected);
  grpc::Status trouble(grpc::DEADLINE_EXCEEDED, "no reply");
  Backoff silences(2 * kSilence, kPatience);
  // A whole fleet may be sending heartbeats.
  Backoff pauses(redial ? kLongestPause : kFirstPause,
                 urgent ? kLongestUrgentPause : kLongestPause);
  size_t started = 0;
  size_t redialled = 0;
  const Instant began = Clock::now();
  Instant next_start = began;
  // Second tries at members that are only slow would keep them so.
  const Duration first_silence = std::clamp(3 * last_answer_took_.load(), kRedial, kLongestRedial);
  Instant next_redial = redial || unanswered_ ? began + first_silence : kNever;
  const bool may_choose = began >= making_do_until_.load();
  bool met_a_slow_one = false;
  bool wants_another_way = false;
  Instant next_way = count == 1 ? began + kRedial : kNever;
  std::vector<grpc::Status> failures(count);  // The latest of each member.
  for (Patience patience; patience.lasts();) {
    if (Clock::now() >= next_way) {  // A handshake that hangs.
      next_way = kNever;
      if (to_members[0]->GetState(false) == GRPC_CHANNEL_CONNECTING && !redial) {
        if (const auto way = another_way()) race.start(0, way);
      }
    }
    if (Clock::now() >= next_start) {
      const size_t member = (first + started++) % count;
      const auto way = std::exchange(wants_another_way, false) ? another_way() : nullptr;
      race.start(member, way ? way : to_members[member], may_choose && (way || started <= count));
      // Whoever has had a cluster is slow to leave it for another.
      if (started == count)
        silence_counts_at = Clock::now() + (ever_answered_ ? 3 * kSilence : kSilence);
      const bool hurries = urgent && started < count &&
                           (!fleet_is_large_ || is_up(*to_members[(member + 1) % count]));
      Duration silence = hurries ? kUrgentSilence : kSilence;
      // Each member that hears a heartbeat takes the host over, after a handshake.
      if (redial && started == 1) silence = first_silence;
      if (!urgent && started >= count) silence = silences.next();
      next_start = count > 1 ? Clock::now() + silence : kNever;
    }
    if (Clock::now() >= next_redial) {
      const size_t member = (first + redialled++) % count;
      if (is_up(*to_members[member]) && may_redial()) race.start(member, dial(targets_[member]));
      next_redial = Clock::now() + kRedial;
    }
    if (const auto url = choose_cluster(cards, Clock::now() >= silence_counts_at)) {
      const size_t member = (first + *url) % count;
      const uint64_t cluster = cards[*url].value_or(Card()).cluster;
      if (std::exchange(expected.chosen, cluster) != cluster) {
        chosen_ = cluster;
        race.start(member, to_members[member]);
      }
    }
    const Race::Attempt* const ended =
        race.next(std::min({next_start, next_redial, next_way, patience.next_look()}));
    if (ended == nullptr) continue;
    if (!ended->has_ended) {
      patience.outlast(ended->hold);
      for (Instant* const next : {&next_start, &next_redial, &next_way})
        *next = std::max(*next, Clock::now() + ended->hold);
      race.withdraw_dials();
      drop_dials();
      to_members = channels();
      continue;
    }
    const Card card = Card::of(ended->context);
    if (card.kind == Card::kLarge) chosen_ = expected.chosen = 0;
    if (auto& known = cards[(ended->member + count - first) % count];
        !known || card.kind != Card::kNone)
      known = card;
    if (is_answer(ended->status)) {
      ever_answered_ = true;
      preferred_ = ended->member;
      unanswered_ = false;
      if (met_a_slow_one && !ended->has_choice) making_do_until_ = Clock::now() + kMakingDo;
      if (redial)
        last_answer_took_ = ended->channel == to_members[first] ? Clock::now() - began : 0s;
      if (security_) note_certificate(ended->context, *security_);
      response.GetReflection()->Swap(&response, ended->response.get());
      fleet_is_large_ = crowding::is_fleet_large(ended->context);
      if (fleet_is_large_) drop_dials();
      const MutexLock lock(mutex_);
      if (!channels_[ended->member] || channels_[ended->member] == to_members[ended->member])
        channels_[ended->member] = ended->channel;
      if (redial && Clock::now() < began + kSilence) {
        redials_.reset();
        next_redial_ = {};
      }
      return from_grpc(ended->status);
    }
    failures[ended->member] = ended->status;
    if (Status denied = check_admitted(failures, /*waits=*/true); !denied.ok()) return denied;
    const bool is_slow = shunning::was_sent_elsewhere(ended->context);
    met_a_slow_one |= is_slow;
    // It runs, unlike one whose port is closed, and so a balancer may well keep it in use.
    wants_another_way =
        count == 1 && card.cluster == 0 && ended->status.error_code() == grpc::UNAVAILABLE &&
        (is_up(*ended->channel) || may_be_of_a_handshake(ended->status.error_message()));
    if (is_refusal(ended->status) || (!is_refusal(trouble) && card.cluster == 0))
      trouble = ended->status;
    if (is_refusal(ended->status)) next_redial = kNever;
    next_start = Clock::now() + (started % count == 0 && !is_slow ? pauses.next() : 0s);
  }
  RETURN_IF_ERROR(check_admitted(failures, /*waits=*/false));
  if (redial) last_answer_took_ = 0s;
  unanswered_ = trouble.error_code() == grpc::DEADLINE_EXCEEDED;
  for (size_t url = 0; url < count; ++url) {
    const uint64_t cluster = cards[url].value_or(Card()).cluster;
    if (cluster == 0 || cluster == expected.chosen) continue;
    return error(
        Code::kUnavailable,
        "{}; the member at {} may not be the fleet's, since its --members lists too few for "
        "these URLs: correct that, or --etcd",
        message_of(explain(trouble, failures)),
        targets_[(first + url) % count].address.to_string());
  }
  return explain(trouble, failures);
}

// One member's clock may be wrong, so its refusal stands only if no other serves. An agent goes on
// as if etcd were away, since it may yet be given another certificate.
Status EtcdMembers::check_admitted(const std::vector<grpc::Status>& failures, bool waits) const {
  if (!security_ || !security_->holder().is_person()) return ok();
  const auto code = &grpc::Status::error_code;
  const size_t refusals = std::ranges::count(failures, grpc::UNAUTHENTICATED, code);
  const bool may_yet_serve =
      waits && 2 * refusals <= failures.size() && std::ranges::any_of(failures, &grpc::Status::ok);
  if (refusals == 0 || may_yet_serve) return ok();
  return {Code::kPermissionDenied,
          std::ranges::find(failures, grpc::UNAUTHENTICATED, code)->error_message()};
}

Status EtcdMembers::explain(const grpc::Status& trouble,
                            const std::vector<grpc::Status>& failures) const {
  const std::string& message = trouble.error_message();
  if (!is_refusal(trouble)) {
    for (size_t member = 0; member < failures.size(); ++member) {
      const Target& target = targets_[member];
      const std::string fault = handshake_fault(failures[member].error_message(), target.address,
                                                target.tls ? security_ : nullptr);
      if (fault.empty()) continue;
      return error(Code::kUnavailable,
                   "etcd at {} does not serve, and no connection can be made to {}: {}", urls_,
                   target.address.to_string(), fault);
    }
    return error(Code::kUnavailable,
                 "etcd at {} did not answer within {} s ({}); check that most of its members run "
                 "and can be reached",
                 urls_, to_seconds(kPatience), message);
  }
  if (message.starts_with("unknown service")) {  // So says a server that is written in Go.
    return error(Code::kUnavailable,
                 "{} is a bare etcd, with no registry before it; stop it, and start each member "
                 "with `caravan etcd serve`, as the upgrade to 0.2.0 in CHANGELOG.md says",
                 urls_);
  }
  return error(Code::kUnavailable, "etcd at {} refuses: {}", urls_,
               message.empty() ? "it has no such call, so check the address, and that it is of "
                                 "this release or a later one"
                               : message);
}

}  // namespace caravan

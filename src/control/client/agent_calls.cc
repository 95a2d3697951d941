// How an AgentClient makes any call: how long it waits, and what it says of a failure.

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "base/release.h"
#include "base/socket.h"
#include "base/threads.h"
#include "base/units.h"
#include "control/client/agent_client.h"
#include "control/client/unsettled.h"
#include "registry/records/validation.h"
#include "registry/store/doubt.h"
#include "security/grpc_security.h"
#include "security/handshake.h"
#include "security/order_numbers.h"
#include "security/signs.h"

namespace caravan {

AgentClient::AgentClient(std::string host, std::string address,
                         std::shared_ptr<grpc::Channel> channel, std::string version,
                         Security security, OrdersSent sent)
    : host_(std::move(host)),
      address_(std::move(address)),
      version_(std::move(version)),
      channel_(std::move(channel)),
      stub_(api::Agent::NewStub(channel_)),
      sent_(std::move(sent)),
      security_(std::move(security)) {}

// A call hears of a broken connection a moment before its channel does.
bool AgentClient::is_silence(const grpc::Status& status) const {
  constexpr Duration kLag = 100ms;
  return status.error_code() == grpc::DEADLINE_EXCEEDED || status.error_code() == grpc::CANCELLED ||
         (status.error_code() == grpc::UNAVAILABLE &&
          channel_->WaitForStateChange(GRPC_CHANNEL_READY,
                                       std::chrono::system_clock::now() + kLag));
}

// The agent's own errors are written for the operator already. The connection's are not.
Status AgentClient::explain(const grpc::Status& status) const {
  if (!is_silence(status))
    return from_grpc({status.error_code(), printable(status.error_message())});
  const bool late = status.error_code() == grpc::DEADLINE_EXCEEDED;
  const std::string fault = handshake_fault(
      status.error_message(), HostPort::parse(address_).value_or(HostPort()), security_);
  if (!fault.empty()) {
    return error(Code::kUnavailable, "no connection can be made to host {} at {}: {}", host_,
                 address_, fault);
  }
  return error(Code::kUnavailable, "host {} does not answer at {} ({}): check that its agent runs",
               host_, address_, late ? "timed out" : printable(status.error_message()));
}

grpc::Status AgentClient::send(const Call& call, Duration limit) const {
  const auto deadline = std::chrono::system_clock::now() + limit;
  return call_in_order([&](grpc::ClientContext& context) {
    context.set_deadline(deadline);
    if (direct_) context.AddMetadata(kDirectCall, "1");
    const std::stop_callback cancel(stop_, [&] { context.TryCancel(); });
    return call(context);
  });
}

// A host's kernel answers TCP even while its agent is frozen, so this tells distance from silence.
Duration AgentClient::time_for_an_answer() const {
  constexpr Duration kNear = 200ms;
  constexpr int kRoundTrips = 5;  // For TCP, TLS and HTTP/2, and for an answer of some size.
  const Instant began = Clock::now();
  const auto near_by = std::chrono::system_clock::now() + kNear;
  auto state = channel_->GetState(true);
  const auto is_connecting = [&] {
    return state == GRPC_CHANNEL_IDLE || state == GRPC_CHANNEL_CONNECTING;
  };
  while (is_connecting() && channel_->WaitForStateChange(state, near_by))
    state = channel_->GetState(true);
  if (const Result<Endpoint> address = Endpoint::parse(address_); address.ok() && is_connecting()) {
    // The channel's own connection gets on only while somebody waits for it.
    std::atomic<bool> timed = false;
    const Task timing([&, dialled = Clock::now()] {
      if (connect_to(*address, kAnswerTimeout - kNear).ok()) *round_trip_ = Clock::now() - dialled;
      timed = true;
    });
    while (!timed && Clock::now() < began + kAnswerTimeout)
      channel_->WaitForStateChange(channel_->GetState(true),
                                   std::chrono::system_clock::now() + 10ms);
  }
  return kAnswerTimeout + kRoundTrips * round_trip_->load() - (Clock::now() - began);
}

Status AgentClient::ask(const Call& call) const {
  return explain(send(call, direct_ ? 3 * kAnswerTimeout : time_for_an_answer()));
}

AgentClient AgentClient::within(Duration limit) const {
  AgentClient hasty = *this;
  hasty.most_ = limit;
  return hasty;
}

AgentClient AgentClient::until(std::stop_token stop) const {
  AgentClient stoppable = *this;
  stoppable.stop_ = std::move(stop);
  return stoppable;
}

AgentClient AgentClient::directly() const {
  AgentClient direct = *this;
  direct.direct_ = true;
  return direct;
}

Status AgentClient::connect() const {
  const auto deadline = std::chrono::system_clock::now() + std::min<Duration>(most_, 5s);
  for (auto state = channel_->GetState(true); state != GRPC_CHANNEL_READY;
       state = channel_->GetState(true)) {
    if (state == GRPC_CHANNEL_TRANSIENT_FAILURE || !channel_->WaitForStateChange(state, deadline))
      return get_host().status();  // For the reason.
  }
  return ok();
}

Status AgentClient::conclude(const grpc::Status& status, Duration limit, Effect effect,
                             const Status& verdict) const {
  Status said = explain(status);
  if (status.error_code() == grpc::DEADLINE_EXCEEDED) {
    said = verdict.ok()
               ? error(Code::kUnavailable,
                       "host {} has not finished its work after {}: see whether its disk hangs",
                       host_, format_duration(limit))
               : Status(Code::kUnavailable, verdict.message());
  }
  if (effect == Effect::kNone) return said;
  if (status.ok() && sent_) *sent_ = true;
  return is_silence(status) ? with_doubt(said) : said;
}

Status AgentClient::work(const Call& call, Duration limit, Effect effect) const {
  RETURN_IF_ERROR(check_same_api(host_, version_));
  if (effect == Effect::kChange) RETURN_IF_ERROR(connect());
  limit = std::min(limit, most_);
  return conclude(send(call, limit), limit, effect);
}

Status AgentClient::start(const Call& call, const std::string& id, bool dry_run,
                          Duration limit) const {
  RETURN_IF_ERROR(check_same_api(host_, version_));
  RETURN_IF_ERROR(connect());
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + limit);
  if (direct_) context.AddMetadata(kDirectCall, "1");
  const grpc::Status status = call(context);
  if (status.ok()) return ok();
  if (!is_silence(status) || dry_run) return explain(status);
  const std::string what = id.empty() ? "" : ", " + id;
  return unsettled(host_, fmt::format("{0} fell silent as it was asked to start a migration{1}, "
                                      "and may have done so; see `caravan migration list --host "
                                      "{0}`",
                                      host_, what));
}

Status AgentClient::stream(const StreamCall& call, Duration limit, Effect effect,
                           const Watchdog::Pulse& pulse) const {
  RETURN_IF_ERROR(check_same_api(host_, version_));
  if (effect == Effect::kChange) RETURN_IF_ERROR(connect());
  limit = std::min(limit, most_);
  grpc::ClientContext context;
  const std::stop_callback cancel(stop_, [&] { context.TryCancel(); });
  Watchdog watchdog(context, limit, pulse);
  grpc::Status status = call(context, watchdog);
  if (!status.ok() && watchdog.has_fired()) status = {grpc::DEADLINE_EXCEEDED, ""};
  return conclude(status, limit, effect, watchdog.verdict());
}

Status AgentClient::make(const StreamCall& call, const std::string& template_name, Duration limit,
                         Effect effect) const {
  return stream(call, limit, effect,
                [&](const std::stop_token& stop) { return feel_pulse(template_name, stop); });
}

Status AgentClient::feel_pulse(const std::string& template_name,
                               const std::stop_token& stop) const {
  grpc::ClientContext context;
  const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
  context.set_deadline(std::chrono::system_clock::now() + allowance_for());
  api::Host host;
  const grpc::Status status = stub_->GetHost(&context, {}, &host);
  if (is_silence(status)) return explain(status);
  const auto [first, end] = context.GetServerTrailingMetadata().equal_range(kDiskHangs);
  if (std::none_of(first, end, [&](const auto& sign) { return sign.second == template_name; }))
    return ok();
  return error(Code::kDeadlineExceeded, "host {} cannot finish its work, since its disk hangs",
               host_);
}

}  // namespace caravan

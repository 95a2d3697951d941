#include "registry/calls/hosts_service.h"

#include <spdlog/spdlog.h>

#include "base/notifier.h"
#include "base/threads.h"
#include "proto/calls.grpc.pb.h"
#include "registry/calls/beacon_port.h"
#include "registry/calls/host_calls.h"
#include "registry/calls/presence.h"
#include "registry/calls/server.h"
#include "registry/calls/write_budget.h"
#include "registry/records/clones.h"
#include "registry/store/crowding.h"
#include "registry/store/etcd_members.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

constexpr const char* kMethod = "/caravan.calls.Hosts/Call";
constexpr Duration kTimeToServe = 1500ms;  // That a caller is asked to allow after its wait.

struct Incoming {
  std::shared_ptr<HeldCall> call;
  Caller caller;
  std::string host;
  calls::Request request;
  bool is_meant = false;
  bool is_held = false;  // Its caller has been asked to wait.
};

class HostsService final : public calls::Hosts::WithRawMethod_Call<calls::Hosts::Service> {
 public:
  explicit HostsService(RegistryServer& server) : server_(server) {}
  ~HostsService() override { ending_.close(); }

  void hear_beacons_at(Endpoint address) {
    if (Result<Fd> port = open_beacon_port(address); port.ok()) {
      hearing_ = hear_beacons(*std::move(port), presence_.beacons());
    } else {
      spdlog::warn("{}; dead hosts may be noticed late", message_of(port.status()));
    }
  }

  void take(const std::shared_ptr<HeldCall>& call) {
    const auto incoming = std::make_shared<Incoming>(Incoming{.call = call});
    const Status admitted = call->serve([&] { return admit(*incoming); });
    if (!admitted.ok()) return call->finish(admitted, calls::Answer());
    if (presence_.count_hosts() >= crowding::kHostsOfALargeFleet)
      crowding::say_fleet_is_large(call->context());
    if (incoming->is_meant) {
      if (const auto known = recall(*incoming)) return call->finish(ok(), *known);
    }
    enqueue(incoming);
  }

 private:
  Status admit(Incoming& incoming) {
    HeldCall& call = *incoming.call;
    ASSIGN_OR_RETURN(incoming.caller, server_.admit_without_etcd());
    const Caller& caller = incoming.caller;
    if (caller && caller->role != Principal::Role::kHost)
      return error(Code::kPermissionDenied, "{} is not a host", describe(*caller));
    RETURN_IF_ERROR(call.decode(incoming.request));
    incoming.host = caller ? caller->name : incoming.request.host();
    incoming.is_meant = server_.is_plainly_meant(call.context());
    return incoming.is_meant ? server_.check_meant(call.context()) : ok();
  }

  // A revocation ends every answer from memory, so those need no look for one.
  std::optional<calls::Answer> recall(const Incoming& incoming) {
    if (!incoming.request.has_sync()) return std::nullopt;
    HeldCall& call = *incoming.call;
    if (call.shown) server_.hooks().note_certificate(*call.shown, call.context());
    return presence_.recall(incoming.host, incoming.request);
  }

  void enqueue(const std::shared_ptr<Incoming>& incoming) {
    const Rank rank = rank_of(incoming->request);
    CallQueue& queue = queues_.at(static_cast<size_t>(rank));
    // Guests may be waiting for a commit, so its caller stays free to ask another member.
    incoming->is_held = rank != Rank::kCommit && incoming->is_meant &&
                        std::ranges::any_of(queues_, &CallQueue::is_crowded);
    if (incoming->is_held) {
      crowding::ask_to_hold(incoming->call->context(), queue.longest_wait() + kTimeToServe);
      incoming->call->send_headers();
      presence_.excuse(incoming->host);
    }
    const auto serve = [this, incoming] {
      if (incoming->is_held) presence_.excuse(incoming->host);
      calls::Answer answer;
      const Status status = incoming->call->serve([&] { return respond(*incoming, answer); });
      incoming->call->finish(status, answer);
      return status.ok();
    };
    const auto turn_away = [this, incoming](bool moving) {
      if (incoming->is_held) presence_.excuse(incoming->host);
      // An answer keeps the host from trying the other members, which are as busy.
      calls::Answer busy;
      busy.set_code(static_cast<int>(Code::kUnavailable));
      busy.set_error(kBusy);
      incoming->call->finish(
          moving ? ok() : error(Code::kUnavailable, "a member's etcd gave no reply"), busy);
    };
    constexpr size_t kBytesOfACall = 2048;
    queue.add({serve, turn_away, kBytesOfACall + incoming->request.ByteSizeLong()});
  }

  Status respond(const Incoming& incoming, calls::Answer& answer) {
    if (incoming.call->is_abandoned()) return absl::CancelledError();
    if (!incoming.is_meant) {
      RETURN_IF_ERROR(server_.check_meant(incoming.call->context()));
      recall(incoming);
    }
    const auto afresh = std::bind_front(&HostsService::ask_etcd, this, std::cref(incoming));
    ASSIGN_OR_RETURN(answer, incoming.request.has_sync()
                                 ? presence_.answer(incoming.host, incoming.request, afresh)
                                 : afresh(""));
    return ok();
  }

  Result<calls::Answer> ask_etcd(const Incoming& incoming, const std::string& keeper) {
    const calls::Request& request = incoming.request;
    const std::string& host = incoming.host;
    RETURN_IF_ERROR(server_.admit().status());
    if (incoming.caller) {
      RETURN_IF_ERROR(budget_.charge(host, request, Clock::now()));
      if (server_.security()->offer_revocations(request.rejoin().revocations()))
        RETURN_IF_ERROR(server_.admit().status());
    }
    RETURN_IF_ERROR(server_.roll_call().hear(host, request));
    const std::shared_ptr<Store> store = server_.store_for_call();
    const bool registers = request.has_register_host() && request.register_host().name() == host;
    const std::string peer = registers ? incoming.call->context().peer() : "";
    if (registers) RETURN_IF_ERROR(check_not_a_clone(*store, request.register_host(), peer));
    if (incoming.call->is_abandoned()) return absl::CancelledError();
    ASSIGN_OR_RETURN(calls::Answer answer, HostCalls(store, keeper).answer(host, request));
    if (registers && answer.number() != 0) {
      server_.hooks().note_host(host);
      note_origin(*store, request.register_host(), peer).IgnoreError();
    }
    return answer;
  }

  RegistryServer& server_;
  WriteBudget budget_;
  Presence presence_{server_.store(), fresh_seed()};
  // By rank. A host whose call waits sends no heartbeat, so no wait may reach kLongestSilence.
  std::array<CallQueue, 4> queues_ = {CallQueue(96, 1500ms), CallQueue(128, kAliveInterval),
                                      CallQueue(96, 4s), CallQueue(128, 4s)};
  std::jthread hearing_;
  Notifier ending_;
  std::jthread ticking_ = own_thread([this] {
    for (Instant due = Clock::now(); ending_.wait(due - Clock::now());) {
      due = Clock::now() + Presence::kTickInterval;
      if (server_.serves()) presence_.tick().IgnoreError();
    }
  });
};

}  // namespace

std::unique_ptr<grpc::Service> make_hosts_service(RegistryServer& server, HeldMethod& method,
                                                  std::function<void(Endpoint)>& listening) {
  auto service = std::make_unique<HostsService>(server);
  method = {kMethod, std::bind_front(&HostsService::RequestCall, service.get()),
            std::bind_front(&HostsService::take, service.get())};
  listening = std::bind_front(&HostsService::hear_beacons_at, service.get());
  return service;
}

Result<HostRegistry::Channel> connect_as_host(std::string_view comma_separated_urls,
                                              const Security& security, uint64_t host) {
  ASSIGN_OR_RETURN(auto parsed, EtcdMembers::parse(comma_separated_urls, security));
  parsed->prefer(host);
  const std::shared_ptr<EtcdMembers> members = std::move(parsed);
  const auto beats = std::make_shared<std::atomic<uint64_t>>(0);
  // Every few minutes. Otherwise whichever member was the last to fail would have no hosts.
  const uint64_t goes_home_every = 80 + to_range(fresh_seed(), 80);
  const auto sending = std::make_shared<std::jthread>(send_beacons(host, members->addresses()));
  return [members, beats, goes_home_every, host,
          sending](const calls::Request& request) -> Result<calls::Answer> {
    calls::Answer answer;
    const size_t usual = members->preferred();
    if (request.has_sync() && ++*beats % goes_home_every == 0) members->prefer(host);
    RETURN_IF_ERROR(members->call(kMethod, request, answer,
                                  /*urgent=*/request.has_commit(),
                                  /*redial=*/request.has_sync()));
    // A member that is too busy to take the host on has not. Its keeper can answer from memory.
    if (answer.code() == static_cast<int>(Code::kUnavailable)) members->prefer(usual);
    return answer;
  };
}

}  // namespace caravan

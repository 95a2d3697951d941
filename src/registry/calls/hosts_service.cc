#include "registry/calls/hosts_service.h"

#include "base/notifier.h"
#include "base/threads.h"
#include "proto/calls.grpc.pb.h"
#include "registry/calls/host_calls.h"
#include "registry/calls/presence.h"
#include "registry/calls/server.h"
#include "registry/calls/write_budget.h"
#include "registry/records/clones.h"
#include "registry/store/etcd_members.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

// A host must rejoin, after any member's start, before its next step is taken.
bool is_of_a_commit(const calls::Request& request) {
  return request.has_rejoin() || (step_in(request) != nullptr && !request.has_probe());
}

class HostsService final : public calls::Hosts::Service {
 public:
  explicit HostsService(RegistryServer& server) : server_(server) {}
  ~HostsService() override { ending_.close(); }

  grpc::Status Call(grpc::ServerContext* context, const calls::Request* request,
                    calls::Answer* answer) override {
    return to_grpc([&]() -> Status {
      ASSIGN_OR_RETURN(const Caller caller, server_.admit_without_etcd());
      if (caller && caller->role != Principal::Role::kHost)
        return error(Code::kPermissionDenied, "{} is not a host", describe(*caller));
      RETURN_IF_ERROR(server_.check_meant(*context));
      const bool ranks_higher = request->has_sync() || is_of_a_commit(*request);
      ASSIGN_OR_RETURN(const LowestRank::Place place,
                       ranks_higher ? LowestRank::Place() : server_.lowest_rank().enter());
      std::shared_ptr<Store> store;
      const std::string& host = caller ? caller->name : request->host();
      const auto afresh = [&](const std::string& keeper) -> Result<calls::Answer> {
        RETURN_IF_ERROR(server_.admit().status());
        if (caller) RETURN_IF_ERROR(budget_.charge(host, *request, Clock::now()));
        if (caller && server_.security()->offer_revocations(request->rejoin().revocations()))
          RETURN_IF_ERROR(server_.admit().status());
        RETURN_IF_ERROR(server_.roll_call().hear(host, *request));
        store = server_.store_for_call();
        if (request->has_register_host() && request->register_host().name() == host)
          RETURN_IF_ERROR(check_not_a_clone(*store, request->register_host(), context->peer()));
        if (ApiServer::is_abandoned()) return absl::CancelledError();
        return HostCalls(store, keeper).answer(host, *request);
      };
      // A revocation ends every answer from memory, so those need no look for one.
      ASSIGN_OR_RETURN(*answer,
                       request->has_sync() ? presence_.hear(host, *request, afresh) : afresh(""));
      if (request->has_register_host() && answer->number() != 0) {
        server_.hooks().note_host(host);
        note_origin(*store, request->register_host(), context->peer()).IgnoreError();
      }
      return ok();
    }());
  }

 private:
  RegistryServer& server_;
  WriteBudget budget_;
  Presence presence_{server_.store(), fresh_seed()};
  Notifier ending_;
  std::jthread ticking_ = own_thread([this] {
    for (Instant due = Clock::now(); ending_.wait(due - Clock::now());) {
      due = Clock::now() + Presence::kTickInterval;
      if (server_.serves()) presence_.tick().IgnoreError();
    }
  });
};

}  // namespace

std::unique_ptr<grpc::Service> make_hosts_service(RegistryServer& server) {
  return std::make_unique<HostsService>(server);
}

Result<HostRegistry::Channel> connect_as_host(std::string_view comma_separated_urls,
                                              const Security& security, uint64_t first_member) {
  ASSIGN_OR_RETURN(auto parsed, EtcdMembers::parse(comma_separated_urls, security));
  parsed->prefer(first_member);
  const std::shared_ptr<EtcdMembers> members = std::move(parsed);
  const auto beats = std::make_shared<std::atomic<uint64_t>>(0);
  // Every few minutes. Otherwise whichever member was the last to fail would have no hosts.
  const uint64_t goes_home_every = 80 + to_range(fresh_seed(), 80);
  return [=](const calls::Request& request) -> Result<calls::Answer> {
    calls::Answer answer;
    const size_t usual = members->preferred();
    if (request.has_sync() && ++*beats % goes_home_every == 0) members->prefer(first_member);
    RETURN_IF_ERROR(members->call("/caravan.calls.Hosts/Call", request, answer,
                                  /*urgent=*/request.has_commit(),
                                  /*redial=*/request.has_sync()));
    // A member that is too busy to take the host on has not. Its keeper can answer from memory.
    if (answer.code() == static_cast<int>(Code::kUnavailable)) members->prefer(usual);
    return answer;
  };
}

}  // namespace caravan

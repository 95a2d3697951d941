#include "agent/daemon/service.h"

#include <spdlog/spdlog.h>

#include "agent/daemon/emptiness.h"
#include "agent/daemon/reports/describe.h"
#include "agent/host/fault_points.h"
#include "hypervisor/recount.h"
#include "security/api_server.h"
#include "security/grpc_security.h"
#include "security/signs.h"

namespace caravan {

std::set<std::string> Service::calls_for_viewers() {
  std::set<std::string> calls = {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
                                 "/caravan.api.Drains/GetDrain"};
  for (const char* const name :
       {"GetHost", "GetCensus", "CheckHost", "ListVms", "GetPageMap", "Survey", "WatchMigration"}) {
    calls.insert(fmt::format("/{}/{}", api::Agent::service_full_name(), name));
  }
  return calls;
}

std::set<std::string> Service::calls_for_own_host() {
  std::set<std::string> calls = {"/caravan.api.Drains/StartDrain", "/caravan.api.Drains/GetDrain"};
  for (const char* const name :
       {"GetHost", "ListVms", "ResumeSaves", "CheckEmpty", "WatchMigration", "CancelMigration"})
    calls.insert(fmt::format("/{}/{}", api::Agent::service_full_name(), name));
  return calls;
}

void Service::open_directly(Parts& parts) {
  parts_ = &parts;
  host_ = &parts.host;
  templates_ = &parts.templates;
  exchange_ = &parts.exchange;
  migrations_ = &parts.migrations;
  open_directly_at_ =
      Clock::now() + 2s;  // By then a registry that answers has said who is revoked.
}

void Service::open(Cached<api::Census>& census) {
  census_ = &census;
  open_ = true;
}

Status Service::check_wanted(const Context* context) {
  return context != nullptr && context->IsCancelled() ? absl::CancelledError() : ok();
}

std::shared_ptr<Outbound> Service::dry_run_of(const Vm& vm) const {
  if (vm.observer == nullptr) return nullptr;
  const auto outbound = migrations_->find(vm.metadata().migration.str());
  return outbound.ok() && (*outbound)->dry_run() ? *outbound : nullptr;
}

grpc::Status Service::serve(const Context* context, const std::function<Status()>& call) const {
  return serve_even_late(context, [&] {
    RETURN_IF_ERROR(check_wanted(context));
    return call();
  });
}

grpc::Status Service::serve_even_late(const Context* context,
                                      const std::function<Status()>& call) const {
  if (const Status admitted = ApiServer::admission(); !admitted.ok()) return to_grpc(admitted);
  constexpr Duration kPatience = 10s;
  const bool direct = context != nullptr && context->client_metadata().count(kDirectCall) > 0 &&
                      calls_for_own_host().contains(ApiServer::method());
  for (const Instant began = Clock::now(); !open_;) {
    if (direct && Clock::now() >= open_directly_at_.load()) break;
    if (context->IsCancelled()) return grpc::Status::CANCELLED;
    if (Clock::now() - began > kPatience)
      return {grpc::UNAVAILABLE, "the agent has yet to start, and may lack etcd: see its log"};
    std::this_thread::sleep_for(2ms);
  }
  return to_grpc(open_calls_.run(*context, call));
}

Status Service::after_dry_runs(const Context* context, const std::function<Status()>& call) const {
  constexpr Duration kPatience = 10s;
  const auto dry_run = [&]() -> std::shared_ptr<Outbound> {
    const Locked locked(host_->lock);
    for (const auto& [name, vm] : host_->hypervisor.vms()) {
      if (auto outbound = dry_run_of(*vm)) return outbound;
    }
    return nullptr;
  };
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(50ms)) {
    const std::shared_ptr<Outbound> before = dry_run();
    RETURN_IF_ERROR(check_wanted(context));
    Status result = call();
    if (!absl::IsFailedPrecondition(result)) return result;
    const std::shared_ptr<Outbound> holder = before ? before : dry_run();
    const Duration waited = Clock::now() - began;
    if (!holder || waited > 2 * kPatience) return result;
    if (waited > kPatience) holder->cancel("the dry run was ended for another command");
  }
}

std::string Service::caller(const Context* context) const {
  return calling_operator(security_, *context);
}

grpc::Status Service::record(const Context* context, Deed deed, grpc::Status outcome) const {
  if (!ApiServer::admission().ok()) return outcome;  // Or anybody could fill the log, and etcd.
  if (OrderNumbers::is_refusal(outcome)) return outcome;
  const bool named = check_name("migration", deed.migration).ok();
  spdlog::info("operator={} action={} result={} {}{}{}{}", caller(context), deed.action,
               outcome.ok() ? "ok" : "failed", named ? "migration=" + deed.migration + " " : "",
               deed.what, outcome.ok() ? "" : ": ", outcome.error_message());
  if (!outcome.ok())
    deed.error = outcome.error_message().empty() ? "cancelled" : outcome.error_message();
  events_.note(std::move(deed), caller(context));
  events_.flush();
  return outcome;
}

grpc::Status Service::GetHost(Context* context, const api::Empty*, api::Host* reply) {
  return serve(context, reply, [&] {
    for (const std::string& name : templates_->hung()) {
      if (context != nullptr) context->AddTrailingMetadata(kDiskHangs, name);
    }
    {
      // An operator who has just seen a drain end expects its frames to be gone.
      const Locked locked(host_->lock);
      host_->lock.wait_until([&]() REQUIRES(host_lock) { return !host_->hypervisor.dismantling(); },
                             1s);
    }
    return state_.add_to(describe_host(*host_, *templates_));
  });
}

grpc::Status Service::GetCensus(Context* context, const api::Empty*, api::Census* reply) {
  return serve(context, reply, [&] { return census_->get(); });
}

grpc::Status Service::CheckHost(Context* context, const api::Empty*, api::HostCheck* reply) {
  return serve(context, reply, [&] {
    const Migrations::History history = migrations_->history();
    const Status program = host_->check_program();
    const std::vector<std::string> damage = parts_->templates.damage();
    const MutexLock one_at_a_time(recounting_);
    Recount walk(host_->store());
    const Locked locked(host_->lock, /*background=*/true);
    while (walk.count_some(host_->hypervisor)) host_->lock.yield();
    const Recount::Findings& recount = walk.findings();
    api::HostCheck check;
    for (const api::Migration& migration : history.latest) {
      if (migration.destination() == host_->name() && !is_final(migration))
        check.add_inbound_migrations(migration.id());
    }
    check.set_agent_age_ms(uptime_.of_host() / 1ms + 1);
    check.set_machine_age_ms(uptime_.of_machine() / 1ms + 1);
    check.set_frames_used(host_->store().used());
    check.set_frames_reserved(host_->store().reserved());
    check.set_frames_mapped(recount.mapped);
    check.set_frames_leaked(recount.leaked);
    check.set_wrong_counts(recount.wrong);
    check.mutable_problems()->Add(damage.begin(), damage.end());
    if (!program.ok()) check.add_problems(message_of(program));
    if (recount.leaked > 0)
      check.add_problems(fmt::format("{} frames are in use but nothing maps them", recount.leaked));
    if (recount.wrong > 0)
      check.add_problems(fmt::format("{} frames have the wrong reference count", recount.wrong));
    return check;
  });
}

grpc::Status Service::CheckEmpty(Context* context, const api::EmptinessCheck* request,
                                 api::Emptiness* reply) {
  return serve(context, reply, [&]() -> Result<api::Emptiness> {
    if (const Status alone = host_->check_alone(); !alone.ok())
      return Status(Code::kFailedPrecondition, alone.message());
    api::Emptiness answer = record_repairs(context, [&] {
      return check_empty(*host_, *migrations_, request->keeps_disk() ? &parts_->saves : nullptr);
    });
    if (answer.empty() && request->needs_cordon()) RETURN_IF_ERROR(check_lasting_cordon(*host_));
    return answer;
  });
}

grpc::Status Service::ExpectRestart(Context* context, const api::RestartExpectation* request,
                                    api::Empty*) {
  return serve_in_order(context, {"~restart"}, [&]() -> Status {
    ASSIGN_OR_RETURN(const bool news, uptime_.expect_restart(request->expected()));
    const char* const what =
        request->expected() ? "a restart is expected" : "no restart is expected";
    if (news) record(context, {"expect-restart", what}, {});
    return ok();
  });
}

grpc::Status Service::ClaimHook(Context* context, const api::HookClaim* request,
                                api::HookClaim* reply) {
  *reply = *request;
  return serve_even_late(context, [&]() -> Status {
    if (request->running()) {
      fault_point("hook");
      RETURN_IF_ERROR(check_wanted(context));
      RETURN_IF_ERROR(orders_.take(*context, {"~hook"}));
    } else {
      orders_.note({"~hook"});
    }
    ASSIGN_OR_RETURN(const bool news, memo_.note_hook(request->roll(), request->running()));
    const char* const action = request->running() ? "begin-hook" : "end-hook";
    if (news) record(context, {action, "the hook of roll " + request->roll()}, {});
    return ok();
  });
}

grpc::Status Service::TakeRevocations(Context* context, const api::Chunk* request, api::Empty*) {
  return serve_even_late(context, [&]() -> Status {
    ASSIGN_OR_RETURN(const bool news, notices_.take_revocations(request->data()));
    open_calls_.cancel_revoked();
    if (news) record(context, {"take-revocations", "a list of revoked certificates"}, {});
    return notices_.keep_revocations();
  });
}

}  // namespace caravan

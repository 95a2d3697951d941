#include "agent/daemon/local_service.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "agent/daemon/describe.h"
#include "agent/host/vms.h"
#include "security/api_server.h"
#include "security/grpc_security.h"

namespace caravan {

void LocalService::open(Host& host, Migrations& migrations, Saves& saves, LocalMoves& moves,
                        Endpoint address) {
  moves_ = &moves;
  address_ = address;
  host_ = &host;
  migrations_ = &migrations;
  saves_ = &saves;
  open_from_ = Clock::now() + 2s;
}

Status LocalService::serve(const std::function<Status()>& call) const {
  RETURN_IF_ERROR(ApiServer::admission());
  for (const Instant limit = Clock::now() + 10s; !caught_up_ && Clock::now() < open_from_.load();) {
    if (Clock::now() > limit || ApiServer::is_abandoned())
      return error(Code::kUnavailable,
                   "the agent has yet to start, and may lack etcd: see its log");
    std::this_thread::sleep_for(2ms);
  }
  if (const Certificate* const shown = ApiServer::callers_certificate())
    RETURN_IF_ERROR(security_->check_unrevoked(*shown));
  return call();
}

grpc::Status LocalService::obey(const Context& context, Deed& deed,
                                const std::function<Status()>& call) const {
  return to_grpc(serve([&] {
    Status outcome = call();
    deed.error = message_of(outcome);
    const std::string caller = calling_operator(security_, context);
    spdlog::info("operator={} action={} result={} {}{}{}", caller, deed.action,
                 outcome.ok() ? "ok" : "failed", deed.what, outcome.ok() ? "" : ": ", deed.error);
    events_.note(deed, caller);
    if (caught_up_) events_.flush();
    return outcome;
  }));
}

grpc::Status LocalService::Inspect(Context*, const api::Empty*, api::Inspection* reply) {
  return to_grpc(serve([&] {
    *reply->mutable_host() = describe_host(*host_);
    reply->mutable_host()->set_state(moves_->site().check_uncordoned().ok() ? api::Host::READY
                                                                            : api::Host::CORDONED);
    reply->mutable_host()->set_address(address_.to_string());
    reply->mutable_host()->set_version(CARAVAN_VERSION);
    *reply->mutable_vms() = describe_vms(*host_, *migrations_, {}).vms();
    for (const api::Migration& each : migrations_->history().latest)
      *reply->add_migrations() = each;
    if (const auto save = saves_->status("", 0s); save.ok()) *reply->mutable_save() = *save;
    const Locked locked(host_->lock);
    for (api::Vm& described : *reply->mutable_vms()) {
      const std::shared_ptr<Vm> vm = host_->hypervisor.find(described.name());
      if (!vm || !vm->idle() || vm->is<copy_state::Resident>()) continue;
      described.set_state(api::Vm::UNKNOWN);
      described.set_note("its migration is settled once a member answers");
    }
    return ok();
  }));
}

grpc::Status LocalService::StartSave(Context* context, const api::SaveRequest* request,
                                     api::Save* reply) {
  Deed deed{"drain", request->dry_run() ? "VMs to disk, as a dry run" : "VMs to disk"};
  return obey(*context, deed, [&]() -> Status {
    ASSIGN_OR_RETURN(*reply, saves_->start(*request, calling_operator(security_, *context)));
    deed.migration = reply->status().id();
    return ok();
  });
}

grpc::Status LocalService::GetSave(Context*, const api::Name* request, api::Save* reply) {
  return to_grpc(serve([&]() -> Status {
    ASSIGN_OR_RETURN(*reply, saves_->status(request->name(), 100ms));
    return ok();
  }));
}

grpc::Status LocalService::Cancel(Context* context, const api::Name* request, api::Empty*) {
  const std::string& id = request->name();
  Deed deed{"cancel", is_save(id) ? "the save" : "the migration", id};
  return obey(*context, deed, [&] {
    const std::string reason = "cancelled by " + calling_operator(security_, *context);
    return is_save(id) ? saves_->cancel(id, reason) : migrations_->cancel(id, reason).status();
  });
}

grpc::Status LocalService::ResumeSaved(Context* context, const api::ResumeRequest* request,
                                       api::VmList* reply) {
  Deed deed{"resume", fmt::format("VMs {}{}", absl::StrJoin(request->names(), ","),
                                  request->force() ? ", by force" : "")};
  return obey(*context, deed, [&]() -> Status {
    api::Names names;
    if (request->force()) {
      ASSIGN_OR_RETURN(const auto forced,
                       moves_->force_home({request->names().begin(), request->names().end()}));
      names.mutable_names()->Add(forced.begin(), forced.end());
    }
    if (caught_up_) saves_->await_registry(20s);
    api::VmOrder unsaved;
    for (const std::string& name : request->names()) {
      const Locked locked(host_->lock);
      ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host_->owned(name));
      if (!vm->saved) unsaved.add_names(name);
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> resumed, saves_->resume(*request));
    RETURN_IF_ERROR(PauseOrders().give(*host_, unsaved, /*paused=*/false));
    names.mutable_names()->Add(resumed.begin(), resumed.end());
    if (!names.names().empty()) *reply = describe_vms(*host_, *migrations_, names);
    return ok();
  });
}

api::LocalDrain LocalService::with_remains(const api::Migration& status) const {
  api::LocalDrain drain;
  *drain.mutable_status() = status;
  if (status.state() != api::Migration::COMMITTED) return drain;
  // These come first, since one that ends meanwhile leaves its VMs.
  for (const api::Migration& other : migrations_->history().latest) {
    if (other.destination() == host_->name() && !is_final(other) &&
        other.committed_vms_size() < other.vms_size())
      drain.add_inbound_migrations(other.id());
  }
  const Locked locked(host_->lock);
  for (const auto& [name, vm] : host_->hypervisor.vms()) {
    if (vm->whole() || !vm->idle()) drain.add_remaining_vms(name);
  }
  return drain;
}

grpc::Status LocalService::StartDrain(Context* context, const api::LocalDrainRequest* request,
                                      api::LocalDrain* reply) {
  Deed deed{"drain", request->options().dry_run() ? "VMs locally, as a dry run" : "VMs locally"};
  return obey(*context, deed, [&]() -> Status {
    ASSIGN_OR_RETURN(const api::Migration started,
                     moves_->start(*request, calling_operator(security_, *context)));
    deed.migration = started.id();
    deed.hosts = {started.destination()};
    *reply = with_remains(started);
    return ok();
  });
}

grpc::Status LocalService::GetDrain(Context*, const api::Name* request, api::LocalDrain* reply) {
  return to_grpc(serve([&]() -> Status {
    ASSIGN_OR_RETURN(const auto board, migrations_->board_of(request->name()));
    const api::Migration status = board->status();
    *reply = with_remains(is_final(status) ? status : board->next_status(status));
    return ok();
  }));
}

grpc::Status LocalService::Uncordon(Context* context, const api::Empty*, api::Empty*) {
  Deed deed{"uncordon", "the host, after a local drain"};
  return obey(*context, deed, [&]() -> Status {
    RETURN_IF_ERROR(moves_->site().uncordon());
    return migrations_->set_deadline({});
  });
}

grpc::Status LocalService::steer(const Context& context, Deed deed, api::Migration* reply,
                                 const std::function<Result<api::Migration>()>& change) const {
  return obey(context, deed, [&]() -> Status {
    ASSIGN_OR_RETURN(*reply, change());
    return ok();
  });
}

grpc::Status LocalService::PauseMigration(Context* context, const api::Name* request,
                                          api::Migration* reply) {
  return steer(*context, {"pause", "the migration", request->name()}, reply, [&] {
    return migrations_->pause(request->name(), calling_operator(security_, *context));
  });
}

grpc::Status LocalService::ResumeMigration(Context* context, const api::Name* request,
                                           api::Migration* reply) {
  return steer(*context, {"resume", "the migration", request->name()}, reply,
               [&] { return migrations_->resume(request->name()); });
}

grpc::Status LocalService::SetMigration(Context* context, const api::SetMigrationRequest* request,
                                        api::Migration* reply) {
  return steer(*context, {"set", "the migration's limits", request->id()}, reply,
               [&] { return migrations_->set(*request); });
}

}  // namespace caravan

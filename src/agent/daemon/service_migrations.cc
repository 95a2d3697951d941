// The Service's calls about migrations.

#include <absl/strings/str_join.h>

#include "agent/daemon/service.h"
#include "agent/vms/census.h"
#include "security/api_server.h"

namespace caravan {
namespace {

std::string summary(const api::StartMigrationRequest& request, const api::Migration& started) {
  return fmt::format("{} VMs to {}{}", started.vms_size(), request.destination(),
                     request.options().dry_run() ? ", as a dry run" : "");
}

}  // namespace

grpc::Status Service::Survey(Context* context, const api::Names* request, api::Census* reply) {
  return serve(context, reply, [&]() -> Result<api::Census> {
    const std::set<std::string> names(request->names().begin(), request->names().end());
    const MutexLock one_at_a_time(recounting_);
    const Locked locked(host_->lock);
    for (const std::string& name : names) RETURN_IF_ERROR(host_->owned(name).status());
    return survey(host_->hypervisor,
                  host_->hypervisor.select([&](const Vm& vm) REQUIRES(host_lock) {
                    return host_->owned(vm.name()).ok() && !names.contains(vm.name());
                  }));
  });
}

grpc::Status Service::StartMigration(Context* context, const api::StartMigrationRequest* request,
                                     api::Migration* reply) {
  const grpc::Status outcome = serve(context, [&] {
    const auto start = [&]() -> Status {
      ASSIGN_OR_RETURN(*reply, migrations_->start(*request, caller(context)));
      return ok();
    };
    return request->options().dry_run() ? after_dry_runs(context, start) : start();
  });
  return record(context,
                {request->drain() ? "drain" : "migrate",
                 summary(*request, *reply),
                 reply->id(),
                 {request->destination()}},
                outcome);
}

grpc::Status Service::WatchMigration(Context* context, const api::Name* request,
                                     Writer<api::Migration>* writer) {
  return serve(context, [&]() -> Status {
    while (const std::optional<api::Migration> save = parts_->drains.find_save(request->name())) {
      if (!writer->Write(*save) || is_final(*save)) return ok();
      std::this_thread::sleep_for(100ms);
    }
    const auto is_last = [](const auto& status) {
      return is_final(status) || awaits_operator(status);
    };
    const Result<std::shared_ptr<Outbound>> outbound = migrations_->find(request->name());
    ASSIGN_OR_RETURN(api::Migration status, outbound.ok()
                                                ? (*outbound)->status()
                                                : migrations_->recorded_end(request->name()));
    while (writer->Write(status) && outbound.ok() && !is_last(status))
      status = (*outbound)->next_status(status);
    return ok();
  });
}

grpc::Status Service::CancelMigration(Context* context, const api::Name* request,
                                      api::Migration* reply) {
  const grpc::Status outcome = serve_even_late(context, [&]() -> Status {
    const std::string reason = "cancelled by " + caller(context);
    const std::optional<api::Migration> save = parts_->drains.find_save(request->name());
    const Certificate* const shown = ApiServer::callers_certificate();
    if (!save && shown != nullptr && !shown->holder.is_person())
      return error(Code::kPermissionDenied, "only an operator may cancel a migration");
    parts_->drains.stop_after(request->name(), reason);
    if (save) return *reply = *save, ok();
    ASSIGN_OR_RETURN(*reply, migrations_->cancel(request->name(), reason));
    return ok();
  });
  return record(context, {"cancel", "the migration", request->name()}, outcome);
}

grpc::Status Service::PauseMigration(Context* context, const api::Name* request,
                                     api::Migration* reply) {
  const grpc::Status outcome = serve_in_order(context, {request->name()}, reply, [&] {
    return migrations_->pause(request->name(), caller(context));
  });
  return record(context, {"pause", "the migration", request->name()}, outcome);
}

grpc::Status Service::ResumeMigration(Context* context, const api::Name* request,
                                      api::Migration* reply) {
  const grpc::Status outcome = serve_in_order(context, {request->name()}, reply,
                                              [&] { return migrations_->resume(request->name()); });
  return record(context, {"resume", "the migration", request->name()}, outcome);
}

grpc::Status Service::SetMigration(Context* context, const api::SetMigrationRequest* request,
                                   api::Migration* reply) {
  const grpc::Status outcome =
      serve_in_order(context, {request->id()}, reply, [&] { return migrations_->set(*request); });
  std::vector<std::string> changes;
  if (const uint64_t rate = request->bandwidth_bits_per_s(); request->has_bandwidth_bits_per_s())
    changes.push_back(rate > 0 ? fmt::format("bandwidth to {} bit/s", rate)
                               : "bandwidth to unlimited");
  if (request->max_stall_us() > 0)
    changes.push_back(fmt::format("longest stall to {:g} ms",
                                  static_cast<double>(request->max_stall_us()) / 1e3));
  const std::string what =
      changes.empty() ? "nothing" : "the migration's " + absl::StrJoin(changes, ", and its ");
  return record(context, {"set", what, request->id()}, outcome);
}

}  // namespace caravan

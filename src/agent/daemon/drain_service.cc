#include "agent/daemon/drain_service.h"

#include "security/api_server.h"

namespace caravan {

Deed deed_of(const api::Migration& leg, bool dry_run) {
  const bool placed = !leg.destination().empty() || leg.state() != api::Migration::REFUSED;
  return {"drain",
          fmt::format("{} VMs{}{}", leg.vms_size(), placed ? " to " + leg.destination() : "",
                      dry_run ? ", as a dry run" : ""),
          leg.id(),
          {leg.destination()},
          placed ? "" : "refused: " + leg.reason()};
}

grpc::Status DrainService::StartDrain(grpc::ServerContext* context, const api::DrainOrder* order,
                                      api::Drain* reply) {
  const bool dry_run = order->options().dry_run();
  const grpc::Status outcome = agent_.serve(context, [&]() -> Status {
    const Certificate* const shown = ApiServer::callers_certificate();
    if (!only_saves(*order) && shown != nullptr && !shown->holder.is_person())
      return error(Code::kPermissionDenied, "only an operator may move VMs");
    if (!only_saves(*order) && !agent_.open_)
      return error(Code::kUnavailable, "the agent has yet to reach etcd, so it can only save VMs");
    const std::string who = agent_.caller(context);
    // The first leg is recorded with the call.
    const auto note = [&events = agent_.events_, who, first = !order->to_disk()](
                          const api::Migration& leg, const api::MigrationOptions& options) mutable {
      if (!std::exchange(first, false)) events.note(deed_of(leg, options.dry_run()), who);
    };
    const auto start = [&]() -> Status {
      ASSIGN_OR_RETURN(*reply, agent_.parts_->drains.start(*order, who, note));
      return ok();
    };
    return dry_run ? agent_.after_dry_runs(context, start) : start();
  });
  if (order->to_disk()) {
    const std::string what = dry_run ? "VMs to its disk, as a dry run" : "VMs to its disk";
    return agent_.record(context, {"drain", what, reply->id()}, outcome);
  }
  api::Migration first;
  first.set_destination(order->destination());
  return agent_.record(context, deed_of(reply->legs().empty() ? first : reply->legs(0), dry_run),
                       outcome);
}

grpc::Status DrainService::GetDrain(grpc::ServerContext* context, const api::Name* request,
                                    api::Drain* reply) {
  return agent_.serve(context, [&]() -> Status {
    ASSIGN_OR_RETURN(*reply, agent_.parts_->drains.status(request->name()));
    return ok();
  });
}

}  // namespace caravan

#include "agent/daemon/roles.h"

#include "proto/agent.grpc.pb.h"

namespace caravan {

ApiServer::Grants calls_by_role() {
  const auto with = [](std::set<std::string> calls, std::initializer_list<const char*> names) {
    for (const char* const name : names)
      calls.insert(fmt::format("/{}/{}", api::Agent::service_full_name(), name));
    return calls;
  };
  // These change nothing, and show nothing of a VM's memory.
  const auto looking = with(
      {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"},
      {"GetHost", "GetCensus", "CheckHost", "ListVms", "GetPageMap", "Survey", "WatchMigration"});
  const auto draining =
      with(looking, {"CheckTemplates", "StartMigration", "SetMigration", "CancelMigration"});
  return {{Principal::Role::kViewer, looking}, {Principal::Role::kDrainer, draining}};
}

Status check_may_start(HostRegistry& registry, const std::string& host,
                       const api::StartMigrationRequest& request) {
  const Certificate* const caller = ApiServer::callers_certificate();
  if (caller == nullptr || caller->holder.role == Principal::Role::kOperator) return ok();
  if (request.drain() || request.options().dry_run()) return ok();
  ASSIGN_OR_RETURN(const HostEntry self, registry.host(host));
  if (self.cordoned) return ok();
  return error(Code::kPermissionDenied,
               "{} can move VMs only by a drain, or off a cordoned host, and {} is not cordoned",
               describe(caller->holder), host);
}

}  // namespace caravan

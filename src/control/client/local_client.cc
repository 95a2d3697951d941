#include "control/client/local_client.h"

#include <unistd.h>

#include "control/client/release.h"
#include "control/client/unsettled.h"
#include "registry/validation.h"
#include "security/grpc_security.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

bool is_readable(const IdentityFiles& files) { return ::access(files.key.c_str(), R_OK) == 0; }

std::string only_host_in(const fs::path& certs) {
  std::vector<std::string> hosts;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(certs, ignored)) {
    const std::string stem = entry.path().stem();
    const std::string host = stem.substr(stem.find('-') + 1);
    if (IdentityFiles::of_host(certs, host).key == entry.path()) hosts.push_back(host);
  }
  return hosts.size() == 1 ? hosts.front() : "";
}

api::Name named(const std::string& id) {
  api::Name request;
  request.set_name(id);
  return request;
}

template <typename Reply>
Result<Reply> unless_answer_lost(Result<Reply> started, const char* what) {
  const std::string said = message_of(started.status());
  if (!absl::IsUnavailable(started.status()) || said.find("failed to connect") != std::string::npos)
    return started;
  return unsettled("the host",
                   fmt::format("the {} may have begun, but its answer was lost: {}", what, said));
}

Status unknown_end(const std::string& id, const Status& why) {
  return unsettled("the host",
                   fmt::format("it is not known how {} has ended: {}", id, message_of(why)));
}

}  // namespace

Result<LocalClient> LocalClient::find(const Client& client, const std::string& host) {
  ASSIGN_OR_RETURN(const HostEntry entry, client.registry().host(host));
  RETURN_IF_ERROR(check_same_api(host, entry.record.version()));
  return LocalClient(client.security(), host, entry.record.api_address());
}

Result<LocalClient> LocalClient::at(const std::string& address, const Settings& settings,
                                    const std::string& host) {
  Security security;
  if (!settings.insecure) {
    const std::string own = host.empty() ? only_host_in(settings.certs) : host;
    const bool as_host = !is_readable(IdentityFiles::of_operator(settings.certs)) &&
                         is_readable(IdentityFiles::of_host(settings.certs, own));
    ASSIGN_OR_RETURN(security, as_host ? Keyring::of_host(settings.certs, own)
                                       : Keyring::of_person(settings.certs));
  }
  return LocalClient(security, host.empty() ? kAnyHost : host, address);
}

LocalClient::LocalClient(const Security& security, const std::string& host, std::string address)
    : address_(std::move(address)),
      stub_(api::Local::NewStub(channel_to_agent(security, host, address_))) {}

template <typename Request, typename Reply>
Result<Reply> LocalClient::call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                             Reply*),
                                const Request& request, Duration limit) const {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + limit);
  Reply reply;
  const grpc::Status status = (*stub_.*method)(&context, request, &reply);
  const std::string said = printable(status.error_message());
  if (status.error_code() == grpc::UNIMPLEMENTED)
    return error(Code::kFailedPrecondition, "the agent at {} is too old for this", address_);
  if (status.error_code() == grpc::UNAVAILABLE || status.error_code() == grpc::DEADLINE_EXCEEDED)
    return error(Code::kUnavailable, "the agent at {}: {}", address_, said);
  RETURN_IF_ERROR(from_grpc({status.error_code(), said}));
  RETURN_IF_ERROR(sanitize(reply));
  return reply;
}

Result<api::Inspection> LocalClient::inspect() const { return call(&Stub::Inspect, api::Empty()); }

Result<api::Save> LocalClient::start_save(const api::SaveRequest& request) const {
  return unless_answer_lost(call(&Stub::StartSave, request), "save");
}

Result<api::LocalDrain> LocalClient::start_drain(const api::LocalDrainRequest& request) const {
  return unless_answer_lost(call(&Stub::StartDrain, request), "drain");
}

Result<api::LocalDrain> LocalClient::follow_drain(
    const std::string& id, const std::function<bool(const api::Migration&)>& on_status) const {
  while (true) {
    Result<api::LocalDrain> drain = call(&Stub::GetDrain, named(id));
    if (!drain.ok()) return unknown_end(id, drain.status());
    if (is_final(drain->status()) || !on_status(drain->status())) return drain;
  }
}

Status LocalClient::uncordon() const { return call(&Stub::Uncordon, api::Empty()).status(); }

Result<api::Migration> LocalClient::pause_migration(const std::string& id) const {
  return call(&Stub::PauseMigration, named(id));
}

Result<api::Migration> LocalClient::resume_migration(const std::string& id) const {
  return call(&Stub::ResumeMigration, named(id));
}

Result<api::Migration> LocalClient::set_migration(const api::SetMigrationRequest& request) const {
  return call(&Stub::SetMigration, request);
}

Result<api::Save> LocalClient::follow(const std::string& id, const Watcher& on_status) const {
  while (true) {
    Result<api::Save> save = call(&Stub::GetSave, named(id));
    if (!save.ok()) return unknown_end(id, save.status());
    if (is_final(save->status()) || !on_status(*save)) return save;
  }
}

Status LocalClient::cancel(const std::string& id) const {
  return call(&Stub::Cancel, named(id)).status();
}

Result<std::vector<api::Vm>> LocalClient::resume(const std::vector<std::string>& vms,
                                                 bool force) const {
  ASSIGN_OR_RETURN(const api::Inspection before, inspect());
  api::ResumeRequest request;
  request.mutable_names()->Add(vms.begin(), vms.end());
  request.set_force(force);
  ASSIGN_OR_RETURN(const api::VmList after, call(&Stub::ResumeSaved, request,
                                                 allowance_for(before.host().memory_cap_bytes())));
  return std::vector(after.vms().begin(), after.vms().end());
}

}  // namespace caravan

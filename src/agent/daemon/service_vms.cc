// The Service's calls about VMs.

#include <absl/strings/str_join.h>

#include "agent/daemon/reports/describe.h"
#include "agent/daemon/service.h"
#include "agent/disks/disk_export.h"
#include "agent/disks/power.h"
#include "agent/vms/console.h"
#include "agent/vms/dump.h"
#include "agent/vms/quarantine.h"
#include "agent/vms/reconciler.h"
#include "agent/vms/vm_factory.h"
#include "base/units.h"

namespace caravan {
namespace {

std::string listed(const google::protobuf::RepeatedPtrField<std::string>& vms) {
  return "VMs " + absl::StrJoin(vms, ",");
}

api::Names names_in(const api::VmOrder& order) {
  api::Names names;
  *names.mutable_names() = order.names();
  return names;
}

// A VM that is being made holds its name here, which would keep out the VM that really has it.
Status check_names_free(Host& host, const api::Names& names) {
  std::vector<records::Vm> vms;
  for (const std::string& name : names.names()) {
    RETURN_IF_ERROR(check_name("VM", name));
    vms.emplace_back().set_name(name);
  }
  return host.registry.check_names_free(vms);
}

Status assemble(grpc::ServerReader<api::RequestPiece>& reader, api::CreateVmsRequest& request) {
  constexpr size_t kMostBytes = 256 * kMiB;
  std::string bytes;
  for (api::RequestPiece piece; !piece.last(); bytes += piece.data()) {
    if (!reader.Read(&piece)) return invalid("the request ends before its last piece");
    if (bytes.size() + piece.data().size() > kMostBytes)
      return invalid("the request has over {}: make fewer VMs at once", format_bytes(kMostBytes));
  }
  return request.ParseFromString(bytes) ? ok() : invalid("the pieces do not make a request");
}

}  // namespace

template <typename Chunk, typename Send>
grpc::Status Service::download(Context* context, const Deed& deed, Writer<Chunk>* writer,
                               Send send) const {
  bool begun = false;
  const auto write = [&](const Chunk& chunk) {
    if (!std::exchange(begun, true)) record(context, deed, {});  // The agent may not see its end.
    return writer->Write(chunk);
  };
  const grpc::Status outcome =
      serve(context, [&] { return after_dry_runs(context, [&] { return send(write); }); });
  return begun && outcome.ok() ? outcome : record(context, deed, outcome);
}

grpc::Status Service::CreateVms(Context* context, const api::CreateVmsRequest* request,
                                api::VmList* reply) {
  api::Names names;
  for (const auto& guest : request->guests()) names.add_names(guest.name());
  const grpc::Status outcome = serve(context, reply, [&]() -> Result<api::VmList> {
    RETURN_IF_ERROR(check_names_free(*host_, names));
    std::vector<records::Vm> made;
    const auto called_off = [&] { return context->IsCancelled(); };
    const auto create = [&]() -> Status {
      ASSIGN_OR_RETURN(made, create_vms(*host_, *request, called_off));
      return ok();
    };
    const std::string& origin = request->template_name();
    const auto fetch_and_create = [&] {
      return exchange_->with_template(origin, called_off, create);
    };
    RETURN_IF_ERROR(request->has_clone_of() ? after_dry_runs(context, create)
                                            : templates_->while_in_use(origin, fetch_and_create,
                                                                       request->template_id()));
    api::VmList list = describe_vms(*host_, *migrations_, names);
    for (const records::Vm& vm : made) (*list.mutable_uids())[vm.name()] = vm.uid();
    return list;
  });
  orders_.note({names.names().begin(), names.names().end()});
  return record(context, {"create", listed(names.names())}, outcome);
}

grpc::Status Service::CreateVmsInPieces(Context* context,
                                        grpc::ServerReader<api::RequestPiece>* reader,
                                        api::VmList* reply) {
  api::CreateVmsRequest request;
  const grpc::Status read = serve(context, [&] { return assemble(*reader, request); });
  return read.ok() ? CreateVms(context, &request, reply) : record(context, {"create", "VMs"}, read);
}

grpc::Status Service::ListVms(Context* context, const api::Names* request, api::VmList* reply) {
  return serve(context, reply, [&] {
    api::VmList list = describe_vms(*host_, *migrations_, *request);
    // So that a VM which is called lost stays so if this host goes away.
    if (list.vms_size() < request->names_size()) host_->reconciler->flush();
    return list;
  });
}

grpc::Status Service::GetWorkload(Context* context, const api::Name* request,
                                  api::Workload* reply) {
  return serve(context, [&]() -> Status {
    const Locked locked(host_->lock);
    ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host_->owned(request->name()));
    reply->set_boot(std::string(vm->execution().boot()));
    return ok();
  });
}

grpc::Status Service::PauseVms(Context* context, const api::VmOrder* request, api::VmList* reply) {
  const grpc::Status outcome =
      serve_in_order(context, {request->names().begin(), request->names().end()}, reply,
                     [&]() -> Result<api::VmList> {
                       const auto wanted = [&] { return check_wanted(context); };
                       RETURN_IF_ERROR(after_dry_runs(
                           context, [&] { return pauses_.give(*host_, *request, true, wanted); }));
                       return describe_vms(*host_, *migrations_, names_in(*request));
                     });
  return record(context, {"pause", listed(request->names())}, outcome);
}

grpc::Status Service::ResumeVms(Context* context, const api::VmOrder* request, api::VmList* reply) {
  const grpc::Status outcome =
      serve_in_order(context, {request->names().begin(), request->names().end()}, reply,
                     [&]() -> Result<api::VmList> {
                       const auto wanted = [&] { return check_wanted(context); };
                       RETURN_IF_ERROR(after_dry_runs(
                           context, [&] { return pauses_.give(*host_, *request, false, wanted); }));
                       return describe_vms(*host_, *migrations_, names_in(*request));
                     });
  return record(context, {"resume", listed(request->names())}, outcome);
}

grpc::Status Service::ResumeSaves(Context* context, const api::SaveResumption* request,
                                  api::VmList* reply) {
  const grpc::Status outcome = serve(context, reply, [&]() -> Result<api::VmList> {
    ASSIGN_OR_RETURN(
        const std::vector<std::string> resumed,
        parts_->saves.resume({request->names().begin(), request->names().end()}, request->force()));
    api::Names names;
    *names.mutable_names() = request->names();
    names.mutable_names()->Add(resumed.begin(), resumed.end());
    return describe_vms(*host_, *migrations_, names);
  });
  const std::string how = request->force() ? ", by force" : "";
  return record(context, {"resume", "the save of " + listed(request->names()) + how}, outcome);
}

grpc::Status Service::UndoOrder(Context* context, const api::VmOrder* request, api::Empty*) {
  const grpc::Status outcome = serve_even_late(context, [&] {
    return after_dry_runs(nullptr, [&] { return pauses_.undo(*host_, *request); });
  });
  return record(context, {"undo", "an order for " + listed(request->names())}, outcome);
}

grpc::Status Service::CheckDeletion(Context* context, const api::Names* request, api::Empty*) {
  return serve(context, [&] {
    return after_dry_runs(context, [&] { return check_deletion(*host_, *request); });
  });
}

grpc::Status Service::DeleteVms(Context* context, const api::VmOrder* request, api::Empty*) {
  const grpc::Status outcome = serve(context, [&] {
    RETURN_IF_ERROR(after_dry_runs(context, [&] { return delete_vms(*host_, *request); }));
    host_->disks->tend();
    return ok();
  });
  return record(context, {"delete", listed(request->names())}, outcome);
}

grpc::Status Service::SwitchPower(Context* context, const api::PowerOrder* request, api::Empty*) {
  const grpc::Status outcome = serve_in_order(
      context, {request->names().begin(), request->names().end()},
      [&] { return after_dry_runs(context, [&] { return switch_power(*host_, *request); }); });
  const char* const action = !request->on() ? "stop" : request->off() ? "reboot" : "start";
  return record(context, {action, listed(request->names())}, outcome);
}

grpc::Status Service::ExportDisk(Context* context, const api::Name* request,
                                 Writer<api::DiskChunk>* writer) {
  return download(context, {"export", "VM " + request->name()}, writer,
                  [&](const auto& write) { return export_disk(*host_, request->name(), write); });
}

grpc::Status Service::DumpVm(Context* context, const api::Name* request,
                             Writer<api::Chunk>* writer) {
  return download(context, {"dump", "VM " + request->name()}, writer,
                  [&](const auto& write) { return dump_vm(*host_, request->name(), write); });
}

grpc::Status Service::GetPageMap(Context* context, const api::Name* request,
                                 Writer<api::Chunk>* writer) {
  return serve(context, [&] {
    return dump_page_map(
        *host_, request->name(), [&](const api::Chunk& chunk) { return writer->Write(chunk); },
        [&](const Vm& vm) REQUIRES(host_lock) { return dry_run_of(vm) != nullptr; });
  });
}

grpc::Status Service::OpenConsole(
    Context* context, grpc::ServerReaderWriter<api::ConsoleReply, api::ConsoleRequest>* stream) {
  api::ConsoleRequest request;
  api::ConsoleReply reply;
  std::optional<ConsoleSession> session;
  const auto exchange = [&] {
    if (!session) session.emplace(*host_);
    return session->exchange(request);
  };
  if (!stream->Read(&request)) return grpc::Status::OK;
  // It is recorded as it opens, since it may stay open for days.
  grpc::Status outcome =
      record(context, {"console", "VM " + request.name()}, serve(context, &reply, exchange));
  while (outcome.ok() && stream->Write(reply) && stream->Read(&request))
    outcome = serve(context, &reply, exchange);
  return outcome;
}

grpc::Status Service::ReviveVm(Context* context, const api::ReviveVmRequest* request, api::Empty*) {
  const grpc::Status outcome = serve(context, [&] {
    RETURN_IF_ERROR(revive_vm(*host_, *request));
    return parts_->saves.resume({request->name()}, /*force=*/false).status();  // If a file has it.
  });
  orders_.note({request->name()});
  return record(context, {"revive", "VM " + request->name()}, outcome);
}

grpc::Status Service::DiscardVm(Context* context, const api::Name* request, api::Empty*) {
  const grpc::Status outcome = serve_in_order(context, {request->name()},
                                              [&] { return discard_vm(*host_, request->name()); });
  return record(context, {"discard", "the copy of VM " + request->name()}, outcome);
}

}  // namespace caravan

#include "agent/daemon/service.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "agent/daemon/disk_stream.h"
#include "agent/daemon/emptiness.h"
#include "agent/daemon/reports/describe.h"
#include "agent/disks/disk_export.h"
#include "agent/disks/power.h"
#include "agent/host/fault_points.h"
#include "agent/vms/census.h"
#include "agent/vms/console.h"
#include "agent/vms/dump.h"
#include "agent/vms/quarantine.h"
#include "agent/vms/reconciler.h"
#include "agent/vms/vm_factory.h"
#include "agent/vms/vms.h"
#include "base/units.h"
#include "hypervisor/recount.h"
#include "security/api_server.h"
#include "security/grpc_security.h"
#include "security/signs.h"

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

std::string summary(const api::StartMigrationRequest& request, const api::Migration& started) {
  return fmt::format("{} VMs to {}{}", started.vms_size(), request.destination(),
                     request.options().dry_run() ? ", as a dry run" : "");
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

Status check_wanted(const grpc::ServerContext* context) {
  return context != nullptr && context->IsCancelled() ? absl::CancelledError() : ok();
}

std::shared_ptr<Outbound> dry_run_of(const Vm& vm, const Migrations& migrations)
    REQUIRES(host_lock) {
  if (vm.observer == nullptr) return nullptr;
  const auto outbound = migrations.find(vm.metadata().migration.str());
  return outbound.ok() && (*outbound)->dry_run() ? *outbound : nullptr;
}

}  // namespace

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

template <typename Reply, typename Call>
grpc::Status Service::serve(const Context* context, Reply* reply, Call call) const {
  return serve(context, [&]() -> Status {
    ASSIGN_OR_RETURN(*reply, Result<Reply>(call()));
    return ok();
  });
}

template <typename... Rest>
grpc::Status Service::serve_in_order(Context* context, const std::vector<std::string>& subjects,
                                     Rest... rest) {
  const grpc::Status taken = serve(context, [&] { return orders_.take(*context, subjects); });
  return taken.ok() ? serve(context, rest...) : taken;
}

Status Service::after_dry_runs(const Context* context, const std::function<Status()>& call) const {
  constexpr Duration kPatience = 10s;
  const auto dry_run = [&]() -> std::shared_ptr<Outbound> {
    const Locked locked(host_->lock);
    for (const auto& [name, vm] : host_->hypervisor.vms()) {
      if (auto outbound = dry_run_of(*vm, *migrations_)) return outbound;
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

template <typename Call>
auto Service::record_repairs(const Context* context, Call call) const {
  std::map<std::string, uint64_t> before = templates_->repairs();
  auto outcome = call();
  for (const auto& [name, repairs] : templates_->repairs()) {
    if (repairs > before[name]) record(context, {"repair-template", "template " + name}, {});
  }
  return outcome;
}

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

grpc::Status Service::CreateTemplate(Context* context,
                                     grpc::ServerReader<api::TemplatePiece>* reader,
                                     api::Template* reply) {
  std::string name;
  const grpc::Status outcome = serve(context, reply, [&]() -> Result<api::Template> {
    const auto read = [&](api::TemplatePiece& piece) { return reader->Read(&piece); };
    std::optional<api::TemplatePiece> first;
    if (!read(first.emplace())) return invalid("a template needs a header");
    name = first->header().name();
    ASSIGN_OR_RETURN(const disk::Bases::Hold disk,
                     take_uploaded_disk(host_->disks->bases(), first->header(), read));
    return templates_->create([&](api::TemplatePiece& piece) {
      if (!first) return read(piece);
      piece = *std::exchange(first, {});
      return true;
    });
  });
  orders_.note({name});
  return record(context, {"create-template", "template " + name}, outcome);
}

grpc::Status Service::FetchTemplate(Context* context, const api::FetchTemplateRequest* request,
                                    api::Template* reply) {
  const grpc::Status outcome = serve(context, reply, [&] {
    return exchange_->fetch(*request, [&] { return context->IsCancelled(); });
  });
  orders_.note({request->name()});
  return record(context, {"copy-template", "template " + request->name()}, outcome);
}

grpc::Status Service::UndoFetch(Context* context, const api::FetchTemplateRequest* request,
                                api::Empty*) {
  grpc::Status outcome = serve_even_late(context, [&] {
    return templates_->undo_fetch(request->name(), request->id(), request->was_new());
  });
  if (!outcome.ok()) return outcome;  // Most often there was nothing to undo.
  return record(context, {"delete-template", "template " + request->name()}, outcome);
}

grpc::Status Service::DeleteTemplate(Context* context, const api::DeleteTemplateRequest* request,
                                     api::Empty*) {
  const grpc::Status outcome = serve_in_order(context, {request->name()}, [&] {
    return request->only_if_unused()
               ? templates_->remove_if_unused(request->name(), request->force(), request->digest())
               : templates_->remove(request->name(), request->force(), request->digest());
  });
  return record(context, {"delete-template", "template " + request->name()}, outcome);
}

grpc::Status Service::CheckTemplates(Context* context, const api::Names* request,
                                     api::TemplateList* reply) {
  return serve(context, reply, [&] {
    const std::set<std::string> names(request->names().begin(), request->names().end());
    return record_repairs(context, [&] { return templates_->confirm(names); });
  });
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
        [&](const Vm& vm) REQUIRES(host_lock) { return dry_run_of(vm, *migrations_) != nullptr; });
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

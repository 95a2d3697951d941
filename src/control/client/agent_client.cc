#include "control/client/agent_client.h"

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "base/release.h"
#include "base/threads.h"
#include "base/units.h"
#include "control/client/unsettled.h"
#include "plan/drain_plan.h"
#include "proto/drain.grpc.pb.h"
#include "registry/records/deletion.h"
#include "registry/records/validation.h"
#include "registry/store/doubt.h"
#include "security/grpc_security.h"
#include "security/order_numbers.h"
#include "security/signs.h"

namespace caravan {
namespace {

// What a call is taken to go through, where only the agent knows. A walk reads the page tables of a
// large host, and the making of VMs or templates writes or fetches their memory.
constexpr uint64_t kWalkBytes = 2 * kGiB;
constexpr uint64_t kMakingBytes = 32 * kGiB;
// Each piece of an upload that has gone out is a sign of progress, even on a narrow link.
constexpr size_t kPieceBytes = 64 * kKiB;

// A host's words reach the operator's terminal directly, as well as through etcd. An enum's value
// that we lack is let through, since the agent may be newer than we are.
template <typename Reply>
Reply sanitized(Reply reply) {
  sanitize(reply).IgnoreError();
  return reply;
}

api::Name to_request(const std::string& name) {
  api::Name request;
  request.set_name(name);
  return request;
}

api::Names to_request(const AgentClient::Names& names) {
  api::Names request;
  request.mutable_names()->Assign(names.begin(), names.end());
  return request;
}

api::VmOrder to_order(const AgentClient::Names& names, uint64_t id) {
  api::VmOrder order;
  order.mutable_names()->Assign(names.begin(), names.end());
  order.set_id(id);
  return order;
}

api::VmOrder to_order(const AgentClient::Uids& vms) {
  api::VmOrder order;
  for (const auto& [name, uid] : vms) {
    order.add_names(name);
    if (uid != 0) (*order.mutable_uids())[name] = uid;
  }
  return order;
}

Result<AgentClient::Made> to_made(const Result<api::VmList>& list) {
  if (!list.ok()) return list.status();
  return AgentClient::Made{{list->vms().begin(), list->vms().end()},
                           {list->uids().begin(), list->uids().end()}};
}

Result<AgentClient::Vms> to_vms(const Result<api::VmList>& list) {
  if (!list.ok()) return list.status();
  return AgentClient::Vms(list->vms().begin(), list->vms().end());
}

// Whoever reads a census takes a share's pool as an index.
Result<api::Census> checked(Result<api::Census> census, const std::string& host) {
  RETURN_IF_ERROR(census.status());
  for (const api::Census::Guest& guest : census->guests()) {
    for (const api::Census::Share& share : guest.shares()) {
      if (std::cmp_less(share.pool(), census->pools_size())) continue;
      return error(Code::kInternal,
                   "host {} says that VM {} shares pool {}, which it does not list", host,
                   guest.name(), share.pool());
    }
  }
  return census;
}

Duration allowance_to_check(const auto& templates) {
  uint64_t bytes = 0;
  for (const api::Template& each : templates) bytes += each.pages() * kPageBytes;
  return allowance_for(2 * bytes);  // A wrong file is written again.
}

// Stops quietly when the agent hangs up, because the call's status will say why.
auto data_to(const AgentClient::Sink& sink) {
  return [&sink](const api::Chunk& chunk) { return sink(chunk.data()); };
}

Status upload(const disk::ChunkSource& chunks, grpc::ClientWriter<api::TemplatePiece>& to,
              Watchdog& watchdog) {
  while (true) {
    ASSIGN_OR_RETURN(const disk::Chunk chunk, chunks());
    api::TemplatePiece piece;
    piece.mutable_disk()->set_offset(chunk.offset);
    piece.mutable_disk()->set_data(chunk.data);
    if (!watchdog.await([&] { return to.Write(piece); }) || chunk.data.empty()) return ok();
  }
}

Status upload(const AgentClient::PageSource& pages, grpc::ClientWriter<api::TemplatePiece>& to,
              Watchdog& watchdog) {
  for (api::TemplatePiece piece;;) {
    ASSIGN_OR_RETURN(const std::string data, pages());
    if (data.empty()) return ok();
    for (size_t done = 0; done < data.size(); done += kPieceBytes) {
      piece.mutable_data()->assign(data, done, kPieceBytes);
      if (!watchdog.await([&] { return to.Write(piece); })) return ok();
    }
  }
}

}  // namespace

template <typename Request, typename Reply>
Result<Reply> AgentClient::order(Method<Request, Reply> method, const Request& request,
                                 Duration limit) const {
  return work(method, request, limit, Effect::kChange);
}

template <typename Request, typename Reply>
Result<Reply> AgentClient::ask(Method<Request, Reply> method, const Request& request) const {
  Reply reply;
  RETURN_IF_ERROR(ask([&](auto& context) { return (*stub_.*method)(&context, request, &reply); }));
  return sanitized(std::move(reply));
}

template <typename Request, typename Reply>
Result<Reply> AgentClient::work(Method<Request, Reply> method, const Request& request,
                                Duration limit, Effect effect) const {
  Reply reply;
  RETURN_IF_ERROR(work([&](auto& context) { return (*stub_.*method)(&context, request, &reply); },
                       limit, effect));
  return sanitized(std::move(reply));
}

template <typename Chunk, typename Take>
Status AgentClient::download(Download<Chunk> method, const std::string& name, Duration limit,
                             const Take& take) const {
  Status taken;
  const auto call = [&](grpc::ClientContext& context, Watchdog& watchdog) {
    const auto reader = (*stub_.*method)(&context, to_request(name));
    for (Chunk chunk; taken.ok() && watchdog.await([&] { return reader->Read(&chunk); });)
      taken = take(chunk);
    if (!taken.ok()) context.TryCancel();
    return watchdog.await([&] { return reader->Finish(); });
  };
  const Status sent = stream(call, limit);
  return taken.ok() ? sent : taken;
}

Result<api::Host> AgentClient::get_host() const { return ask(&Stub::GetHost, {}); }

Result<AgentClient::Vms> AgentClient::list_vms(const Names& names) const {
  return to_vms(ask(&Stub::ListVms, to_request(names)));
}

Result<api::VmList> AgentClient::find_copy(const std::string& vm) const {
  return ask(&Stub::ListVms, to_request(Names{vm}));
}

Status AgentClient::sample_migration(
    const std::string& id, const std::function<bool(const api::Migration&)>& on_status) const {
  bool heard = false;
  const Status ending = ask([&](grpc::ClientContext& context) {
    const auto reader = stub_->WatchMigration(&context, to_request(id));
    bool wanted = true;
    for (api::Migration status; wanted && reader->Read(&status); heard = true) {
      wanted = on_status(sanitized(status));
    }
    if (!wanted) context.TryCancel();
    return reader->Finish();
  });
  return heard ? ok() : ending;
}

Result<api::Host> AgentClient::await_host() const { return work(&Stub::GetHost, {}); }

Result<api::Census> AgentClient::get_census() const {
  return checked(work(&Stub::GetCensus, {}, allowance_for(kWalkBytes)), host_);
}

Result<api::HostCheck> AgentClient::check_host() const {
  return work(&Stub::CheckHost, {}, allowance_for(kWalkBytes));
}

Result<api::Emptiness> AgentClient::check_empty(bool keeps_disk) const {
  api::EmptinessCheck request;
  request.set_keeps_disk(keeps_disk);
  ASSIGN_OR_RETURN(const api::Host host, get_host());
  ASSIGN_OR_RETURN(api::Emptiness answer,
                   work(&Stub::CheckEmpty, request, allowance_to_check(host.templates())));
  if (answer.host() == host_) return answer;
  return error(Code::kUnavailable, "host {} answers at the address of {}", answer.host(), host_);
}

Status AgentClient::expect_restart(bool expected) const {
  api::RestartExpectation request;
  request.set_expected(expected);
  return ask(&Stub::ExpectRestart, request).status();
}

Result<api::Template> AgentClient::create_template(const api::TemplatePiece::Header& header,
                                                   const PageSource& pages, uint64_t id,
                                                   const disk::ChunkSource& disk) const {
  api::Template reply;
  Status read;
  AgentClient carrier = *this;  // Only the call's own channel tells whether it has broken.
  if (pages) carrier.channel_ = channel_for_upload(security_, host_, address_);
  const auto call = [&](grpc::ClientContext& context, Watchdog& watchdog) {
    Stub stub(carrier.channel_);
    const auto writer = stub.CreateTemplate(&context, &reply);
    api::TemplatePiece first;
    *first.mutable_header() = header;
    first.set_id(id);
    const bool begun = writer->Write(first);
    if (begun && disk) read = upload(disk, *writer, watchdog);
    if (begun && pages && read.ok()) read = upload(pages, *writer, watchdog);
    if (!read.ok()) context.TryCancel();
    return watchdog.await([&] {
      writer->WritesDone();
      return writer->Finish();
    });
  };
  const Status sent = carrier.stream(
      call,
      allowance_for(header.pages() > 0 ? header.pages() * kPageBytes + header.disk_bytes()
                                       : kMakingBytes),
      Effect::kChange,
      [&](const std::stop_token& stop) { return feel_pulse(header.name(), stop); });
  RETURN_IF_ERROR(read);
  RETURN_IF_ERROR(sent);
  return sanitized(std::move(reply));
}

Result<api::Template> AgentClient::fetch_template(const api::FetchTemplateRequest& request,
                                                  uint64_t pages,
                                                  const std::stop_token& stop) const {
  api::Template reply;
  const auto call = [&](grpc::ClientContext& context, Watchdog& watchdog) {
    return watchdog.await([&] { return stub_->FetchTemplate(&context, request, &reply); });
  };
  const double half_limit = static_cast<double>(request.bandwidth_bits_per_s()) / 16;
  const double rate =
      half_limit > 0 ? std::min(half_limit, kSlowestLinkBytesPerS) : kSlowestLinkBytesPerS;
  RETURN_IF_ERROR(until(stop).make(call, request.name(), allowance_for(pages * kPageBytes, rate),
                                   Effect::kNone));
  return sanitized(std::move(reply));
}

Status AgentClient::undo_fetch(const api::FetchTemplateRequest& request) const {
  return order(&Stub::UndoFetch, request).status();
}

Result<std::vector<api::Template>> AgentClient::check_templates(const Names& names) const {
  // An agent that is starting keeps work waiting, for as long as it takes to load its templates.
  ASSIGN_OR_RETURN(const api::Host host, get_host());
  std::vector<api::Template> believed(host.templates().begin(), host.templates().end());
  std::erase_if(believed, [&](const api::Template& each) {
    return !names.empty() && std::ranges::count(names, each.name()) == 0;
  });
  if (believed.empty()) return believed;
  ASSIGN_OR_RETURN(const api::TemplateList checked,
                   work(&Stub::CheckTemplates, to_request(names), allowance_to_check(believed)));
  return std::vector(checked.templates().begin(), checked.templates().end());
}

Status AgentClient::delete_template(const std::string& name, bool force, const std::string& digest,
                                    bool only_if_unused) const {
  api::DeleteTemplateRequest request;
  request.set_only_if_unused(only_if_unused);
  request.set_digest(digest);
  request.set_name(name);
  request.set_force(force);
  return order(&Stub::DeleteTemplate, request).status();
}

Result<AgentClient::Vms> AgentClient::create_vms(const api::CreateVmsRequest& request) const {
  ASSIGN_OR_RETURN(Made made, create_with_uids(request));
  return std::move(made.vms);
}

Result<AgentClient::Made> AgentClient::create_with_uids(
    const api::CreateVmsRequest& request) const {
  api::VmList reply;
  const auto call = [&](grpc::ClientContext& context, Watchdog& watchdog) {
    if (request.ByteSizeLong() <= kPieceBytes)
      return watchdog.await([&] { return stub_->CreateVms(&context, request, &reply); });
    const std::string bytes = request.SerializeAsString();
    Stub stub(channel_for_upload(security_, host_, address_));
    const auto writer = stub.CreateVmsInPieces(&context, &reply);
    api::RequestPiece piece;
    for (size_t done = 0; !piece.last(); done += kPieceBytes) {
      piece.set_data(bytes.substr(done, kPieceBytes));
      piece.set_last(done + kPieceBytes >= bytes.size());
      if (!watchdog.await([&] { return writer->Write(piece); })) break;  // Its status will say why.
    }
    return watchdog.await([&] {
      writer->WritesDone();
      return writer->Finish();
    });
  };
  RETURN_IF_ERROR(
      make(call, request.template_name(), allowance_for(kMakingBytes), Effect::kChange));
  return to_made(sanitized(std::move(reply)));
}

Result<AgentClient::Vms> AgentClient::resume_made(const Uids& vms) const {
  return to_vms(order(&Stub::ResumeVms, to_order(vms)));
}

Result<AgentClient::Vms> AgentClient::pause_vms(const Names& names) const {
  return set_paused(names, true, 0);
}

Result<AgentClient::Vms> AgentClient::resume_vms(const Names& names) const {
  return set_paused(names, false, 0);
}

Result<AgentClient::Vms> AgentClient::set_paused(const Names& names, bool paused, uint64_t id,
                                                 const Uids& meant) const {
  api::VmOrder request = to_order(names, id);
  for (const auto& [name, uid] : meant) {
    if (uid != 0) (*request.mutable_uids())[name] = uid;
  }
  return to_vms(paused ? order(&Stub::PauseVms, request) : order(&Stub::ResumeVms, request));
}

Result<AgentClient::Vms> AgentClient::resume_saves(const Names& names, bool force) const {
  api::SaveResumption request;
  request.mutable_names()->Assign(names.begin(), names.end());
  request.set_force(force);
  ASSIGN_OR_RETURN(const api::Host host, get_host());
  return to_vms(order(&Stub::ResumeSaves, request, allowance_for(host.memory_cap_bytes())));
}

Status AgentClient::undo_order(const Names& names, uint64_t id) const {
  return order(&Stub::UndoOrder, to_order(names, id)).status();
}

Status AgentClient::check_deletion(const Names& names) const {
  return work(&Stub::CheckDeletion, to_request(names)).status();
}

Status AgentClient::delete_vms(const Uids& vms, bool if_present) const {
  api::VmOrder request = to_order(vms);
  request.set_if_present(if_present);
  return with_doubt_about_deletion(
      work(&Stub::DeleteVms, request, allowance_for(kWalkBytes)).status());
}

Status AgentClient::revive_vm(const api::ReviveVmRequest& request) const {
  return order(&Stub::ReviveVm, request, allowance_for(kWalkBytes)).status();
}

Status AgentClient::take_revocations(const std::string& pem) const {
  api::Chunk list;
  list.set_data(pem);
  return ask(&Stub::TakeRevocations, list).status();
}

// Its end is asked as a question, so that it is brief.
Status AgentClient::note_hook(const std::string& roll, bool running) const {
  api::HookClaim claim;
  claim.set_roll(roll);
  claim.set_running(running);
  if (running) return work(&Stub::ClaimHook, claim).status();
  return ask(&Stub::ClaimHook, claim).status();
}

Status AgentClient::discard_vm(const std::string& name) const {
  return order(&Stub::DiscardVm, to_request(name)).status();
}

Result<api::Workload> AgentClient::get_workload(const std::string& name) const {
  return ask(&Stub::GetWorkload, to_request(name));
}

Status AgentClient::switch_power(const api::PowerOrder& request) const {
  return order(&Stub::SwitchPower, request, allowance_for(kMakingBytes)).status();
}

Status AgentClient::export_disk(const std::string& name,
                                const std::function<Status(const api::DiskChunk&)>& take) const {
  return download(&Stub::ExportDisk, name, allowance_for(kMakingBytes), take);
}

Status AgentClient::dump_vm(const std::string& name, const Sink& sink) const {
  return download(&Stub::DumpVm, name, allowance_for(kWalkBytes), data_to(sink));
}

Status AgentClient::get_page_map(const std::string& name, const Sink& sink) const {
  return download(&Stub::GetPageMap, name, allowance_for(kWalkBytes), data_to(sink));
}

Status AgentClient::open_console(api::ConsoleRequest request, const Typist& typist) const {
  Result<std::optional<std::string>> keys = std::nullopt;
  const auto call = [&](grpc::ClientContext& context, Watchdog& watchdog) {
    const auto console = stub_->OpenConsole(&context);
    api::ConsoleReply reply;
    while (watchdog.await([&] { return console->Write(request) && console->Read(&reply); })) {
      keys = typist(reply);
      if (!keys.ok() || !*keys) break;
      request.set_keys(**keys);
    }
    console->WritesDone();
    return watchdog.await([&] { return console->Finish(); });
  };
  RETURN_IF_ERROR(stream(call, allowance_for(kWalkBytes)));
  return keys.status();
}

Result<api::Census> AgentClient::survey(const Names& staying) const {
  return checked(work(&Stub::Survey, to_request(staying), allowance_for(kWalkBytes)), host_);
}

Result<api::Migration> AgentClient::start_migration(
    const api::StartMigrationRequest& request) const {
  api::Migration started;
  RETURN_IF_ERROR(
      start([&](auto& context) { return stub_->StartMigration(&context, request, &started); },
            request.id(), request.options().dry_run(), allowance_for()));
  return sanitized(std::move(started));
}

Result<api::Drain> AgentClient::start_drain(const api::DrainOrder& order) const {
  api::Drain started;
  const auto call = [&](grpc::ClientContext& context) {
    return api::Drains::NewStub(channel_)->StartDrain(&context, order, &started);
  };
  RETURN_IF_ERROR(start(call, order.id(), order.options().dry_run(),
                        is_one_migration(order) ? allowance_for() : allowance_for(kWalkBytes)));
  return sanitized(std::move(started));
}

Result<api::Drain> AgentClient::get_drain(const std::string& id) const {
  api::Drain drain;
  RETURN_IF_ERROR(ask([&](auto& context) {
    return api::Drains::NewStub(channel_)->GetDrain(&context, to_request(id), &drain);
  }));
  return sanitized(std::move(drain));
}

Status AgentClient::start(const Call& call, const std::string& id, bool dry_run,
                          Duration limit) const {
  RETURN_IF_ERROR(check_same_api(host_, version_));
  RETURN_IF_ERROR(connect());
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + limit);
  if (direct_) context.AddMetadata(kDirectCall, "1");
  const grpc::Status status = call(context);
  if (status.ok()) return ok();
  if (!is_silence(status) || dry_run) return explain(status);
  const std::string what = id.empty() ? "" : ", " + id;
  return unsettled(host_, fmt::format("{0} fell silent as it was asked to start a migration{1}, "
                                      "and may have done so; see `caravan migration list --host "
                                      "{0}`",
                                      host_, what));
}

Result<api::Migration> AgentClient::cancel_migration(const std::string& id) const {
  return work(&Stub::CancelMigration, to_request(id));
}

Result<api::Migration> AgentClient::pause_migration(const std::string& id) const {
  return order(&Stub::PauseMigration, to_request(id));
}

Result<api::Migration> AgentClient::resume_migration(const std::string& id) const {
  return order(&Stub::ResumeMigration, to_request(id));
}

Result<api::Migration> AgentClient::set_migration(const api::SetMigrationRequest& request) const {
  return order(&Stub::SetMigration, request);
}

}  // namespace caravan

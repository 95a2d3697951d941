// The calls of an AgentClient that last, and so are timed by their progress.

#include <algorithm>
#include <utility>

#include "control/client/agent_client.h"
#include "control/client/agent_messages.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

// Each piece of an upload that has gone out is a sign of progress, even on a narrow link.
constexpr size_t kPieceBytes = 64 * kKiB;

Result<AgentClient::Made> to_made(const Result<api::VmList>& list) {
  if (!list.ok()) return list.status();
  return AgentClient::Made{{list->vms().begin(), list->vms().end()},
                           {list->uids().begin(), list->uids().end()}};
}

auto data_to(const AgentClient::Sink& sink) {
  return [&sink](const api::Chunk& chunk) { return sink(chunk.data()); };
}

// Stops quietly when the agent hangs up, because the call's status will say why.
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

}  // namespace caravan

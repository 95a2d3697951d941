#include "agent/daemon/disk_stream.h"

#include "agent/daemon/paced_writer.h"
#include "agent/disks/vm_disks.h"
#include "hypervisor/disk/overlay.h"
#include "migration/protocol/timing.h"
#include "proto/templates.pb.h"

namespace caravan {
namespace {

Status say(Stream& stream, wire::DiskWish::Wish wish) {
  wire::DiskWish message;
  message.set_wish(wish);
  RETURN_IF_ERROR(stream.write(message));
  return stream.flush();
}

Status holders_fault(const Status& status) {
  return status.ok() ? status
                     : error(Code::kNotFound, "its disk has not come: {}", message_of(status));
}

Result<disk::Chunk> read_chunk(Stream& stream) {
  Payload payload;
  api::DiskChunk chunk;
  RETURN_IF_ERROR(holders_fault(stream.read(chunk, &payload)));
  const auto bytes = payload.pages(0, payload.size() / kPageBytes);
  return disk::Chunk{chunk.offset(), {reinterpret_cast<const char*>(bytes.data()), bytes.size()}};
}

Status send_chunks(const disk::ChunkSource& chunks, Stream& stream, uint64_t bandwidth_bits_per_s) {
  PacedWriter writer(stream, bandwidth_bits_per_s);
  while (true) {
    ASSIGN_OR_RETURN(const disk::Chunk chunk, chunks());
    api::DiskChunk place;
    place.set_offset(chunk.offset);
    RETURN_IF_ERROR(writer.write(place, chunk.bytes()));
    if (chunk.data.empty()) return ok();
  }
}

}  // namespace

Result<disk::Bases::Hold> take_uploaded_disk(disk::Bases& bases, const TemplateHeader& header,
                                             const std::function<bool(api::TemplatePiece&)>& read) {
  const std::optional<disk::Base> base = disk_of(header);
  if (!base) return nullptr;
  RETURN_IF_ERROR(check_header(header));
  const disk::Bases::Hold hold = bases.hold(base->digest);
  RETURN_IF_ERROR(bases.receive(*base, [&]() -> Result<disk::Chunk> {
    api::TemplatePiece piece;
    if (!read(piece) || !piece.has_disk()) return invalid("the template's disk is cut short");
    return disk::Chunk{piece.disk().offset(), piece.disk().data()};
  }));
  return hold;
}

Result<disk::Bases::Hold> fetch_disk(disk::Bases& bases, const TemplateHeader& header,
                                     Stream& stream, const std::function<bool()>& called_off) {
  const std::optional<disk::Base> base = disk_of(header);
  if (!base) return nullptr;
  const disk::Bases::Hold hold = bases.hold(base->digest);
  const Status sound = bases.check(*base, [&, said_at = Clock::now()]() mutable {
    if (Clock::now() - said_at < kSilenceLimit / 10) return ok();
    said_at = Clock::now();
    return say(stream, wire::DiskWish::READING);
  });
  RETURN_IF_ERROR(
      holders_fault(say(stream, sound.ok() ? wire::DiskWish::SKIP : wire::DiskWish::SEND)));
  if (sound.ok()) return hold;

  RETURN_IF_ERROR(bases.receive(*base, [&]() -> Result<disk::Chunk> {
    if (called_off()) return error(Code::kCancelled, "the copy was called off");
    return read_chunk(stream);
  }));
  return hold;
}

Status send_disk(const disk::Bases& bases, const TemplateHeader& header, Stream& stream,
                 uint64_t bandwidth_bits_per_s) {
  const std::optional<disk::Base> base = disk_of(header);
  if (!base) return ok();
  wire::DiskWish wish;
  while (wish.wish() == wire::DiskWish::READING) RETURN_IF_ERROR(stream.read(wish));
  if (wish.wish() != wire::DiskWish::SEND) return ok();

  ASSIGN_OR_RETURN(const disk::ChunkSource chunks, bases.read(*base));
  return send_chunks(chunks, stream, bandwidth_bits_per_s);
}

Result<BaseStream> fetch_base(const TlsContext& tls, const Peer& source, const BaseOrder& order) {
  wire::Hello hello;
  hello.set_source(order.fetcher);
  hello.set_stream(wire::Hello::TEMPLATE);
  wire::TemplateRequest request;
  request.set_base_digest(order.base.digest);
  request.set_base_offset(order.offset);
  request.set_bandwidth_bits_per_s(order.bandwidth_bits_per_s);
  ASSIGN_OR_RETURN(const std::shared_ptr<Stream> stream, greet(source, hello, tls, kSilenceLimit));
  RETURN_IF_ERROR(stream->write(request));
  RETURN_IF_ERROR(stream->flush());
  wire::TemplateReply reply;
  RETURN_IF_ERROR(stream->read(reply));
  if (reply.has_refusal()) return invalid("{}", tidy_text(reply.refusal()));
  if (reply.busy())
    return BaseStream{0, [] { return error(Code::kUnavailable, "the source is sending others"); }};
  return BaseStream{reply.base_stored_bytes(), [stream] { return read_chunk(*stream); }};
}

// From the VM's folder, since the host need not have its template.
Status send_base(Host& host, const wire::TemplateRequest& request, Stream& stream) {
  std::filesystem::path path;
  {
    const Locked locked(host.lock);
    for (const auto& vm : host.hypervisor.select(&Vm::disk)) {
      if (vm->activity == Activity::kMigrating && !vm->is<copy_state::Arriving>() &&
          vm->disk()->base_digest() == request.base_digest())
        path = host.disks->folder_of(vm->metadata().id).path() / disk::kBaseFile;
    }
  }
  const Result<disk::ChunkSource> chunks = path.empty()
                                               ? invalid("no VM that is moving has that disk")
                                               : disk::chunks_of(path, request.base_offset());
  wire::TemplateReply reply;
  reply.set_base_stored_bytes(disk::stored_bytes(path));
  if (!chunks.ok()) reply.set_refusal(message_of(chunks.status()));
  RETURN_IF_ERROR(stream.write(reply));
  RETURN_IF_ERROR(stream.flush());
  return chunks.ok() ? send_chunks(*chunks, stream, request.bandwidth_bits_per_s()) : ok();
}

}  // namespace caravan

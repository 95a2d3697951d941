#include "agent/daemon/template_stream.h"

#include <algorithm>
#include <bit>
#include <thread>

#include "agent/daemon/disk_stream.h"
#include "agent/daemon/paced_writer.h"
#include "agent/disks/vm_disks.h"
#include "agent/templates/template_file.h"
#include "migration/protocol/timing.h"
#include "proto/templates.pb.h"

namespace caravan {
namespace {

// Few enough that the slowest rate leaves no silence which the fetcher would take for a failure.
constexpr uint32_t kMessagePages = 16;
constexpr size_t kMessageBytes = kMessagePages * kPageBytes;
static_assert(TemplateImage::kSlicePages % kMessagePages == 0);

Status say(Stream& stream, const google::protobuf::MessageLite& message) {
  RETURN_IF_ERROR(stream.write(message));
  return stream.flush();
}

bool is_zeros(std::span<const std::byte> page) {
  static constexpr std::array<std::byte, kPageBytes> kZeros{};
  return std::memcmp(page.data(), kZeros.data(), kPageBytes) == 0;
}

class PageSender {
 public:
  PageSender(Stream& stream, const wire::TemplateRequest& request)
      : writer_(stream, request.bandwidth_bits_per_s()), present_(request.present()) {}

  Status send_all(TemplateImage& image, uint32_t pages) {
    if (!fits_bits(present_, pages))
      return protocol_error("a request for a template of other size");
    for (std::string buffer; next_page_ < pages;) {
      ASSIGN_OR_RETURN(const std::span<const std::byte> slice, image.next_unhashed(buffer));
      for (size_t at = 0; at < slice.size(); at += kMessageBytes)
        RETURN_IF_ERROR(send(slice.subspan(at, std::min(kMessageBytes, slice.size() - at))));
    }
    return ok();
  }

 private:
  Status send(std::span<const std::byte> pages) {
    wire::TemplatePages header;
    const auto page = [&](uint32_t i) { return pages.subspan(i * kPageBytes, kPageBytes); };
    const uint32_t count = pages.size() / kPageBytes;
    for (uint32_t i = 0; i < count; ++i) {
      if (!get_bit(present_, next_page_++) && !is_zeros(page(i)))
        header.set_sent(header.sent() | 1U << i);
    }
    if (std::cmp_equal(std::popcount(header.sent()), count)) return writer_.write(header, pages);
    payload_.clear();
    for (uint32_t i = 0; i < count; ++i) {
      if ((header.sent() >> i & 1) != 0)
        payload_.insert(payload_.end(), page(i).begin(), page(i).end());
    }
    return writer_.write(header, payload_);
  }

  PacedWriter writer_;
  const std::string& present_;
  std::vector<std::byte> payload_;
  uint32_t next_page_ = 0;
};

// Puts the pages that were sent over those of `slice`.
Status receive_pages(Stream& stream, Payload& payload, std::string& slice) {
  for (size_t at = 0; at < slice.size(); at += kMessageBytes) {
    wire::TemplatePages header;
    RETURN_IF_ERROR(stream.read(header, &payload));
    const size_t pages = std::min(kMessageBytes, slice.size() - at) / kPageBytes;
    if (header.sent() >> pages != 0 || payload.size() != std::popcount(header.sent()) * kPageBytes)
      return protocol_error("pages that do not match their header");
    for (size_t i = 0, next = 0; i < pages; ++i) {
      if ((header.sent() >> i & 1) != 0)
        std::memcpy(&slice[at + i * kPageBytes], payload.pages(next++, 1).data(), kPageBytes);
    }
  }
  return ok();
}

wire::TemplateRequest request_for(const TemplateOrder& order, const Pins& present) {
  wire::TemplateRequest request;
  request.set_name(order.identity.name);
  request.set_digest(order.identity.digest);
  request.set_takes_recipe(order.thrifty);
  request.set_bandwidth_bits_per_s(order.bandwidth_bits_per_s);
  request.set_present(make_bits(order.identity.pages));
  for (uint32_t page = 0; page < present.size(); ++page) {
    if (present[page] != kZeroFrame) set_bit(*request.mutable_present(), page);
  }
  return request;
}

Status holders_fault(const Status& status) {
  return status.ok() ? status : error(Code::kNotFound, "{}", tidy_text(message_of(status)));
}

Status send_verdict(Templates& templates, Stream& stream, const wire::TemplateRequest& request) {
  wire::TemplateReply reply;
  reply.set_reading(true);
  Instant said_at = Clock::now();
  const Result<std::string> digest = templates.vouch(request.name(), request.digest(), [&] {
    if (Clock::now() - said_at < kSilenceLimit / 10) return ok();
    said_at = Clock::now();
    return say(stream, reply);
  });
  if (digest.ok()) {
    reply.set_sound_digest(*digest);
  } else {
    reply.set_refusal(message_of(digest.status()));
  }
  return say(stream, reply);
}

}  // namespace

Status ask_to_vouch(const std::string& self, const Peer& holder, const records::Template& record,
                    const TlsContext& tls) {
  constexpr Duration kSlowestPage = 400us;  // 10 MB/s.
  const Instant deadline = Clock::now() + 30s + kSlowestPage * static_cast<int64_t>(record.pages());
  wire::Hello hello;
  hello.set_source(self);
  hello.set_stream(wire::Hello::TEMPLATE);
  wire::TemplateRequest request;
  request.set_name(record.name());
  request.set_digest(record.digest());
  request.set_only_check(true);
  wire::TemplateReply reply;
  do {
    if (reply.busy()) std::this_thread::sleep_for(100ms);
    ASSIGN_OR_RETURN(const auto stream, greet(holder, hello, tls, kSilenceLimit));
    RETURN_IF_ERROR(say(*stream, request));
    do {
      if (Clock::now() > deadline)
        return error(Code::kDeadlineExceeded, "it takes too long to answer");
      RETURN_IF_ERROR(stream->read(reply));
    } while (reply.reading());
  } while (reply.busy());
  if (reply.has_refusal()) return invalid("{}", reply.refusal());
  return reply.has_sound_digest() && reply.sound_digest() == record.digest()
             ? ok()
             : invalid("it has other bytes");
}

Result<Fetched> receive_template(Host& host, Templates& templates, const TemplateOrder& order,
                                 const Peer& holder, const TlsContext& tls) {
  Pins present(host.store());
  if (order.thrifty) {
    const Locked locked(host.lock, /*background=*/true);
    pin_present(host, order.identity, present);
  }
  const wire::TemplateRequest request = request_for(order, present);
  wire::Hello hello;
  hello.set_source(host.name());
  hello.set_stream(wire::Hello::TEMPLATE);
  std::unique_ptr<Stream> stream;
  wire::TemplateReply reply;
  RETURN_IF_ERROR(holders_fault([&]() -> Status {
    ASSIGN_OR_RETURN(stream, greet(holder, hello, tls, kSilenceLimit));
    RETURN_IF_ERROR(say(*stream, request));
    RETURN_IF_ERROR(stream->read(reply));
    if (reply.has_refusal()) return invalid("{}", reply.refusal());
    return reply.busy() ? ok() : check_header(reply.label().header());
  }()));
  if (reply.busy()) return std::nullopt;

  api::TemplateFile label = label_of(order.identity);
  label.set_frames(std::min<uint64_t>(reply.label().frames(), order.identity.pages));
  if (const TemplateHeader& theirs = reply.label().header(); theirs.has_generated()) {
    label.mutable_header()->mutable_generated()->set_seed(theirs.generated().seed());
    label.mutable_header()->mutable_generated()->set_zero_fraction(
        theirs.generated().zero_fraction());
  }
  label.mutable_header()->set_disk_digest(reply.label().header().disk_digest());
  label.mutable_header()->set_disk_bytes(reply.label().header().disk_bytes());
  ASSIGN_OR_RETURN(const disk::Bases::Hold disk,
                   fetch_disk(host.disks->bases(), label.header(), *stream, order.called_off));
  stream->read_in_bulk();
  Payload payload;
  TemplateImage image(label.header(), [&](uint32_t page, std::string& slice) {
    if (order.called_off()) return error(Code::kCancelled, "the copy was called off");
    if (order.thrifty) {
      read_frames(host, present.frames().subspan(page), slice);
    } else {
      std::ranges::fill(slice, 0);
    }
    return holders_fault(receive_pages(*stream, payload, slice));
  });
  return templates.import_copy(label, image);
}

Status send_template(Host& host, Templates& templates, Stream& stream, bool busy) {
  wire::TemplateRequest request;
  Payload unused;  // Without one, only a short message would be read.
  RETURN_IF_ERROR(stream.read(request, &unused));
  if (request.base_digest().empty()) RETURN_IF_ERROR(check_name("template", request.name()));
  RETURN_IF_ERROR(check_bandwidth(request.bandwidth_bits_per_s()));
  wire::TemplateReply reply;
  if (busy) {
    // Those who have the places may be waiting for the disk, and so never leave them.
    templates.hung().contains(request.name()) ? reply.set_refusal("its disk hangs")
                                              : reply.set_busy(true);
    return say(stream, reply);
  }
  if (!request.base_digest().empty()) return send_base(host, request, stream);
  if (request.only_check()) return send_verdict(templates, stream, request);
  Status sent = templates.export_copy(
      request.name(), request.digest(), [&](const api::TemplateFile& label, TemplateImage& image) {
        *reply.mutable_label() = label;
        if (!request.takes_recipe()) reply.mutable_label()->mutable_header()->clear_generated();
        RETURN_IF_ERROR(say(stream, reply));
        RETURN_IF_ERROR(
            send_disk(host.disks->bases(), label.header(), stream, request.bandwidth_bits_per_s()));
        if (reply.label().header().has_generated()) return ok();
        return PageSender(stream, request).send_all(image, identity_of(label).pages);
      });
  if (reply.has_label()) return sent;
  reply.set_refusal(message_of(sent));
  return say(stream, reply);
}

}  // namespace caravan

#include "migration/transport/allowance.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "migration/transfer/message.h"

namespace caravan {
namespace {

using google::protobuf::FieldDescriptor;
using Format = google::protobuf::internal::WireFormatLite;

// Each allows for a list that has just doubled.
constexpr uint64_t kNumberBytes = 16;
constexpr uint64_t kFieldBytes = 32;
constexpr uint64_t kObjectBytes = 256;

// `field` is null if this version does not know it. The decoder then keeps its bytes.
std::optional<uint64_t> delimited_bytes(const FieldDescriptor* field, std::string_view body) {
  if (field == nullptr || field->cpp_type() == FieldDescriptor::CPPTYPE_STRING)
    return 2 * body.size();
  if (field->message_type() != nullptr) return decoded_bytes(*field->message_type(), body);
  // A varint ends with the first byte whose top bit is clear. Fixed-width numbers only double.
  const auto ends = std::ranges::count_if(body, [](char byte) { return (byte & 0x80) == 0; });
  return std::max<uint64_t>(ends * kNumberBytes, 2 * body.size());
}

}  // namespace

Status Allowance::Claim::grow_to(uint64_t bytes) {
  if (bytes <= bytes_) return ok();
  const uint64_t more = bytes - bytes_;
  if (allowance_->claimed_.fetch_add(more) + more > kBytes) {
    allowance_->claimed_ -= more;
    return protocol_error("the peer's messages would take over {} of memory", format_bytes(kBytes));
  }
  bytes_ = bytes;
  return ok();
}

// No message of the protocol contains its own type, which bounds the recursion.
std::optional<uint64_t> decoded_bytes(const google::protobuf::Descriptor& type,
                                      std::string_view encoded) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(encoded.data()),
                                               static_cast<int>(encoded.size()));
  uint64_t bytes = 0;
  while (input.CurrentPosition() < std::ssize(encoded)) {
    const uint32_t tag = input.ReadTag();
    const Format::WireType kind = Format::GetTagWireType(tag);
    if (kind != Format::WIRETYPE_LENGTH_DELIMITED) {
      if (kind == Format::WIRETYPE_START_GROUP || !Format::SkipField(&input, tag))
        return std::nullopt;
      bytes += kFieldBytes;
      continue;
    }
    int length = 0;
    if (!input.ReadVarintSizeAsInt(&length) || !input.Skip(length)) return std::nullopt;
    const std::optional<uint64_t> body =
        delimited_bytes(type.FindFieldByNumber(Format::GetTagFieldNumber(tag)),
                        encoded.substr(input.CurrentPosition() - length, length));
    if (!body) return std::nullopt;
    bytes += kObjectBytes + *body;
  }
  return bytes;
}

}  // namespace caravan

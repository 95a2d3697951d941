#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "hypervisor/digest.h"
#include "hypervisor/request_queue.h"
#include "proto/wire.pb.h"

namespace caravan {

// A shared source frame's number within one migration.
enum class ShareId : uint32_t {};

enum class Lane { kControl, kBulk };

// Bytes that travel behind a header, outside of protobuf. It keeps its memory from use to use. That
// begins at a page if it has room for one, as direct I/O needs.
class Payload {
 public:
  // Old bytes are kept, and new ones are not cleared.
  void resize(size_t bytes);
  size_t size() const { return size_; }
  std::span<std::byte> bytes() const { return {data_.get(), size_}; }
  std::span<std::byte> pages(size_t first, size_t count) const {
    return bytes().subspan(first * kPageBytes, count * kPageBytes);
  }

 private:
  struct Free {
    void operator()(std::byte* data) const;
  };

  std::unique_ptr<std::byte, Free> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// On the wire:  | header length: u32 | payload length: u32 | header | payload |
//
// The top bit of the payload's length says that it is compressed.
struct Message {
  static constexpr size_t kPrefixBytes = 8;
  static constexpr size_t kMaxPartBytes = 64 << 20;

  wire::Header header;
  Payload payload;
  bool can_gather = false;  // Little is waiting, so the lane may pause for more to come together.

  size_t wire_bytes() const { return kPrefixBytes + header.ByteSizeLong() + payload.size(); }
  // Of those, lent guests' requests and replies. They would cross some link with no migration too,
  // so they count neither against its bandwidth nor in its figures.
  size_t client_bytes() const;
  size_t own_bytes() const { return wire_bytes() - client_bytes(); }
  void fill_with_padding(size_t pages);
  void clear() {
    header.Clear();
    payload.resize(0);
    can_gather = false;
  }
};

// What has become of a message of frames that was offered without the host's lock.
enum class Landed { kNo, kQuietly, kWithNews };

// A peer said something that it should not have. That ends the migration, never the process.
template <typename... Args>
Status protocol_error(fmt::format_string<Args...> format, Args&&... args) {
  return invalid("protocol error: {}", fmt::format(format, std::forward<Args>(args)...));
}

// For a message that its receiver has no use for in its present state. The protocol's own messages
// pass, since its state machines judge those.
Status reject_data(const wire::Header& header);

// Text that a peer may have had a hand in, made fit for a terminal, a log line and an etcd record.
std::string tidy_text(std::string_view text);

// Adds to a list of pages that is grouped by guest.
void add_page(google::protobuf::RepeatedPtrField<wire::Pages>& list, GuestIndex guest,
              PageNumber page);

std::vector<PageNumber> to_pages(const google::protobuf::RepeatedField<uint32_t>& numbers);

wire::Digest to_wire(const Digest& digest);
Digest from_wire(const wire::Digest& digest);
wire::Excerpt to_wire(Excerpt excerpt);
Excerpt from_wire(const wire::Excerpt& excerpt);
void add_excerpt(wire::Excerpts& list, GuestIndex guest, uint32_t loan, Excerpt excerpt);

// Sets of pages, as a bit for each.
inline std::string make_bits(uint32_t size) { return std::string((size + 7UL) / 8, '\0'); }
inline bool fits_bits(const std::string& bits, uint32_t size) {
  return bits.size() == (size + 7UL) / 8;
}
inline bool get_bit(const std::string& bits, uint32_t n) { return (bits[n / 8] >> n % 8 & 1) != 0; }
inline void set_bit(std::string& bits, uint32_t n) {
  bits[n / 8] = static_cast<char>(bits[n / 8] | 1 << n % 8);
}

}  // namespace caravan

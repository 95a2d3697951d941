#include "hypervisor/process/abi/client_queue.h"

#include <algorithm>
#include <cstring>

namespace caravan {
namespace {

struct Header {
  uint64_t ticket;
  uint64_t size;
};

}  // namespace

bool Ring::has_room_for(size_t record_bytes) const {
  return written - consumed + sizeof(Header) + record_bytes <= kBytes;
}

void Ring::push(uint64_t ticket, std::string_view record) {
  const Header header{ticket, record.size()};
  write(written, {reinterpret_cast<const char*>(&header), sizeof header});
  write(written + sizeof header, record);
  written += sizeof header + record.size();
}

std::optional<Ring::Record> Ring::front() const {
  const uint64_t start = consumed + sizeof(Header);
  const uint64_t end = written;
  if (end < start) return std::nullopt;
  Header header{};
  std::memcpy(&header, read(start - sizeof header, sizeof header).data(), sizeof header);
  if (header.size > end - start) return std::nullopt;
  return Record{header.ticket, read(start, header.size), start + header.size};
}

std::string Ring::read(uint64_t offset, size_t size) const {
  const std::string_view all(bytes.data(), kBytes);
  std::string part(all.substr(offset % kBytes, size));
  part += all.substr(0, size - part.size());
  return part;
}

void Ring::write(uint64_t offset, std::string_view part) {
  const size_t first = part.copy(&bytes[offset % kBytes], kBytes - offset % kBytes);
  part.copy(bytes.data(), kBytes, first);
}

}  // namespace caravan

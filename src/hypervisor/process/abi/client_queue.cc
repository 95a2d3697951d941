#include "hypervisor/process/abi/client_queue.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <vector>

namespace caravan {
namespace {

struct Header {
  uint64_t ticket;
  uint64_t size;
};

std::string_view bytes_of(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

bool is_left_out(const Header& header) {
  return (header.ticket & Ticket::kDescribed) != 0 && (header.ticket & Ticket::kLeftOut) != 0;
}

// Takes the first record off `records`, if it is whole.
std::optional<std::pair<Header, std::string_view>> take_record(std::string_view& records) {
  Header header{};
  if (records.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, records.data(), sizeof header);
  const size_t size = is_left_out(header) ? 0 : header.size;
  if (header.size > Ring::kBytes || size > records.size() - sizeof header) return std::nullopt;
  const std::string_view bytes = records.substr(sizeof header, size);
  records.remove_prefix(sizeof header + size);
  return std::pair(header, bytes);
}

}  // namespace

std::string leave_out_reads(std::string_view replies) {
  std::vector<std::pair<Header, std::string_view>> records;
  std::map<uint64_t, uint64_t> last_writes;  // By connection.
  while (const auto record = take_record(replies)) {
    const uint64_t ticket = records.emplace_back(*record).first.ticket;
    if ((ticket & Ticket::kWrites) != 0) last_writes[ticket & Ticket::kConnection] = ticket;
  }
  std::string rest;
  for (auto& [header, bytes] : records) {
    if ((header.ticket & Ticket::kDescribed) != 0 &&
        header.ticket > last_writes[header.ticket & Ticket::kConnection])
      header.ticket |= Ticket::kLeftOut;
    rest.append(bytes_of(header)).append(is_left_out(header) ? "" : bytes);
  }
  return rest.append(replies);
}

std::string fill_in_reads(std::string_view replies) {
  std::string all;
  while (const auto record = all.size() <= Ring::kBytes ? take_record(replies) : std::nullopt) {
    const auto& [header, bytes] = *record;
    all.append(bytes_of(header)).append(bytes).append(header.size - bytes.size(), '\0');
  }
  return all.append(replies);
}

bool Ring::has_room_for(size_t record_bytes) const {
  return written - consumed + sizeof(Header) + record_bytes <= kBytes;
}

void Ring::push(uint64_t ticket, std::string_view record) {
  const Header header{ticket, record.size()};
  write(written, bytes_of(header));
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

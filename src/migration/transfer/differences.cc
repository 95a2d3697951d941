#include "migration/transfer/differences.h"

#include <bit>
#include <cstring>

namespace caravan {
namespace {

size_t bytes_of(std::span<const Lines> pages) {
  size_t bytes = 0;
  for (const Lines lines : pages) bytes += std::popcount(lines) * kLineBytes;
  return bytes;
}

// Calls `visit` with the offset and the size of each run of lines, among the whole pages.
void each_run(std::span<const Lines> pages, const auto& visit) {
  for (size_t page = 0; page < pages.size(); ++page) {
    for (Lines left = pages[page]; left != 0;) {
      const int first = std::countr_zero(left);
      visit(page * kPageBytes + first * kLineBytes, std::countr_one(left >> first) * kLineBytes);
      left &= left + (Lines{1} << first);  // The carry clears the run.
    }
  }
}

}  // namespace

void describe_lines(std::span<const Lines> lines, wire::Checkpoints::Checkpoint& checkpoint) {
  if (bytes_of(lines) + lines.size_bytes() + sizeof(Digest) < lines.size() * kPageBytes)
    checkpoint.mutable_lines()->Add(lines.begin(), lines.end());
}

void drop_unchanged_lines(wire::Checkpoints& checkpoints, std::span<const uint64_t> hashes,
                          Payload& payload) {
  const std::byte* whole = payload.bytes().data();
  std::byte* end = payload.bytes().data();
  const auto keep = [&](size_t offset, size_t bytes) {
    if (end != whole + offset) std::memmove(end, whole + offset, bytes);
    end += bytes;
  };
  for (wire::Checkpoints::Checkpoint& checkpoint : *checkpoints.mutable_checkpoints()) {
    const size_t pages = checkpoint.written().pages_size();
    if (checkpoint.lines().empty()) {
      keep(0, pages * kPageBytes);
    } else {
      each_run(lines_of(checkpoint), keep);
      Digest left;
      for (size_t i = 0; const uint32_t page : checkpoint.written().pages())
        left.add(PageNumber{page}, hashes[i++]);
      *checkpoint.mutable_left() = to_wire(left);
    }
    whole += pages * kPageBytes;
    hashes = hashes.subspan(pages);
  }
  payload.resize(end - payload.bytes().data());
}

Result<size_t> bytes_carried(const wire::Checkpoints::Checkpoint& checkpoint) {
  const int pages = checkpoint.written().pages_size();
  if (checkpoint.lines().empty()) return pages * kPageBytes;
  if (checkpoint.lines_size() != pages || !checkpoint.parts().empty())
    return protocol_error("checkpoint {} has malformed lines", checkpoint.number());
  return bytes_of(lines_of(checkpoint));
}

Payload restore_lines(std::span<const Lines> lines, std::span<const std::byte> carried,
                      const PageReader& before) {
  Payload whole;
  whole.resize(lines.size() * kPageBytes);
  before.copy_to(whole.bytes());
  each_run(lines, [&](size_t offset, size_t bytes) {
    std::memcpy(&whole.bytes()[offset], carried.data(), bytes);
    carried = carried.subspan(bytes);
  });
  return whole;
}

}  // namespace caravan

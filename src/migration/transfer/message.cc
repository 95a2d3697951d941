#include "migration/transfer/message.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

namespace caravan {

void Payload::resize(size_t bytes) {
  if (bytes > capacity_) {
    capacity_ = std::max(bytes, 2 * capacity_);
    auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity_);
    std::copy_n(data_.get(), size_, larger.get());
    data_ = std::move(larger);
  }
  size_ = bytes;
}

std::string tidy_text(std::string_view text) {
  constexpr size_t kMostBytes = 2000;
  std::string tidy(text.substr(0, kMostBytes));
  std::ranges::replace_if(
      tidy, [](char c) { return c < ' ' || c > '~'; }, '?');
  return tidy;
}

void Message::fill_with_padding(size_t pages) {
  header.mutable_padding();
  payload.resize(pages * kPageBytes);
  std::memset(payload.bytes().data(), 0, payload.size());
}

void add_page(google::protobuf::RepeatedPtrField<wire::Pages>& list, GuestIndex guest,
              PageNumber page) {
  if (list.empty() || list.rbegin()->guest() != raw(guest)) list.Add()->set_guest(raw(guest));
  list.rbegin()->add_pages(raw(page));
}

wire::Cpu to_wire(const CpuState& cpu) {
  wire::Cpu encoded;
  encoded.set_steps(cpu.steps);
  encoded.mutable_registers()->Add(cpu.registers.begin(), cpu.registers.end());
  return encoded;
}

Result<CpuState> from_wire(const wire::Cpu& cpu) {
  CpuState decoded{.steps = cpu.steps()};
  if (cpu.registers_size() != std::ssize(decoded.registers)) {
    return protocol_error("a CPU has {} registers", cpu.registers_size());
  }
  std::ranges::copy(cpu.registers(), decoded.registers.begin());
  return decoded;
}

wire::Digest to_wire(const Digest& digest) {
  wire::Digest encoded;
  encoded.set_sum(digest.sum);
  encoded.set_weighted_sum(digest.weighted_sum);
  return encoded;
}

Digest from_wire(const wire::Digest& digest) { return {digest.sum(), digest.weighted_sum()}; }

void copy_out(const Arena& arena, std::span<const FrameId> frames, std::span<std::byte> to) {
  for (size_t i = 0; i < frames.size(); ++i) {
    std::memcpy(&to[i * kPageBytes], arena.read(frames[i]).data(), kPageBytes);
  }
}

void copy_in(const Arena& arena, std::span<const FrameId> frames, std::span<const std::byte> from) {
  constexpr size_t kWorthOneCall = 4;
  for (size_t first = 0, end = 1; first < frames.size(); first = end++) {
    if (frames[first] == kZeroFrame) continue;
    while (end < frames.size() && raw(frames[end]) == raw(frames[end - 1]) + 1) ++end;
    std::byte* const to = arena.write(frames[first]).data();
    const size_t bytes = (end - first) * kPageBytes;
    // One system call is cheaper than a page fault for each frame of a run.
    if (end - first >= kWorthOneCall) ::madvise(to, bytes, MADV_POPULATE_WRITE);
    std::memcpy(to, &from[first * kPageBytes], bytes);
  }
}

}  // namespace caravan

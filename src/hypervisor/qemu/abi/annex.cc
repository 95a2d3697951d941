#include "hypervisor/qemu/abi/annex.h"

#include <cstring>

namespace caravan::qemu {

CpuState Annex::store(std::string_view state) const {
  const uint64_t spare = 1 - cpu_.registers[kSlot];
  std::copy_n(state.data(), state.size(), (*this)->states[spare].data());
  return {.steps = header_of(state).steps, .registers = {spare, state.size(), state_number() + 1}};
}

DiskTables Annex::disk_tables(uint32_t disk_pages) const {
  const auto table = [&](size_t index) {
    std::byte* const start = start_ + bytes_for(pages_) + index * log_bytes(disk_pages);
    return std::span(reinterpret_cast<DirtyLog::Word*>(start),
                     disk::BlockSet::words_for(disk_pages));
  };
  return {disk::BlockSet(table(0)), disk::BlockSet(table(1)), disk::BlockSet(table(2)),
          DirtyLog(table(3).data(), disk_pages)};
}

const std::string& state_when_off() {
  static constexpr StateHeader kHeader;
  static const std::string kState =
      std::string(reinterpret_cast<const char*>(&kHeader), sizeof kHeader) + "off";
  return kState;
}

Status check_state(std::string_view state) {
  if (state.size() > sizeof(StateHeader) && state.size() <= Annex::kMaxStateBytes &&
      header_of(state).magic == StateHeader::kMagic)
    return ok();
  return invalid("a state of {} bytes is not a QEMU guest's", state.size());
}

StateHeader header_of(std::string_view state) {
  StateHeader header;
  std::memcpy(&header, state.data(), sizeof header);
  return header;
}

}  // namespace caravan::qemu

#include "hypervisor/qemu/abi/annex.h"

#include <cstring>

namespace caravan::qemu {

CpuState Annex::store(std::string_view state) const {
  const uint64_t spare = 1 - cpu_.registers[kSlot];
  std::copy_n(state.data(), state.size(), (*this)->states[spare].data());
  return {.steps = header_of(state).steps, .registers = {spare, state.size(), state_number() + 1}};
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

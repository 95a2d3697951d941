#pragma once

// A real guest's state is tens of kilobytes of registers and devices, and few of them change from
// one checkpoint to the next. So it is compressed with the one before as the dictionary.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/wire.pb.h"

namespace caravan {

// Empty if the state is too small to gain by it.
std::optional<std::string> pack_state(std::string_view state, std::string_view base = {});
Result<std::string> unpack_state(std::string_view packed, std::string_view base = {});

// For one guest's checkpoints, in the order in which they are sent.
class StatePacker {
 public:
  // It needs the checkpoint's number and its whole state.
  void pack(wire::Checkpoints::Checkpoint& checkpoint);
  void start_again() { *this = {}; }  // The source may lack the last one.

 private:
  uint64_t number_ = 0;
  std::string state_;
};

class StateUnpacker {
 public:
  // It fails with NOT_FOUND if the base has not come. The result lasts until the next call, and no
  // longer than the checkpoint.
  Result<std::string_view> unpack(const wire::Checkpoints::Checkpoint& checkpoint);

 private:
  uint64_t number_ = 0;
  std::string state_;
};

}  // namespace caravan

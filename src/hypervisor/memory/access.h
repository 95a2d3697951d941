#pragma once

#include <cstdint>

namespace caravan {

enum class Access : uint32_t {
  kRead,
  kWrite,
  kReplace,  // A write of the whole page that does not look at it first. It may be given zeros.
  // Only in a FaultLine: a write of the first page, which is enough, and writes that are due next.
  kWriteAhead,
};

}  // namespace caravan

#pragma once

#include <cstdint>

namespace caravan {

enum class Access : uint32_t {
  kRead,
  kWrite,
  kReplace,  // A write of the whole page that does not look at it first. It may be given zeros.
};

}  // namespace caravan

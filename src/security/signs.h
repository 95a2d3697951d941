#pragma once

namespace caravan {

// An agent adds this key to the metadata of its answer to GetHost while its disk hangs.
inline constexpr const char* kDiskHangs = "caravan-disk-hangs";

}  // namespace caravan

#pragma once

namespace caravan {

// An agent adds this key to the metadata of its answer to GetHost once for each template whose file
// hangs, with that template's name.
inline constexpr const char* kDiskHangs = "caravan-disk-hangs";

// A caller adds this key to its metadata if it has come to the agent without asking the registry.
inline constexpr const char* kDirectCall = "caravan-direct";

}  // namespace caravan

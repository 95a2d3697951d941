#pragma once

#include <absl/functional/function_ref.h>

#include "hypervisor/disk/sparse_file.h"

namespace caravan::disk {

// `progress` is called for each chunk, and may end that.
Status write_all(const Fd& file, const ChunkSource& chunks,
                 const std::function<Status()>& progress);

// Shows each chunk of the disk in a VM's folder as its guest sees it, and then an empty one at the
// disk's end. The overlay must have been flushed, and nothing may write it meanwhile.
Status read_image(const std::filesystem::path& folder, absl::FunctionRef<Status(const Chunk&)> see);

}  // namespace caravan::disk

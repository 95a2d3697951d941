#pragma once

// The memory that holds a host's frames, unless a store file does.
//
// A memfd gets a huge page only by MADV_COLLAPSE, which waits for every busy processor. A tmpfs
// with `huge=advise` gives one at the first touch, and only through a mapping that asks for it, so
// a split still takes 4 KiB. See journal/huge-pages.md.

#include <cstddef>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// A file without a name in such a tmpfs: the one at $CARAVAN_FRAMES_DIR, which the agent's unit
// mounts, or else one that nobody else can see. An agent that may not mount gets a memfd.
Result<Fd> create_frames_memory(size_t bytes);

// The file may be an earlier agent's, so this agent's flags do not tell.
enum class FramesFile { kMemfd, kTmpfs, kStoreFile };
FramesFile kind_of_frames_file(int file);

}  // namespace caravan

#pragma once

// The memory that holds a host's frames, unless a store file does.
//
// A memfd gets a huge page only by MADV_COLLAPSE, which waits for every busy processor. A tmpfs
// with `huge=advise` gives one at the first touch, and only through a mapping that asks for it, so
// a split still takes 4 KiB. See journal/huge-pages.md.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// A file without a name in such a tmpfs: the one at $CARAVAN_FRAMES_DIR, which the agent's unit
// mounts, or else one that nobody else can see. An agent that may not mount gets a memfd.
Result<Fd> create_frames_memory(size_t bytes);

// The file may be an earlier agent's, so this agent's flags do not tell.
enum class FramesFile { kMemfd, kTmpfs, kStoreFile };
FramesFile kind_of_frames_file(int file);

// Asks for huge pages in such a file, a few blocks at a time. A range must not stay advised: the
// kernel's khugepaged would fill the holes in it, and free frames would have memory. Thread-safe.
class HugeFaults {
 public:
  explicit HugeFaults(const SharedFile& frames);

  bool work() const { return !mappings_.empty(); }  // Only in a tmpfs.
  // Advises a run of blocks while `work` runs, which takes the kernel's lock of all the process's
  // mappings twice. `work` is given their start: to read a block there gives all of it memory.
  void advise(uint32_t first_block, uint32_t blocks,
              absl::FunctionRef<void(const volatile std::byte*)> work) const;

 private:
  // Calls take turns at these, so that advice on one run seldom waits for its neighbour's fault.
  std::vector<SharedFile> mappings_;
  mutable std::atomic<size_t> calls_ = 0;
};

}  // namespace caravan

#include "agent/daemon/cap.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/resources.h"
#include "base/units.h"

namespace caravan {
namespace {

// The agent itself needs memory, and so do page tables and the records of frames.
uint64_t most_frames_in(uint64_t memory_bytes) {
  constexpr uint64_t kAgentBytes = 128 * kMiB;
  constexpr uint64_t kTablesPercent = 2;
  const uint64_t bytes =
      (memory_bytes - std::min(memory_bytes, kAgentBytes)) * 100 / (100 + kTablesPercent);
  return bytes / kMiB * kMiB / kPageBytes;
}

std::string explain(uint64_t memory_bytes) {
  return fmt::format("this machine or the agent's cgroup has {}, which can keep a cap of {}MiB",
                     format_bytes(memory_bytes), most_frames_in(memory_bytes) * kPageBytes / kMiB);
}

// A file on tmpfs is memory too, and so is one that has no name.
bool is_memory(const std::filesystem::path& path) {
  struct statfs kind {};
  return ::statfs(path.c_str(), &kind) == 0 && kind.f_type == TMPFS_MAGIC;
}

}  // namespace

Result<std::unique_ptr<FrameStore>> open_store(const AgentOptions& options,
                                               std::optional<Arena> left) {
  if (left) return FrameStore::adopt(*std::move(left));
  const auto frames = static_cast<uint32_t>(options.memory_bytes / kPageBytes);
  const uint64_t memory_bytes = usable_memory_bytes();
  const bool in_memory =
      !options.store_file || is_memory(("." / *options.store_file).parent_path());
  if (!options.overcommit && in_memory && frames > most_frames_in(memory_bytes)) {
    return invalid(
        "--memory is {}, but {}; lower it, or pass --overcommit to risk that the kernel kills VMs",
        format_frames(frames), explain(memory_bytes));
  }
  return FrameStore::create(frames, options.store_file);
}

void fit_cap(const AgentOptions& options, FrameStore& store) {
  const uint64_t memory_bytes = usable_memory_bytes();
  const uint64_t most = most_frames_in(memory_bytes);
  const bool in_memory =
      is_memory(fmt::format("/proc/self/fd/{}", store.arena().frames_file().fd()));
  if (!options.overcommit && in_memory && store.cap() > most) {
    store.lower_cap(static_cast<uint32_t>(most));
    spdlog::warn("the cap is lowered to {}: {}", format_frames(store.cap()), explain(memory_bytes));
  } else if (store.cap() != options.memory_bytes / kPageBytes) {
    spdlog::warn("the cap stays at {} while the host has VMs", format_frames(store.cap()));
  }
}

}  // namespace caravan

#include "hypervisor/memory/frames_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/ids.h"

namespace caravan {
namespace {

constexpr const char* kName = "caravan-frames";

// It is attached nowhere, and lasts for as long as a file of it is open.
Fd mount_tmpfs() {
  const Fd options(::fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!options || ::fsconfig(options.get(), FSCONFIG_SET_STRING, "huge", "advise", 0) != 0 ||
      ::fsconfig(options.get(), FSCONFIG_SET_STRING, "size", "0", 0) != 0 ||
      ::fsconfig(options.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  return Fd(::fsmount(options.get(), FSMOUNT_CLOEXEC, 0));
}

Result<Fd> create_in(const Fd& folder, size_t bytes) {
  const std::string name = fmt::format("{}-{}", kName, ::gettid());
  Fd file(::openat(folder.get(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || ::unlinkat(folder.get(), name.c_str(), 0) != 0 ||
      ::ftruncate(file.get(), static_cast<off_t>(bytes)) != 0)
    return os_error("cannot create {} bytes of shared memory for the frames", bytes);
  return file;
}

}  // namespace

Result<Fd> create_frames_memory(size_t bytes) {
  if (const char* const path = std::getenv("CARAVAN_FRAMES_DIR")) {
    ASSIGN_OR_RETURN(const Fd folder, open_file(path, O_PATH | O_DIRECTORY));
    ASSIGN_OR_RETURN(Fd file, create_in(folder, bytes));
    if (kind_of_frames_file(file.get()) == FramesFile::kTmpfs) return file;
    return invalid("CARAVAN_FRAMES_DIR is {}, which is not a tmpfs with size=0", path);
  }
  const Fd own = mount_tmpfs();
  return own ? create_in(own, bytes) : create_memory_file(kName, bytes);
}

FramesFile kind_of_frames_file(int file) {
  std::error_code ignored;
  const std::string link = fmt::format("/proc/self/fd/{}", file);
  if (std::filesystem::read_symlink(link, ignored).string().starts_with("/memfd:"))
    return FramesFile::kMemfd;
  struct stat status {};
  struct statfs system {};
  const bool unlimited = ::fstat(file, &status) == 0 && status.st_nlink == 0 &&
                         ::fstatfs(file, &system) == 0 && system.f_type == TMPFS_MAGIC &&
                         system.f_blocks == 0;
  return unlimited ? FramesFile::kTmpfs : FramesFile::kStoreFile;
}

HugeFaults::HugeFaults(const SharedFile& frames) {
  if (kind_of_frames_file(frames.fd()) != FramesFile::kTmpfs) return;
  while (mappings_.size() < 4) {
    Result<SharedFile> again = SharedFile::map(Fd(::fcntl(frames.fd(), F_DUPFD_CLOEXEC, 0)));
    if (!again.ok() || ::madvise(again->at(0), again->size(), MADV_NOHUGEPAGE) != 0) {
      mappings_.clear();
      return;
    }
    mappings_.push_back(*std::move(again));
  }
}

// MADV_POPULATE_READ would keep every other thread's advice waiting while the page is cleared.
void HugeFaults::advise(uint32_t first_block, uint32_t blocks,
                        absl::FunctionRef<void(const volatile std::byte*)> work) const {
  std::byte* const start = mappings_[calls_++ % mappings_.size()].at(first_block * kHugePageBytes);
  ::madvise(start, blocks * kHugePageBytes, MADV_HUGEPAGE);
  work(start);
  ::madvise(start, blocks * kHugePageBytes, MADV_NOHUGEPAGE);
}

}  // namespace caravan

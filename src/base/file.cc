#include "base/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/draft.h"
#include "base/folder_sync.h"

namespace caravan {
namespace {

// A hint for mmap: if another thread takes the gap first, the file is only mapped somewhere else.
void* aligned_gap(size_t bytes) {
  const size_t room = bytes + kHugePageBytes;
  void* const gap = ::mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (gap == MAP_FAILED) return nullptr;
  ::munmap(gap, room);
  return static_cast<std::byte*>(gap) + (-reinterpret_cast<uintptr_t>(gap) & (kHugePageBytes - 1));
}

}  // namespace

namespace fs = std::filesystem;

Fd::~Fd() {
  if (fd_ >= 0) ::close(fd_);
}

Result<Fd> open_file(const std::string& path, int flags, int mode) {
  Fd file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file) return os_error("cannot open {}", path);
  return file;
}

Result<std::vector<fs::path>> list_folder(const fs::path& path) {
  std::vector<fs::path> entries;
  std::error_code failure;
  for (fs::directory_iterator entry(path, failure), end; !failure && entry != end;
       entry.increment(failure)) {
    entries.push_back(entry->path());
  }
  if (failure) return with_errno(failure.value(), "cannot list " + path.string());
  std::ranges::sort(entries);
  return entries;
}

fs::path absolute_path(const fs::path& path) {
  std::error_code failure;
  const fs::path whole = fs::absolute(path, failure);
  return failure ? path : whole;
}

Result<std::string> read_file(const fs::path& path, size_t most_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes(most_bytes, '\0');
  if (file.is_open()) file.read(bytes.data(), std::ssize(bytes));
  if (!file.is_open() || file.bad()) return as_invalid(os_error("cannot read {}", path.string()));
  bytes.resize(file.gcount());
  return bytes;
}

Status make_folder(const fs::path& path) {
  std::error_code failure;
  std::vector<fs::path> missing;
  for (fs::path part = path; part.has_relative_path() && !fs::exists(part, failure);)
    part = missing.emplace_back(part).parent_path();
  std::vector<fs::path> changed;
  for (fs::path each = absolute_path(path); each.has_relative_path() && !fs::exists(each, failure);)
    changed.push_back(each = each.parent_path());
  fs::create_directories(path, failure);
  // Otherwise a power cut could take a new folder, with files that have been synced in it.
  for (const fs::path& parent : changed) {
    const Result<Fd> folder = open_file(parent, O_RDONLY | O_DIRECTORY);
    if (!failure && folder.ok() && ::fsync(folder->get()) != 0)
      failure.assign(errno, std::generic_category());
  }
  if (failure) return as_invalid(with_errno(failure.value(), "cannot make " + path.string()));
  for (const fs::path& made : missing) {
    // A folder that may be written but not read cannot be synced.
    if (Status synced = sync_folder_of(made); !synced.ok() && errno_of(synced) != EACCES)
      return synced;
  }
  return ok();
}

Result<fs::path> make_unique_folder(const fs::path& parent, std::string_view prefix) {
  std::string path = absolute_path(parent) / fmt::format("{}XXXXXX", prefix);
  if (::mkdtemp(path.data()) != nullptr) return fs::path(path);
  return as_invalid(os_error("cannot make a folder in {}", parent.string()));
}

Status replace_file(const std::filesystem::path& path, std::string_view text, int mode) {
  ASSIGN_OR_RETURN(Draft draft, Draft::of(path, mode));
  RETURN_IF_ERROR(draft.append(text));
  return draft.publish();
}

Result<Fd> lock_folder(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(Fd folder, open_file(path, O_RDONLY | O_DIRECTORY));
  const Instant deadline = Clock::now() + 30s;
  while (::flock(folder.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return os_error("cannot lock {}", path.string());
    if (Clock::now() > deadline) {
      return error(Code::kFailedPrecondition,
                   "another command keeps {} locked, and may have been stopped", path.string());
    }
    std::this_thread::sleep_for(1ms);  // A renewal lets go only for a moment at a time.
  }
  return folder;
}

Result<Fd> create_memory_file(const std::string& name, size_t bytes) {
  Fd file(::memfd_create(name.c_str(), MFD_CLOEXEC));
  if (!file || ::ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return os_error("cannot create {} bytes of shared memory for {}", bytes, name);
  }
  return file;
}

Result<SharedFile> SharedFile::map(Fd file) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return os_error("cannot measure shared memory");
  const auto size = static_cast<size_t>(status.st_size);
  void* const start = ::mmap(aligned_gap(size), size, PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_NORESERVE, file.get(), 0);
  if (start == MAP_FAILED) return os_error("cannot map {} bytes of shared memory", size);
  SharedFile mapped(std::move(file), {static_cast<std::byte*>(start), size});
  if (::madvise(start, size, MADV_DONTDUMP) != 0)
    return os_error("cannot keep shared memory out of core dumps");
  return mapped;
}

SharedFile::~SharedFile() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

}  // namespace caravan

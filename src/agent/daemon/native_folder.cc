#include "agent/daemon/native_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/file.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

// A file is written under its name and this, and renamed once it is whole.
constexpr const char* kDraft = "~draft";

Result<std::vector<std::string>> files_in(const fs::path& folder) {
  std::vector<std::string> files;
  std::error_code failure;
  for (fs::directory_iterator entry(folder, failure); !failure && entry != fs::directory_iterator();
       entry.increment(failure)) {
    if (std::error_code unknown; !entry->is_directory(unknown))
      files.push_back(entry->path().filename());
  }
  if (!failure) return files;
  return error(failure == std::errc::no_such_file_or_directory ? Code::kNotFound : Code::kInternal,
               "cannot list {}: {}", folder.string(), failure.message());
}

Status sync_folder(const fs::path& path) {
  ASSIGN_OR_RETURN(const Fd folder, open_file(path, O_RDONLY | O_DIRECTORY));
  return ::fsync(folder.get()) == 0 ? ok() : os_error("cannot sync {}", path.string());
}

Status make_durable_folder(const fs::path& path) {
  if (const Status made = make_folder(path); !made.ok()) return {Code::kInternal, made.message()};
  // Any of those above it may be new. One that is not ours to open is not.
  for (fs::path above = path; above.has_relative_path();) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) != 0) break;
    RETURN_IF_ERROR(sync_folder(above));
  }
  return ok();
}

Status write_and_sync(const fs::path& path, uint64_t size,
                      std::span<const Folder::Extent> extents) {
  ASSIGN_OR_RETURN(const Fd file, open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  for (auto [offset, bytes] : extents) {
    while (!bytes.empty()) {
      const ssize_t count =
          ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (count <= 0) return os_error("cannot write {}", path.string());
      offset += count;
      bytes = bytes.subspan(count);
    }
  }
  if (::ftruncate(file.get(), static_cast<off_t>(size)) != 0 || ::fsync(file.get()) != 0)
    return os_error("cannot write {}", path.string());
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // The host has these bytes already.
  return ok();
}

}  // namespace

class NativeFolder::Call {
 public:
  explicit Call(NativeFolder& folder, uint64_t bytes = 0) : folder_(folder) {
    constexpr Duration kPatience = 20s;
    constexpr Duration kSlowestByte = 100ns;  // 10 MB/s.
    const MutexLock lock(folder_.mutex_);
    // It may have to wait for those that are under way.
    const Instant due = Clock::now() + kPatience;
    const Instant latest =
        folder_.calls_due_.empty() ? due : std::max(due, *folder_.calls_due_.rbegin());
    due_ = folder_.calls_due_.insert(latest + kSlowestByte * static_cast<int64_t>(bytes));
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() {
    const MutexLock lock(folder_.mutex_);
    folder_.calls_due_.erase(due_);
  }

 private:
  NativeFolder& folder_;
  std::multiset<Instant>::iterator due_;
};

bool NativeFolder::hangs() const {
  const MutexLock lock(mutex_);
  return !calls_due_.empty() && Clock::now() > *calls_due_.begin();
}

NativeFolder::NativeFolder(const fs::path& path)
    : path_(absolute_path(path)), lock_(path_, O_RDONLY | O_DIRECTORY) {
  if (!lock_.hold().ok()) return;
  for (const std::string& file : files_in(path_).value_or(std::vector<std::string>())) {
    if (file.ends_with(kDraft)) ::unlink((path_ / file).c_str());
  }
}

Result<std::vector<std::string>> NativeFolder::list() {
  const Call call(*this);
  RETURN_IF_ERROR(lock_.hold());
  ASSIGN_OR_RETURN(std::vector<std::string> files, files_in(path_));
  std::erase_if(files, [](const std::string& file) { return file.ends_with(kDraft); });
  return files;
}

Status NativeFolder::read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) {
  const Call call(*this, bytes.size());
  RETURN_IF_ERROR(lock_.hold());
  const fs::path path = path_ / file;
  ASSIGN_OR_RETURN(const Fd from, open_file(path, O_RDONLY | O_NONBLOCK));
  while (!bytes.empty()) {
    const ssize_t count =
        ::pread(from.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return os_error("cannot read {}", path.string());
    if (count == 0) return error(Code::kDataLoss, "{} is cut short", path.string());
    offset += count;
    bytes = bytes.subspan(count);
  }
  return ok();
}

// The kernel drops only pages that are clean.
Status NativeFolder::uncache(const std::string& file) {
  const Call call(*this);
  const fs::path path = path_ / file;
  ASSIGN_OR_RETURN(const Fd cached, open_file(path, O_RDONLY | O_NONBLOCK));
  if (::sync_file_range(cached.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0)
    return os_error("cannot sync {}", path.string());
  errno = ::posix_fadvise(cached.get(), 0, 0, POSIX_FADV_DONTNEED);
  return errno == 0 ? ok() : os_error("cannot read {} from its disk", path.string());
}

Status NativeFolder::write(const std::string& file, uint64_t size,
                           std::span<const Extent> extents) {
  const Call call(*this, size);
  RETURN_IF_ERROR(make_durable_folder(path_));
  RETURN_IF_ERROR(lock_.hold());
  const std::string draft = file + kDraft;
  Status written = write_and_sync(path_ / draft, size, extents);
  if (written.ok()) written = rename(draft, file);
  if (!written.ok()) ::unlink((path_ / draft).c_str());
  return written;
}

Status NativeFolder::rename(const std::string& from, const std::string& to) {
  const Call call(*this);
  RETURN_IF_ERROR(lock_.hold());
  if (std::rename((path_ / from).c_str(), (path_ / to).c_str()) != 0)
    return os_error("cannot rename {}", (path_ / from).string());
  return sync_folder(path_);
}

Status NativeFolder::remove(const std::string& file) {
  const Call call(*this);
  RETURN_IF_ERROR(lock_.hold());
  const fs::path path = path_ / file;
  // On a read-only file system, unlink fails even for a file that is not there.
  if (::access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR)) return ok();
  if (::unlink(path.c_str()) != 0) return os_error("cannot remove {}", path.string());
  return sync_folder(path_);
}

}  // namespace caravan

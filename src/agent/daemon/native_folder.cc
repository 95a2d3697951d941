#include "agent/daemon/native_folder.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/file.h"
#include "base/random.h"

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
    files.push_back(entry->path().filename());
  }
  if (!failure || failure == std::errc::no_such_file_or_directory) return files;
  return error(Code::kInternal, "cannot list {}: {}", folder.string(), failure.message());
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

// A failure removes what has been written.
class NativeDraft final : public Folder::Draft {
 public:
  NativeDraft(Folder& folder, const fs::path& path) : folder_(folder), folder_path_(path) {}
  NativeDraft(const NativeDraft&) = delete;
  NativeDraft& operator=(const NativeDraft&) = delete;
  ~NativeDraft() override { discard(); }

  Status add(std::span<const Folder::Extent> extents) override {
    Status added = write(fmt::format("{:x}", fresh_seed()), extents);
    // The disk then works while the rest is still coming.
    if (added.ok()) ::sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    if (!added.ok()) discard();
    return added;
  }

  Status finish(const std::string& file, uint64_t size,
                std::span<const Folder::Extent> extents) override {
    const absl::Cleanup unless_renamed = [&] { discard(); };
    RETURN_IF_ERROR(write(file, extents));
    if (::ftruncate(file_.get(), static_cast<off_t>(size)) != 0 || ::fsync(file_.get()) != 0)
      return os_error("cannot write {}", path_.string());
    ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);  // The host has these bytes already.
    RETURN_IF_ERROR(folder_.rename(path_.filename(), file));
    path_.clear();
    return ok();
  }

 private:
  Status write(const std::string& name, std::span<const Folder::Extent> extents) {
    if (!file_) {
      RETURN_IF_ERROR(make_durable_folder(folder_path_));
      path_ = folder_path_ / (name + kDraft);
      ASSIGN_OR_RETURN(file_, open_file(path_, O_WRONLY | O_CREAT | O_TRUNC));
    }
    for (auto [offset, bytes] : extents) {
      while (!bytes.empty()) {
        const ssize_t count =
            ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
        if (count <= 0) return os_error("cannot write {}", path_.string());
        offset += count;
        bytes = bytes.subspan(count);
      }
    }
    return ok();
  }

  void discard() {
    if (!path_.empty()) ::unlink(std::exchange(path_, {}).c_str());
    file_ = {};
  }

  Folder& folder_;
  const fs::path& folder_path_;
  fs::path path_;
  Fd file_;
};

}  // namespace

NativeFolder::NativeFolder(const fs::path& path) : path_(fs::absolute(path)) {
  for (const std::string& file : files_in(path_).value_or(std::vector<std::string>())) {
    if (file.ends_with(kDraft)) ::unlink((path_ / file).c_str());
  }
}

Result<std::vector<std::string>> NativeFolder::list() {
  ASSIGN_OR_RETURN(std::vector<std::string> files, files_in(path_));
  std::erase_if(files, [](const std::string& file) { return file.ends_with(kDraft); });
  return files;
}

Status NativeFolder::read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) {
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

std::unique_ptr<Folder::Draft> NativeFolder::draft() {
  return std::make_unique<NativeDraft>(*this, path_);
}

Status NativeFolder::rename(const std::string& from, const std::string& to) {
  if (std::rename((path_ / from).c_str(), (path_ / to).c_str()) != 0)
    return os_error("cannot rename {}", (path_ / from).string());
  return sync_folder(path_);
}

Status NativeFolder::remove(const std::string& file) {
  const fs::path path = path_ / file;
  // On a read-only file system, unlink fails even for a file that is not there.
  if (::access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR)) return ok();
  if (::unlink(path.c_str()) != 0) return os_error("cannot remove {}", path.string());
  return sync_folder(path_);
}

}  // namespace caravan

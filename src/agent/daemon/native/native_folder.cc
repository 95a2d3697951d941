#include "agent/daemon/native/native_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <deque>
#include <utility>

#include "base/file.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

// A file is written under its name and this, and renamed once it is whole.
constexpr const char* kDraft = "~draft";
// A sync shows no progress until it ends, so each has only this much to write.
constexpr uint64_t kSliceBytes = 4 << 20;

// Beside the folder, so that a disk which is mounted on that neither hides a note nor takes it
// away.
fs::path notes_of_removals(const fs::path& folder) { return folder.string() + ".removed"; }

}  // namespace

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

Status make_durable_folder(const fs::path& path, const std::function<void()>& on_step) {
  if (const Status made = make_folder(path); !made.ok()) return {Code::kInternal, made.message()};
  // Any of those above it may be new. One that is not ours to open is not.
  for (fs::path above = path; above.has_relative_path(); on_step()) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) != 0) break;
    RETURN_IF_ERROR(sync_folder(above));
  }
  return ok();
}

// Times each system call of a piece of work on a file.
class NativeFolder::Call {
 public:
  Call(NativeFolder& folder, std::string file) : folder_(folder), file_(std::move(file)) {
    next_step();
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() {
    const MutexLock lock(folder_.mutex_);
    folder_.calls_due_.erase(this);
  }

  void next_step(uint64_t bytes = 0) {
    constexpr Duration kPatience = 30s;
    constexpr Duration kSlowestByte = 8us;  // 125 kB/s.
    const MutexLock lock(folder_.mutex_);
    bytes_ = bytes;
    folder_.calls_due_.erase(this);
    // It may have to wait for those that are under way.
    for (const auto& [other, its_due] : folder_.calls_due_) bytes += other->bytes_;
    folder_.calls_due_[this] =
        Clock::now() + kPatience + kSlowestByte * static_cast<int64_t>(bytes);
  }
  const std::string& file() const { return file_; }

 private:
  NativeFolder& folder_;
  const std::string file_;
  uint64_t bytes_ = 0;  // Of its present step. The folder's mutex guards it.
};

std::vector<std::string> NativeFolder::hung() const {
  const MutexLock lock(mutex_);
  std::vector<std::string> files;
  for (const auto& [call, due] : calls_due_) {
    if (Clock::now() > due) files.push_back(call->file());
  }
  return files;
}

// The disk is given each slice at once, and only so many are under way, so that no call is long.
class NativeFolder::NativeDraft final : public Folder::Draft {
 public:
  NativeDraft(NativeFolder& folder, const std::string& file) : folder_(folder), file_(file) {
    const MutexLock lock(folder_.mutex_);
    for (int twin = 2; !folder_.drafts_.insert(name_).second; ++twin)
      name_ = fmt::format("{}~{}{}", file, twin, kDraft);
  }
  NativeDraft(const NativeDraft&) = delete;
  NativeDraft& operator=(const NativeDraft&) = delete;
  ~NativeDraft() override {
    if (exists_) {
      const Call call(folder_, file_);
      ::unlink(path().c_str());
      written_ = {};
    }
    const MutexLock lock(folder_.mutex_);
    folder_.drafts_.erase(name_);
  }

  Status write(std::span<const Extent> extents) override {
    Call call(folder_, file_);
    RETURN_IF_ERROR(open(call));
    for (auto [offset, bytes] : extents) {
      while (!bytes.empty()) {
        const size_t most = std::min<uint64_t>(bytes.size(), kSliceBytes - unsynced_);
        call.next_step(most);
        const ssize_t count =
            ::pwrite(written_.get(), bytes.data(), most, static_cast<off_t>(offset));
        if (count <= 0) return failure();
        offset += count;
        bytes = bytes.subspan(count);
        unsynced_ += count;
        if (unsynced_ == kSliceBytes) RETURN_IF_ERROR(end_slice(offset, call));
      }
    }
    return ok();
  }

  Status finish(const std::string& file, uint64_t size) override {
    Call call(folder_, file_);
    RETURN_IF_ERROR(open(call));
    RETURN_IF_ERROR(await_slices(0, call));
    call.next_step(unsynced_);
    if (::ftruncate(written_.get(), static_cast<off_t>(size)) != 0 || ::fsync(written_.get()) != 0)
      return failure();
    uncache_up_to(size);
    call.next_step();
    RETURN_IF_ERROR(folder_.rename(name_, file));
    exists_ = false;
    return ok();
  }

 private:
  fs::path path() const { return folder_.path_ / name_; }
  Status failure() const { return os_error("cannot write {}", path().string()); }

  Status open(Call& call) {
    if (written_) return ok();
    RETURN_IF_ERROR(make_durable_folder(folder_.path_, [&] { call.next_step(); }));
    RETURN_IF_ERROR(folder_.lock_.hold());
    exists_ = true;
    ASSIGN_OR_RETURN(written_, open_file(path(), O_WRONLY | O_CREAT | O_TRUNC));
    return ok();
  }

  Status end_slice(uint64_t end, Call& call) {
    constexpr size_t kSlicesUnderWay = 8;
    call.next_step(std::exchange(unsynced_, 0));
    slice_ends_.push_back(end);
    if (::sync_file_range(written_.get(), 0, 0, SYNC_FILE_RANGE_WRITE) != 0) return failure();
    return await_slices(kSlicesUnderWay, call);
  }

  Status await_slices(size_t left, Call& call) {
    for (; slice_ends_.size() > left; slice_ends_.pop_front()) {
      call.next_step(kSliceBytes);
      if (::sync_file_range(written_.get(), 0, static_cast<off_t>(slice_ends_.front()),
                            SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE |
                                SYNC_FILE_RANGE_WAIT_AFTER) != 0)
        return failure();
      uncache_up_to(slice_ends_.front());
    }
    return ok();
  }

  // The host has these bytes already.
  void uncache_up_to(uint64_t end) const {
    ::posix_fadvise(written_.get(), 0, static_cast<off_t>(end), POSIX_FADV_DONTNEED);
  }

  NativeFolder& folder_;
  const std::string file_;
  std::string name_ = file_ + kDraft;
  bool exists_ = false;  // Under that name.
  Fd written_;
  uint64_t unsynced_ = 0;
  std::deque<uint64_t> slice_ends_;
};

NativeFolder::NativeFolder(const fs::path& path)
    : path_(absolute_path(path)), lock_(path_, O_RDONLY | O_DIRECTORY) {
  if (!lock_.hold().ok()) return;
  for (const std::string& file : files_in(path_).value_or(std::vector<std::string>())) {
    if (file.ends_with(kDraft)) ::unlink((path_ / file).c_str());
  }
}

Result<std::vector<std::string>> NativeFolder::list() {
  RETURN_IF_ERROR(lock_.hold());
  ASSIGN_OR_RETURN(std::vector<std::string> files, files_in(path_));
  std::erase_if(files, [](const std::string& file) { return file.ends_with(kDraft); });
  return files;
}

Result<std::vector<std::string>> NativeFolder::behind(const std::string& file) {
  constexpr int kMostLinks = 40;  // As in the kernel.
  std::vector<std::string> names;
  std::error_code failure;
  fs::path path = path_ / file;
  const bool is_link = fs::is_symlink(path, failure);
  if (failure && failure != std::errc::no_such_file_or_directory)
    return error(Code::kInternal, "cannot look at {}: {}", path.string(), failure.message());
  // A link that cannot be followed cannot be read either.
  for (int links = 0; is_link && links < kMostLinks && !failure; ++links) {
    path = path.parent_path() / fs::read_symlink(path, failure);
    if (!failure && path.filename() != file && fs::equivalent(path.parent_path(), path_, failure))
      names.push_back(path.filename());
  }
  return names;
}

Status NativeFolder::read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) {
  Call call(*this, file);
  call.next_step(bytes.size());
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
  const Call call(*this, file);
  const fs::path path = path_ / file;
  ASSIGN_OR_RETURN(const Fd cached, open_file(path, O_RDONLY | O_NONBLOCK));
  if (::sync_file_range(
          cached.get(), 0, 0,
          SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0)
    return os_error("cannot sync {}", path.string());
  errno = ::posix_fadvise(cached.get(), 0, 0, POSIX_FADV_DONTNEED);
  return errno == 0 ? ok() : os_error("cannot read {} from its disk", path.string());
}

std::string NativeFolder::version(const std::string& file) {
  const Call call(*this, file);
  struct stat status {};
  if (::stat((path_ / file).c_str(), &status) != 0) return "";
  return fmt::format("{} {} {} {}.{}", status.st_dev, status.st_ino, status.st_size,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

std::unique_ptr<Folder::Draft> NativeFolder::begin(const std::string& file) {
  return std::make_unique<NativeDraft>(*this, file);
}

Status NativeFolder::rename(const std::string& from, const std::string& to) {
  const Call call(*this, to);
  RETURN_IF_ERROR(lock_.hold());
  if (std::rename((path_ / from).c_str(), (path_ / to).c_str()) != 0)
    return os_error("cannot rename {}", (path_ / from).string());
  return sync_folder(path_);
}

Status NativeFolder::remove(const std::string& file) {
  const Call call(*this, file);
  RETURN_IF_ERROR(lock_.hold());
  const fs::path path = path_ / file;
  // On a read-only file system, unlink fails even for a file that is not there.
  if (::faccessat(AT_FDCWD, path.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) != 0 &&
      (errno == ENOENT || errno == ENOTDIR))
    return ok();
  if (::unlink(path.c_str()) != 0) return os_error("cannot remove {}", path.string());
  return sync_folder(path_);
}

void NativeFolder::note_removed(const std::string& what) {
  const Call call(*this, what);
  const fs::path notes = notes_of_removals(path_);
  if (!make_folder(notes).ok() || !open_file(notes / what, O_WRONLY | O_CREAT).ok()) return;
  for (const fs::path& each : {notes, notes.parent_path()}) sync_folder(each).IgnoreError();
}

Status NativeFolder::forget_removal(const std::string& what) {
  const Call call(*this, what);
  if (!was_removed(what)) return ok();
  const fs::path note = notes_of_removals(path_) / what;
  if (::unlink(note.c_str()) != 0) return os_error("cannot remove {}", note.string());
  return sync_folder(note.parent_path());
}

bool NativeFolder::was_removed(const std::string& what) {
  return ::access((notes_of_removals(path_) / what).c_str(), F_OK) == 0;
}

}  // namespace caravan

#include "agent/daemon/native/native_save_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "agent/daemon/native/native_folder.h"
#include "base/file.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"

namespace caravan {
namespace {

Status disk_error(std::string_view doing, const std::string& path) {
  const bool full = errno == ENOSPC || errno == EDQUOT || errno == EFBIG;
  const Status failure = os_error("cannot {} {}", doing, path);
  return full ? Status(Code::kResourceExhausted, failure.message()) : failure;
}

// Direct I/O takes whole pages of memory. Other bytes go through `pages_for`.
bool is_whole_pages(std::span<const std::byte> bytes) {
  return (reinterpret_cast<uintptr_t>(bytes.data()) | bytes.size()) % kPageBytes == 0;
}

std::span<std::byte> pages_for(size_t bytes) {
  struct alignas(kPageBytes) Page {
    std::array<std::byte, kPageBytes> bytes;
  };
  constexpr size_t kMostBytes = kMiB;
  thread_local std::vector<Page> pages;
  const size_t count = (std::min(bytes, kMostBytes) + kPageBytes - 1) / kPageBytes;
  if (pages.size() < count) pages.resize(count);
  return std::as_writable_bytes(std::span(pages).first(count));
}

class DirectFile final : public SaveFolder::File {
 public:
  DirectFile(Fd fd, std::string path) : fd_(std::move(fd)), path_(std::move(path)) {
    ::fcntl(fd_.get(), F_SETFL, O_DIRECT);  // A file system may decline.
  }

  Status write(uint64_t offset, std::span<const std::byte> bytes) override {
    while (!bytes.empty()) {
      std::span<const std::byte> pages = bytes;
      if (!is_whole_pages(bytes)) {
        const std::span copy = pages_for(bytes.size());
        const size_t count = std::min(bytes.size(), copy.size());
        std::fill(std::copy_n(bytes.begin(), count, copy.begin()), copy.end(), std::byte{0});
        pages = copy;
      }
      const ssize_t done =
          ::pwrite(fd_.get(), pages.data(), pages.size(), static_cast<off_t>(offset));
      if (done <= 0) return disk_error("write", path_);
      offset += done;
      bytes = bytes.subspan(std::min<size_t>(done, bytes.size()));
    }
    return ok();
  }

  Status read(uint64_t offset, std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      const std::span pages = is_whole_pages(bytes) ? bytes : pages_for(bytes.size());
      const ssize_t done =
          ::pread(fd_.get(), pages.data(), pages.size(), static_cast<off_t>(offset));
      if (done < 0) return disk_error("read", path_);
      if (done < std::ssize(pages)) return error(Code::kDataLoss, "it is cut short");
      const size_t count = std::min(bytes.size(), pages.size());
      if (pages.data() != bytes.data()) std::copy_n(pages.begin(), count, bytes.begin());
      offset += count;
      bytes = bytes.subspan(count);
    }
    return ok();
  }

  Status truncate(uint64_t bytes) override {
    if (::ftruncate(fd_.get(), static_cast<off_t>(bytes)) == 0) return ok();
    return disk_error("write", path_);
  }

  Status sync() override { return ::fdatasync(fd_.get()) == 0 ? ok() : disk_error("sync", path_); }

  uint64_t identity() const override {
    struct statx inode {};
    if (::statx(fd_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &inode) != 0 ||
        (inode.stx_mask & STATX_BTIME) == 0)
      return 0;
    return mix(mix(inode.stx_ino, inode.stx_btime.tv_sec), inode.stx_btime.tv_nsec) | 1;
  }

 private:
  const Fd fd_;
  const std::string path_;
};

class NativeSaveFolder final : public SaveFolder {
 public:
  explicit NativeSaveFolder(const std::filesystem::path& path) : path_(absolute_path(path)) {}

  std::string path_of(const std::string& file) const override { return path_ / file; }
  size_t pages_at_once() const override { return 256; }
  unsigned depth() const override { return 12; }

  Result<std::vector<std::string>> list() override {
    Result<std::vector<std::string>> files = files_in(path_);
    return absl::IsNotFound(files.status()) ? std::vector<std::string>() : files;
  }

  Result<uint64_t> free_bytes() override {
    struct statvfs room {};
    for (auto above = path_; ::statvfs(above.c_str(), &room) != 0; above = above.parent_path()) {
      if (errno != ENOENT || !above.has_relative_path()) return disk_error("measure", path_);
    }
    return uint64_t{room.f_bavail} * room.f_frsize;
  }

  // Linux lets threads write side by side only where a file has its blocks already.
  Result<std::unique_ptr<File>> create(const std::string& file, uint64_t bytes) override {
    RETURN_IF_ERROR(make_durable_folder(path_));
    ASSIGN_OR_RETURN(Fd fd, open_file(path_of(file), O_RDWR | O_CREAT | O_TRUNC));
    const std::string doing = fmt::format("set {} aside for", format_bytes(bytes));
    if (::fallocate(fd.get(), 0, 0, static_cast<off_t>(bytes)) != 0 && errno != EOPNOTSUPP)
      return disk_error(doing, path_of(file));
    return std::make_unique<DirectFile>(std::move(fd), path_of(file));
  }

  Result<std::unique_ptr<File>> open(const std::string& file) override {
    const bool writable = ::access(path_of(file).c_str(), W_OK) == 0;
    ASSIGN_OR_RETURN(Fd fd, open_file(path_of(file), writable ? O_RDWR : O_RDONLY));
    return std::make_unique<DirectFile>(std::move(fd), path_of(file));
  }

  Status rename(const std::string& from, const std::string& to) override {
    if (std::rename(path_of(from).c_str(), path_of(to).c_str()) == 0) return ok();
    return disk_error("rename", path_of(from));
  }

  Status remove(const std::string& file) override {
    if (::unlink(path_of(file).c_str()) == 0 || errno == ENOENT) return ok();
    return disk_error("remove", path_of(file));
  }

  Status sync() override { return sync_folder(path_); }

 private:
  const std::filesystem::path path_;
};

}  // namespace

std::unique_ptr<SaveFolder> native_save_folder(const std::filesystem::path& path) {
  return std::make_unique<NativeSaveFolder>(path);
}

}  // namespace caravan

#pragma once

// Files and folders, and descriptors and mappings that close themselves.

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include <vector>
#include "base/status.h"

namespace caravan {

class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// open(2), with O_CLOEXEC.
Result<Fd> open_file(const std::string& path, int flags, int mode = 0600);

// What is in a folder, in order. The library's own ways throw.
Result<std::vector<std::filesystem::path>> list_folder(const std::filesystem::path& path);
// As it is if the working folder is gone, so that whoever uses it gets the error.
std::filesystem::path absolute_path(const std::filesystem::path& path);

// These three are for paths that a user gave, so their failures go through `as_invalid`.

// Stops after `most_bytes`. It may be a pipe.
Result<std::string> read_file(const std::filesystem::path& path, size_t most_bytes);
// With its parents. One that is there already will do.
Status make_folder(const std::filesystem::path& path);
// A new folder in `parent`, for this user alone, named `prefix` and a few random letters.
Result<std::filesystem::path> make_unique_folder(const std::filesystem::path& parent,
                                                 std::string_view prefix);

// Whole or not at all, and durably.
Status replace_file(const std::filesystem::path& path, std::string_view text, int mode);
// Waits for any other process that has locked the folder. The lock lasts as long as the result.
Result<Fd> lock_folder(const std::filesystem::path& path);

// A file of zeros that lives in memory for as long as some process holds it. Pages that are never
// touched cost nothing.
Result<Fd> create_memory_file(const std::string& name, size_t bytes);

inline constexpr size_t kHugePageBytes = 2 << 20;

// A whole file, mapped shared and writable, at an address where it can have huge pages.
//
// It is left out of core dumps. A dump would write every VM's memory to a file, and the kernel
// would fill each hole in order to read it.
class SharedFile {
 public:
  static Result<SharedFile> map(Fd file);

  SharedFile(SharedFile&& other) noexcept
      : file_(std::move(other.file_)), bytes_(std::exchange(other.bytes_, {})) {}
  SharedFile& operator=(SharedFile&&) = delete;
  ~SharedFile();

  int fd() const { return file_.get(); }
  size_t size() const { return bytes_.size(); }

  template <typename T = std::byte>
  T* at(size_t offset) const {
    return reinterpret_cast<T*>(bytes_.data() + offset);
  }

 private:
  SharedFile(Fd file, std::span<std::byte> bytes) : file_(std::move(file)), bytes_(bytes) {}

  Fd file_;
  std::span<std::byte> bytes_;
};

}  // namespace caravan

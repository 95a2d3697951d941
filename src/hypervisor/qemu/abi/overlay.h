#pragma once

// What one VM has written to its disk: a file in a folder that all its hosts see.
//
//   | a page with the Stamp, and the VM's name for people | the disk XOR the template's image |
//
// So a hole is as the template has it, and there is no map of blocks that could be cached, or torn.
//
// **A guest runs only while its keeper holds the overlay, and only if that has the Stamp which the
// guest's state names.** The first keeps two hosts from writing at once. The second keeps a stale
// copy of the guest off a disk that has moved on.

#include <filesystem>
#include <optional>
#include <span>

#include "base/file.h"
#include "base/ids.h"

namespace caravan::qemu {

// It names the disk's contents, and changes before the first write of each holder.
enum class Stamp : uint64_t {
  kUnwritten = 0,
  // Only in a guest's state: writes have been lost, so its disk answers nothing but errors.
  kBroken = ~uint64_t{0},
};

// An overlay that is held, by a lock, until this is destroyed.
class Overlay {
 public:
  static std::filesystem::path path_of(const std::filesystem::path& folder, VmId vm);
  static Status create(const std::filesystem::path& path, std::string_view name, uint32_t pages);
  // It is opened afresh, which makes a network file system check what it has cached.
  static Result<Overlay> hold(const std::filesystem::path& path, std::optional<Stamp> expected);

  // A keeper leaves a mark on the file, for as long as it has the result. A host that finds one
  // has that very file and not a likeness, and shares its locks.
  static Result<Fd> mark(const std::filesystem::path& path);
  static Status find_mark(const std::filesystem::path& path);

  Stamp stamp() const { return stamp_; }
  Status copy_to(const std::filesystem::path& path, std::string_view name) const;
  bool read(uint64_t offset, std::span<std::byte> bytes) const;
  bool write(uint64_t offset, std::span<const std::byte> bytes);
  // If it fails, any earlier write may have been lost.
  bool flush();
  uint64_t unflushed_bytes() const { return unflushed_bytes_; }

 private:
  Overlay(Fd file, Stamp stamp) : file_(std::move(file)), stamp_(stamp) {}

  bool restamp();

  Fd file_;
  Stamp stamp_;
  bool restamped_ = false;
  uint64_t unflushed_bytes_ = 0;
};

}  // namespace caravan::qemu

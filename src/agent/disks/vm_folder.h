#pragma once

#include <filesystem>

#include "hypervisor/disk/base.h"
#include "proto/disks.pb.h"

namespace caravan {

// All that a VM with a disk needs to start again: its base, its overlay, and a file that says what
// it is. While the folder is being made or removed, it is marked as rubbish instead.
//
// Calls block, so make them without the host's lock.
class VmFolder {
 public:
  explicit VmFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }

  Status make_from(const disk::Bases& bases, const std::string& digest) const;
  Status make_without_base(uint64_t disk_bytes) const;
  // Nothing may write the other's disk meanwhile. `progress` is called often, and may end the copy.
  Status make_from(const VmFolder& other, const std::function<Status()>& progress) const;
  bool has_blocks(uint64_t disk_bytes) const;  // In its overlay.
  uint64_t overlay_bytes() const;              // That it takes of the file system.
  void start_writeback() const;                // So that a later flush has less to wait for.
  // Makes all of it durable but the overlay's contents.
  Status write(const disks::VmFile& file) const;
  // NOT_FOUND for rubbish.
  Result<disks::VmFile> read() const;
  Status remove() const;
  // Says durably which save has the memory that goes with the disk as it is (disk::kStampFile).
  Status stamp(const std::string& save) const;
  std::string stamp() const;  // Empty if there is none.

 private:
  Status begin() const;
  Result<Fd> make_overlay() const;
  Result<Fd> make_overlay(uint64_t bytes) const;

  const std::filesystem::path path_;
};

}  // namespace caravan

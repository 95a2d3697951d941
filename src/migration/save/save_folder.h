#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace caravan {

// Where a host keeps its saves: large files, which many threads write and read at once. Nothing
// outlives a power cut before it is synced.
//
// Calls block, so make them without the host's lock. A full disk is RESOURCE_EXHAUSTED.
class SaveFolder {
 public:
  // Offsets are whole pages, and a write fills its last page with zeros.
  class File {
   public:
    virtual ~File() = default;

    virtual Status write(uint64_t offset, std::span<const std::byte> bytes) = 0;
    // DATA_LOSS if the file ends first.
    virtual Status read(uint64_t offset, std::span<std::byte> bytes) = 0;
    virtual Status truncate(uint64_t bytes) = 0;
    virtual Status sync() = 0;
    // It outlasts a new name and a reboot, and no copy of the file has it. 0 if there is none.
    virtual uint64_t identity() const = 0;
  };

  virtual ~SaveFolder() = default;

  virtual std::string path_of(const std::string& file) const = 0;
  virtual size_t pages_at_once() const = 0;  // For one write.
  virtual unsigned depth() const = 0;        // So many writes at once keep the disk busy.

  virtual Result<std::vector<std::string>> list() = 0;
  virtual Result<uint64_t> free_bytes() = 0;
  // With that much of the disk set aside for it.
  virtual Result<std::unique_ptr<File>> create(const std::string& file, uint64_t bytes) = 0;
  virtual Result<std::unique_ptr<File>> open(const std::string& file) = 0;
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // One that is not there will do.
  virtual Status remove(const std::string& file) = 0;
  virtual Status sync() = 0;  // The files' names.
};

}  // namespace caravan

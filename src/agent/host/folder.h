#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace caravan {

// Files that outlive a reboot of the host. A change is atomic, and is durable when its call
// returns; after a failure it may or may not have been made.
//
// Calls block, so make them without the host's lock. Different files may be used at once.
class Folder {
 public:
  struct Extent {
    uint64_t offset;
    std::span<const std::byte> bytes;
  };

  // A file in the making, which no listing shows. Destroying it unfinished removes it, and blocks.
  class Draft {
   public:
    virtual ~Draft() = default;

    virtual Status write(std::span<const Extent> extents) = 0;
    // Makes or replaces a file. What no extent has covered reads as zeros, and takes no space.
    virtual Status finish(const std::string& file, uint64_t size) = 0;
  };

  virtual ~Folder() = default;

  // NOT_FOUND if the folder is not there, as on a new disk or one that is not mounted.
  virtual Result<std::vector<std::string>> list() = 0;
  // The other names in the folder through which a symbolic link leads.
  virtual Result<std::vector<std::string>> behind(const std::string& /*file*/) {
    return std::vector<std::string>();
  }
  // DATA_LOSS if the file ends before `bytes` is full. Other failures say nothing of its bytes.
  virtual Status read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) = 0;
  // Has the next reads of the file come from the device, and not from the page cache.
  virtual Status uncache(const std::string& /*file*/) { return ok(); }
  // It is another once the file has been written or replaced. Empty if there is no telling.
  virtual std::string version(const std::string& /*file*/) { return ""; }
  // `file` is as much of its name as is known. It never blocks.
  virtual std::unique_ptr<Draft> begin(const std::string& file) = 0;
  Status write(const std::string& file, uint64_t size, std::span<const Extent> extents) {
    const std::unique_ptr<Draft> draft = begin(file);
    RETURN_IF_ERROR(draft->write(extents));
    return draft->finish(file, size);
  }
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // One that is not there will do.
  virtual Status remove(const std::string& file) = 0;
  // What was removed on purpose is remembered, if it can be, whatever is mounted on the folder.
  virtual void note_removed(const std::string& /*what*/) {}
  virtual Status forget_removal(const std::string& /*what*/) { return ok(); }
  virtual bool was_removed(const std::string& /*what*/) { return true; }
  // The files whose calls have stood still for longer than on any working disk. It never blocks.
  virtual std::vector<std::string> hung() const { return {}; }
};

}  // namespace caravan

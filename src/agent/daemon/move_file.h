#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/mutex.h"
#include "base/status.h"
#include "proto/arbiter.pb.h"

namespace caravan {

// One host's note of a local move. Thread-safe.
//
// The file is sealed with its own inode and time of birth. So one that is damaged, or has been put
// back from a copy and may be old, is known as such, and gives its arbiter no keys.
class MoveFile {
 public:
  static std::optional<calls::LocalMove> read(const std::filesystem::path& path);

  MoveFile(std::filesystem::path path, calls::LocalMove note)
      : path_(std::move(path)), note_(std::move(note)) {}

  // These two do not wait for the disk.
  auto look(const auto& at) const {
    const MutexLock lock(mutex_);
    return std::invoke(at, note_);
  }
  void change(const std::function<void(calls::LocalMove&)>& edit);

  Status sync();  // Makes every change so far durable.
  void remove();

 private:
  const std::filesystem::path path_;
  Mutex writing_;  // Taken first.
  uint64_t written_ GUARDED_BY(writing_) = 0;
  mutable Mutex mutex_;
  calls::LocalMove note_ GUARDED_BY(mutex_);
  uint64_t edition_ GUARDED_BY(mutex_) = 1;
};

}  // namespace caravan

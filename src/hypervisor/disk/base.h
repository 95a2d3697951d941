#pragma once

// A *base* is a template's disk: a raw image that never changes, in a file named by its digest.

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/mutex.h"
#include "hypervisor/disk/sparse_file.h"

namespace caravan::disk {

inline constexpr uint64_t kMaxBytes = 1024 * kGiB;

struct Base {
  std::string digest;
  uint64_t bytes = 0;

  // It may have come from anybody, and the digest becomes a file's name.
  Status check() const;
  bool operator==(const Base&) const = default;
};

// The SHA-256 of the size, and of each chunk with its offset. So holes cost nothing.
Result<std::string> digest_of(uint64_t bytes, const ChunkSource& chunks);

// A host's bases. A VM has a hard link to its own, so nothing here can take that away. Thread-safe.
class Bases {
 public:
  explicit Bases(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // `keep_only` spares the base for as long as this lasts. Take it before `has` or `receive`.
  using Hold = std::shared_ptr<const void>;
  Hold hold(const std::string& digest);

  bool has(const Base& base) const;
  // Reads all of it. `progress` is called for each chunk, and may end that.
  Status check(const Base& base, const std::function<Status()>& progress) const;
  // The same, unless its file is unchanged since it last passed, or was received.
  Status check_once(const Base& base, const std::function<Status()>& progress) const;
  // Whole or not at all, and durably. DATA_LOSS unless the chunks have that digest.
  Status receive(const Base& base, const ChunkSource& chunks) const;
  Result<ChunkSource> read(const Base& base) const;
  Status link(const std::string& digest, const std::filesystem::path& to) const;

  // Deletes those that are no longer `wanted`, held, or a VM's. One that has been none of those
  // since this object was made stays, since the file of its template may only be unreadable.
  void keep_only(const std::function<std::set<std::string>()>& wanted);

 private:
  std::filesystem::file_time_type changed_at(const Base& base) const;
  void note_sound(const Base& base, std::filesystem::file_time_type at) const;

  const std::filesystem::path folder_;
  mutable Mutex mutex_;
  mutable std::map<std::string, std::filesystem::file_time_type> sound_ GUARDED_BY(mutex_);
  std::map<std::string, std::weak_ptr<const void>> holds_ GUARDED_BY(mutex_);
  std::set<std::string> once_used_ GUARDED_BY(mutex_);
};

}  // namespace caravan::disk

#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "agent/daemon/native/path_lock.h"
#include "agent/host/folder.h"
#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// NOT_FOUND if there is no such folder.
Result<std::vector<std::string>> files_in(const std::filesystem::path& folder);
Status sync_folder(const std::filesystem::path& path);
Status make_durable_folder(
    const std::filesystem::path& path, const std::function<void()>& on_step = [] {});

// A folder of the file system. It is made when the first file is written, so an agent can start
// where it cannot write. While another agent has it, everything fails.
class NativeFolder final : public Folder {
 public:
  // Removes what a crash left half written.
  explicit NativeFolder(const std::filesystem::path& path);

  Result<std::vector<std::string>> list() override;
  Result<std::vector<std::string>> behind(const std::string& file) override;
  Status read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) override;
  Status uncache(const std::string& file) override;
  std::string version(const std::string& file) override;
  std::unique_ptr<Draft> begin(const std::string& file) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& file) override;
  void note_removed(const std::string& what) override;
  Status forget_removal(const std::string& what) override;
  bool was_removed(const std::string& what) override;
  std::vector<std::string> hung() const override;

 private:
  class Call;
  class NativeDraft;

  const std::filesystem::path path_;
  PathLock lock_;
  mutable Mutex mutex_;
  std::map<const Call*, Instant> calls_due_ GUARDED_BY(mutex_);
  std::set<std::string> drafts_ GUARDED_BY(mutex_);
};

}  // namespace caravan

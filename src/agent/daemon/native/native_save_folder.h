#pragma once

#include <filesystem>

#include "base/file.h"
#include "migration/save/save_folder.h"

namespace caravan {

// Its files bypass the page cache, for which a full host has no memory.
class NativeSaveFolder final : public SaveFolder {
 public:
  // It is made when it is first needed.
  explicit NativeSaveFolder(const std::filesystem::path& path) : path_(absolute_path(path)) {}

  std::string path_of(const std::string& file) const override { return path_ / file; }
  size_t pages_at_once() const override { return 256; }
  unsigned depth() const override { return 12; }

  Result<std::vector<std::string>> list() override;
  Result<uint64_t> free_bytes() override;
  Result<std::unique_ptr<File>> create(const std::string& file, uint64_t bytes) override;
  Result<std::unique_ptr<File>> open(const std::string& file) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& file) override;
  Status sync() override;

 private:
  const std::filesystem::path path_;
};

}  // namespace caravan

#pragma once

#include <functional>
#include <map>

#include "migration/save/save_folder.h"
#include "sim/scheduler.h"

namespace caravan::sim {

// A machine's disk for saves. A power cut keeps any part of what has not been synced.
class SaveDisk final : public SaveFolder {
 public:
  using Bytes = std::vector<std::byte>;
  using Image = std::map<std::string, Bytes>;

  explicit SaveDisk(Scheduler& scheduler) : scheduler_(scheduler) {}

  void cut_power();
  // Whether a power cut would leave a whole save that names the VM.
  bool keeps(const std::string& vm) const;
  Image image() const;
  void put_back(const Image& image);  // As copies of its files.

  uint64_t capacity = 1UL << 30;
  // Is called before and after each operation. It may block, and its failure is the operation's.
  std::function<Status()> on_step = ok;

  std::string path_of(const std::string& file) const override { return "/saves/" + file; }
  size_t pages_at_once() const override { return 8; }
  unsigned depth() const override { return 2; }
  Result<std::vector<std::string>> list() override;
  Result<uint64_t> free_bytes() override;
  Result<std::unique_ptr<File>> create(const std::string& file, uint64_t bytes) override;
  Result<std::unique_ptr<File>> open(const std::string& file) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& file) override;
  Status sync() override;

 private:
  class OpenFile;
  struct Inode {
    Bytes bytes;
    Bytes synced;
    uint64_t identity;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  Status step(const std::function<Status()>& operation);

  Scheduler& scheduler_;
  Names names_;
  Names synced_names_;
  uint64_t inodes_ = 0;
};

}  // namespace caravan::sim

#pragma once

#include <functional>
#include <map>

#include "agent/host/save_folder.h"
#include "sim/scheduler.h"

namespace caravan::sim {

// A machine's disk for saves. A power cut keeps any part of what has not been synced.
class SaveDisk final : public SaveFolder {
 public:
  using Bytes = std::vector<std::byte>;
  using Image = std::map<std::string, Bytes>;

  explicit SaveDisk(Scheduler& scheduler) : scheduler_(scheduler) {}

  void cut_power();
  bool is_durable(const std::string& file) const;
  Image image() const;
  void put_back(const Image& image);

  uint64_t capacity = 1UL << 30;
  // Is called before and after each operation. It may block, and its failure is the operation's.
  std::function<Status()> on_step = ok;

  std::string path_of(const std::string& file) const override { return "/saves/" + file; }
  size_t pages_at_once() const override { return 8; }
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
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  Status step(const std::function<Status()>& operation);

  Scheduler& scheduler_;
  Names names_;
  Names synced_names_;
};

}  // namespace caravan::sim

#include "sim/save_disk.h"

#include <algorithm>
#include <ranges>

#include "migration/save/save_file.h"

namespace caravan::sim {

class SaveDisk::OpenFile final : public File {
 public:
  OpenFile(SaveDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  Status write(uint64_t offset, std::span<const std::byte> bytes) override {
    return disk_.step([&] {
      const uint64_t end = std::max(offset + SaveFile::whole_pages(bytes.size()), all().size());
      if (end - all().size() > *disk_.free_bytes())
        return error(Code::kResourceExhausted, "the disk is full");
      all().resize(end);
      std::ranges::copy(bytes, all().begin() + static_cast<ptrdiff_t>(offset));
      return ok();
    });
  }

  Status read(uint64_t offset, std::span<std::byte> bytes) override {
    return disk_.step([&] {
      if (all().size() < offset + bytes.size()) return error(Code::kDataLoss, "it is cut short");
      std::ranges::copy(std::span(all()).subspan(offset, bytes.size()), bytes.begin());
      return ok();
    });
  }

  Status truncate(uint64_t bytes) override {
    return disk_.step([&] { return all().resize(bytes), ok(); });
  }

  Status sync() override {
    return disk_.step([&] { return inode_->synced = all(), ok(); });
  }

  uint64_t identity() const override { return inode_->identity; }

 private:
  Bytes& all() const { return inode_->bytes; }

  SaveDisk& disk_;
  const std::shared_ptr<Inode> inode_;
};

Status SaveDisk::step(const std::function<Status()>& operation) {
  RETURN_IF_ERROR(on_step());
  scheduler_.sleep(scheduler_.dice().scale(100us, 30ms));
  RETURN_IF_ERROR(operation());
  return on_step();
}

void SaveDisk::cut_power() {
  Dice& dice = scheduler_.dice();
  if (names_ != synced_names_ && dice.chance(0.5)) names_ = synced_names_;
  for (const auto& [name, inode] : names_) {
    auto& [bytes, synced, identity] = *inode;
    if (dice.chance(0.5)) bytes.resize(synced.size());
    synced.resize(bytes.size());
    for (size_t at = 0; at < bytes.size(); at += kPageBytes) {
      if (dice.chance(0.5)) std::copy_n(&synced[at], kPageBytes, &bytes[at]);
    }
    synced = bytes;
  }
  synced_names_ = names_;
}

bool SaveDisk::keeps(const std::string& vm) const {
  return std::ranges::any_of(synced_names_, [&](const auto& file) {
    const auto& [bytes, synced, identity] = *file.second;
    return file.first.ends_with(".save") && bytes == synced &&
           !std::ranges::search(synced, std::as_bytes(std::span(vm))).empty();
  });
}

SaveDisk::Image SaveDisk::image() const {
  Image image;
  for (const auto& [name, inode] : names_) image[name] = inode->bytes;
  return image;
}

void SaveDisk::put_back(const Image& image) {
  names_.clear();
  for (const auto& [name, bytes] : image)
    names_[name] = std::make_shared<Inode>(Inode{bytes, bytes, ++inodes_});
  synced_names_ = names_;
}

Result<std::vector<std::string>> SaveDisk::list() {
  const auto names = std::views::keys(names_);
  return std::vector(names.begin(), names.end());
}

Result<uint64_t> SaveDisk::free_bytes() {
  uint64_t used = 0;
  for (const auto& [name, inode] : names_) used += inode->bytes.size();
  return capacity - std::min(capacity, used);
}

Result<std::unique_ptr<SaveFolder::File>> SaveDisk::create(const std::string& file,
                                                           uint64_t bytes) {
  RETURN_IF_ERROR(step([&] {
    return names_[file] =
               std::make_shared<Inode>(Inode{Bytes(SaveFile::whole_pages(bytes)), {}, ++inodes_}),
           ok();
  }));
  return open(file);
}

Result<std::unique_ptr<SaveFolder::File>> SaveDisk::open(const std::string& file) {
  if (!names_.contains(file)) return error(Code::kNotFound, "there is no file {}", file);
  return std::make_unique<OpenFile>(*this, names_.at(file));
}

Status SaveDisk::rename(const std::string& from, const std::string& to) {
  return step([&] { return names_[to] = names_.extract(from).mapped(), ok(); });
}

Status SaveDisk::remove(const std::string& file) {
  return step([&] { return names_.erase(file), ok(); });
}

Status SaveDisk::sync() {
  return step([&] { return synced_names_ = names_, ok(); });
}

}  // namespace caravan::sim

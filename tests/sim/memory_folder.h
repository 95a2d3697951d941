#pragma once

#include <algorithm>
#include <map>
#include <ranges>

#include "agent/host/folder.h"

namespace caravan::sim {

// A machine's disk, which outlives its crashes.
class MemoryFolder final : public Folder {
 public:
  Result<std::vector<std::string>> list() override {
    const auto names = std::views::keys(files);
    return std::vector(names.begin(), names.end());
  }

  Status read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) override {
    const auto found = files.find(file);
    if (found == files.end() || found->second.size() < offset + bytes.size())
      return error(Code::kDataLoss, "{} is missing or cut short", file);
    std::ranges::copy(std::span(found->second).subspan(offset, bytes.size()), bytes.begin());
    return ok();
  }

  std::unique_ptr<Draft> draft() override { return std::make_unique<MemoryDraft>(*this); }

  Status rename(const std::string& from, const std::string& to) override {
    RETURN_IF_ERROR(check_writable());
    files[to] = std::move(files.extract(from).mapped());
    return ok();
  }

  Status remove(const std::string& file) override {
    if (files.contains(file)) RETURN_IF_ERROR(check_writable());
    files.erase(file);
    return ok();
  }

  std::map<std::string, std::vector<std::byte>> files;
  bool read_only = false;

 private:
  class MemoryDraft final : public Draft {
   public:
    explicit MemoryDraft(MemoryFolder& folder) : folder_(folder) {}

    Status add(std::span<const Extent> extents) override {
      for (const auto& [offset, bytes] : extents) {
        contents_.resize(std::max<size_t>(contents_.size(), offset + bytes.size()));
        std::ranges::copy(bytes, contents_.data() + offset);
      }
      return folder_.check_writable();
    }
    Status finish(const std::string& file, uint64_t size,
                  std::span<const Extent> extents) override {
      RETURN_IF_ERROR(add(extents));
      contents_.resize(size);
      folder_.files[file] = std::move(contents_);
      return ok();
    }

   private:
    MemoryFolder& folder_;
    std::vector<std::byte> contents_;
  };

  Status check_writable() const {
    return read_only ? error(Code::kInternal, "the disk is read-only") : ok();
  }
};

}  // namespace caravan::sim

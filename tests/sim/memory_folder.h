#pragma once

#include <algorithm>
#include <map>
#include <ranges>

#include <functional>
#include "agent/host/folder.h"

namespace caravan::sim {

// A machine's disk, which outlives its crashes.
class MemoryFolder final : public Folder {
 public:
  Result<std::vector<std::string>> list() override {
    RETURN_IF_ERROR(trouble("", 0));
    const auto names = std::views::keys(files);
    return std::vector(names.begin(), names.end());
  }

  Status read(const std::string& file, uint64_t offset, std::span<std::byte> bytes) override {
    RETURN_IF_ERROR(trouble(file, offset));
    if (!files.contains(file)) return error(Code::kInternal, "{} is missing", file);
    const auto found = (cached.contains(file) ? cached : files).find(file);
    if (found->second.size() < offset + bytes.size())
      return error(Code::kDataLoss, "{} is cut short", file);
    std::ranges::copy(std::span(found->second).subspan(offset, bytes.size()), bytes.begin());
    return ok();
  }

  std::unique_ptr<Draft> begin(const std::string&) override {
    return std::make_unique<MemoryDraft>(*this);
  }

  Status uncache(const std::string& file) override {
    cached.erase(file);
    return ok();
  }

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
  std::map<std::string, std::vector<std::byte>> cached;  // Reads see these in place of `files`.
  bool read_only = false;
  // It may fail a read, or a listing, for which it is given no file.
  std::function<Status(const std::string& file, uint64_t offset)> trouble = [](auto&, auto) {
    return ok();
  };

 private:
  class MemoryDraft final : public Draft {
   public:
    explicit MemoryDraft(MemoryFolder& folder) : folder_(folder) {}

    Status write(std::span<const Extent> extents) override {
      for (const auto& [offset, bytes] : extents) {
        contents_.resize(std::max(contents_.size(), offset + bytes.size()));
        std::ranges::copy(bytes, &contents_[offset]);
      }
      return folder_.check_writable();
    }

    Status finish(const std::string& file, uint64_t size) override {
      RETURN_IF_ERROR(folder_.check_writable());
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

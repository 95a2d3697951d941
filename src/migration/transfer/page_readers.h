#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "hypervisor/guest_memory.h"

namespace caravan {

// Pages of several guests, for one message.
class PageReaders {
 public:
  void add(const GuestMemory& memory, std::span<const PageNumber> pages) {
    if (!pages.empty()) add(memory.read(pages), pages.size());
  }
  void add(std::unique_ptr<PageReader> reader, size_t pages) {
    readers_.emplace_back(size_, std::move(reader));
    size_ += pages;
  }
  size_t size() const { return size_; }

  void visit(absl::FunctionRef<void(size_t, PageView)> see) const {
    for (const auto& reader : readers_)
      reader.second->visit([&](size_t i, PageView page) { see(reader.first + i, page); });
  }
  void copy_to(std::span<std::byte> to) const {
    for (const auto& [first, reader] : readers_) reader->copy_to(to.subspan(first * kPageBytes));
  }
  // As in PageReader::failed: of any batch, or of the one that begins at this place.
  bool failed() const {
    return std::ranges::any_of(readers_, [](const auto& each) { return each.second->failed(); });
  }
  bool failed_from(size_t first) const {
    return std::ranges::any_of(
        readers_, [&](const auto& each) { return each.first == first && each.second->failed(); });
  }

 private:
  std::vector<std::pair<size_t, std::unique_ptr<PageReader>>> readers_;  // With their first places.
  size_t size_ = 0;
};

}  // namespace caravan

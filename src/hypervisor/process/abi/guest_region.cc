#include "hypervisor/process/abi/guest_region.h"

#include <algorithm>
#include <cstring>
#include <new>

namespace caravan {
namespace {

constexpr size_t kAgentAreaOffset = kPageBytes;
constexpr size_t kDirtyLogOffset = kAgentAreaOffset + GuestRegion::kAgentAreaBytes;
static_assert(sizeof(ControlBlock) <= kAgentAreaOffset);

constexpr size_t log_bytes(uint32_t pages) {
  return DirtyLog::words_for(pages) * sizeof(DirtyLog::Word);
}

constexpr size_t read_set_offset(uint32_t pages) { return kDirtyLogOffset + log_bytes(pages); }

constexpr size_t page_table_offset(uint32_t pages) {
  return read_set_offset(pages) + log_bytes(pages);
}

constexpr size_t page_table_end(uint32_t pages) {
  return page_table_offset(pages) + pages * sizeof(PageTable::Entry);
}

constexpr size_t queue_offset(uint32_t pages) {
  return (page_table_end(pages) + kPageBytes - 1) / kPageBytes * kPageBytes;
}

constexpr size_t queue_end(uint32_t pages) { return queue_offset(pages) + sizeof(ClientQueue); }

constexpr size_t annex_offset(uint32_t pages) { return (queue_end(pages) + 63) / 64 * 64; }

}  // namespace

Result<GuestRegion> GuestRegion::create(uint32_t pages, std::string_view boot, size_t annex_bytes) {
  if (pages == 0 || pages > kMaxGuestPages) {
    return invalid("a VM has 1 to {} pages, not {}", kMaxGuestPages, pages);
  }
  if (boot.size() > ControlBlock::kMaxBootBytes) {
    return invalid("a VM's command line has at most {} bytes", ControlBlock::kMaxBootBytes);
  }
  const size_t bytes = annex_bytes == 0 ? queue_end(pages) : annex_offset(pages) + annex_bytes;
  ASSIGN_OR_RETURN(Fd fd, create_memory_file("caravan-guest", bytes));
  ASSIGN_OR_RETURN(SharedFile file, SharedFile::map(std::move(fd)));
  auto* const control = new (file.at(0)) ControlBlock{.pages = pages};
  std::copy(boot.begin(), boot.end(), control->boot.begin());
  return GuestRegion(std::move(file), pages);
}

Result<GuestRegion> GuestRegion::map(Fd fd) {
  ASSIGN_OR_RETURN(SharedFile file, SharedFile::map(std::move(fd)));
  const auto* const control = file.at<ControlBlock>(0);
  if (file.size() < sizeof(ControlBlock) ||
      control->layout_version != ControlBlock::kLayoutVersion ||
      (file.size() < queue_end(control->pages) && file.size() != page_table_end(control->pages))) {
    return invalid("the VM's shared memory was laid out by an incompatible version of Caravan");
  }
  const uint32_t pages = control->pages;
  return GuestRegion(std::move(file), pages);
}

std::string_view GuestRegion::boot() const {
  const char* const text = control().boot.data();
  return {text, ::strnlen(text, ControlBlock::kMaxBootBytes)};
}

DirtyLog GuestRegion::dirty_log() const {
  return {file_.at<DirtyLog::Word>(kDirtyLogOffset), pages_};
}

ReadSet GuestRegion::read_set() const {
  return {{file_.at<DirtyLog::Word>(read_set_offset(pages_)), pages_}, control()};
}

PageTable GuestRegion::page_table() const {
  return PageTable({file_.at<PageTable::Entry>(page_table_offset(pages_)), pages_});
}

ClientQueue* GuestRegion::queue() const {
  return file_.size() >= queue_end(pages_) ? file_.at<ClientQueue>(queue_offset(pages_)) : nullptr;
}

std::span<std::byte, GuestRegion::kAgentAreaBytes> GuestRegion::agent_area() const {
  return std::span<std::byte, kAgentAreaBytes>(file_.at(kAgentAreaOffset), kAgentAreaBytes);
}

std::span<std::byte> GuestRegion::annex() const {
  return std::span(file_.at(0), file_.size()).subspan(std::min(annex_offset(pages_), file_.size()));
}

}  // namespace caravan

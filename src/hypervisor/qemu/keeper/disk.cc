#include "hypervisor/qemu/keeper/disk.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/units.h"

namespace caravan::qemu {
namespace {

// What is left to flush when a guest stops is a part of its pause.
constexpr uint64_t kMostUnflushedBytes = 4 * kMiB;

off_t offset_of(uint32_t page) { return static_cast<off_t>(page * kPageBytes); }

}  // namespace

Disk::Image Disk::image_in(const Fd& file, uint32_t first_page) {
  return [&file, first_page](uint32_t page, MutablePageView to) {
    std::ranges::fill(to, std::byte{});
    return ::pread(file.get(), to.data(), to.size(), offset_of(first_page + page)) >= 0;
  };
}

void Disk::take(Overlay overlay) {
  const std::lock_guard lock(mutex_);
  overlay_ = std::move(overlay);
}

Stamp Disk::let_go() {
  const std::lock_guard lock(mutex_);
  std::optional<Overlay> last = std::exchange(overlay_, std::nullopt);
  return last && last->flush() ? last->stamp() : Stamp::kBroken;
}

bool Disk::serves(uint64_t offset, size_t count) const {
  return overlay_ && overlay_->stamp() != Stamp::kBroken && offset <= bytes() &&
         count <= bytes() - offset;
}

bool Disk::read(uint64_t offset, std::span<std::byte> bytes) {
  const std::lock_guard lock(mutex_);
  return serves(offset, bytes.size()) && overlay_->read(offset, bytes) &&
         mix_in_image(offset, bytes);
}

bool Disk::write(uint64_t offset, std::span<std::byte> bytes) {
  const std::lock_guard lock(mutex_);
  return serves(offset, bytes.size()) && mix_in_image(offset, bytes) &&
         overlay_->write(offset, bytes) &&
         (overlay_->unflushed_bytes() < kMostUnflushedBytes || overlay_->flush());
}

bool Disk::flush() {
  const std::lock_guard lock(mutex_);
  return overlay_ && overlay_->flush();
}

bool Disk::mix_in_image(uint64_t offset, std::span<std::byte> bytes) const {
  std::array<std::byte, kPageBytes> page;
  while (!bytes.empty()) {
    if (!image_(offset / kPageBytes, page)) return false;
    const size_t within = offset % kPageBytes;
    const size_t count = std::min(bytes.size(), kPageBytes - within);
    for (size_t i = 0; i < count; ++i) bytes[i] ^= page[within + i];
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

Status Disk::copy_to(const Fd& file, uint32_t first_page) {
  constexpr std::array<std::byte, kPageBytes> kZeros{};
  std::array<std::byte, kPageBytes> bytes;
  for (uint32_t page = 0; page < pages_; ++page) {
    if (!read(page * kPageBytes, bytes)) return os_error("cannot read the disk");
    if (bytes != kZeros && ::pwrite(file.get(), bytes.data(), bytes.size(),
                                    offset_of(first_page + page)) != std::ssize(bytes))
      return os_error("cannot copy the disk");
  }
  return ok();
}

}  // namespace caravan::qemu

#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <span>

#include "hypervisor/qemu/abi/overlay.h"

namespace caravan::qemu {

// A guest's disk: its template's image under its Overlay. It remembers nothing of either, and
// fails every request while it does not hold the overlay. Thread-safe.
class Disk {
 public:
  // Gives a page of the image. False if it cannot.
  using Image = std::function<bool(uint32_t page, MutablePageView)>;
  // One that starts at this page of a file, which must outlive it. Past the end are zeros.
  static Image image_in(const Fd& file, uint32_t first_page);

  Disk(uint32_t pages, Image image) : pages_(pages), image_(std::move(image)) {}

  uint64_t bytes() const { return pages_ * kPageBytes; }

  void take(Overlay overlay);
  // Flushes the overlay and lets it go. Gives what the next holder must find on it.
  Stamp let_go();

  bool read(uint64_t offset, std::span<std::byte> bytes);
  bool write(uint64_t offset, std::span<std::byte> bytes);  // It spoils the bytes.
  bool flush();
  // Into a file that has zeros there.
  Status copy_to(const Fd& file, uint32_t first_page);

 private:
  bool serves(uint64_t offset, size_t count) const;
  bool mix_in_image(uint64_t offset, std::span<std::byte> bytes) const;

  const uint32_t pages_;
  const Image image_;
  std::mutex mutex_;
  std::optional<Overlay> overlay_;
};

}  // namespace caravan::qemu

#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "hypervisor/qemu/abi/mappings.h"
#include "hypervisor/qemu/abi/process_memory.h"
#include "hypervisor/qemu/keeper/qemu.h"

namespace caravan::qemu {

// One QEMU's RAM, handled from outside through its userfaultfd.
//
// All of it is a private mapping, mostly of the arena, so QEMU can change no frame. And it sees
// only the pages that have been put in place: any other access is a fault, whatever lies beneath.
class Ram {
 public:
  struct Fault {
    PageNumber page;
    bool missing;  // Or else it is there, and protected.
    bool write;

    bool operator==(const Fault&) const = default;
  };

  static Result<Ram> of(Qemu& qemu, uint32_t pages);

  uint64_t address() const { return address_; }
  const Fd& faults() const { return faults_; }
  const ProcessMemory& bytes() const { return bytes_; }

  // Puts the shared pages in place, protected. Call it once, before the guest runs. If they need
  // too many mappings, the shortest are left out. It calls `meanwhile` every few milliseconds.
  Status map(std::span<const Run> shared, uint32_t frames, absl::FunctionRef<void()> meanwhile);
  Status drop(std::span<const PageNumber> pages);

  std::optional<Fault> next_fault() const;
  // These put a missing page in place, protected. Whoever waits for it must then be woken.
  Status copy_in(PageNumber page, PageView bytes) const;
  bool share_in(PageNumber page, FrameId frame) const;  // If that is beneath it, since Linux 6.4.
  void wake(PageNumber page) const;

  void unprotect(PageNumber page) const;  // It wakes them too.
  Status protect(std::span<const PageNumber> pages) const;
  // The kernel may unmap any other page at any time, as it does when the frame beneath is freed.
  bool has_own_copy(PageNumber page) const;

 private:
  Ram(Qemu& qemu, uint32_t pages, uint64_t address, Fd faults, Fd page_map)
      : qemu_(&qemu),
        pages_(pages),
        address_(address),
        faults_(std::move(faults)),
        page_map_(std::move(page_map)),
        bytes_(qemu.pid(), address) {}

  uint64_t address_of(uint32_t page) const { return address_ + page * kPageBytes; }
  bool lies_over(uint32_t page, uint32_t frame) const;
  bool control(unsigned long request, auto argument) const;
  bool protect_run(uint32_t first, uint32_t count) const;

  Qemu* qemu_;
  uint32_t pages_;
  uint64_t address_;
  Fd faults_;
  Fd page_map_;
  ProcessMemory bytes_;
  std::vector<Run> mappings_;  // In rising order.
};

}  // namespace caravan::qemu

#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <span>

#include "base/file.h"
#include "base/ids.h"

namespace caravan::qemu {

// A guest's RAM, as one QEMU process sees it. It is read through /proc, which fails on a page that
// is not there. process_vm_readv would wait for that, and so a hostile QEMU could hold up its
// reader.
class ProcessMemory {
 public:
  ProcessMemory(int pid, uint64_t ram_address)
      : pid_(pid),
        ram_address_(ram_address),
        file_(::open(fmt::format("/proc/{}/mem", pid).c_str(), O_RDONLY | O_CLOEXEC)) {}

  int pid() const { return pid_; }
  bool read(PageNumber first, std::span<std::byte> to) const {
    const auto at = static_cast<off_t>(ram_address_ + raw(first) * kPageBytes);
    return ::pread(file_.get(), to.data(), to.size(), at) == std::ssize(to);
  }

 private:
  int pid_;
  uint64_t ram_address_;
  Fd file_;
};

}  // namespace caravan::qemu

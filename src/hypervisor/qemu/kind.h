#pragma once

#include <atomic>
#include <string>

#include "hypervisor/process/backend.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/disks.h"

namespace caravan::qemu {

// Stock QEMU with a real operating system in it. The agent's process for it is its *keeper*, which
// starts QEMU and stands between that and everything else (keeper/keeper.h).
class Kind final : public GuestKind {
 public:
  // Its network card joins this Linux bridge, or the switch whose socket has this absolute path.
  // With none, it is plugged into nothing.
  Kind(std::string bridge, const std::filesystem::path& disks)
      : bridge_(std::move(bridge)), disks_(disks) {}

  bool made(PageView last_page) const override;
  bool runs(std::string_view boot) const override;
  Result<std::string> boot_for(PageView last_page, const GuestWishes& wishes) const override;
  Status check(const FrameStore& store, std::string_view text, uint32_t pages) const override;
  Status check_arrival(Hypervisor& host, const std::string& boot) const override;
  const Storage* storage() const override { return &disks_; }
  Result<std::unique_ptr<ProcessGuest>> create(Hypervisor& host,
                                               const GuestSpec& spec) const override;
  std::unique_ptr<ProcessGuest> reopen(Hypervisor& host, GuestRegion region) const override;
  std::vector<std::string> command() const override;

 private:
  Status check_host(const Arena& arena, const Machine& machine) const;
  Status check_qemu() const;

  const std::string bridge_;
  const Disks disks_;
  // When the QEMU that last passed `check_qemu` was installed.
  mutable std::atomic<std::filesystem::file_time_type> fit_qemu_{};
};

}  // namespace caravan::qemu

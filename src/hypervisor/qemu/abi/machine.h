#pragma once

// What a QEMU guest is made of.
//
// Its template is an ordinary one, so it is stored, copied and shared like any other. It has more
// pages than the guest has RAM, which the guest cannot see:
//
//   | RAM | the image of its disk, if any | ROMs, and then the devices' first state | Label |

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"

namespace caravan::qemu {

inline constexpr const char* kProgram = "qemu-system-x86_64";
inline constexpr const char* kMachineType = "pc-i440fx-7.2";

// What each guest is charged besides its pages: for QEMU, its translated code and its keeper, and
// for the pages that it may split before the agent has paid for them.
inline constexpr uint32_t kOverheadPages = 64 * kMiB / kPageBytes;
inline constexpr uint32_t kMostUnpaidSplits = 8 * kMiB / kPageBytes;

enum class Accelerator : uint32_t { kTcg, kKvm };

// Whether this process could run a guest under KVM. That touches the guest's memory from inside the
// kernel, and to catch such faults is a privilege.
bool may_use_kvm();

struct Machine {
  static constexpr uint32_t kMaxCpus = 32;

  uint32_t ram_pages = 0;
  uint32_t cpus = 1;
  Accelerator accelerator = Accelerator::kTcg;

  // `pages` counts those after the RAM too.
  Status check(uint32_t pages) const;
};

struct Label {
  static constexpr std::array<char, 16> kMagic = {"caravan qemu 1"};
  static constexpr size_t kMaxReadyBytes = 255;

  // Empty unless the page is one. Anybody can upload a template, so check its Machine.
  static std::optional<Label> in(PageView page);

  std::array<char, 16> magic = kMagic;
  Machine machine;
  uint32_t rom_bytes = 0;
  uint32_t state_bytes = 0;
  std::array<char, kMaxReadyBytes + 1> ready_on{};  // What its console prints once it is ready.
  uint32_t disk_pages = 0;
};

// What Execution::boot says of a QEMU guest.
struct Boot {
  static constexpr std::string_view kPrefix = "qemu ";
  static Result<Boot> parse(std::string_view text);
  std::string to_string() const;
  Status check(uint32_t pages) const;
  uint32_t trailer_page() const { return machine.ram_pages + disk_pages; }  // Of the ROMs.

  Machine machine;
  uint32_t disk_pages = 0;
  VmId vm{};         // It names the overlay.
  std::string init;  // Typed at its console when it is new.
};

}  // namespace caravan::qemu

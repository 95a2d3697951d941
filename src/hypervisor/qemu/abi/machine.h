#pragma once

// What a QEMU guest is made of.
//
// Its template is an ordinary one, so it is stored, copied and shared like any other. It has more
// pages than the guest has RAM, which the guest cannot see:
//
//   | RAM | ROMs, and then the devices' first state | Label |

#include <array>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/fixed_string.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"

namespace caravan::qemu {

inline constexpr const char* kMachineType = "pc-i440fx-7.2";

// What each guest is charged besides its pages: for QEMU, its translated code and its keeper, and
// for the pages that it may split before the agent has paid for them.
inline constexpr uint32_t kOverheadPages = 64 * kMiB / kPageBytes;
inline constexpr uint32_t kMostUnpaidSplits = 8 * kMiB / kPageBytes;

std::filesystem::path keeper_program();
// Runs it to its end with these flags. A failure is in its own words.
Status run_keeper(std::vector<std::string> flags);
Result<std::filesystem::path> find_qemu();  // On $PATH.

enum class Accelerator : uint32_t { kTcg, kKvm };

// Whether this process could run a guest under KVM. That touches the guest's memory from inside the
// kernel, and to catch such faults is a privilege.
bool may_use_kvm();

struct Machine {
  static constexpr uint32_t kMaxCpus = 32;
  static constexpr size_t kDigestBytes = 64;
  // The least that RHEL 10 and its kin boot on.
  static constexpr const char* kDefaultCpu = "x86-64-v3";

  std::string cpu() const {
    return {cpu_model.data(), ::strnlen(cpu_model.data(), cpu_model.size())};
  }
  Status set_cpu(std::string_view model);
  bool has_disk() const { return !disk_digest.empty(); }

  uint32_t ram_pages = 0;
  uint32_t cpus = 1;
  Accelerator accelerator = Accelerator::kTcg;
  std::array<char, 48> cpu_model{};
  FixedString<kDigestBytes> disk_digest;  // Of its base (disk/base.h).

  // `pages` counts those after the RAM too.
  Status check(uint32_t pages) const;
};

struct Label {
  static constexpr std::array<char, 16> kMagic = {"caravan qemu 5"};
  static constexpr size_t kMaxReadyBytes = 255;

  // Empty unless the page is one. Anybody can upload a template, so check its Machine.
  static std::optional<Label> in(PageView page);

  std::array<char, 16> magic = kMagic;
  Machine machine;
  uint32_t rom_bytes = 0;
  uint32_t state_bytes = 0;
  uint64_t disk_bytes = 0;
  std::array<char, kMaxReadyBytes + 1> ready_on{};  // What its console prints once it is ready.
};

// What Execution::boot says of a QEMU guest.
struct Boot {
  static constexpr std::string_view kPrefix = "qemu ";
  static Result<Boot> parse(std::string_view text);
  std::string to_string() const;

  Machine machine;
  bool networked = false;  // It was made on a bridge, and needs one wherever it goes.
  std::string init;        // A command that it runs when it is new.
  uint32_t disk_pages = 0;
  uint64_t disk_mark = 0;  // See disk/moving_disk.h.
};

}  // namespace caravan::qemu

#include "hypervisor/qemu/abi/machine.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "base/file.h"
#include "base/process.h"
#include "hypervisor/guest_disk.h"

namespace caravan::qemu {

namespace {

// The name goes on QEMU's command line. The last three would mean something else on each host.
Status check_cpu(std::string_view model) {
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  if (!model.empty() && model.size() < sizeof Machine::cpu_model &&
      std::ranges::all_of(model, plain) && model != "help" && model != "host" && model != "max" &&
      model != "base")
    return ok();
  return invalid(
      "--cpu takes x86-64-v2, x86-64-v3, or a named model of `qemu-system-x86_64 -cpu help`, "
      "which is the same on every host");
}

}  // namespace

std::filesystem::path keeper_program() { return own_program().replace_filename("caravan-keeper"); }

Status run_keeper(std::vector<std::string> flags) {
  flags.insert(flags.begin(), keeper_program());
  ASSIGN_OR_RETURN(const Fd words, create_memory_file("caravan-keeper", 0));
  const SpawnOptions options{{SpawnOptions::kDevNull, SpawnOptions::kDevNull, words.get()}};
  ASSIGN_OR_RETURN(const pid_t keeper, spawn(std::move(flags), options));
  const int code = wait_for_exit(keeper);
  if (code == 0) return ok();
  ASSIGN_OR_RETURN(const std::string said,
                   read_file(fmt::format("/proc/self/fd/{}", words.get()), 16 * kKiB));
  return error(Code::kFailedPrecondition, "{}",
               said.empty() ? fmt::format("caravan-keeper ended with code {}", code)
                            : said.substr(0, said.size() - 1));
}

Result<std::filesystem::path> find_qemu() {
  const char* const path = ::secure_getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::filesystem::path program = std::filesystem::path(folder) / "qemu-system-x86_64";
    if (::access(program.c_str(), X_OK) == 0) return program;
  }
  return error(Code::kFailedPrecondition, "install the package qemu-system-x86");
}

Status Machine::set_cpu(std::string_view model) {
  RETURN_IF_ERROR(check_cpu(model));
  cpu_model = {};
  model.copy(cpu_model.data(), model.size());
  return ok();
}

bool may_use_kvm() {
  const auto may_open = [](const char* device) { return ::access(device, R_OK | W_OK) == 0; };
  return may_open("/dev/kvm") && (may_open("/dev/userfaultfd") ||
                                  Fd(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC))));
}

Status Machine::check(uint32_t pages) const {
  if (ram_pages == 0 || ram_pages >= pages || ram_pages % (kMiB / kPageBytes) != 0)
    return invalid("a QEMU guest needs a whole number of MiB, not {} KiB",
                   ram_pages * kPageBytes / kKiB);
  if (cpus == 0 || cpus > kMaxCpus)
    return invalid("a QEMU guest has 1 to {} processors, not {}", kMaxCpus, cpus);
  if (accelerator > Accelerator::kKvm) return invalid("a QEMU guest runs under TCG or KVM");
  if (disk_digest.str().find_first_not_of("0123456789abcdef") != std::string::npos)
    return invalid("the digest of a QEMU guest's disk is not hexadecimal");
  return check_cpu(cpu());
}

std::optional<Label> Label::in(PageView page) {
  Label label;
  std::memcpy(&label, page.data(), sizeof label);
  if (label.magic != kMagic) return std::nullopt;
  label.ready_on.back() = '\0';
  return label;
}

Result<Boot> Boot::parse(std::string_view text) {
  std::istringstream words{std::string(text)};
  Boot boot;
  std::string kind;
  std::string accelerator;
  std::string cpu;
  std::string disk;
  words >> kind >> boot.machine.ram_pages >> boot.machine.cpus >> accelerator >> cpu >> disk >>
      boot.disk_pages >> boot.disk_mark >> boot.networked;
  if (!words || boot.disk_pages > GuestDisk::kMaxPages || disk.size() > Machine::kDigestBytes ||
      !text.starts_with(kPrefix) || (accelerator != "tcg" && accelerator != "kvm"))
    return invalid("that does not describe a QEMU guest");
  boot.machine.accelerator = accelerator == "kvm" ? Accelerator::kKvm : Accelerator::kTcg;
  RETURN_IF_ERROR(boot.machine.set_cpu(cpu));
  if (disk != "-") boot.machine.disk_digest = disk;
  std::getline(words >> std::ws, boot.init, '\0');
  return boot;
}

std::string Boot::to_string() const {
  return fmt::format("{}{} {} {} {} {} {} {} {:d} {}", kPrefix, machine.ram_pages, machine.cpus,
                     machine.accelerator == Accelerator::kKvm ? "kvm" : "tcg", machine.cpu(),
                     machine.has_disk() ? machine.disk_digest.str() : "-", disk_pages, disk_mark,
                     networked, init);
}

}  // namespace caravan::qemu

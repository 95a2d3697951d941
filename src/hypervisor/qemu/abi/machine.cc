#include "hypervisor/qemu/abi/machine.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "base/file.h"

namespace caravan::qemu {

bool may_use_kvm() {
  const auto may_open = [](const char* device) { return ::access(device, R_OK | W_OK) == 0; };
  return may_open("/dev/kvm") && (may_open("/dev/userfaultfd") ||
                                  Fd(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC))));
}

Status Machine::check(uint32_t pages) const {
  if (ram_pages == 0 || ram_pages >= pages || ram_pages % (kMiB / kPageBytes) != 0)
    return invalid("a QEMU guest needs a whole number of MiB, not {}", format_frames(ram_pages));
  if (cpus == 0 || cpus > kMaxCpus)
    return invalid("a QEMU guest has 1 to {} processors, not {}", kMaxCpus, cpus);
  if (accelerator > Accelerator::kKvm) return invalid("a QEMU guest runs under TCG or KVM");
  return ok();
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
  uint64_t vm = 0;
  words >> kind >> boot.machine.ram_pages >> boot.machine.cpus >> accelerator >> boot.disk_pages >>
      vm;
  boot.vm = VmId{vm};
  if (!words || !text.starts_with(kPrefix) || (accelerator != "tcg" && accelerator != "kvm"))
    return invalid("that does not describe a QEMU guest");
  boot.machine.accelerator = accelerator == "kvm" ? Accelerator::kKvm : Accelerator::kTcg;
  std::getline(words >> std::ws, boot.init, '\0');
  return boot;
}

std::string Boot::to_string() const {
  return fmt::format("{}{} {} {} {} {} {}", kPrefix, machine.ram_pages, machine.cpus,
                     machine.accelerator == Accelerator::kKvm ? "kvm" : "tcg", disk_pages, raw(vm),
                     init);
}

Status Boot::check(uint32_t pages) const {
  RETURN_IF_ERROR(machine.check(pages));
  if (disk_pages < pages - machine.ram_pages) return ok();
  return invalid("a disk of {} does not fit in that template", format_frames(disk_pages));
}

}  // namespace caravan::qemu

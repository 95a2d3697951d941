#include "cli/qemu_flags.h"

#include <unistd.h>

#include "base/file.h"
#include "cli/command.h"
#include "control/client/apply.h"
#include "hypervisor/qemu/abi/machine.h"

namespace caravan {
namespace {

// By which another process can open it.
std::string shared_path_of(const Fd& file) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
}

qemu::Machine machine_in(const Fd& image) {
  std::array<std::byte, kPageBytes> last{};
  const off_t at = ::lseek(image.get(), -static_cast<off_t>(kPageBytes), SEEK_END);
  if (::pread(image.get(), last.data(), last.size(), at) <= 0) return {};
  return qemu::Label::in(last).value_or(qemu::Label{}).machine;
}

Result<api::Template> upload(const AgentClient& agent, const std::string& name, const Fd& image) {
  ASSIGN_OR_RETURN(const PageFile pages, PageFile::open(shared_path_of(image)));
  return make_template(agent, {.name = name, .pages = static_cast<uint32_t>(pages.pages())},
                       &pages);
}

}  // namespace

CLI::Option* add_qemu_flags(CLI::App& command, QemuFlags& flags) {
  CLI::Option* const qemu = command.add_flag("--qemu", flags.wanted,
                                             "Boot a real guest with --size of RAM, and freeze it");
  const auto add = [&](const char* name, const char* type, auto& value, const char* help) {
    return command.add_option(name, value, help)->type_name(type)->group("QEMU")->needs(qemu);
  };
  add("--kernel", "FILE", flags.kernel, "Its kernel")->check(CLI::ExistingFile.description(""));
  add("--initrd", "FILE", flags.initrd, "Its initial RAM disk")
      ->check(CLI::ExistingFile.description(""));
  add("--ready-on", "TEXT", flags.ready_on, "Freeze it when its console prints this");
  add("--append", "ARGS", flags.append, "More for its kernel's command line");
  add("--cpus", "N", flags.cpus, "Its processors (default: 1)");
  flags.cpu = qemu::Machine::kDefaultCpu;
  add("--cpu", "MODEL", flags.cpu, "x86-64-v3 (default), x86-64-v2, or a named model of QEMU's");
  add("--accel", "kvm|tcg", flags.accelerator, "Default: KVM where that works")
      ->check(CLI::IsMember({"kvm", "tcg"}).description(""));
  return qemu;
}

Result<api::Template> bake(const AgentClient& agent, const std::string& name,
                           const QemuFlags& flags, uint64_t ram_bytes) {
  if (flags.kernel.empty() || flags.initrd.empty() || flags.ready_on.empty())
    return invalid("--qemu needs --kernel, --initrd and --ready-on");
  if (ram_bytes / kPageBytes >= kMaxGuestPages)
    return invalid("a QEMU guest must be smaller than {}", format_frames(kMaxGuestPages));
  qemu::Machine machine{.ram_pages = static_cast<uint32_t>(ram_bytes / kPageBytes),
                        .cpus = flags.cpus};
  RETURN_IF_ERROR(machine.set_cpu(flags.cpu));
  RETURN_IF_ERROR(machine.check(kMaxGuestPages));
  RETURN_IF_ERROR(qemu::find_qemu().status());

  ASSIGN_OR_RETURN(const Fd image, create_memory_file("caravan-template", 0));
  std::vector<std::string> command = {"--bake=" + shared_path_of(image),
                                      fmt::format("--pages={}", machine.ram_pages),
                                      fmt::format("--cpus={}", machine.cpus)};
  for (const auto& [flag, value] : {std::pair("--cpu=", flags.cpu),
                                    {"--kernel=", flags.kernel},
                                    {"--initrd=", flags.initrd},
                                    {"--ready-on=", flags.ready_on},
                                    {"--append=", flags.append},
                                    {"--accel=", flags.accelerator}}) {
    if (!value.empty()) command.push_back(flag + value);
  }
  tell(fmt::format("Booting the guest, until its console prints '{}'.\n", flags.ready_on));
  RETURN_IF_ERROR(qemu::run_keeper(command));
  if (flags.accelerator.empty() && machine_in(image).accelerator == qemu::Accelerator::kTcg) {
    tell(
        "Its VMs will run under TCG, an emulator, since it did not boot sooner under KVM. Give "
        "--accel kvm to see why.\n");
  }
  return upload(agent, name, image);
}

}  // namespace caravan

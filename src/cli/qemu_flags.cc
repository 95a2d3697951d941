#include "cli/qemu_flags.h"

#include <unistd.h>

#include "base/file.h"
#include "cli/cloud_image.h"
#include "cli/command.h"
#include "hypervisor/qemu/abi/machine.h"

namespace caravan {
namespace {

qemu::Machine machine_in(const Fd& image) {
  std::array<std::byte, kPageBytes> last{};
  const off_t at = ::lseek(image.get(), -static_cast<off_t>(kPageBytes), SEEK_END);
  if (::pread(image.get(), last.data(), last.size(), at) <= 0) return {};
  return qemu::Label::in(last).value_or(qemu::Label{}).machine;
}

// The files that a cloud image's boot works on.
struct CloudFiles {
  Fd disk;
  Fd user_data;
};

// Adds the keeper's flags for them to `command`.
Result<CloudFiles> prepare_cloud_image(const QemuFlags& flags, std::vector<std::string>& command) {
  CloudFiles files;
  if (!flags.user_data.empty()) {
    ASSIGN_OR_RETURN(const std::string text, read_user_data(flags.user_data));
    ASSIGN_OR_RETURN(files.user_data, create_memory_file("caravan-user-data", 0));
    RETURN_IF_ERROR(disk::write_at(files.user_data, 0, std::as_bytes(std::span(text))));
    command.push_back("--user-data=" + shared_path_of(files.user_data));
  }
  const char* const wished = ::secure_getenv("TMPDIR");
  const std::string scratch = wished != nullptr ? wished : "/var/tmp";  // /tmp is often in memory.
  ASSIGN_OR_RETURN(files.disk, unpack_image(flags.disk, scratch));
  command.insert(command.end(), {"--disk=" + shared_path_of(files.disk), "--scratch=" + scratch});
  return files;
}

Result<api::Template> upload(const AgentClient& agent, const std::string& name, const Fd& image,
                             const Fd& base) {
  ASSIGN_OR_RETURN(const PageFile pages, PageFile::open(shared_path_of(image)));
  const TemplateSpec spec{.name = name, .pages = static_cast<uint32_t>(pages.pages())};
  api::TemplatePiece::Header header;
  header.set_name(name);
  header.set_pages(spec.pages);
  disk::ChunkSource chunks;
  if (base) {
    ASSIGN_OR_RETURN(const uint64_t bytes, disk::size_of(base));
    header.set_disk_bytes(bytes);
    header.set_disk_digest(machine_in(image).disk_digest.str());
    ASSIGN_OR_RETURN(chunks, disk::chunks_of(shared_path_of(base)));
  }
  return agent.create_template(header, pages.source_for(spec), 0, chunks);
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
  CLI::Option* const disk =
      add("--disk", "IMAGE", flags.disk, "In place of a kernel: a qcow2 or raw cloud image")
          ->check(CLI::ExistingFile.description(""))
          ->excludes("--kernel", "--initrd", "--append");
  add("--user-data", "FILE", flags.user_data, "For that image's cloud-init")->needs(disk);
  add("--cpus", "N", flags.cpus, "Its processors (default: 1)");
  flags.cpu = qemu::Machine::kDefaultCpu;
  add("--cpu", "MODEL", flags.cpu, "x86-64-v3 (default), x86-64-v2, or a named model of QEMU's");
  add("--accel", "kvm|tcg", flags.accelerator, "Default: KVM where that works")
      ->check(CLI::IsMember({"kvm", "tcg"}).description(""));
  return qemu;
}

Result<api::Template> bake(const AgentClient& agent, const std::string& name,
                           const QemuFlags& flags, uint64_t ram_bytes) {
  if (flags.disk.empty() &&
      (flags.kernel.empty() || flags.initrd.empty() || flags.ready_on.empty()))
    return invalid("--qemu needs --kernel, --initrd and --ready-on, or else --disk");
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
  CloudFiles cloud;
  if (flags.disk.empty()) {
    tell(fmt::format("Booting the guest, until its console prints '{}'.\n", flags.ready_on));
  } else {
    ASSIGN_OR_RETURN(cloud, prepare_cloud_image(flags, command));
    tell("Booting the guest, until cloud-init is done and QEMU's guest agent answers.\n");
  }
  RETURN_IF_ERROR(qemu::run_keeper(command));
  if (flags.accelerator.empty() && machine_in(image).accelerator == qemu::Accelerator::kTcg) {
    tell(
        "Its VMs will run under TCG, an emulator, since it did not boot sooner under KVM. Give "
        "--accel kvm to see why.\n");
  }
  return upload(agent, name, image, cloud.disk);
}

}  // namespace caravan

#include "cli/disk_commands.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/process.h"
#include "cli/cloud_image.h"
#include "cli/flags.h"
#include "cli/views/views.h"
#include "control/client/parallel.h"
#include "control/client/vms.h"

namespace caravan {
namespace {

using Vms = std::vector<api::Vm>;

struct PowerFlags {
  std::vector<std::string> names;
  bool off = false;
  bool on = false;
  bool force = false;
};

Result<Report> switch_power(const Client& client, const PowerFlags& flags) {
  ASSIGN_OR_RETURN(const Vms before, show_vms(client, flags.names));
  std::map<std::string, api::PowerOrder> by_host;
  for (const api::Vm& vm : before) {
    RETURN_IF_ERROR(check_in_reach(vm));
    api::PowerOrder& order = by_host[vm.host()];
    order.add_names(vm.name());
    order.set_off(flags.off);
    order.set_on(flags.on);
    order.set_force(flags.force);
  }
  const auto give = [&](const auto& each) -> Status {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(each.first));
    return agent.switch_power(each.second);
  };
  for (const Status& done : map_in_parallel(std::vector(by_host.begin(), by_host.end()), give))
    RETURN_IF_ERROR(done);
  ASSIGN_OR_RETURN(const Vms after, show_vms(client, flags.names));
  return Report{as_json(after), format_list(after)};
}

struct ExportFlags {
  std::string name;
  std::string file;
};

// Gives the size of the disk.
Result<uint64_t> download_disk(const AgentClient& owner, const std::string& name, const Fd& raw) {
  std::optional<uint64_t> bytes;
  RETURN_IF_ERROR(owner.export_disk(name, [&](const api::DiskChunk& chunk) {
    if (chunk.data().empty()) bytes = chunk.offset();
    return disk::write_at(raw, chunk.offset(), std::as_bytes(std::span(chunk.data())));
  }));
  if (!bytes) return error(Code::kDataLoss, "the disk of VM {} has come cut short", name);
  if (::ftruncate(raw.get(), static_cast<off_t>(*bytes)) != 0) return os_error("cannot write it");
  return *bytes;
}

// The file has its name only once it is whole.
Result<Report> export_disk(const Client& client, const ExportFlags& flags) {
  const std::filesystem::path path = std::filesystem::absolute(flags.file);
  if (std::error_code ignored; exists(symlink_status(path, ignored)))
    return error(Code::kAlreadyExists, "{} exists; choose another name, or remove it", flags.file);
  ASSIGN_OR_RETURN(const AgentClient owner, owner_of(client, flags.name));
  const std::string draft = fmt::format("{}.{}.part", path.string(), ::getpid());
  const absl::Cleanup tidy = [&] { ::unlink(draft.c_str()); };
  ASSIGN_OR_RETURN(const Fd raw, open_file(draft, O_RDWR | O_CREAT | O_EXCL, 0600));
  ASSIGN_OR_RETURN(const uint64_t bytes, download_disk(owner, flags.name, raw));
  const bool as_qcow2 = path.extension() == ".qcow2";
  if (as_qcow2) {
    ::unlink(draft.c_str());
    RETURN_IF_ERROR(open_file(draft, O_WRONLY | O_CREAT | O_EXCL, 0600).status());
    RETURN_IF_ERROR(
        output_of({"qemu-img", "convert", "-f", "raw", "-O", "qcow2", shared_path_of(raw), draft})
            .status());
  }
  RETURN_IF_ERROR(disk::make_durable(draft));
  if (::rename(draft.c_str(), path.c_str()) != 0) return os_error("cannot write {}", flags.file);
  RETURN_IF_ERROR(disk::make_durable(path.parent_path()));
  const char* const format = as_qcow2 ? "qcow2" : "raw";
  return Report{
      Json{{"file", flags.file}, {"format", format}, {"disk_bytes", bytes}},
      fmt::format("Wrote {}, a {} image of {}.\n", flags.file, format, format_bytes(bytes))};
}

}  // namespace

void add_disk_commands(Program& program, CLI::App& vm_group) {
  const auto add = [&](const char* name, const PowerFlags& meaning, const char* summary) {
    CLI::App& command =
        add_command(vm_group, name, summary, fmt::format("caravan vm {} db-0 db-1", name));
    PowerFlags& flags = program.on<PowerFlags>(command, switch_power) = meaning;
    add_name(command, "vm", "VM", flags.names, "")->required();
    // This stops a guest that hangs; the gain was not measured. It is off because the guest loses
    // what it has not flushed. Turn it on when a shutdown has failed. See journal/disks.md.
    if (flags.off) command.add_flag("--force", flags.force, "Cut the power, with no shutdown");
  };
  add("stop", {.off = true}, "Shut down VMs that have disks, and keep the disks");
  add("start", {.on = true}, "Boot stopped VMs from their disks");
  add("reboot", {.off = true, .on = true}, "Stop VMs that have disks, and start them again");

  CLI::App& command =
      add_command(vm_group, "export", "Write the disk of a stopped or paused VM to an image",
                  "caravan vm export db-0 db-0.qcow2");
  ExportFlags& flags = program.on<ExportFlags>(command, export_disk);
  add_name(command, "vm", "VM", flags.name, "")->required();
  command.add_option("file", flags.file, "It is raw, unless its name ends in .qcow2")
      ->type_name("FILE")
      ->required();
}

}  // namespace caravan

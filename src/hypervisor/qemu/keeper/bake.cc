#include "hypervisor/qemu/keeper/bake.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <future>

#include "base/socket.h"
#include "hypervisor/disk/base.h"
#include "hypervisor/qemu/keeper/cloud_init.h"
#include "hypervisor/qemu/keeper/ethernet.h"
#include "hypervisor/qemu/keeper/first_boot.h"
#include "hypervisor/qemu/keeper/qemu.h"
#include "hypervisor/qemu/keeper/ram.h"

namespace caravan::qemu {
namespace {

Status await_answer(int fd) {
  return wait_for(fd, POLLIN, 1min) ? ok() : error(Code::kInternal, "QEMU does not answer");
}

Status write_image(const Fd& ram, const Label& label, std::string trailer,
                   const std::filesystem::path& path) {
  const size_t label_at = (trailer.size() + kPageBytes - 1) / kPageBytes * kPageBytes;
  trailer.resize(label_at + kPageBytes);
  std::memcpy(&trailer[label_at], &label, sizeof label);

  ASSIGN_OR_RETURN(const Fd image, open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  const auto ram_bytes = static_cast<off_t>(label.machine.ram_pages * kPageBytes);
  off_t copied = 0;
  while (copied != ram_bytes) {
    if (::sendfile(image.get(), ram.get(), &copied, ram_bytes - copied) <= 0) break;
  }
  if (copied == ram_bytes &&
      ::pwrite(image.get(), trailer.data(), trailer.size(), ram_bytes) == std::ssize(trailer))
    return ok();
  return os_error("cannot write {}", path.string());
}

// Each boot has one of its own, which has no name and so cannot be left behind.
Result<disk::Overlay> scratch_overlay(const Recipe& recipe) {
  ASSIGN_OR_RETURN(Fd base, open_file(recipe.disk, O_RDONLY));
  ASSIGN_OR_RETURN(Fd overlay, open_file(recipe.scratch, O_TMPFILE | O_RDWR));
  ASSIGN_OR_RETURN(const uint64_t bytes, disk::size_of(base));
  RETURN_IF_ERROR(disk::Overlay::format(overlay, bytes));
  return disk::Overlay::open(std::move(base), std::move(overlay));
}

// Gives its digest.
Result<std::string> make_base(ServedDisk& served, const std::string& path) {
  ASSIGN_OR_RETURN(const Fd base, open_file(path, O_WRONLY));
  const MutexLock lock(served.mutex);
  RETURN_IF_ERROR(served.overlay.merge_into(base));
  ASSIGN_OR_RETURN(const disk::ChunkSource chunks, disk::chunks_of(path));
  return disk::digest_of(served.bytes, chunks);
}

// Only the first to be ready writes the image.
Status bake_under(Accelerator accelerator, const Recipe& recipe, const std::filesystem::path& image,
                  std::atomic<bool>& won) {
  Label label{.machine = recipe.machine};
  label.machine.accelerator = accelerator;
  recipe.ready_on.copy(label.ready_on.data(), Label::kMaxReadyBytes);
  std::vector<std::string> flags;
  std::optional<disk::Overlay> overlay;
  std::optional<ServedDisk> served;
  Fittings fittings{.mac = to_string(fresh_mac())};
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(fittings.seed, ignored);
  };
  if (recipe.disk.empty()) {
    flags = {"-kernel",     recipe.kernel, "-initrd",
             recipe.initrd, "-append",     "console=ttyS0 " + recipe.append};
  } else {
    ASSIGN_OR_RETURN(disk::Overlay opened, scratch_overlay(recipe));
    fittings.disk = &served.emplace(overlay.emplace(std::move(opened)));
    ASSIGN_OR_RETURN(fittings.seed, make_unique_folder(recipe.scratch, "caravan-seed-"));
    RETURN_IF_ERROR(write_seed(fittings.seed, recipe.user_data));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Qemu> qemu,
                   Qemu::boot(label.machine, flags, await_answer, fittings));
  RETURN_IF_ERROR(qemu->call("cont").status());
  RETURN_IF_ERROR(await_ready(*qemu, recipe.ready_on, won));
  if (won.exchange(true)) return error(Code::kCancelled, "it was the slower");

  ASSIGN_OR_RETURN(const std::string devices, qemu->stop());
  ASSIGN_OR_RETURN(const std::string roms, qemu->save_roms(devices));
  label.rom_bytes = roms.size();
  label.state_bytes = devices.size();
  if (served) {
    label.disk_bytes = served->bytes;
    ASSIGN_OR_RETURN(label.machine.disk_digest, make_base(*served, recipe.disk));
  }
  return write_image(qemu->ram(), label, roms + devices, image);
}

}  // namespace

// Some machines have a /dev/kvm under which no guest boots, and only trying tells. So both are
// tried.
Status bake(const Recipe& recipe, const std::filesystem::path& image) {
  RETURN_IF_ERROR(recipe.machine.check(kMaxGuestPages));
  if ((recipe.ready_on.empty() && recipe.disk.empty()) ||
      recipe.ready_on.size() > Label::kMaxReadyBytes)
    return invalid("--ready-on needs a text of 1 to {} bytes", Label::kMaxReadyBytes);
  std::atomic<bool> over = false;
  if (!recipe.any_accelerator) return bake_under(recipe.machine.accelerator, recipe, image, over);

  std::future<Status> kvm;
  if (may_use_kvm())
    kvm = std::async(std::launch::async,
                     [&] { return bake_under(Accelerator::kKvm, recipe, image, over); });
  Status tcg = bake_under(Accelerator::kTcg, recipe, image, over);
  over = true;
  return kvm.valid() && kvm.get().ok() ? ok() : tcg;
}

Status probe(const Machine& machine) {
  ASSIGN_OR_RETURN(const Fd none, open_file("/dev/null", O_RDONLY));
  ASSIGN_OR_RETURN(const std::unique_ptr<Qemu> qemu, Qemu::stand_by(machine, none, await_answer));
  return Ram::of(*qemu, machine.ram_pages).status();
}

}  // namespace caravan::qemu

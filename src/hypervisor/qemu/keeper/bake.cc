#include "hypervisor/qemu/keeper/bake.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <future>

#include "base/socket.h"
#include "hypervisor/qemu/keeper/prompt.h"
#include "hypervisor/qemu/keeper/qemu.h"

namespace caravan::qemu {
namespace {

constexpr Duration kBootLimit = 5min;

Status await_ready(const Qemu& qemu, const std::string& ready_on, const std::atomic<bool>& beaten) {
  constexpr size_t kQuotedBytes = 600;
  Prompt prompt(ready_on);
  std::string last;
  for (const Instant until = Clock::now() + kBootLimit; !beaten && Clock::now() < until;) {
    if (!wait_for(qemu.console().get(), POLLIN, 50ms)) continue;
    std::array<char, 4096> buffer;
    const ssize_t bytes = ::read(qemu.console().get(), buffer.data(), buffer.size());
    if (bytes <= 0) break;
    if (prompt.hear({buffer.data(), static_cast<size_t>(bytes)})) return ok();
    last.append(buffer.data(), bytes);
    last.erase(0, last.size() - std::min(last.size(), kQuotedBytes));
  }
  return invalid("the guest's console never printed '{}'. Its last words were:\n{}", ready_on,
                 last);
}

Result<uint32_t> pages_in(const Fd& disk, const Recipe& recipe) {
  std::array<char, 4> magic{};
  const off_t bytes = ::lseek(disk.get(), 0, SEEK_END);
  if (::pread(disk.get(), magic.data(), magic.size(), 0) != std::ssize(magic) ||
      std::string_view(magic.data(), magic.size()) == "QFI\xfb")
    return invalid("{} is not a raw image; `qemu-img convert -O raw` makes one", recipe.disk);
  const uint64_t pages = (bytes + kPageBytes - 1) / kPageBytes;
  if (pages < kMaxGuestPages - recipe.machine.ram_pages) return static_cast<uint32_t>(pages);
  return invalid("a template holds {} at most, with its disk", format_frames(kMaxGuestPages));
}

Status write_image(const Fd& ram, Disk& disk, const Label& label, std::string trailer,
                   const std::filesystem::path& path) {
  const size_t label_at = (trailer.size() + kPageBytes - 1) / kPageBytes * kPageBytes;
  trailer.resize(label_at + kPageBytes);
  std::memcpy(&trailer[label_at], &label, sizeof label);

  ASSIGN_OR_RETURN(const Fd image, open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  const auto ram_bytes = static_cast<off_t>(label.machine.ram_pages * kPageBytes);
  off_t copied = 0;
  while (copied<ram_bytes&& ::sendfile(image.get(), ram.get(), &copied, ram_bytes - copied)> 0) {
  }
  if (copied == ram_bytes &&
      ::pwrite(image.get(), trailer.data(), trailer.size(),
               ram_bytes + static_cast<off_t>(disk.bytes())) == std::ssize(trailer))
    return disk.copy_to(image, label.machine.ram_pages);
  return os_error("cannot write {}", path.string());
}

// Only the first to be ready writes the image.
Status bake_under(Accelerator accelerator, const Recipe& recipe, const std::filesystem::path& image,
                  std::atomic<bool>& won) {
  Label label{.machine = recipe.machine};
  label.machine.accelerator = accelerator;
  recipe.ready_on.copy(label.ready_on.data(), Label::kMaxReadyBytes);
  const auto await = [](int fd) {
    return wait_for(fd, POLLIN, kBootLimit) ? ok() : error(Code::kInternal, "QEMU does not answer");
  };
  const std::vector<std::string> flags = {"-kernel", recipe.kernel,
                                          "-initrd", recipe.initrd,
                                          "-append", "console=ttyS0 " + recipe.append};
  Fd original;
  if (!recipe.disk.empty()) {
    ASSIGN_OR_RETURN(original, open_file(recipe.disk, O_RDONLY));
    ASSIGN_OR_RETURN(label.disk_pages, pages_in(original, recipe));
  }
  // What it writes while it boots becomes a part of the template's image.
  Disk disk(label.disk_pages, Disk::image_in(original, 0));
  ASSIGN_OR_RETURN(const Fd written,
                   create_memory_file("caravan-overlay", kPageBytes + disk.bytes()));
  ASSIGN_OR_RETURN(Overlay overlay,
                   Overlay::hold(fmt::format("/proc/self/fd/{}", written.get()), std::nullopt));
  disk.take(std::move(overlay));
  ASSIGN_OR_RETURN(const std::unique_ptr<DiskServer> server, DiskServer::start(disk));
  ASSIGN_OR_RETURN(const std::unique_ptr<Qemu> qemu,
                   Qemu::boot(label.machine, flags, original ? server.get() : nullptr, await));
  RETURN_IF_ERROR(qemu->call("cont").status());
  RETURN_IF_ERROR(await_ready(*qemu, recipe.ready_on, won));
  if (won.exchange(true)) return error(Code::kCancelled, "it was the slower");

  ASSIGN_OR_RETURN(const std::string devices, qemu->stop());
  ASSIGN_OR_RETURN(const std::string roms, qemu->save_roms(devices));
  label.rom_bytes = roms.size();
  label.state_bytes = devices.size();
  return write_image(qemu->ram(), disk, label, roms + devices, image);
}

}  // namespace

// Some machines have a /dev/kvm under which no guest boots, and only trying tells. So both are
// tried.
Status bake(const Recipe& recipe, const std::filesystem::path& image) {
  RETURN_IF_ERROR(recipe.machine.check(kMaxGuestPages));
  if (recipe.ready_on.empty() || recipe.ready_on.size() > Label::kMaxReadyBytes)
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

Status export_disk(const std::filesystem::path& dump, const std::filesystem::path& overlay,
                   const std::filesystem::path& to) {
  ASSIGN_OR_RETURN(const Fd memory, open_file(dump, O_RDONLY));
  const auto pages = static_cast<uint32_t>(::lseek(memory.get(), 0, SEEK_END) / kPageBytes);
  std::array<std::byte, kPageBytes> last{};
  Disk::image_in(memory, 0)(pages - 1, last);
  const Label label = Label::in(last).value_or(Label{});
  if (label.disk_pages == 0) return invalid("{} is no dump of a VM with a disk", dump.string());
  Disk disk(label.disk_pages, Disk::image_in(memory, label.machine.ram_pages));
  ASSIGN_OR_RETURN(Overlay held, Overlay::hold(overlay, std::nullopt));
  disk.take(std::move(held));
  ASSIGN_OR_RETURN(const Fd image, open_file(to, O_WRONLY | O_CREAT | O_EXCL));
  if (::ftruncate(image.get(), static_cast<off_t>(disk.bytes())) != 0)
    return os_error("cannot write {}", to.string());
  return disk.copy_to(image, 0);
}

}  // namespace caravan::qemu

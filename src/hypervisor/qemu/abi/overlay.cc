#include "hypervisor/qemu/abi/overlay.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/random.h"

namespace caravan::qemu {
namespace {

constexpr off_t kDiskAt = kPageBytes;

// Each lock is on a byte of its own.
enum Lock : off_t { kHeld, kMarked };

struct flock lock_on(Lock byte, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

bool take(const Fd& file, Lock byte, short type) {
  const struct flock lock = lock_on(byte, type);
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

Result<Fd> make_file(const std::filesystem::path& path, off_t bytes) {
  ASSIGN_OR_RETURN(Fd file, open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  if (::ftruncate(file.get(), bytes) != 0) return os_error("cannot make {}", path.string());
  return file;
}

// Names it, and makes it durable.
Status finish(const Fd& file, const std::filesystem::path& path, std::string_view name) {
  const std::string line = fmt::format("{:{}}\n", name, kMaxNameBytes);
  ASSIGN_OR_RETURN(const Fd folder, open_file(path.parent_path(), O_RDONLY));
  if (::pwrite(file.get(), line.data(), line.size(), sizeof(Stamp)) == std::ssize(line) &&
      ::fsync(file.get()) == 0 && ::fsync(folder.get()) == 0)
    return ok();
  return os_error("cannot write {}", path.string());
}

// It keeps the holes, and shares blocks where the file system can.
bool copy_data(const Fd& from, const Fd& to) {
  for (off_t at = 0; (at = ::lseek(from.get(), at, SEEK_DATA)) >= 0;) {
    const off_t end = ::lseek(from.get(), at, SEEK_HOLE);
    if (end < 0) return false;
    for (off_t out = at; at < end;) {
      if (::copy_file_range(from.get(), &at, to.get(), &out, end - at, 0) <= 0) return false;
    }
  }
  return errno == ENXIO;
}

}  // namespace

std::filesystem::path Overlay::path_of(const std::filesystem::path& folder, VmId vm) {
  return folder / fmt::format("{:016x}.overlay", raw(vm));
}

Status Overlay::create(const std::filesystem::path& path, std::string_view name, uint32_t pages) {
  ASSIGN_OR_RETURN(const Fd file, make_file(path, kDiskAt + off_t{pages} * off_t{kPageBytes}));
  return finish(file, path, name);
}

Result<Overlay> Overlay::hold(const std::filesystem::path& path, std::optional<Stamp> expected) {
  ASSIGN_OR_RETURN(Fd file, open_file(path, O_RDWR));
  if (!take(file, kHeld, F_WRLCK)) {
    if (errno != EAGAIN && errno != EACCES) return os_error("cannot lock {}", path.string());
    return error(Code::kFailedPrecondition, "another copy of the VM runs, and holds its disk, {}",
                 path.string());
  }
  Stamp stamp{};
  if (::pread(file.get(), &stamp, sizeof stamp, 0) != sizeof stamp)
    return os_error("cannot read {}", path.string());
  if (stamp != expected.value_or(stamp)) {
    return error(Code::kFailedPrecondition,
                 "another copy of the VM has written to its disk, {}, since this one stopped",
                 path.string());
  }
  return Overlay(std::move(file), stamp);
}

Result<Fd> Overlay::mark(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(Fd file, open_file(path, O_RDONLY));
  if (!take(file, kMarked, F_RDLCK)) return os_error("cannot lock {}", path.string());
  return file;
}

Status Overlay::find_mark(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const Fd file, open_file(path, O_RDWR));
  struct flock lock = lock_on(kMarked, F_WRLCK);
  if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0)
    return os_error("cannot lock {}", path.string());
  if (lock.l_type != F_UNLCK) return ok();
  return error(Code::kFailedPrecondition,
               "the source's lock on {} does not show here, so that is only a copy, or the file "
               "system does not share its locks",
               path.string());
}

Status Overlay::copy_to(const std::filesystem::path& path, std::string_view name) const {
  ASSIGN_OR_RETURN(const Fd copy, make_file(path, ::lseek(file_.get(), 0, SEEK_END)));
  if (!copy_data(file_, copy)) return os_error("cannot copy the disk to {}", path.string());
  return finish(copy, path, name);
}

bool Overlay::read(uint64_t offset, std::span<std::byte> bytes) const {
  const off_t at = kDiskAt + static_cast<off_t>(offset);
  return ::pread(file_.get(), bytes.data(), bytes.size(), at) == std::ssize(bytes);
}

bool Overlay::write(uint64_t offset, std::span<const std::byte> bytes) {
  if (!restamped_ && !restamp()) return false;
  unflushed_bytes_ += bytes.size();
  const off_t at = kDiskAt + static_cast<off_t>(offset);
  return ::pwrite(file_.get(), bytes.data(), bytes.size(), at) == std::ssize(bytes);
}

// No host may see a write under the old stamp, even if this one loses power.
bool Overlay::restamp() {
  const Stamp next{fresh_seed()};
  if (::pwrite(file_.get(), &next, sizeof next, 0) != sizeof next) return false;
  stamp_ = next;
  unflushed_bytes_ += sizeof next;
  return restamped_ = flush();
}

bool Overlay::flush() {
  if (unflushed_bytes_ > 0 && stamp_ != Stamp::kBroken && ::fdatasync(file_.get()) != 0)
    stamp_ = Stamp::kBroken;
  unflushed_bytes_ = 0;
  return stamp_ != Stamp::kBroken;
}

}  // namespace caravan::qemu

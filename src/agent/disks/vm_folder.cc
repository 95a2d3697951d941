#include "agent/disks/vm_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include "hypervisor/disk/image.h"
#include "hypervisor/disk/overlay.h"
#include "hypervisor/metadata.h"

namespace caravan {
namespace {

constexpr const char* kVmFile = "vm";
constexpr const char* kRubbishFile = "rubbish";

bool is_missing(const std::filesystem::path& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

}  // namespace

Status VmFolder::begin() const {
  if (const Status made = make_folder(path_); !made.ok()) return {Code::kInternal, made.message()};
  return open_file(path_ / kRubbishFile, O_WRONLY | O_CREAT).status();
}

Result<Fd> VmFolder::make_overlay() const {
  ASSIGN_OR_RETURN(const Fd base, open_file(path_ / disk::kBaseFile, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t bytes, disk::size_of(base));
  return make_overlay(bytes);
}

Result<Fd> VmFolder::make_overlay(uint64_t bytes) const {
  ASSIGN_OR_RETURN(Fd overlay, open_file(path_ / disk::kOverlayFile, O_RDWR | O_CREAT | O_EXCL));
  RETURN_IF_ERROR(disk::Overlay::format(overlay, bytes));
  return overlay;
}

Status VmFolder::make_from(const disk::Bases& bases, const std::string& digest) const {
  RETURN_IF_ERROR(begin());
  RETURN_IF_ERROR(bases.link(digest, path_ / disk::kBaseFile));
  return make_overlay().status();
}

Status VmFolder::make_without_base(uint64_t disk_bytes) const {
  RETURN_IF_ERROR(begin());
  return make_overlay(disk_bytes).status();
}

Status VmFolder::make_from(const VmFolder& other, const std::function<Status()>& progress) const {
  RETURN_IF_ERROR(begin());
  if (::link((other.path_ / disk::kBaseFile).c_str(), (path_ / disk::kBaseFile).c_str()) != 0)
    return os_error("cannot use the disk in {}", other.path_.string());
  ASSIGN_OR_RETURN(const Fd overlay, make_overlay());
  ASSIGN_OR_RETURN(const disk::ChunkSource chunks,
                   disk::chunks_of(other.path_ / disk::kOverlayFile));
  return disk::write_all(overlay, chunks, progress);
}

uint64_t VmFolder::overlay_bytes() const { return disk::stored_bytes(path_ / disk::kOverlayFile); }

bool VmFolder::has_blocks(uint64_t disk_bytes) const {
  const Result<Fd> overlay = open_file(path_ / disk::kOverlayFile, O_RDONLY);
  const off_t first = overlay.ok() ? ::lseek(overlay->get(), 0, SEEK_DATA) : -1;
  return first >= 0 && std::cmp_less(first, disk_bytes);
}

void VmFolder::start_writeback() const {
  if (const Result<Fd> overlay = open_file(path_ / disk::kOverlayFile, O_RDONLY); overlay.ok())
    ::sync_file_range(overlay->get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

Status VmFolder::write(const disks::VmFile& file) const {
  RETURN_IF_ERROR(replace_file(path_ / kVmFile, file.SerializeAsString(), 0600));
  ::unlink((path_ / kRubbishFile).c_str());
  for (const char* const folder : {".", "..", "../.."})
    RETURN_IF_ERROR(disk::make_durable(path_ / folder));
  return ok();
}

Result<disks::VmFile> VmFolder::read() const {
  const std::filesystem::path path = path_ / kVmFile;
  if (is_missing(path) &&
      (!is_missing(path_ / kRubbishFile) || is_missing(path_ / disk::kOverlayFile)))
    return error(Code::kNotFound, "{} is rubbish", path_.string());
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, 64 * kMiB));
  disks::VmFile file;
  if (!file.ParseFromString(bytes) || !check_name("VM", file.name()).ok() ||
      file.template_name().size() > kMaxNameBytes || file.doubt().round().size() > kMaxNameBytes ||
      file.secret().size() > Provenance::kSecretBytes || file.trailer().empty() ||
      file.trailer().size() % kPageBytes != 0 || file.trailer().size() / kPageBytes >= file.pages())
    return error(Code::kDataLoss, "{} is damaged", path.string());
  return file;
}

Status VmFolder::stamp(const std::string& save) const {
  RETURN_IF_ERROR(replace_file(path_ / disk::kStampFile, save, 0600));
  return disk::make_durable(path_);
}

std::string VmFolder::stamp() const {
  return read_file(path_ / disk::kStampFile, kMaxNameBytes).value_or("");
}

Status VmFolder::remove() const {
  std::error_code failure;
  if (::rename((path_ / kVmFile).c_str(), (path_ / kRubbishFile).c_str()) == 0)
    RETURN_IF_ERROR(disk::make_durable(path_));
  std::filesystem::remove(path_ / disk::kOverlayFile, failure);
  if (!failure) std::filesystem::remove_all(path_, failure);
  if (!failure) return ok();
  return error(Code::kInternal, "cannot remove {}: {}", path_.string(), failure.message());
}

}  // namespace caravan

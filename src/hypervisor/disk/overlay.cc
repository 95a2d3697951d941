#include "hypervisor/disk/overlay.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <map>
#include <vector>

#include "hypervisor/disk/image.h"

namespace caravan::disk {
namespace {

constexpr size_t kWordsPerPage = kPageBytes / sizeof(uint64_t);

uint64_t bitmap_bytes(uint64_t disk_bytes) {
  constexpr uint64_t kCovered = Overlay::kBytesPerBitmapPage;
  return (disk_bytes + kCovered - 1) / kCovered * kPageBytes;
}

struct stat status_of(const Fd& file) {
  struct stat status {};
  ::fstat(file.get(), &status);
  return status;
}

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// Whole or not at all.
Result<Fd> copy_as(const Fd& file, const std::filesystem::path& path) {
  const std::string draft = path.string() + ".new";
  ASSIGN_OR_RETURN(Fd copy, open_file(draft, O_RDWR | O_CREAT | O_TRUNC, 0600));
  const absl::Cleanup tidy = [&] { ::unlink(draft.c_str()); };
  ASSIGN_OR_RETURN(const ChunkSource chunks, chunks_of(path_of(file)));
  RETURN_IF_ERROR(write_all(copy, chunks, ok));
  if (::ftruncate(copy.get(), status_of(file).st_size) != 0 || ::fsync(copy.get()) != 0 ||
      ::rename(draft.c_str(), path.c_str()) != 0)
    return os_error("cannot write {}", path.string());
  return copy;
}

}  // namespace

Overlay::Overlay(Fd base, Fd overlay, uint64_t bytes, State& state, BlockSet blocks)
    : base_(std::move(base)),
      overlay_(std::move(overlay)),
      bytes_(bytes),
      state_(&state),
      blocks_(blocks) {}

// The bitmap has its space from the start, so that a flush needs none.
Status Overlay::format(const Fd& overlay, uint64_t bytes) {
  errno = ::posix_fallocate(overlay.get(), static_cast<off_t>(bytes),
                            static_cast<off_t>(bitmap_bytes(bytes)));
  return errno == 0 ? ok() : os_error("cannot make a disk");
}

Result<Overlay> Overlay::open(Fd base, Fd overlay, uint64_t bytes, State& state, BlockSet blocks) {
  ASSIGN_OR_RETURN(const uint64_t base_bytes, base ? size_of(base) : bytes);
  ASSIGN_OR_RETURN(const uint64_t own_bytes, size_of(overlay));
  if (bytes % kBlockBytes != 0 || bytes > kMaxBytes || own_bytes != bytes + bitmap_bytes(bytes) ||
      base_bytes != bytes)
    return error(Code::kDataLoss, "the disk's base and overlay differ in size, so one is damaged");
  Overlay disk(std::move(base), std::move(overlay), bytes, state, blocks);
  if (!state.loaded) RETURN_IF_ERROR(disk.load());
  return disk;
}

Result<Overlay> Overlay::open(Fd base, Fd overlay) {
  struct Unshared {
    State state;
    std::vector<BlockSet::Word> words;
  };
  ASSIGN_OR_RETURN(const uint64_t bytes, size_of(base));
  const auto own = std::make_shared<Unshared>();
  own->words = std::vector<BlockSet::Word>(BlockSet::words_for(bytes / kBlockBytes));
  ASSIGN_OR_RETURN(Overlay disk, open(std::move(base), std::move(overlay), bytes, own->state,
                                      BlockSet(own->words)));
  disk.unshared_ = own;
  RETURN_IF_ERROR(disk.claim());
  return disk;
}

Status Overlay::load() {
  ASSIGN_OR_RETURN(const Fd locked, lock(Lock::kBitmap));
  if (state_->loaded) return ok();
  std::vector<uint64_t> words(blocks_.words().size());
  RETURN_IF_ERROR(read_at(overlay_, bytes_, std::as_writable_bytes(std::span(words))));
  for (size_t i = 0; i < words.size(); ++i) {
    if (words[i] != 0) blocks_.words()[i] = words[i];  // The others take no memory yet.
  }
  state_->loaded = true;
  return ok();
}

Status Overlay::claim() const {
  if (::flock(overlay_.get(), LOCK_EX | LOCK_NB) == 0) return ok();
  return error(Code::kFailedPrecondition, "another process has the disk open");
}

Result<Fd> Overlay::lock(Lock which) const {
  ASSIGN_OR_RETURN(Fd file, open_file(path_of(overlay_), O_RDWR));
  const struct flock byte = {.l_type = F_WRLCK, .l_start = static_cast<off_t>(which), .l_len = 1};
  if (TEMP_FAILURE_RETRY(::fcntl(file.get(), F_OFD_SETLKW, &byte)) != 0)
    return os_error("cannot lock a disk");
  return file;
}

Status Overlay::check_range(uint64_t offset, size_t length) const {
  return offset <= bytes_ && length <= bytes_ - offset ? ok()
                                                       : invalid("that is past the disk's end");
}

Status Overlay::read(uint64_t offset, std::span<std::byte> to) const {
  RETURN_IF_ERROR(check_range(offset, to.size()));
  while (!to.empty()) {
    const bool own = has(offset / kBlockBytes);
    uint64_t end = offset / kBlockBytes + 1;
    while (end * kBlockBytes < offset + to.size() && has(end) == own) ++end;
    const size_t length = std::min(to.size(), end * kBlockBytes - offset);
    RETURN_IF_ERROR(read_at(own ? overlay_ : base_, offset, to.first(length)));
    offset += length;
    to = to.subspan(length);
  }
  return ok();
}

void Overlay::note_change(uint64_t block) {
  BlockSet(state_->unsaved).insert(block * kBlockBytes / kBytesPerBitmapPage);
}

Status Overlay::copy_up(uint64_t block) {
  if (has(block)) return ok();
  std::array<std::byte, kBlockBytes> bytes;
  RETURN_IF_ERROR(read_at(base_, block * kBlockBytes, bytes));
  return write_at(overlay_, block * kBlockBytes, bytes);
}

Status Overlay::write(uint64_t offset, std::span<const std::byte> from) {
  RETURN_IF_ERROR(check_range(offset, from.size()));
  const uint64_t end = offset + from.size();
  for (const uint64_t edge : {offset, end}) {
    if (edge % kBlockBytes != 0) RETURN_IF_ERROR(copy_up(edge / kBlockBytes));
  }
  RETURN_IF_ERROR(write_at(overlay_, offset, from));
  for (uint64_t block = offset / kBlockBytes; block * kBlockBytes < end; ++block) {
    if (blocks_.insert(block)) note_change(block);
  }
  state_->written = true;
  return ok();
}

Status Overlay::make_room(uint64_t offset, uint64_t bytes) const {
  errno = ::posix_fallocate(overlay_.get(), static_cast<off_t>(offset), static_cast<off_t>(bytes));
  return errno == 0 ? ok() : os_error("cannot make room in a disk");
}

void Overlay::drop(uint64_t block) {
  if (blocks_.erase(block)) note_change(block);
  state_->written = true;
}

// The bits are read first, since more blocks may be written meanwhile.
bool Overlay::sync(bool whole_bitmap) {
  std::map<uint64_t, std::vector<uint64_t>> pages;
  for (uint64_t page = 0; page * kWordsPerPage < blocks_.words().size(); ++page) {
    if (!BlockSet(state_->unsaved).erase(page) && !whole_bitmap) continue;
    const std::span rest = blocks_.words().subspan(page * kWordsPerPage);
    const std::span words = rest.first(std::min(rest.size(), kWordsPerPage));
    pages[page].assign(words.begin(), words.end());
  }
  if (::fdatasync(overlay_.get()) != 0) return false;
  for (const auto& [page, words] : pages) {
    if (!write_at(overlay_, bytes_ + page * kPageBytes, std::as_bytes(std::span(words))).ok())
      return false;
  }
  return pages.empty() || ::fdatasync(overlay_.get()) == 0;
}

Status Overlay::flush() {
  ASSIGN_OR_RETURN(const Fd locked, lock(Lock::kBitmap));
  const bool cut_short = state_->flushing.exchange(true);
  if ((state_->written.exchange(false) || cut_short) && !state_->failed)
    state_->failed = !sync(cut_short);
  state_->flushing = false;
  return state_->failed ? error(Code::kDataLoss, "the disk's writes cannot be made durable") : ok();
}

bool Overlay::is_in(const std::filesystem::path& folder) const {
  std::error_code missing;
  return equivalent(folder / kOverlayFile, path_of(overlay_), missing);
}

bool Overlay::has_a_name() const { return status_of(overlay_).st_nlink > 0; }

uint64_t Overlay::inode() const { return status_of(overlay_).st_ino; }

Status Overlay::copy_back_to(const std::filesystem::path& folder) {
  RETURN_IF_ERROR(flush());
  RETURN_IF_ERROR(make_folder(folder));
  if (std::error_code ignored; !exists(folder / kBaseFile, ignored))
    RETURN_IF_ERROR(copy_as(base_, folder / kBaseFile).status());
  ASSIGN_OR_RETURN(const Fd copy, copy_as(overlay_, folder / kOverlayFile));
  for (const char* const above : {".", "..", "../.."})
    RETURN_IF_ERROR(make_durable(folder / above));
  if (::dup3(copy.get(), overlay_.get(), O_CLOEXEC) < 0) return os_error("cannot open a disk");
  RETURN_IF_ERROR(make_room(bytes_, bitmap_bytes(bytes_)));
  return claim();
}

Status Overlay::merge_into(const Fd& image) const {
  std::array<std::byte, kBlockBytes> bytes;
  for (uint64_t offset = 0; offset < bytes_; offset += kBlockBytes) {
    if (!has(offset / kBlockBytes)) continue;
    RETURN_IF_ERROR(read_at(overlay_, offset, bytes));
    RETURN_IF_ERROR(write_at(image, offset, bytes));
  }
  return ok();
}

}  // namespace caravan::disk

#include "hypervisor/disk/moving_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/random.h"
#include "hypervisor/disk/sparse_file.h"

namespace caravan::disk {
namespace {

constexpr const char* kLogFile = "log";
// To begin a new log takes a flush of all that the last one had, and so does a rollback.
constexpr uint64_t kLongestLogBytes = 16 * kMiB;

// A record is this, the numbers of its blocks, and their pages.
struct RecordHeader {
  uint64_t blocks = 0;
  uint64_t hash = 0;
};

using Page = std::array<uint64_t, kPageBytes / sizeof(uint64_t)>;
constexpr Page kZeros{};

bool equals(std::span<const std::byte> pages, size_t index, const Page& page) {
  return std::memcmp(&pages[index * kPageBytes], page.data(), kPageBytes) == 0;
}

uint64_t hash_of(MovingDisk::Blocks blocks, std::span<const std::byte> pages) {
  return hash_bytes(pages, hash_bytes(std::as_bytes(blocks)));
}

std::string path_in(const Fd& folder, const char* name) {
  return fmt::format("/proc/self/fd/{}/{}", folder.get(), name);
}

// Calls `visit` with the place and the length of each run of adjacent blocks that are `chosen`.
Status each_run(MovingDisk::Blocks blocks, const auto& chosen, const auto& visit) {
  for (size_t first = 0, end = 1; first < blocks.size(); first = end++) {
    if (!chosen(first)) continue;
    while (end < blocks.size() && blocks[end] == blocks[end - 1] + 1 && chosen(end)) ++end;
    RETURN_IF_ERROR(visit(first, end - first));
  }
  return ok();
}

}  // namespace

Result<MovingDisk> MovingDisk::open(const std::filesystem::path& folder, uint32_t pages,
                                    uint64_t mark, State& state, BlockSet blocks) {
  ASSIGN_OR_RETURN(Fd opened, open_file(folder, O_RDONLY | O_DIRECTORY));
  Fd base(::openat(opened.get(), kBaseFile, O_RDONLY | O_CLOEXEC));
  if (!base && errno != ENOENT) return os_error("cannot open the base in {}", folder.string());
  ASSIGN_OR_RETURN(Fd file, open_file(folder / kOverlayFile, O_RDWR));
  ASSIGN_OR_RETURN(Overlay overlay, Overlay::open(std::move(base), std::move(file),
                                                  pages * kPageBytes, state.overlay, blocks));
  return MovingDisk(std::move(opened), std::move(overlay), mark, state);
}

// Pages.

Status MovingDisk::read_pages(Blocks blocks, std::span<std::byte> pages) {
  RETURN_IF_ERROR(catch_up());
  std::ranges::fill(pages, std::byte{0});
  const auto is_own = [&](size_t i) { return overlay_.has(blocks[i]); };
  return each_run(blocks, is_own, [&](size_t first, size_t count) {
    RETURN_IF_ERROR(overlay_.read(blocks[first] * kPageBytes,
                                  pages.subspan(first * kPageBytes, count * kPageBytes)));
    for (size_t i = first; i < first + count; ++i) {
      if (equals(pages, i, kZeros)) std::memcpy(&pages[i * kPageBytes], &mark_, sizeof mark_);
    }
    return ok();
  });
}

Status MovingDisk::write_pages(Blocks blocks, std::span<const std::byte> pages) {
  const Page marked{mark_};
  std::vector<bool> plain(blocks.size());
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (equals(pages, i, kZeros)) {
      overlay_.drop(blocks[i]);
    } else if (equals(pages, i, marked)) {
      RETURN_IF_ERROR(overlay_.write(blocks[i] * kPageBytes, std::as_bytes(std::span(kZeros))));
    } else {
      plain[i] = true;
    }
  }
  const auto is_plain = [&](size_t i) -> bool { return plain[i]; };
  return each_run(blocks, is_plain, [&](size_t first, size_t count) {
    return overlay_.write(blocks[first] * kPageBytes,
                          pages.subspan(first * kPageBytes, count * kPageBytes));
  });
}

Status MovingDisk::flush() {
  RETURN_IF_ERROR(catch_up());
  return overlay_.flush();
}

// The log.

Result<uint64_t> MovingDisk::append(Blocks blocks, std::span<const std::byte> pages, bool first,
                                    const std::function<bool()>& wanted) {
  if (blocks.empty() && !first) return 0;
  ASSIGN_OR_RETURN(const Fd locked, overlay_.lock(Overlay::Lock::kLog));
  // A keeper that runs the guest after `wanted` has been asked finds this, and waits for the lock.
  state_->logging = true;
  if (!wanted()) return error(Code::kCancelled, "the loan is over");
  RETURN_IF_ERROR(merge_applied());
  if (first || (state_->end >= kLongestLogBytes && state_->merged == state_->end))
    RETURN_IF_ERROR(remove_log());
  if (blocks.empty()) return 0;

  const auto is_new = [&](size_t i) { return !overlay_.has(blocks[i]); };
  RETURN_IF_ERROR(each_run(blocks, is_new, [&](size_t start, size_t count) {
    return overlay_.make_room(blocks[start] * kPageBytes, count * kPageBytes);
  }));
  ASSIGN_OR_RETURN(const Fd log, open_file(path_in(folder_, kLogFile), O_WRONLY | O_CREAT));
  const RecordHeader header{blocks.size(), hash_of(blocks, pages)};
  uint64_t end = state_->end;
  for (const auto part : {std::as_bytes(std::span(&header, 1)), std::as_bytes(blocks), pages}) {
    RETURN_IF_ERROR(write_at(log, end, part));
    end += part.size();
  }
  if (::fdatasync(log.get()) != 0 || (state_->end == 0 && ::fsync(folder_.get()) != 0))
    return os_error("cannot sync a disk's log");
  state_->end = end;
  return end;
}

Result<uint64_t> MovingDisk::merge_record(const Fd& log, uint64_t offset) {
  const auto torn = [] { return error(Code::kDataLoss, "a disk's log is damaged"); };
  const auto take = [&](std::span<std::byte> part) {
    return read_at(log, std::exchange(offset, offset + part.size()), part);
  };
  RecordHeader header;
  RETURN_IF_ERROR(take(std::as_writable_bytes(std::span(&header, 1))));
  ASSIGN_OR_RETURN(const uint64_t log_bytes, size_of(log));
  if (header.blocks > log_bytes / kPageBytes) return torn();
  std::vector<uint32_t> blocks(header.blocks);
  std::vector<std::byte> pages(header.blocks * kPageBytes);
  RETURN_IF_ERROR(take(std::as_writable_bytes(std::span(blocks))));
  RETURN_IF_ERROR(take(pages));
  if (header.hash != hash_of(blocks, pages)) return torn();
  RETURN_IF_ERROR(write_pages(blocks, pages));
  return offset;
}

Status MovingDisk::merge_applied() {
  if (state_->merged >= state_->applied) return ok();
  ASSIGN_OR_RETURN(const Fd log, open_file(path_in(folder_, kLogFile), O_RDONLY));
  while (state_->merged < state_->applied) {
    ASSIGN_OR_RETURN(state_->merged, merge_record(log, state_->merged));
  }
  return ok();
}

Status MovingDisk::catch_up() {
  if (state_->merged >= state_->applied) return ok();
  ASSIGN_OR_RETURN(const Fd locked, overlay_.lock(Overlay::Lock::kLog));
  return merge_applied();
}

// A log that came back after a power cut would undo later writes.
Status MovingDisk::remove_log() {
  RETURN_IF_ERROR(overlay_.flush());
  const bool removed = ::unlink(path_in(folder_, kLogFile).c_str()) == 0;
  if ((!removed && errno != ENOENT) ||
      ((removed || state_->end != 0) && ::fsync(folder_.get()) != 0))
    return os_error("cannot remove a disk's log");
  state_->applied = 0;
  state_->merged = 0;
  state_->end = 0;
  return ok();
}

Status MovingDisk::end_log() {
  if (!state_->logging) return ok();
  ASSIGN_OR_RETURN(const Fd locked, overlay_.lock(Overlay::Lock::kLog));
  RETURN_IF_ERROR(merge_applied());
  RETURN_IF_ERROR(remove_log());
  state_->logging = false;
  return ok();
}

// An old folder may have a log or a stamp, which do not go with this overlay.
Status MovingDisk::copy_back_to(const std::filesystem::path& folder) {
  for (const char* const name : {kLogFile, kStampFile}) ::unlink((folder / name).c_str());
  RETURN_IF_ERROR(overlay_.copy_back_to(folder));
  ASSIGN_OR_RETURN(folder_, open_file(folder, O_RDONLY | O_DIRECTORY));
  return ok();
}

Status MovingDisk::recover() {
  ASSIGN_OR_RETURN(const Fd locked, overlay_.lock(Overlay::Lock::kLog));
  const Fd log(::openat(folder_.get(), kLogFile, O_RDONLY | O_CLOEXEC));
  if (!log) return errno == ENOENT ? ok() : os_error("cannot open a disk's log");
  // Its last record may be only in the kernel's cache.
  if (::fdatasync(log.get()) != 0 || ::fsync(folder_.get()) != 0)
    return os_error("cannot sync a disk's log");
  Result<uint64_t> next = 0;
  while (next.ok()) next = merge_record(log, *next);
  return absl::IsDataLoss(next.status()) ? remove_log() : next.status();
}

}  // namespace caravan::disk

#include "hypervisor/memory/frame_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/prefault.h"
#include "base/units.h"
#include "hypervisor/memory/frames_memory.h"

namespace caravan {
namespace {

size_t ledger_bytes(uint32_t capacity) {
  return Arena::flags_bytes(capacity) + TemplateIndex::ledger_bytes(capacity);
}

// Guests inherit the agent's opening of the file, and with it this lock, which they all share.
Status mark_in_use(int file) {
  struct flock whole {
    .l_type = F_RDLCK, .l_whence = SEEK_SET
  };
  return ::fcntl(file, F_OFD_SETLK, &whole) == 0 ? ok() : os_error("cannot lock the arena");
}

bool used_by_others(int file) {
  struct flock whole {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  return ::fcntl(file, F_OFD_GETLK, &whole) != 0 || whole.l_type != F_UNLCK;
}

constexpr const char* kStoreMark = "user.caravan.store";

// Where a file system has no extended attributes, the mark is the sticky bit, which means nothing
// else on a file. If that fails too, a file that is left with data must be removed by hand.
void mark_as_store(int file) {
  struct stat status {};
  if (::fsetxattr(file, kStoreMark, "1", 1, 0) != 0 && ::fstat(file, &status) == 0)
    ::fchmod(file, status.st_mode | S_ISVTX);
}

bool has_unmarked_data(const Fd& file, const struct stat& status) {
  if (::fgetxattr(file.get(), kStoreMark, nullptr, 0) >= 0 || (status.st_mode & S_ISVTX) != 0)
    return false;
  return ::lseek(file.get(), 0, SEEK_DATA) >= 0 || errno != ENXIO;
}

// A store has the zero frame, and then as many bytes as its cap. That is the present cap, or the
// one frame that a sweeper leaves, or whole MiB.
Status check_is_store(const Fd& file, size_t bytes, const std::filesystem::path& path) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return os_error("cannot measure {}", path.string());
  const auto size = static_cast<size_t>(status.st_size);
  const bool of_some_cap = size == Arena::frames_file_bytes(1) || size % kMiB == kPageBytes;
  if (S_ISREG(status.st_mode) &&
      (size == 0 || ((size == bytes || of_some_cap) && !has_unmarked_data(file, status)))) {
    std::array<char, kPageBytes> first{};
    if (::pread(file.get(), first.data(), first.size(), 0) < 0)
      return os_error("cannot read {}", path.string());
    if (first == decltype(first){}) return ok();
  }
  return invalid(
      "{} does not look like a store file, so it is left as it is; give --store-file another path, "
      "or remove that file",
      path.string());
}

Result<Fd> create_frames_file(size_t bytes, const std::optional<std::filesystem::path>& path) {
  if (!path) return create_frames_memory(bytes);
  ASSIGN_OR_RETURN(Fd file, open_file(*path, O_RDWR | O_CREAT));
  // A file that any agent or guest still uses is never wiped.
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0)
    return os_error("cannot lock {}", path->string());
  RETURN_IF_ERROR(mark_in_use(file.get()));
  if (used_by_others(file.get()))
    return with_errno(
        EWOULDBLOCK, fmt::format("cannot lock {}, which another process has open", path->string()));
  RETURN_IF_ERROR(check_is_store(file, bytes, *path));
  if (::ftruncate(file.get(), 0) != 0 || ::ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      (::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kPageBytes) != 0 && errno != ENOSPC) ||
      ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPageBytes) != 0) {
    return os_error("cannot keep a sparse arena in {}", path->string());
  }
  mark_as_store(file.get());
  return file;
}

}  // namespace

Result<std::unique_ptr<FrameStore>> FrameStore::create(
    uint32_t capacity, const std::optional<std::filesystem::path>& file) {
  CHECK(capacity < Arena::kMaxFrames);
  ASSIGN_OR_RETURN(Fd frames, create_frames_file(Arena::frames_file_bytes(capacity), file));
  ASSIGN_OR_RETURN(Fd ledger, create_memory_file("caravan-ledger", ledger_bytes(capacity)));
  ASSIGN_OR_RETURN(Arena arena, Arena::map(std::move(frames), std::move(ledger)));
  return std::unique_ptr<FrameStore>(new FrameStore(std::move(arena)));
}

Result<std::unique_ptr<FrameStore>> FrameStore::adopt(Arena arena) {
  if (arena.ledger_file().size() < ledger_bytes(arena.capacity())) {
    return invalid("the arena's ledger was laid out by an incompatible version of Caravan");
  }
  RETURN_IF_ERROR(mark_in_use(arena.frames_file().fd()));
  mark_as_store(arena.frames_file().fd());
  std::unique_ptr<FrameStore> store(new FrameStore(std::move(arena)));
  const FramesLocked locked(*store);
  store->free_list_.assume_all_warm();
  for (const auto& [slot, entry] : store->templates_.entries()) {
    if (!store->templates_.held(slot)) continue;
    for (const FrameId frame : entry.frames.slots()) store->recover(frame, /*audited=*/true);
  }
  return store;
}

FrameStore::FrameStore(Arena arena)
    : arena_(std::move(arena)),
      templates_(arena_),
      free_list_(arena_),
      records_(capacity() + 1UL) {}

void FrameStore::recover(FrameId frame, bool audited) {
  if (frame == kZeroFrame) return;
  if (audited) templates_.accept_claim(frame);
  records_[frame].references += 1;
  if (references(frame) > 1) return;
  note_first_reference(frame);
  free_list_.remove(frame);
  used_ += 1;
  peak_.set(used_);
}

void FrameStore::finish_recovery() {
  const FramesLocked locked(*this);
  templates_.erase_if([this](FrameId frame) REQUIRES(frames_lock) { return !in_use(frame); });
}

bool FrameStore::trim_some() {
  const FramesLocked locked(*this);
  return free_list_.trim_some([&](absl::FunctionRef<void()> work) { locked.unlocked(work); });
}

void FrameStore::lower_cap(uint32_t frames) {
  const FramesLocked locked(*this);
  cap_ = std::clamp(frames, used_ + reserved_, cap());
}

uint32_t FrameStore::room() const {
  const FramesLocked locked(*this);
  const uint32_t obtainable = free_list_.obtainable();
  return std::min(available(), obtainable - std::min(obtainable, reserved()));
}

bool FrameStore::short_of_disk() const {
  const FramesLocked locked(*this);
  return free_list_.obtainable() < free_list_.size();
}

void FrameStore::release(FrameId frame) {
  if (frame == kZeroFrame) return;
  Record& record = records_[frame];
  const uint32_t before = record.references;
  CHECK(before > 0);
  record.references.set(before - 1);
  if (before > 1) return;
  pins(frame) &= ~kReferenced;
  free_if_unused(frame);
}

std::optional<uint32_t> FrameStore::count_pins_unlocked(FrameId frame, int more) {
  const std::atomic_ref word = pins(frame);
  for (uint32_t seen = word.load(std::memory_order_relaxed); (seen & kReferenced) != 0;) {
    if (word.compare_exchange_weak(seen, seen + more)) return seen + more - kReferenced;
  }
  return std::nullopt;
}

void FrameStore::unpin(FrameId frame) {
  --pins(frame);
  free_if_unused(frame);
}

bool FrameStore::take_over(FrameId frame) {
  if (references(frame) != 1 || pinned(frame)) return false;
  end_life(frame);
  return true;
}

void FrameStore::prefault_records(uint32_t count) const {
  constexpr uint32_t kStep = 1 << 16;
  for (uint32_t first = 0; first < count; first += kStep) {
    const uint32_t frames = std::min(kStep, count - first);
    prefault(record_slots_.subspan(first, frames));
    prefault(templates_.marks().subspan(first, frames));
    prefault(std::span(arena_.ledger_file().at(first), frames));
  }
}

void FrameStore::note_peak() {
  if (used_ + reserved_ > peak_) peak_.set(used_ + reserved_);
}

void FrameStore::end_life(FrameId frame) {
  records_[frame].generation += 1;
  templates_.erase(frame);
}

void FrameStore::free_if_unused(FrameId frame) {
  if (references(frame) == 1 && !pinned(frame)) frames_left_alone_ += 1;
  if (in_use(frame)) return;
  end_life(frame);
  free_list_.put(frame);
  used_ -= 1;
}

bool Reservation::grow_to(uint64_t frames) {
  const FramesLocked locked(store_);
  if (frames <= frames_) return true;
  const auto more = static_cast<uint32_t>(std::min<uint64_t>(frames - frames_, store_.available()));
  frames_ += more;
  store_.reserved_ += more;
  store_.note_peak();
  return frames_ == frames;
}

void Reservation::shrink_to(uint64_t frames) {
  const FramesLocked locked(store_);
  if (frames >= frames_) return;
  store_.reserved_ -= frames_ - static_cast<uint32_t>(frames);
  frames_.set(static_cast<uint32_t>(frames));
}

void Reservation::charge(uint32_t frames) {
  const uint32_t reserved = std::min<uint32_t>(frames, frames_);
  frames_ -= reserved;
  store_.reserved_ -= reserved;
  store_.used_ += frames;
  store_.note_peak();
  allocated_ += frames;
}

bool Reservation::allocate_absent(std::span<FrameId> frames) {
  if (frames.size() > uint64_t{frames_} + store_.available()) return false;
  for (size_t taken = 0; taken < frames.size();) {
    const std::optional<FreeList::Extent> run = store_.free_list_.take_run(frames.size() - taken);
    if (!run) {
      for (const FrameId frame : frames.first(taken)) store_.free_list_.put(frame);
      return false;
    }
    for (uint32_t frame = run->next; frame < run->end; ++frame) frames[taken++] = FrameId{frame};
  }
  charge(frames.size());
  for (const FrameId frame : frames) {
    store_.records_[frame].references.set(1);
    store_.note_first_reference(frame);
    store_.arena_.set_absent(frame, true);
  }
  return true;
}

std::optional<FrameId> Reservation::allocate(Fill fill, FreeList::Extent* extent) {
  if (frames_ == 0 && store_.available() == 0) return std::nullopt;
  const std::optional<FreeList::Frame> taken = store_.free_list_.take(extent);
  if (!taken) return std::nullopt;
  charge(1);

  const FreeList::Frame frame = *taken;
  store_.records_[frame.id].references.set(1);
  store_.note_first_reference(frame.id);
  store_.arena_.set_absent(frame.id, false);
  if (fill == Fill::kZeros && !frame.zeroed)
    std::ranges::fill(store_.arena_.write(frame.id), std::byte{0});
  return frame.id;
}

std::optional<FrameId> Reservation::allocate_pinned(std::optional<FrameId> wanted) {
  const bool is_free =
      wanted && raw(*wanted) <= store_.capacity() && store_.free_list_.contains(*wanted);
  FreeList::Extent just_that =
      is_free ? FreeList::Extent{raw(*wanted), raw(*wanted) + 1} : FreeList::Extent{};
  const std::optional<FrameId> frame = allocate(Fill::kAnything, is_free ? &just_that : nullptr);
  if (frame) {
    ++store_.pins(*frame);
    store_.release(*frame);
  }
  return frame;
}

void Pins::add(FrameId frame) {
  frames_.push_back(frame);
  if (frame == kZeroFrame) return;
  CHECK(store_.in_use(frame));
  ++store_.pins(frame);
}

// An entry lets go of a frame before its reference is released. So if it still has the frame once
// that is pinned, the pin came in time. If not, the frame may be another guest's by now.
void Pins::add_mapped(absl::FunctionRef<FrameId()> look_up) {
  if (const FrameId frame = look_up();
      frame == kZeroFrame || store_.count_pins_unlocked(frame, 1)) {
    frames_.push_back(frame);
    if (look_up() == frame) return;
    drop(1);
  }
  const FramesLocked locked(store_);
  add(look_up());
}

void Pins::add(std::span<const FrameId> frames) {
  for (const FrameId frame : frames) __builtin_prefetch(&store_.record_slots_[raw(frame)]);
  for (const FrameId frame : frames) add(frame);
}

std::optional<FrameId> Pins::add_new(Reservation& reservation, std::optional<FrameId> wanted) {
  const std::optional<FrameId> frame = reservation.allocate_pinned(wanted);
  if (frame) frames_.push_back(*frame);
  return frame;
}

void Pins::drop(size_t most) {
  const size_t kept = frames_.size() - std::min(most, frames_.size());
  uint64_t left_alone = 0;
  while (frames_.size() > kept) {
    const FrameId last = frames_.back();
    const std::optional<uint32_t> pins =
        last == kZeroFrame ? 1 : store_.count_pins_unlocked(last, -1);
    if (pins) {
      left_alone += *pins == 0 && store_.references(last) == 1 ? 1 : 0;
      frames_.pop_back();
      continue;
    }
    const FramesLocked locked(store_);
    for (uint32_t done = 0; done < kEntriesPerHold && frames_.size() > kept; ++done) {
      const FrameId frame = frames_.back();
      frames_.pop_back();
      if (frame != kZeroFrame) store_.unpin(frame);
    }
  }
  if (left_alone > 0) store_.frames_left_alone_ += left_alone;
}

}  // namespace caravan

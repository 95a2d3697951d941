#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/sparse_array.h"
#include "base/status.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/memory/frames_lock.h"
#include "hypervisor/memory/free_list.h"
#include "hypervisor/memory/template_index.h"

namespace caravan {

// One life of a frame. A life ends when the frame is freed, or when its last user takes it over to
// write in place; so as long as a shared frame's identity is current, its bytes are the same.
struct FrameIdentity {
  FrameId frame = kZeroFrame;
  uint32_t generation = 0;

  auto operator<=>(const FrameIdentity&) const = default;
};

// A host's frames: who uses them, and the cap.
//
// A frame is in use while it has references or pins. A *reference* is a page table's entry or a
// template's hold, so references can be recounted. A *pin* belongs to work in progress: it keeps
// the frame from being freed or taken over while no lock is held.
//
// Invariant: used() + reserved() <= cap() <= capacity(). Frames are had only through a Reservation.
//
// Thread-safe, by a FramesLocked. The totals, and a frame's references and identity, may be read
// without it, each as of some moment. A frame that has references may be pinned and unpinned
// without it, so the streams of a fast link never wait for each other.
class FrameStore : public FramesMutex {
 public:
  // In memory, or else in `file`.
  static Result<std::unique_ptr<FrameStore>> create(
      uint32_t capacity, const std::optional<std::filesystem::path>& file = std::nullopt);
  // Takes over an earlier agent's arena, with its templates. Every other frame counts as free until
  // it is `recover`ed; when that is done, call `finish_recovery`. A guest that has passed its
  // audit vouches for its frames, so their claims to be a template's pages are accepted.
  static Result<std::unique_ptr<FrameStore>> adopt(Arena arena);
  void recover(FrameId frame, bool audited) REQUIRES(frames_lock);
  void finish_recovery() EXCLUDES(frames_lock);

  const Arena& arena() const { return arena_; }
  TemplateIndex& templates() { return templates_; }
  // How many of its frames the host has.
  uint32_t frames_of(const TemplateIndex::Entry& entry) const EXCLUDES(frames_lock) {
    const FramesLocked locked(*this);
    return entry.present;
  }
  FreeList& free_list() REQUIRES(frames_lock) { return free_list_; }
  // See FreeList::trim_some. Among thousands of guests it can take a second, so it is for one
  // thread that holds no lock, and that nobody waits for.
  bool trim_some() EXCLUDES(frames_lock);

  uint32_t capacity() const { return arena_.capacity(); }  // The highest frame.
  uint32_t cap() const { return cap_; }
  // It goes no lower than what is taken.
  void lower_cap(uint32_t frames) EXCLUDES(frames_lock);
  uint32_t used() const { return used_; }
  uint32_t reserved() const { return reserved_; }
  uint32_t available() const { return cap() - std::min(cap(), used_ + reserved_); }
  // What is available, or less if the arena is in a file whose file system could not hold that.
  uint32_t room() const EXCLUDES(frames_lock);
  bool short_of_disk() const EXCLUDES(frames_lock);
  uint32_t peak() const { return peak_; }
  // How often a frame has been left with one reference and no pin.
  uint64_t frames_left_alone() const { return frames_left_alone_; }

  void retain(FrameId frame) REQUIRES(frames_lock) {
    if (frame == kZeroFrame) return;
    Record& record = records_[frame];
    if (record.references == 0) [[unlikely]] {
      CHECK(pinned(frame));
      note_first_reference(frame);
    }
    record.references += 1;
  }
  void release(FrameId frame) REQUIRES(frames_lock);
  void unpin(FrameId frame) REQUIRES(frames_lock);  // After Reservation::allocate_pinned.
  uint32_t references(FrameId frame) const { return records_[frame].references; }
  bool pinned(FrameId frame) const REQUIRES(frames_lock) {
    return (pins(frame).load(std::memory_order_acquire) & ~kReferenced) != 0;
  }
  bool in_use(FrameId frame) const REQUIRES(frames_lock) {
    return references(frame) > 0 || pinned(frame);
  }

  // A guest's frames lie all over the arena, so a walk of its pages waits for memory at each one
  // unless it asks well ahead.
  void prefetch(FrameId frame) const {
    __builtin_prefetch(&record_slots_[raw(frame)]);
    arena_.prefetch_flag(frame);
  }

  FrameIdentity identity(FrameId frame) const { return {frame, records_[frame].generation}; }
  bool current(FrameIdentity identity) const {
    return records_[identity.frame].generation == identity.generation;
  }

  // Prefaults what is kept about the lowest `count` frames, which are the first to be used.
  void prefault_records(uint32_t count) const;

  // Gives a frame a new life as private memory, if its one reference is all that it has.
  [[nodiscard]] bool take_over(FrameId frame) REQUIRES(frames_lock);

 private:
  friend class Pins;
  friend class Reservation;

  struct Record {
    FramesCount<uint32_t> references;
    mutable uint32_t pins = 0;  // With kReferenced.
    FramesCount<uint32_t> generation;
  };
  // While a frame's pins have this bit, their count changes atomically, with or without the lock.
  // Otherwise it needs the lock, since the last pin frees the frame.
  static constexpr uint32_t kReferenced = 1U << 31;

  explicit FrameStore(Arena arena);
  std::atomic_ref<uint32_t> pins(FrameId frame) const {
    return std::atomic_ref(records_[frame].pins);
  }
  void note_first_reference(FrameId frame) REQUIRES(frames_lock) {
    pins(frame).store(pins(frame).load(std::memory_order_relaxed) | kReferenced,
                      std::memory_order_release);
  }
  // Adds to the count of pins, and gives the new one. Empty if the frame has no references.
  std::optional<uint32_t> count_pins_unlocked(FrameId frame, int more);
  void note_peak() REQUIRES(frames_lock);
  void end_life(FrameId frame) REQUIRES(frames_lock);
  void free_if_unused(FrameId frame) REQUIRES(frames_lock);

  Arena arena_;
  TemplateIndex templates_;
  FreeList free_list_ GUARDED_BY(frames_lock);
  SparseArray<FrameId, Record> records_;
  const std::span<Record> record_slots_ = records_.slots();  // For prefetching and prefaulting.
  std::atomic<uint32_t> cap_ = capacity();
  FramesCount<uint32_t> used_;
  FramesCount<uint32_t> reserved_;
  FramesCount<uint32_t> peak_;
  std::atomic<uint64_t> frames_left_alone_ = 0;
};

inline Status out_of_frames() { return error(Code::kResourceExhausted, "no frame is free"); }

// What a new frame holds. kAnything may be another guest's data: overwrite all of it, or keep the
// frame absent, before any guest can see it.
enum class Fill { kAnything, kZeros };

// A claim on part of the cap. What is left of it returns to the store when it is destroyed, which
// takes frames_lock. Thread-safe.
class Reservation {
 public:
  explicit Reservation(FrameStore& store) : store_(store) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { shrink_to(0); }

  uint32_t frames() const { return frames_; }
  uint64_t allocated() const { return allocated_; }  // In its whole life.
  // Gets as near to `frames` as the cap allows, and returns whether it got there.
  bool grow_to(uint64_t frames) EXCLUDES(frames_lock);
  void shrink_to(uint64_t frames) EXCLUDES(frames_lock);

  // A frame with one reference, for the caller to put in a table. It comes out of the reservation
  // if any is left, or else out of what nobody has reserved. Even a reserved frame is not to be
  // had if the arena is in a file, and its file system is full.
  std::optional<FrameId> allocate(Fill fill = Fill::kAnything, FreeList::Extent* extent = nullptr)
      REQUIRES(frames_lock);
  // A frame with only a pin. It is the one that is `wanted`, if that is free.
  std::optional<FrameId> allocate_pinned(std::optional<FrameId> wanted) REQUIRES(frames_lock);
  // Fills the list with such frames, all absent. If there are too few, it takes none.
  bool allocate_absent(std::span<FrameId> frames) REQUIRES(frames_lock);

 private:
  void charge(uint32_t frames) REQUIRES(frames_lock);

  FrameStore& store_;
  FramesCount<uint32_t> frames_;
  FramesCount<uint64_t> allocated_;
};

// Pins, which are dropped when this is destroyed. That may take frames_lock.
class Pins {
 public:
  explicit Pins(FrameStore& store) : store_(store) {}
  Pins(const Pins&) = delete;
  Pins& operator=(const Pins&) = delete;
  ~Pins() { drop(frames_.size()); }

  void reserve(size_t pins) { frames_.reserve(pins); }
  void add(FrameId frame) REQUIRES(frames_lock);
  // Several times faster than one by one.
  void add(std::span<const FrameId> frames) REQUIRES(frames_lock);
  // Pins what `look_up` gives, which reads an entry of a page table. It takes frames_lock only if
  // that entry changes meanwhile.
  void add_mapped(absl::FunctionRef<FrameId()> look_up) EXCLUDES(frames_lock);
  // Allocates a frame that has only this pin, until somebody retains it. It is the one that is
  // `wanted`, if that is free.
  std::optional<FrameId> add_new(Reservation& reservation, std::optional<FrameId> wanted = {})
      REQUIRES(frames_lock);
  void drop(size_t most) EXCLUDES(frames_lock);  // The newest first.

  size_t size() const { return frames_.size(); }
  FrameId operator[](size_t i) const { return frames_[i]; }
  std::span<const FrameId> frames() const { return frames_; }

 private:
  FrameStore& store_;
  std::vector<FrameId> frames_;
};

}  // namespace caravan

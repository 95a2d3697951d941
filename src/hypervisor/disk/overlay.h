#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <span>

#include "base/file.h"
#include "base/ids.h"
#include "hypervisor/disk/base.h"
#include "hypervisor/disk/block_set.h"

namespace caravan::disk {

// The two files of a VM's disk, in its folder.
inline constexpr const char* kBaseFile = "base";
inline constexpr const char* kOverlayFile = "overlay";
// A third ties it to a saved memory. Whoever lets a guest write the disk removes that first.
inline constexpr const char* kStampFile = "stamp";

// A VM's disk: a base that is only read, and a file with what the VM has written over it.
//
//   | each block at its own offset, with holes for the others | a bit for each block that is here |
//
// A bit reaches the file only after its block is durable. So after a power cut each block is as it
// was at the last `flush`, or newer.
//
// Threads and processes may use it at once, but only one at a time may write a block.
class Overlay {
 public:
  static constexpr uint64_t kBlockBytes = kPageBytes;
  static constexpr uint64_t kBytesPerBitmapPage = kPageBytes * 8 * kBlockBytes;

  // What all who have it open must have in common, besides its set of blocks. Both start as zeros.
  struct State {
    std::atomic<bool> loaded;
    std::atomic<bool> written;   // Since the last flush.
    std::atomic<bool> flushing;  // Or whoever was has died.
    std::atomic<bool> failed;
    // The pages of the bitmap that differ from the file's.
    std::array<BlockSet::Word, BlockSet::words_for(kMaxBytes / kBytesPerBitmapPage)> unsaved;
  };

  // Makes an empty file the overlay of a base of that size.
  static Status format(const Fd& overlay, uint64_t bytes);
  // Without a base, only whole blocks can be written, and only its own be read.
  static Result<Overlay> open(Fd base, Fd overlay, uint64_t bytes, State& state, BlockSet blocks);
  // For a process that has it to itself, and so `claim`s it.
  static Result<Overlay> open(Fd base, Fd overlay);

  // For the one process that lets a guest write it. It fails while another has done so.
  Status claim() const;
  // Waits for any other thread or process that has this lock, which lasts as long as the result.
  enum class Lock { kBitmap, kLog };
  Result<Fd> lock(Lock which) const;

  uint64_t bytes() const { return bytes_; }
  bool has(uint64_t block) const { return blocks_.contains(block); }
  Status read(uint64_t offset, std::span<std::byte> to) const;
  // RESOURCE_EXHAUSTED if the file system is full. It may then be repeated.
  Status write(uint64_t offset, std::span<const std::byte> from);
  Status make_room(uint64_t offset, uint64_t bytes) const;
  // Makes a block the base's again.
  void drop(uint64_t block);
  // Linux forgets the writes that it could not make durable. So after one failure, all fail.
  Status flush();

  // An operator may replace or remove a folder while its guest runs.
  bool is_in(const std::filesystem::path& folder) const;
  bool has_a_name() const;
  uint64_t inode() const;
  // Makes a durable copy of it in the folder, and goes on with that. Nothing may write meanwhile.
  Status copy_back_to(const std::filesystem::path& folder);

  // Writes its blocks into a copy of the base.
  Status merge_into(const Fd& image) const;

 private:
  Overlay(Fd base, Fd overlay, uint64_t bytes, State& state, BlockSet blocks);

  Status load();
  void note_change(uint64_t block);
  Status check_range(uint64_t offset, size_t length) const;
  Status copy_up(uint64_t block);
  bool sync(bool whole_bitmap);

  Fd base_;
  Fd overlay_;
  uint64_t bytes_;
  State* state_;
  BlockSet blocks_;
  std::shared_ptr<void> unshared_;  // Where those two are, if no other process has them.
};

}  // namespace caravan::disk

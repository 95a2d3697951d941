#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/file.h"
#include "base/ids.h"
#include "base/status.h"

namespace caravan {

// This calls the C library. GCC makes a loop over bytes of `std::ranges::copy`, and of a `memcpy`
// of this size an instruction that takes half as long again over memory that is not in the cache.
inline void copy_page(PageView from, std::byte* to) { std::copy_n(from.data(), kPageBytes, to); }

// A host's physical memory, as the agent and every guest map it.
//
// It is two files. One holds the frames and nothing else, so its size on disk is the memory in use.
// The other, the ledger, starts with a flag for each frame that says "absent": the frame is mapped,
// but its bytes are still on their way from another host. Because presence belongs to the frame and
// not to the page, one arrival serves every guest that shares it. The rest of the ledger is the
// agent's.
class Arena {
 public:
  static constexpr uint32_t kMaxFrames = (1U << 31) - 1;

  // The zero frame comes first, so frames 1 to `capacity` are the real ones.
  static size_t frames_file_bytes(uint32_t capacity) { return (capacity + 1UL) * kPageBytes; }
  static size_t flags_bytes(uint32_t capacity) { return (capacity / kPageBytes + 1) * kPageBytes; }

  static Result<Arena> map(Fd frames, Fd ledger);

  uint32_t capacity() const { return static_cast<uint32_t>(frames_.size() / kPageBytes - 1); }

  PageView read(FrameId frame) const {
    return frame == kZeroFrame ? PageView(kZeros) : write(frame);
  }
  MutablePageView write(FrameId frame) const {
    return MutablePageView(frames_.at(raw(frame) * kPageBytes), kPageBytes);
  }

  // Shows each frame in turn, with its place in the list. The processor does not read ahead from
  // one page to the next, so this asks for each in good time.
  void visit(std::span<const FrameId> frames, absl::FunctionRef<void(size_t, PageView)> see) const;

  // Fills each frame with its page of `bytes`, and passes over those of the zero frame.
  void copy_in(std::span<const FrameId> frames, std::span<const std::byte> bytes) const;

  // The same for frames that have memory behind them, and that nobody is about to read.
  void stream_in(std::span<const FrameId> frames, std::span<const std::byte> bytes) const;

  // Returns the memory behind a frame that stays in use, and unmaps it from every process.
  void hollow_out(FrameId frame) const;

  bool absent(FrameId frame) const { return flag(frame).load(std::memory_order_acquire); }
  void set_absent(FrameId frame, bool absent) const {
    flag(frame).store(absent, std::memory_order_release);
  }
  void prefetch_flag(FrameId frame) const { __builtin_prefetch(&flag(frame)); }

  const SharedFile& frames_file() const { return frames_; }
  const SharedFile& ledger_file() const { return ledger_; }

 private:
  // Reading a hole in shared memory would fill it, so the zero frame is read from here.
  static constexpr std::byte kZeros[kPageBytes] = {};

  Arena(SharedFile frames, SharedFile ledger)
      : frames_(std::move(frames)), ledger_(std::move(ledger)) {}

  std::atomic<bool>& flag(FrameId frame) const {
    return *ledger_.at<std::atomic<bool>>(raw(frame));
  }

  SharedFile frames_;
  SharedFile ledger_;
};

}  // namespace caravan

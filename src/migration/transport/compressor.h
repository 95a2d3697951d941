#pragma once

#include <zstd.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "base/clock.h"
#include "base/meters.h"
#include "base/status.h"
#include "migration/transfer/message.h"

namespace caravan {

// Compresses one stream's payloads for as long as that pays.
//
// After each that would not shrink, it lets twice as many go by untried, so incompressible memory
// costs next to nothing, and a compressible stretch is still noticed within a few megabytes.
class Compressor {
 public:
  static constexpr int kQuickest = 1;

  // Empty if the payload is better sent as it is. The result lasts until the next call.
  //
  // At the quickest level it stands alone. At any other it refers to the last megabytes of such
  // payloads, so one Decompressor must be given all of those, in order.
  std::optional<std::span<const std::byte>> compress(std::span<const std::byte> payload,
                                                     int level = kQuickest);

 private:
  using Context = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

  std::optional<size_t> compress_alone(std::span<const std::byte> payload);
  size_t compress_on(std::span<const std::byte> payload, int level);

  Context context_{nullptr, ZSTD_freeCCtx};
  Context running_{nullptr, ZSTD_freeCCtx};
  int running_level_ = 0;  // Of its open frame, if it has one.
  Payload packed_;
  uint32_t rest_ = 0;
  uint32_t next_rest_ = 1;
};

class Decompressor {
 public:
  static Result<size_t> plain_bytes(std::span<const std::byte> packed);
  Status decompress(std::span<const std::byte> packed, Payload& payload);

 private:
  using Context = std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)>;

  bool decompress_on(std::span<const std::byte> packed, std::span<std::byte> plain);

  Context context_{nullptr, ZSTD_freeDCtx};
  Context running_{nullptr, ZSTD_freeDCtx};
};

// How hard the streams of a slow link compress. There bytes are all that counts, so they go as deep
// as some processors' worth of time allows, for as long as the link stays as full as it was at the
// quickest level.
class Effort {
 public:
  // These two are thread-safe.
  int level() const;
  void spend(Duration time) { spent_ns_ += time / 1ns; }  // On a payload that has shrunk.

  // Every few milliseconds, with all that the link has sent.
  void review(double most_processors, uint64_t bytes_sent, Instant now);
  double processors() const { return lately_.per_second() / 1e9; }

 private:
  std::atomic<size_t> step_ = 0;
  std::atomic<uint64_t> spent_ns_ = 0;
  RateMeter lately_{20ms};
  uint64_t spent_ns_at_choice_ = 0;
  uint64_t bytes_at_choice_ = 0;
  Instant chosen_at_ = kNever;
  double full_bytes_per_s_ = 0;
  Instant holds_until_{};  // It goes no deeper until then, after a level that was too deep.
  Duration next_hold_ = 500ms;
};

}  // namespace caravan

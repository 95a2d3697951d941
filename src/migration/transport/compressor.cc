#include "migration/transport/compressor.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"

namespace caravan {
namespace {

// A payload that stands alone is one frame of zstd. Any other begins with its plain size instead,
// which is less than a frame's magic number, and goes on with a part of a frame.
using Head = uint32_t;
static_assert(Message::kMaxPartBytes < ZSTD_MAGICNUMBER);

constexpr int kWindowLog = 21;

Head head_of(std::span<const std::byte> packed) {
  Head head = 0;
  if (packed.size() < sizeof head) return ZSTD_MAGICNUMBER;
  std::memcpy(&head, packed.data(), sizeof head);
  return le32toh(head);
}

// Each takes some 2.5 times as long as the one before, and saves 5 to 8% more of real memory. See
// journal/compression.md.
constexpr std::array kLevels = {Compressor::kQuickest, 3, 5, 9};
constexpr double kCostOfAStep = 2.5;

}  // namespace

std::optional<std::span<const std::byte>> Compressor::compress(std::span<const std::byte> payload,
                                                               int level) {
  constexpr uint32_t kLongestRest = 64;
  if (payload.empty()) return std::nullopt;
  if (rest_ > 0) {
    --rest_;
    return std::nullopt;
  }

  // What goes into a running frame must be sent, so noise is first told by the quickest level.
  const bool alone = level == kQuickest || next_rest_ > 1;
  const std::optional<size_t> size = alone ? compress_alone(payload) : compress_on(payload, level);
  if (size && *size <= payload.size() - payload.size() / 16) {
    next_rest_ = 1;
  } else {
    rest_ = std::exchange(next_rest_, std::min(2 * next_rest_, kLongestRest));
  }
  if (!size) return std::nullopt;
  return packed_.bytes().first(*size);
}

std::optional<size_t> Compressor::compress_alone(std::span<const std::byte> payload) {
  if (!context_) context_.reset(ZSTD_createCCtx());
  // It fails unless it saves a sixteenth.
  packed_.resize(payload.size() - payload.size() / 16);
  const size_t size = ZSTD_compressCCtx(context_.get(), packed_.bytes().data(), packed_.size(),
                                        payload.data(), payload.size(), kQuickest);
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
}

// A frame keeps its level, so the first payload at another ends it.
size_t Compressor::compress_on(std::span<const std::byte> payload, int level) {
  if (!running_) running_.reset(ZSTD_createCCtx());
  if (running_level_ == 0) {
    running_level_ = level;
    ZSTD_CCtx_setParameter(running_.get(), ZSTD_c_compressionLevel, level);
    ZSTD_CCtx_setParameter(running_.get(), ZSTD_c_windowLog, kWindowLog);
  }
  if (level != running_level_) running_level_ = 0;

  const Head head = htole32(payload.size());
  packed_.resize(sizeof head + ZSTD_compressBound(payload.size()));
  std::memcpy(packed_.bytes().data(), &head, sizeof head);
  ZSTD_inBuffer in{payload.data(), payload.size(), 0};
  ZSTD_outBuffer out{packed_.bytes().data(), packed_.size(), sizeof head};
  const size_t left = ZSTD_compressStream2(running_.get(), &out, &in,
                                           running_level_ == 0 ? ZSTD_e_end : ZSTD_e_flush);
  CHECK(left == 0);
  return out.pos;
}

Result<size_t> Decompressor::plain_bytes(std::span<const std::byte> packed) {
  // The codes for "unknown" and "malformed" are huge too.
  const unsigned long long size = head_of(packed) == ZSTD_MAGICNUMBER
                                      ? ZSTD_getFrameContentSize(packed.data(), packed.size())
                                      : head_of(packed);
  if (size > Message::kMaxPartBytes) return protocol_error("a compressed payload is too large");
  return size;
}

Status Decompressor::decompress(std::span<const std::byte> packed, Payload& payload) {
  ASSIGN_OR_RETURN(const size_t size, plain_bytes(packed));
  if (!context_) context_.reset(ZSTD_createDCtx());
  payload.resize(0);
  payload.resize(size);
  const bool whole = head_of(packed) == ZSTD_MAGICNUMBER
                         ? ZSTD_decompressDCtx(context_.get(), payload.bytes().data(), size,
                                               packed.data(), packed.size()) == size
                         : decompress_on(packed, payload.bytes());
  return whole ? ok() : protocol_error("a payload cannot be decompressed");
}

bool Decompressor::decompress_on(std::span<const std::byte> packed, std::span<std::byte> plain) {
  if (!running_) {
    running_.reset(ZSTD_createDCtx());
    ZSTD_DCtx_setParameter(running_.get(), ZSTD_d_windowLogMax, kWindowLog);
  }
  ZSTD_inBuffer in{packed.data(), packed.size(), sizeof(Head)};
  ZSTD_outBuffer out{plain.data(), plain.size(), 0};
  for (size_t done = 0; in.pos < in.size || out.pos < out.size;) {
    if (ZSTD_isError(ZSTD_decompressStream(running_.get(), &out, &in)) != 0 ||
        std::exchange(done, in.pos + out.pos) == in.pos + out.pos) {
      running_.reset();
      return false;
    }
  }
  return true;
}

int Effort::level() const { return kLevels.at(step_); }

void Effort::review(double most_processors, uint64_t bytes_sent, Instant now) {
  constexpr Duration kChoiceInterval = 200ms;
  constexpr Duration kLongestHold = 8s;
  constexpr double kMargin = 0.85;
  constexpr double kLeastFullness = 0.94;  // Below that, a step has lost more than it has saved.
  const uint64_t spent_ns = spent_ns_;
  lately_.sample(spent_ns, now);
  chosen_at_ = std::min(chosen_at_, now);
  if (now - chosen_at_ < kChoiceInterval) return;
  const double seconds = to_seconds(now - std::exchange(chosen_at_, now));
  const auto rate_of = [&](uint64_t total, uint64_t& before) {
    return static_cast<double>(total - std::exchange(before, total)) / seconds;
  };
  const double used = rate_of(spent_ns, spent_ns_at_choice_) / 1e9;
  const double bytes_per_s = rate_of(bytes_sent, bytes_at_choice_);
  const bool steady = bytes_per_s * kLeastFullness <= full_bytes_per_s_;
  full_bytes_per_s_ = step_ == 0 ? bytes_per_s : std::max(full_bytes_per_s_, bytes_per_s);

  if (step_ > 0 &&
      (used == 0 || used > most_processors || bytes_per_s < kLeastFullness * full_bytes_per_s_)) {
    --step_;
    holds_until_ = now + std::exchange(next_hold_, std::min(2 * next_hold_, kLongestHold));
  } else if (step_ + 1 < kLevels.size() && used > 0 && steady && now >= holds_until_ &&
             used * kCostOfAStep < kMargin * most_processors) {
    ++step_;
  }
}

}  // namespace caravan

#include "migration/transport/compressor.h"

#include <algorithm>

namespace caravan {

std::optional<std::span<const std::byte>> Compressor::compress(std::span<const std::byte> payload) {
  constexpr int kLevel = 1;
  constexpr uint32_t kLongestRest = 64;
  if (payload.empty()) return std::nullopt;
  if (rest_ > 0) {
    --rest_;
    return std::nullopt;
  }

  if (!context_) context_.reset(ZSTD_createCCtx());
  // It fails unless it saves a sixteenth.
  packed_.resize(payload.size() - payload.size() / 16);
  const size_t size = ZSTD_compressCCtx(context_.get(), packed_.bytes().data(), packed_.size(),
                                        payload.data(), payload.size(), kLevel);
  if (ZSTD_isError(size) != 0) {
    rest_ = std::exchange(next_rest_, std::min(2 * next_rest_, kLongestRest));
    return std::nullopt;
  }
  next_rest_ = 1;
  return packed_.bytes().first(size);
}

Result<size_t> Decompressor::plain_bytes(std::span<const std::byte> packed) {
  // The codes for "unknown" and "malformed" are huge too.
  const unsigned long long size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > Message::kMaxPartBytes) return protocol_error("a compressed payload is too large");
  return size;
}

Status Decompressor::decompress(std::span<const std::byte> packed, Payload& payload) {
  ASSIGN_OR_RETURN(const size_t size, plain_bytes(packed));
  if (!context_) context_.reset(ZSTD_createDCtx());
  payload.resize(0);
  payload.resize(size);
  if (ZSTD_decompressDCtx(context_.get(), payload.bytes().data(), size, packed.data(),
                          packed.size()) != size) {
    return protocol_error("a payload cannot be decompressed");
  }
  return ok();
}

}  // namespace caravan

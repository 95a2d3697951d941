#pragma once

#include <zstd.h>

#include <memory>
#include <optional>
#include <span>

#include "base/status.h"
#include "migration/transfer/message.h"

namespace caravan {

// Compresses one stream's payloads for as long as that pays. Each payload stands alone.
//
// After each that would not shrink, it lets twice as many go by untried, so incompressible memory
// costs next to nothing, and a compressible stretch is still noticed within a few megabytes.
class Compressor {
 public:
  // Empty if the payload is better sent as it is. The result lasts until the next call.
  std::optional<std::span<const std::byte>> compress(std::span<const std::byte> payload);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
  Payload packed_;
  uint32_t rest_ = 0;
  uint32_t next_rest_ = 1;
};

class Decompressor {
 public:
  static Result<size_t> plain_bytes(std::span<const std::byte> packed);
  Status decompress(std::span<const std::byte> packed, Payload& payload);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{nullptr, ZSTD_freeDCtx};
};

}  // namespace caravan

#pragma once

#include <cstdint>

#include "migration/transfer/message.h"

namespace caravan {

// Writes each page of a Map as a small number, nearly always one byte on the wire:
//
//   0   private: its bytes will be sent as this guest's page
//   1   the zero frame
//   2+  a share, as its distance from the one that the previous share predicts
//
// Pages of a template map shares in step with their page numbers, so the distance is mostly 0. Use
// one codec for each Map, and feed it the pages in order.
class MapCodec {
 public:
  static constexpr uint64_t kPrivate = 0;
  static constexpr uint64_t kZero = 1;

  uint64_t encode(PageNumber page, ShareId share) {
    const uint32_t offset = raw(share) - raw(page);
    const auto distance = static_cast<int32_t>(offset - std::exchange(offset_, offset));
    return kFirstShare +
           (static_cast<uint32_t>(distance) << 1 ^ static_cast<uint32_t>(distance >> 31));
  }

  ShareId decode(PageNumber page, uint64_t code) {
    const auto zigzag = static_cast<uint32_t>(code - kFirstShare);
    offset_ += zigzag >> 1 ^ (0U - (zigzag & 1));
    return ShareId{raw(page) + offset_};
  }

 private:
  static constexpr uint64_t kFirstShare = 2;

  uint32_t offset_ = 0;  // Share minus page. It wraps round.
};

}  // namespace caravan

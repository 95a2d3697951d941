#pragma once

// A Map lists its pages in runs. Each run is one code, a varint that is nearly always one byte. The
// two lowest bits of a code say what the rest of it means:
//
//   0   so many pages, less one, are private: their bytes will be sent as this guest's pages
//   1   so many map the zero frame
//   2   so many map shares, in step with the previous share
//   3   one page maps a share that is so far out of step
//
// Pages of a template map shares in step with their page numbers, so the last is rare for them.

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "migration/transfer/message.h"

namespace caravan {

struct MapRun {
  enum class Kind : uint32_t { kPrivate, kZero, kShares };

  Kind kind;
  uint32_t first_page;
  uint32_t pages;
  uint32_t first_share;  // For kShares. The others follow it.

  uint32_t end_page() const { return first_page + pages; }
};

// Empty unless the map has from 1 to kSliceEntries pages.
std::optional<std::vector<MapRun>> runs_of(const wire::Map& map);

// Give it the map's pages in order, from its `first_page` on, and then call `finish`.
class MapWriter {
 public:
  explicit MapWriter(wire::Map& map) : codes_(*map.mutable_codes()) {}

  void add(MapRun::Kind kind) {
    if (kind != kind_) finish();
    kind_ = kind;
    ++pages_;
  }
  void add(PageNumber page, ShareId share) {
    const uint32_t offset = raw(share) - raw(page);
    offset == offset_ ? add(MapRun::Kind::kShares) : jump(offset);
  }
  void finish() {
    if (pages_ > 0) put(uint64_t{std::exchange(pages_, 0) - 1} << 2 | raw(kind_));
  }

 private:
  void put(uint64_t code) {
    for (; code >= 0x80; code >>= 7) codes_.push_back(static_cast<char>(code | 0x80));
    codes_.push_back(static_cast<char>(code));
  }
  void jump(uint32_t offset);

  std::string& codes_;
  MapRun::Kind kind_{};  // Of the run that is open.
  uint32_t pages_ = 0;
  uint32_t offset_ = 0;  // Share minus page. It wraps round.
};

}  // namespace caravan

#include "migration/transfer/map_codec.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/environment.h"

namespace caravan {
namespace {

constexpr uint64_t kJump = 3;

}  // namespace

std::optional<std::vector<MapRun>> runs_of(const wire::Map& map) {
  uint32_t room = kSliceEntries;
  std::vector<MapRun> runs;
  runs.reserve(std::min<size_t>(map.codes().size(), room));
  uint32_t page = map.first_page();
  uint32_t offset = 0;
  google::protobuf::io::CodedInputStream codes(reinterpret_cast<const uint8_t*>(map.codes().data()),
                                               static_cast<int>(map.codes().size()));
  for (uint64_t code = 0; !codes.ExpectAtEnd();) {
    if (!codes.ReadVarint64(&code)) return std::nullopt;
    auto kind = static_cast<MapRun::Kind>(code % 4);
    uint64_t length = code / 4 + 1;
    if (code % 4 == kJump) {
      const auto zigzag = static_cast<uint32_t>(code / 4);
      offset += zigzag >> 1 ^ (0U - (zigzag & 1));
      kind = MapRun::Kind::kShares;
      length = 1;
    }
    if (length > room) return std::nullopt;
    runs.push_back({kind, page, static_cast<uint32_t>(length), page + offset});
    page += runs.back().pages;
    room -= runs.back().pages;
  }
  if (runs.empty()) return std::nullopt;
  return runs;
}

void MapWriter::jump(uint32_t offset) {
  finish();
  const auto distance = static_cast<int32_t>(offset - std::exchange(offset_, offset));
  const uint32_t zigzag =
      static_cast<uint32_t>(distance) << 1 ^ static_cast<uint32_t>(distance >> 31);
  put(uint64_t{zigzag} << 2 | kJump);
}

}  // namespace caravan

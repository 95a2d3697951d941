#include "migration/transfer/survey.h"

#include <algorithm>
#include <array>

#include "migration/transfer/map_codec.h"

namespace caravan {
namespace {

// The parts of a disk that have not been written are not sent even so.
void share_nothing(const GuestMemory& memory, uint32_t page, std::span<ShareId> shares) {
  const uint32_t memory_pages = memory.memory_pages();
  for (ShareId& share : shares) {
    const bool unwritten = page >= memory_pages && memory.identify(PageNumber{page}) == kZeroFrame;
    share = unwritten ? ShareMap::kZeros : ShareMap::kPrivate;
    ++page;
  }
}

}  // namespace

Survey Survey::of(GuestIndex guest, const GuestMemory& memory, ShareMap* shares) {
  Survey survey;
  survey.backlog.grow_to(memory.pages(), memory.pages());
  std::array<ShareId, kEntriesPerHold> buffer{};
  const uint32_t memory_pages = memory.memory_pages();
  for (uint32_t next = 0; next < memory.pages();) {
    wire::Map map;
    map.set_guest(raw(guest));
    map.set_first_page(next);
    MapWriter writer(map);
    for (const uint32_t end = std::min(next + kSliceEntries, memory.pages()); next < end;) {
      const std::span found = std::span(buffer).first(std::min(kEntriesPerHold, end - next));
      shares != nullptr ? shares->enrol(memory, PageNumber{next}, found)
                        : share_nothing(memory, next, found);
      for (const ShareId share : found) {
        const PageNumber page{next++};
        if (share == ShareMap::kZeros) {
          writer.add(MapRun::Kind::kZero);
        } else if (share == ShareMap::kPrivate) {
          writer.add(MapRun::Kind::kPrivate);
          survey.backlog.add_unwritten(page);
          if (raw(page) >= memory_pages) ++survey.disk_pages;
        } else {
          writer.add(page, share);
          survey.breaks.add(raw(page), raw(share));
        }
      }
    }
    writer.finish();
    survey.maps.push_back(map.SerializeAsString());
  }
  return survey;
}

}  // namespace caravan

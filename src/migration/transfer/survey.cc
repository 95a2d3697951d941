#include "migration/transfer/survey.h"

#include <algorithm>
#include <array>

#include "migration/transfer/map_codec.h"

namespace caravan {

Survey Survey::of(GuestIndex guest, const GuestMemory& memory, ShareMap* shares) {
  Survey survey;
  survey.backlog.grow_to(memory.pages(), memory.pages());
  std::array<ShareId, kEntriesPerHold> buffer{};
  for (uint32_t next = 0; next < memory.pages();) {
    wire::Map map;
    map.set_guest(raw(guest));
    map.set_first_page(next);
    MapWriter writer(map);
    for (const uint32_t end = std::min(next + kSliceEntries, memory.pages()); next < end;) {
      const std::span found = std::span(buffer).first(std::min(kEntriesPerHold, end - next));
      shares != nullptr ? shares->enrol(memory, PageNumber{next}, found)
                        : std::fill(found.begin(), found.end(), ShareMap::kPrivate);
      for (const ShareId share : found) {
        const PageNumber page{next++};
        if (share == ShareMap::kZeros) {
          writer.add(MapRun::Kind::kZero);
        } else if (share == ShareMap::kPrivate) {
          writer.add(MapRun::Kind::kPrivate);
          survey.backlog.add_unwritten(page);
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

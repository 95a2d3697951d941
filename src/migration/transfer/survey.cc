#include "migration/transfer/survey.h"

#include <algorithm>
#include <array>

#include "base/random.h"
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
  const uint32_t slices = (memory.pages() - 1) / kSliceEntries + 1;
  survey.maps.resize(slices);
  // Guests that are walked side by side begin apart, or all would queue to enter the same shares.
  const uint64_t start = memory.mapped_by_kernel() ? 0 : to_range(mix(raw(guest)), slices);
  for (uint32_t done = 0; done < slices; ++done) {
    const uint32_t slice = (start + done) % slices;
    uint32_t next = slice * kSliceEntries;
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
    survey.maps[slice] = map.SerializeAsString();
  }
  return survey;
}

}  // namespace caravan

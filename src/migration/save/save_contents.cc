#include "migration/save/save_contents.h"

#include <algorithm>
#include <array>

#include "migration/save/save_codec.h"
#include "migration/transfer/audit.h"

namespace caravan {
namespace {

using Kind = MapRun::Kind;

void extend(std::vector<MapRun>& table, Kind kind, uint32_t page, uint32_t share) {
  if (!table.empty() && table.back().kind == kind &&
      (kind != Kind::kShares || table.back().first_share + table.back().pages == share)) {
    ++table.back().pages;
  } else {
    table.push_back({kind, page, 1, share});
  }
}

}  // namespace

SaveContents::SaveContents(const wire::Offer& offer)
    : zero_hash_(hash_bytes(std::array<std::byte, kPageBytes>{}, offer.audit_seed())),
      shares_(offer.share_numbers()) {
  for (const wire::Offer::Guest& guest : offer.guests()) guests_.push_back({guest.pages()});
}

void SaveContents::note(const wire::Map& map) {
  std::string encoded = map.SerializeAsString();
  const MutexLock lock(mutex_);
  guests_[GuestIndex{map.guest()}].maps.emplace_back(map.first_page(), std::move(encoded));
}

void SaveContents::note(const wire::Frames& frames, uint32_t block,
                        std::span<const uint64_t> hashes) {
  const MutexLock lock(mutex_);
  auto hash = hashes.begin();
  for (const uint32_t share : frames.shares()) shares_[ShareId{share}] = *hash++;
  for (const wire::Pages& list : frames.private_pages()) {
    std::deque<Written>& written = guests_[GuestIndex{list.guest()}].written;
    for (const uint32_t page : list.pages()) written.push_back({page, block, *hash++});
  }
}

// It leaves them in the order of their pages.
void SaveContents::keep_newest(std::deque<Written>& written, saved::Image& image) {
  std::ranges::sort(written, {},
                    [](const Written& each) { return uint64_t{each.page} << 32 | ~each.block; });
  for (size_t i = 1; i < written.size(); ++i) {
    if (written[i].page == written[i - 1].page)
      image.add_superseded(page_in_block(written[i].block, written[i].page));
  }
  written.erase(std::ranges::unique(written, {}, &Written::page).begin(), written.end());
}

uint32_t SaveContents::close(GuestIndex guest, saved::Image& image, wire::Digests& digests) {
  auto [pages, maps, written] = std::exchange(guests_[guest], {});
  std::ranges::sort(maps);
  keep_newest(written, image);

  std::vector<Digest> blocks((pages - 1) / Audit::kBlockPages + 1);
  std::vector<MapRun> table;
  auto next = written.begin();
  wire::Map map;
  for (const auto& [first_page, encoded] : maps) {
    CHECK(map.ParseFromString(encoded));
    const std::vector<MapRun> surveyed = runs_of(map).value();
    for (const MapRun& run : surveyed) {
      for (uint32_t page = run.first_page; page < run.end_page(); ++page) {
        // A page that has left its share since the survey has been written as the guest's own.
        const bool own = next != written.end() && next->page == page;
        const uint32_t share = run.first_share + page - run.first_page;
        const uint64_t hash = own                         ? next++->hash
                              : run.kind == Kind::kShares ? shares_[ShareId{share}]
                              : run.kind == Kind::kZero   ? zero_hash_
                                                          : 0;
        extend(table, own ? Kind::kPrivate : run.kind, page, share);
        blocks[page / Audit::kBlockPages].add(PageNumber{page}, hash);
      }
    }
  }
  encode_table(table, image);
  for (const Digest& block : blocks) *digests.add_blocks() = to_wire(block);
  const Digest whole = sum_of(digests);
  image.set_sum(whole.sum);
  image.set_weighted_sum(whole.weighted_sum);
  return written.size();
}

Digest sum_of(const wire::Digests& digests) {
  Digest whole;
  for (const wire::Digest& block : digests.blocks()) {
    whole.sum += block.sum();
    whole.weighted_sum += block.weighted_sum();
  }
  return whole;
}

}  // namespace caravan

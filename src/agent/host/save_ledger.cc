#include "agent/host/save_ledger.h"

#include <algorithm>
#include <array>

#include "migration/transfer/audit.h"
#include "migration/transfer/map_codec.h"

namespace caravan {

SaveLedger::SaveLedger(const wire::Offer& offer)
    : zero_hash_(hash_bytes(std::array<std::byte, kPageBytes>{}, offer.audit_seed())),
      shares_(offer.share_numbers()) {
  for (const wire::Offer::Guest& guest : offer.guests()) guests_.push_back({guest.pages()});
}

void SaveLedger::note(const wire::Map& map) {
  std::string encoded = map.SerializeAsString();
  const MutexLock lock(mutex_);
  guests_[GuestIndex{map.guest()}].maps.push_back(std::move(encoded));
}

void SaveLedger::note(const wire::Frames& frames, std::span<const uint64_t> hashes) {
  const MutexLock lock(mutex_);
  auto hash = hashes.begin();
  for (const uint32_t share : frames.shares()) shares_[ShareId{share}] = *hash++;
  for (const wire::Pages& list : frames.private_pages()) {
    std::vector<Written>& written = guests_[GuestIndex{list.guest()}].written;
    for (const uint32_t page : list.pages()) written.push_back({page, frames.stamp(), *hash++});
  }
}

uint32_t SaveLedger::close(GuestIndex guest, saved::Image& image) {
  auto [pages, maps, written] = std::exchange(guests_[guest], {});
  // For each page the highest stamp wins.
  std::ranges::sort(written, {},
                    [](const Written& each) { return uint64_t{each.page} << 32 | ~each.stamp; });
  written.erase(std::ranges::unique(written, {}, &Written::page).begin(), written.end());

  std::vector<Digest> blocks((pages - 1) / Audit::kBlockPages + 1);
  wire::Map map;
  for (std::string& encoded : maps) {
    CHECK(map.ParseFromString(encoded));
    image.add_maps(std::move(encoded));
    auto next = std::ranges::lower_bound(written, map.first_page(), {}, &Written::page);
    const std::vector<MapRun> runs = runs_of(map).value();
    for (const MapRun& run : runs) {
      for (uint32_t page = run.first_page; page < run.end_page(); ++page) {
        uint64_t hash = run.kind == MapRun::Kind::kZero ? zero_hash_ : 0;
        if (run.kind == MapRun::Kind::kShares)
          hash = shares_[ShareId{run.first_share + page - run.first_page}];
        if (next != written.end() && next->page == page) hash = next++->hash;
        blocks[page / Audit::kBlockPages].add(PageNumber{page}, hash);
      }
    }
  }
  for (const Digest& block : blocks) *image.mutable_digests()->add_blocks() = to_wire(block);
  return written.size();
}

}  // namespace caravan

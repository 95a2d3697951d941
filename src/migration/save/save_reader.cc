#include "migration/save/save_reader.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/environment.h"
#include "migration/save/save_codec.h"

namespace caravan {
namespace {

using Kind = MapRun::Kind;

// Moves the pages that are `wanted` to the front, and drops the rest.
void compact(Payload& payload, const std::vector<bool>& wanted) {
  size_t kept = 0;
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i] && kept++ != i)
      std::memcpy(payload.pages(kept - 1, 1).data(), payload.pages(i, 1).data(), kPageBytes);
  }
  payload.resize(kept * kPageBytes);
}

}  // namespace

SaveReader::SaveReader(const SaveFile& file, const saved::Roster& roster, const saved::Index& index,
                       std::vector<int> wanted)
    : file_(file),
      roster_(roster),
      index_(index),
      wanted_(std::move(wanted)),
      guests_(wanted_.size()),
      chapters_(index.chapters_size()),
      mapped_shares_(index.share_numbers()) {}

Result<std::vector<MapRun>> SaveReader::table(GuestIndex guest) const {
  return decode_table(guests_[guest].image, roster_.guests(wanted_[raw(guest)]).pages(),
                      index_.share_numbers());
}

Status SaveReader::read_image(GuestIndex guest) {
  auto& [image, superseded] = guests_[guest];
  RETURN_IF_ERROR(file_.read(index_.guests(wanted_[raw(guest)]).image(), image));
  superseded = {image.superseded().begin(), image.superseded().end()};
  ASSIGN_OR_RETURN(const std::vector<MapRun> runs, table(guest));
  for (const MapRun& run : runs) {
    if (run.kind != Kind::kShares) continue;
    for (std::atomic<bool>& mapped :
         std::span(mapped_shares_).subspan(run.first_share, run.pages)) {
      if (!mapped.load(std::memory_order_relaxed)) mapped.store(true, std::memory_order_relaxed);
    }
  }
  return ok();
}

Status SaveReader::read_chapter(size_t chapter) {
  saved::Chapter read;
  RETURN_IF_ERROR(file_.read(index_.chapters(static_cast<int>(chapter)), read));
  saved::Block stored;
  for (std::string& encoded : *read.mutable_blocks()) {
    if (!stored.ParseFromString(encoded)) return {Code::kDataLoss, "a block is malformed"};
    Block& block = chapters_[chapter].emplace_back(Block{.encoded = std::move(encoded)});
    for (const saved::Block::Pages& list : stored.private_pages())
      block.first_guest = std::min(list.guest(), block.first_guest.value_or(UINT32_MAX));
  }
  return ok();
}

// A Receiver gives every share a frame for a while. Those that no guest maps any longer are left
// out, so that the guests of a host that was full fit it again.
wire::Offer SaveReader::make_offer(bool templates) {
  for (std::vector<Block>& chapter : std::exchange(chapters_, {}))
    std::ranges::move(chapter, std::back_inserter(blocks_));
  std::ranges::stable_sort(blocks_, {}, &Block::first_guest);
  wire::Offer offer;
  offer.set_audit_seed(roster_.hash_seed());
  new_numbers_.assign(index_.share_numbers(), kUnwanted);
  for (const saved::Index::Template& stored : index_.templates()) {
    if (templates) number_template(stored, offer);
  }
  uint32_t numbers = offer.share_numbers();
  uint64_t frames = 0;
  for (uint32_t share = 0; share < new_numbers_.size(); ++share) {
    if (!mapped_shares_[share]) continue;
    ++frames;
    if (new_numbers_[share] == kUnwanted) new_numbers_[share] = numbers++;
  }
  for (const int place : wanted_) {
    const saved::Roster::Guest& known = roster_.guests(place);
    wire::Offer::Guest& guest = *offer.add_guests();
    guest.set_name(known.name());
    guest.set_pages(known.pages());
    guest.set_boot(known.boot());
    guest.set_mappings(index_.guests(place).mappings());
    frames += index_.guests(place).own_frames();
  }
  offer.set_share_numbers(numbers);
  offer.set_frames(frames);
  linked_.resize(numbers);
  return offer;
}

void SaveReader::number_template(const saved::Index::Template& stored, wire::Offer& offer) {
  const uint32_t first = offer.share_numbers();
  std::string mapped = make_bits(stored.pages());
  for (uint32_t page = 0; page < stored.pages(); ++page) {
    if (!mapped_shares_.at(stored.first_share() + page)) continue;
    set_bit(mapped, page);
    new_numbers_[stored.first_share() + page] = first + page;
  }
  if (mapped == make_bits(stored.pages())) return;
  wire::Offer::Template& offered = *offer.add_templates();
  offered.set_name(stored.name());
  offered.set_digest(stored.digest());
  offered.set_pages(stored.pages());
  offered.set_first_share(first);
  offered.set_mapped(std::move(mapped));
  offer.set_share_numbers(first + stored.pages());
}

void SaveReader::note_linked(const wire::Offer& offer, const wire::Accept& accept) {
  for (int i = 0; i < offer.templates_size(); ++i) {
    for (uint32_t page = 0; page < offer.templates(i).pages(); ++page)
      linked_[offer.templates(i).first_share() + page] = get_bit(accept.linked(i), page);
  }
}

std::vector<wire::Map> SaveReader::maps(GuestIndex guest) const {
  const std::vector<MapRun> runs = table(guest).value();
  const uint32_t pages = runs.back().end_page();
  std::vector<wire::Map> maps;
  auto run = runs.begin();
  for (uint32_t first = 0; first < pages; first += kSliceEntries) {
    wire::Map& map = maps.emplace_back();
    map.set_guest(raw(guest));
    map.set_first_page(first);
    MapWriter writer(map);
    for (uint32_t page = first; page < std::min(first + kSliceEntries, pages); ++page) {
      while (run->end_page() <= page) ++run;
      if (run->kind == Kind::kShares) {
        writer.add(PageNumber{page},
                   ShareId{new_numbers_[run->first_share + page - run->first_page]});
      } else {
        writer.add(run->kind);
      }
    }
    writer.finish();
  }
  return maps;
}

// Says of each page of the payload whether it has been kept.
std::vector<bool> SaveReader::keep_wanted(const saved::Block& block, wire::Frames& kept) const {
  const wire::Frames all = decode_frames(block);
  std::vector<bool> wanted;
  for (const uint32_t share : all.shares()) {
    const uint32_t number = new_numbers_.at(share);
    wanted.push_back(number != kUnwanted && !linked_[number]);
    if (wanted.back()) kept.add_shares(number);
  }
  for (const wire::Pages& list : all.private_pages()) {
    const auto place = std::ranges::lower_bound(wanted_, static_cast<int>(list.guest()));
    const bool here = place != wanted_.end() && std::cmp_equal(*place, list.guest());
    const auto guest = static_cast<GuestIndex>(place - wanted_.begin());
    for (const uint32_t page : list.pages()) {
      wanted.push_back(here &&
                       !guests_[guest].superseded.contains(page_in_block(block.number(), page)));
      if (wanted.back()) add_page(*kept.mutable_private_pages(), guest, PageNumber{page});
    }
  }
  return wanted;
}

Status SaveReader::read_block(size_t block, SaveFile::Buffers& buffers) const {
  saved::Block stored;
  CHECK(stored.ParseFromString(blocks_[block].encoded));
  Message& message = buffers.message;
  message.clear();
  message.header.mutable_frames()->set_stamp(1);  // No page comes twice.
  const std::vector<bool> wanted = keep_wanted(stored, *message.header.mutable_frames());
  if (std::ranges::count(wanted, true) == 0) return ok();
  RETURN_IF_ERROR(file_.read(stored, roster_.hash_seed(), buffers));
  if (message.payload.size() != wanted.size() * kPageBytes)
    return {Code::kDataLoss, "a block is malformed"};
  compact(message.payload, wanted);
  return ok();
}

Digest SaveReader::digest(GuestIndex guest) const {
  return {guests_[guest].image.sum(), guests_[guest].image.weighted_sum()};
}

}  // namespace caravan

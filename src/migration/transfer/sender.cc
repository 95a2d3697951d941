#include "migration/transfer/sender.h"

#include <algorithm>

#include "migration/transfer/map_codec.h"
#include "migration/transfer/page_readers.h"

namespace caravan {

Sender::Sender(Hypervisor& host, const Group& group, bool sharing)
    : host_(host),
      group_(group),
      sharing_(sharing),
      shares_(host.store()),
      backlogs_(group.size()) {}

bool Sender::survey_some() {
  if (raw(surveying_) == group_.size()) return false;
  const Vm& vm = *group_[surveying_];
  // From here on, whatever changes behind the survey's back is in the dirty log.
  if (surveyed_pages_ == 0) vm.memory().harvest([](PageNumber) {});

  wire::Map map;
  map.set_guest(raw(surveying_));
  map.set_first_page(surveyed_pages_);
  MapCodec codec;
  const uint32_t end = std::min(surveyed_pages_ + kSliceEntries, vm.memory().pages());
  backlogs_[surveying_].grow_to(end, vm.memory().pages());
  std::vector<FrameId> frames(end - surveyed_pages_);
  vm.memory().identify(PageNumber{surveyed_pages_}, frames);
  for (const FrameId frame : frames) {
    const PageNumber page{surveyed_pages_++};
    if (sharing_ && frame == kZeroFrame) {
      map.add_codes(MapCodec::kZero);
    } else if (const auto share = sharing_ ? shares_.enrol(frame) : std::nullopt) {
      map.add_codes(codec.encode(page, *share));
    } else {
      map.add_codes(MapCodec::kPrivate);
      backlogs_[surveying_].add_unwritten(page);
      ++private_pages_;
    }
  }
  maps_.push_back(map.SerializeAsString());

  if (end == vm.memory().pages()) {
    surveying_ = GuestIndex{raw(surveying_) + 1};
    surveyed_pages_ = 0;
  }
  return true;
}

void Sender::describe(wire::Offer& offer) const {
  for (const auto& vm : group_) {
    wire::Offer::Guest& guest = *offer.add_guests();
    guest.set_name(vm->name());
    guest.set_pages(vm->memory().pages());
    guest.set_boot(std::string(vm->execution().boot()));
    guest.set_paused(vm->paused());
  }
  offer.mutable_templates()->Add(shares_.templates().begin(), shares_.templates().end());
  offer.set_share_numbers(shares_.numbers());
  offer.set_frames(footprint());
}

Status Sender::accept(const wire::Accept& accept) {
  const auto& templates = shares_.templates();
  if (accept.linked_size() != std::ssize(templates))
    return protocol_error("wrong templates linked");

  unsent_shares_ = Bitmap(shares_.numbers());
  for (uint32_t share = 0; share < shares_.numbers(); ++share) {
    if (shares_.frame(ShareId{share})) unsent_shares_.insert(share);
    if (share % kSliceEntries == 0) host_.environment().yield();
  }
  for (int i = 0; i < accept.linked_size(); ++i) {
    if (!fits_bits(accept.linked(i), templates[i].pages()))
      return protocol_error("wrong pages linked");
    for (uint32_t page = 0; page < templates[i].pages(); ++page) {
      if (get_bit(accept.linked(i), page)) unsent_shares_.erase(templates[i].first_share() + page);
      if (page % kSliceEntries == 0) host_.environment().yield();
    }
  }
  return ok();
}

bool Sender::pack_map(Message& message) {
  if (maps_.empty()) return false;
  const std::string encoded = std::move(maps_.front());
  maps_.pop_front();
  host_.environment().unlocked(
      [&] { CHECK(message.header.mutable_map()->ParseFromString(encoded)); });
  return true;
}

uint32_t Sender::harvest(GuestIndex guest, wire::Stale& stale) {
  uint32_t fresh = 0;
  group_[guest]->memory().harvest([&](PageNumber page) {
    if (!backlogs_[guest].add_written(page)) return;
    add_page(*stale.mutable_pages(), guest, page);
    ++fresh;
  });
  counts_.pages_dirtied += fresh;
  return fresh;
}

std::optional<ShareId> Sender::share_at(GuestIndex guest, PageNumber page) const {
  return shares_.find(group_[guest]->memory().identify(page));
}

void Sender::seek(GuestIndex guest, PageNumber page) {
  backlogs_[guest].seek(page);
  if (const std::optional<ShareId> share = share_at(guest, page)) share_cursor_ = raw(*share);
}

uint64_t Sender::frames_left() const {
  uint64_t frames = shares_left();
  for (const Backlog& backlog : backlogs_) frames += backlog.size();
  return frames;
}

void Sender::Batch::add_shares() {
  while (!full()) {
    const std::optional<uint32_t> share = sender_.unsent_shares_.take(sender_.share_cursor_);
    if (!share) return;
    sender_.share_cursor_ = *share;
    add_share(ShareId{*share});
  }
}

void Sender::Batch::add_pages(GuestIndex guest, int heat) {
  while (!full()) {
    const std::optional<PageNumber> page = sender_.backlogs_[guest].take(heat);
    if (!page) return;
    add_private(guest, *page);
  }
}

void Sender::Batch::add_page(GuestIndex guest, PageNumber page) {
  if (sender_.backlogs_[guest].erase(page)) {
    add_private(guest, page);
  } else if (const std::optional<ShareId> share = sender_.share_at(guest, page)) {
    if (sender_.unsent_shares_.erase(raw(*share))) add_share(*share);
  }
}

void Sender::Batch::add_share(ShareId share) {
  const std::optional<FrameId> frame = sender_.shares_.frame(share);
  if (!frame) return;
  shares_.push_back(*frame);
  frames_.add_shares(raw(share));
  ++sender_.counts_.shares_sent;
}

void Sender::Batch::add_private(GuestIndex guest, PageNumber page) {
  // The guest may write it during the copy. If so it is marked dirty, and the torn copy goes stale.
  ++pages_;
  caravan::add_page(*frames_.mutable_private_pages(), guest, page);
  ++sender_.counts_.pages_sent;
}

bool Sender::Batch::pack(Message& message) {
  if (shares_.empty() && pages_ == 0) return false;
  // The pin makes even a share's last user copy it, and not write it while it is being read.
  Pins shares(sender_.host_.store());
  shares.add(shares_);
  PageReaders pages;
  for (const wire::Pages& list : frames_.private_pages())
    pages.add(sender_.group_[GuestIndex{list.guest()}]->memory(), to_pages(list.pages()));
  frames_.set_stamp(++sender_.stamp_);
  *message.header.mutable_frames() = std::move(frames_);

  const Arena& arena = sender_.host_.store().arena();
  sender_.host_.environment().unlocked([&] {
    message.payload.resize((shares.size() + pages.size()) * kPageBytes);
    for (size_t i = 0; i < shares.size(); ++i)
      std::ranges::copy(arena.read(shares[i]), message.payload.pages(i, 1).begin());
    pages.copy_to(message.payload.pages(shares.size(), pages.size()));
  });
  return true;
}

}  // namespace caravan

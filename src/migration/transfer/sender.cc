#include "migration/transfer/sender.h"

#include <algorithm>
#include <array>

#include "migration/transfer/map_codec.h"
#include "migration/transfer/page_readers.h"

namespace caravan {

Sender::Sender(Hypervisor& host, const Group& group, bool sharing)
    : host_(host),
      group_(group),
      sharing_(sharing),
      shares_(host.store()),
      backlogs_(group.size()),
      distrusted_(group.size()) {}

bool Sender::survey_some() {
  if (surveyed() || std::exchange(surveying_, true)) return false;
  const GuestIndex guest{surveyed_};
  GuestMemory& memory = group_[guest]->memory();
  // From here on, whatever changes behind the survey's back is in the dirty log.
  memory.harvest([](PageNumber) {});

  Survey survey;
  host_.environment().concurrently([&] {
    for (uint32_t first = 0; first < memory.pages(); first += kSliceEntries)
      survey_slice(guest, first, survey);
  });

  private_pages_ += survey.backlog.size();
  backlogs_[guest] = std::move(survey.backlog);
  std::ranges::move(survey.maps, std::back_inserter(maps_));
  surveying_ = false;
  ++surveyed_;
  const FramesLocked locked(store_);
  shares_found_ = shares_.count();
  return true;
}

void Sender::survey_slice(GuestIndex guest, uint32_t first_page, Survey& survey) {
  const GuestMemory& memory = group_[guest]->memory();
  const uint32_t end = std::min(first_page + kSliceEntries, memory.pages());
  wire::Map map;
  map.set_guest(raw(guest));
  map.set_first_page(first_page);
  map.mutable_codes()->Reserve(static_cast<int>(end - first_page));
  survey.backlog.grow_to(end, memory.pages());

  MapCodec codec;
  std::array<FrameId, kEntriesPerHold> buffer{};
  for (uint32_t next = first_page; next < end;) {
    const std::span frames = std::span(buffer).first(std::min(kEntriesPerHold, end - next));
    const FramesLocked locked(store_);
    memory.identify(PageNumber{next}, frames);
    for (const FrameId frame : frames) {
      const PageNumber page{next++};
      if (sharing_ && frame == kZeroFrame) {
        map.add_codes(MapCodec::kZero);
      } else if (const auto share = sharing_ ? shares_.enrol(frame) : std::nullopt) {
        map.add_codes(codec.encode(page, *share));
      } else {
        map.add_codes(MapCodec::kPrivate);
        survey.backlog.add_unwritten(page);
      }
    }
  }
  survey.maps.push_back(map.SerializeAsString());
}

void Sender::describe(wire::Offer& offer) const {
  for (const auto& vm : group_) {
    wire::Offer::Guest& guest = *offer.add_guests();
    guest.set_name(vm->name());
    guest.set_pages(vm->memory().pages());
    guest.set_boot(std::string(vm->execution().boot()));
    guest.set_paused(vm->paused());
    guest.set_secret(vm->provenance().secret.str());
  }
  const FramesLocked locked(store_);
  offer.mutable_templates()->Add(shares_.templates().begin(), shares_.templates().end());
  offer.set_share_numbers(shares_.numbers());
  offer.set_frames(footprint());
}

Status Sender::accept(const wire::Accept& accept) {
  Result<Bitmap> unsent;
  host_.environment().concurrently([&] { unsent = shares_to_send(accept); });
  ASSIGN_OR_RETURN(unsent_shares_, std::move(unsent));
  return ok();
}

Result<Bitmap> Sender::shares_to_send(const wire::Accept& accept) const {
  const auto [numbers, templates] = [&] {
    const FramesLocked locked(store_);
    return std::pair(shares_.numbers(), shares_.templates());
  }();
  if (accept.linked_size() != std::ssize(templates))
    return protocol_error("wrong templates linked");
  Bitmap unsent(numbers);
  for (uint32_t share = 0; share < numbers;) {
    const FramesLocked locked(store_);
    for (const uint32_t end = std::min(share + kEntriesPerHold, numbers); share < end; ++share) {
      if (shares_.frame(ShareId{share})) unsent.insert(share);
    }
  }
  for (int i = 0; i < accept.linked_size(); ++i) {
    if (!fits_bits(accept.linked(i), templates[i].pages()))
      return protocol_error("wrong pages linked");
    for (uint32_t page = 0; page < templates[i].pages(); ++page) {
      if (get_bit(accept.linked(i), page)) unsent.erase(templates[i].first_share() + page);
    }
  }
  return unsent;
}

bool Sender::pack_map(Message& message) {
  if (maps_.empty()) return false;
  const std::string encoded = std::move(maps_.front());
  maps_.pop_front();
  const uint32_t stamp = stamps_.stamp({.map = encoded});
  host_.environment().unlocked(
      [&] { CHECK(message.header.mutable_map()->ParseFromString(encoded)); });
  message.header.mutable_map()->set_stamp(stamp);
  return true;
}

uint32_t Sender::harvest(GuestIndex guest, wire::Stale& stale) {
  const uint32_t unsent = backlogs_[guest].size();
  for (const PageNumber page : std::exchange(distrusted_[guest], {})) {
    backlogs_[guest].add_unwritten(page);
    add_page(*stale.mutable_pages(), guest, page);
    const FramesLocked locked(store_);
    if (maps_share_or_zeros(guest, page)) undone_.emplace(guest, page);
  }
  counts_.pages_distrusted += backlogs_[guest].size() - unsent;
  uint32_t fresh = 0;
  group_[guest]->memory().harvest([&](PageNumber page) {
    if (!backlogs_[guest].add_written(page)) return;
    add_page(*stale.mutable_pages(), guest, page);
    ++fresh;
  });
  counts_.pages_dirtied += fresh;
  return fresh;
}

void Sender::distrust(const wire::Pages& pages) {
  for (const uint32_t page : pages.pages())
    distrusted_[GuestIndex{pages.guest()}].push_back(PageNumber{page});
}

void Sender::resume(const wire::Resumed& resumed) {
  for (Sent& lost : stamps_.take_lost(resumed)) {
    if (!lost.map.empty()) maps_.push_back(std::move(lost.map));
    for (const uint32_t share : lost.shares) unsent_shares_.insert(share);
    counts_.shares_sent -= lost.shares.size();
    for (const wire::Pages& pages : lost.pages) distrust(pages);
  }
}

std::optional<ShareId> Sender::share_at(GuestIndex guest, PageNumber page) const {
  return shares_.find(group_[guest]->memory().identify(page));
}

bool Sender::maps_share_or_zeros(GuestIndex guest, PageNumber page) const {
  return sharing_ &&
         (group_[guest]->memory().identify(page) == kZeroFrame || share_at(guest, page));
}

bool Sender::is_shared(GuestIndex guest, PageNumber page) const {
  const FramesLocked locked(store_);
  return share_at(guest, page).has_value();
}

void Sender::seek(GuestIndex guest, PageNumber page) {
  backlogs_[guest].seek(page);
  const FramesLocked locked(store_);
  if (const std::optional<ShareId> share = share_at(guest, page)) share_cursor_ = raw(*share);
}

uint64_t Sender::frames_left() const {
  uint64_t frames = shares_left();
  for (const Backlog& backlog : backlogs_) frames += backlog.size();
  return frames;
}

void Sender::Batch::add_shares() {
  if (sender_.unsent_shares_.empty()) return;
  const FramesLocked locked(sender_.store_);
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

void Sender::Batch::add_private_at(GuestIndex guest, PageNumber page) {
  if (sender_.backlogs_[guest].erase(page)) add_private(guest, page);
}

void Sender::Batch::add_share_at(GuestIndex guest, PageNumber page) {
  const FramesLocked locked(sender_.store_);
  const std::optional<ShareId> share = sender_.share_at(guest, page);
  if (share && sender_.unsent_shares_.erase(raw(*share))) add_share(*share);
}

void Sender::Batch::add_share(ShareId share) {
  const std::optional<FrameId> frame = sender_.shares_.frame(share);
  if (!frame) return;
  shares_.add(*frame);
  frames_.add_shares(raw(share));
  ++sender_.counts_.shares_sent;
}

void Sender::Batch::add_private(GuestIndex guest, PageNumber page) {
  ++pages_;
  ++sender_.counts_.pages_sent;
  if (sender_.undone_.erase({guest, page}) > 0 && add_undone(guest, page)) return;
  // The guest may write it during the copy. If so it is marked dirty, and the torn copy goes stale.
  caravan::add_page(*frames_.mutable_private_pages(), guest, page);
}

// Other pages may come to map these bytes, so they are the share's, whatever the guest does now.
bool Sender::Batch::add_undone(GuestIndex guest, PageNumber page) {
  const FramesLocked locked(sender_.store_);
  if (!sender_.maps_share_or_zeros(guest, page)) return false;
  undone_.add(sender_.group_[guest]->memory().identify(page));
  wire::Frames::Undone& undone = *frames_.add_undone();
  undone.set_guest(raw(guest));
  undone.set_page(raw(page));
  if (const std::optional<ShareId> share = sender_.share_at(guest, page))
    undone.set_share(raw(*share));
  return true;
}

bool Sender::Batch::pack(Message& message) {
  if (shares_.size() + pages_ == 0) return false;
  Sent sent{.shares = frames_.shares(), .pages = frames_.private_pages()};
  for (const wire::Frames::Undone& undone : frames_.undone())
    caravan::add_page(sent.pages, GuestIndex{undone.guest()}, PageNumber{undone.page()});
  frames_.set_stamp(sender_.stamps_.stamp(std::move(sent)));
  const wire::Frames& frames = *message.header.mutable_frames() = std::move(frames_);

  Environment& environment = sender_.host_.environment();
  environment.concurrently([&, &group = sender_.group_, &arena = sender_.store_.arena()] {
    PageReaders pages;
    for (const wire::Pages& list : frames.private_pages())
      pages.add(group[GuestIndex{list.guest()}]->memory(), to_pages(list.pages()));
    environment.preemptible([&] {
      message.payload.resize((shares_.size() + pages_) * kPageBytes);
      const auto copy_from = [&](const Pins& pins, size_t first) {
        arena.visit(pins.frames(), [&](size_t i, PageView bytes) {
          copy_page(bytes, message.payload.pages(first + i, 1).data());
        });
      };
      copy_from(shares_, 0);
      pages.copy_to(message.payload.pages(shares_.size(), pages.size()));
      copy_from(undone_, shares_.size() + pages.size());
    });
    shares_.drop(shares_.size());
    undone_.drop(undone_.size());
  });
  return true;
}

}  // namespace caravan

#include "migration/transfer/sender.h"

#include <algorithm>
#include <array>

namespace caravan {

Sender::Sender(Hypervisor& host, const Group& group, bool sharing)
    : host_(host),
      group_(group),
      sharing_(sharing),
      shares_(host.store()),
      backlogs_(group.size()),
      distrusted_(group.size()) {}

bool Sender::may_survey() const {
  // More would only wait for frames_lock. Guests that are walked side by side take their shares'
  // numbers by turns, and each turn would cost a guest that the kernel maps another mapping.
  constexpr uint32_t kMostAtOnce = 12;
  return surveys_begun_ < group_.size() &&
         surveying_ <
             (group_[GuestIndex{surveys_begun_}]->memory().mapped_by_kernel() ? 1 : kMostAtOnce);
}

bool Sender::survey_some() {
  if (!may_survey()) return false;
  const GuestIndex guest{surveys_begun_++};
  GuestMemory& memory = group_[guest]->memory();
  // From here on, whatever changes behind the survey's back is in the dirty log.
  memory.harvest([](PageNumber) {});

  Survey survey;
  ++surveying_;
  host_.environment().concurrently(
      [&] { survey = Survey::of(guest, memory, sharing_ ? &shares_ : nullptr); });
  --surveying_;
  surveys_.emplace(guest, std::move(survey));
  while (auto next = surveys_.extract(GuestIndex{surveyed_})) take_in(std::move(next.mapped()));
  return true;
}

void Sender::take_in(Survey survey) {
  const GuestIndex guest{surveyed_++};
  private_pages_ += survey.backlog.size() - survey.disk_pages;
  disk_pages_.push_back(survey.disk_pages);
  mappings_.push_back(group_[guest]->memory().mapped_by_kernel() ? survey.breaks.count() + 1 : 0);
  backlogs_[guest] = std::move(survey.backlog);
  maps_of_.push_back(survey.maps.size());
  std::ranges::move(survey.maps, std::back_inserter(maps_));
  const FramesLocked locked(store_);
  shares_found_ = shares_.count();
}

void Sender::describe(wire::Offer& offer) const {
  uint64_t overhead = 0;
  for (size_t i = 0; const auto& vm : group_) {
    wire::Offer::Guest& guest = *offer.add_guests();
    overhead += vm->frames().pages_held() -
                std::min(vm->frames().pages_held(), vm->memory().memory_pages());
    guest.set_mappings(mappings_[i++]);
    guest.set_name(vm->name());
    guest.set_pages(vm->memory().pages());
    guest.set_boot(std::string(vm->execution().boot()));
    guest.set_paused(vm->paused());
    guest.set_secret(vm->provenance().secret.str());
    if (vm->memory().disk_pages() == 0) continue;
    guest.mutable_disk()->set_base_digest(vm->disk()->base_digest());
    guest.mutable_disk()->set_pages(vm->memory().disk_pages());
    guest.mutable_disk()->set_written_pages(disk_pages_[i - 1]);
  }
  const FramesLocked locked(store_);
  offer.mutable_templates()->Add(shares_.templates().begin(), shares_.templates().end());
  offer.set_share_numbers(shares_.numbers());
  offer.set_frames(footprint() + overhead);
}

Status Sender::accept(const wire::Accept& accept) {
  Result<Bitmap> unsent;
  const size_t templates = [&] {
    const FramesLocked locked(store_);
    return shares_.templates().size();
  }();
  host_.environment().concurrently([&] {
    for (int i = 0; i < accept.bases_size() && std::cmp_less(i, templates); ++i) {
      if (accept.bases(i) == wire::Accept::WITH_THE_REST) shares_.enrol_rest(i);
    }
    unsent = shares_to_send(accept);
  });
  ASSIGN_OR_RETURN(unsent_shares_, std::move(unsent));
  accepted_ = true;
  return ok();
}

void Sender::settle_up_to(uint32_t stamp) {
  stamps_.settle_up_to(stamp);
  if (accepted_ && unsent_shares_.empty() && stamps_.settled() >= last_stamp_of_shares_)
    packer_->differ().note_that_all_shares_have_landed();
}

Result<Bitmap> Sender::shares_to_send(const wire::Accept& accept) const {
  const auto [numbers, templates] = [&] {
    const FramesLocked locked(store_);
    return std::pair(shares_.numbers(), shares_.templates());
  }();
  if (accept.linked_size() != std::ssize(templates))
    return protocol_error("wrong templates linked");
  Bitmap unsent = Bitmap::full(numbers);
  for (int i = 0; i < accept.linked_size(); ++i) {
    const std::string& linked = accept.linked(i);
    const auto [first, pages] = std::pair(templates[i].first_share(), templates[i].pages());
    if (!fits_bits(linked, pages)) return protocol_error("wrong pages linked");
    for (uint32_t page = 0; page < pages; ++page) {
      if (get_bit(linked, page)) unsent.erase(first + page);
    }
  }
  for (std::optional<uint32_t> next = unsent.next(0); next;) {
    const FramesLocked locked(store_);
    const uint32_t end = std::min(*next + kEntriesPerHold, numbers);
    for (uint32_t share = *next; share < end; ++share) {
      if (!shares_.frame(ShareId{share})) unsent.erase(share);
    }
    next = unsent.next(end);
  }
  return unsent;
}

bool Sender::pack_map(Message& message) {
  if (maps_.empty()) return false;
  const std::string encoded = std::move(maps_.front());
  maps_.pop_front();
  const uint32_t stamp = stamps_.stamp({.map = encoded});
  if (!maps_of_.empty() && --maps_of_.front() == 0) {
    maps_of_.pop_front();
    mapped_at_.push_back(stamp);
  }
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
    if (lost.frames) take_back(*lost.frames);
    for (const wire::Pages& pages : lost.pages) distrust(pages);
  }
  // Those stamps have all settled now, whether or not their maps have been installed.
  if (stamps_.settled() == 0) return;
  maps_of_.clear();
  mapped_at_.clear();
}

void Sender::take_back(const Selection& lost) {
  for (NumberRun shares : lost.shares) {
    while (!shares.empty()) unsent_shares_.insert(shares.take());
  }
  shares_lost_ += lost.shares_packed;
  for (auto [guest, pages] : lost.pages) {
    while (!pages.empty()) distrusted_[guest].push_back(PageNumber{pages.take()});
  }
  for (const auto& [guest, page] : lost.undone) distrusted_[guest].push_back(page);
}

Sender::Counts Sender::counts() const {
  Counts counts = counts_;
  counts.shares_sent = packer_->shares_packed() - shares_lost_;
  return counts;
}

std::optional<ShareId> Sender::share_at(GuestIndex guest, PageNumber page) const {
  return shares_.find(group_[guest]->memory().identify(page));
}

bool Sender::maps_share_or_zeros(GuestIndex guest, PageNumber page) const {
  return sharing_ && !group_[guest]->memory().mapped_by_kernel() &&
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

void Sender::hurry(GuestIndex guest, PageNumber page) {
  const std::optional<ShareId> share = [&] {
    const FramesLocked locked(store_);
    return share_at(guest, page);
  }();
  packer_->hurry(guest, page, share);
}

uint64_t Sender::frames_left() const {
  uint64_t frames = shares_left();
  for (const Backlog& backlog : backlogs_) frames += backlog.size();
  return frames;
}

void Sender::Batch::add_shares() {
  while (!full() && !sender_.unsent_shares_.empty()) {
    const NumberRun shares =
        take_run(sender_.unsent_shares_, sender_.share_cursor_, room_in_message());
    sender_.share_cursor_ = shares.last();
    add(shares);
  }
}

void Sender::Batch::add_pages(GuestIndex guest, int heat) {
  Backlog& backlog = sender_.backlogs_[guest];
  while (!full() && backlog.count(heat) > 0) add(guest, backlog.take(heat, room_in_message()));
}

void Sender::Batch::add_private_at(GuestIndex guest, PageNumber page) {
  if (sender_.backlogs_[guest].erase(page)) add(guest, NumberRun::of(raw(page)));
}

void Sender::Batch::add_share_at(GuestIndex guest, PageNumber page) {
  const FramesLocked locked(sender_.store_);
  const std::optional<ShareId> share = sender_.share_at(guest, page);
  if (share && sender_.unsent_shares_.erase(raw(*share))) add(NumberRun::of(raw(*share)));
}

Selection& Sender::Batch::make_room(uint32_t frames) {
  CHECK(!full());
  if (size_ % message_pages_ == 0) selections_.push_back(std::make_shared<Selection>());
  size_ += frames;
  selections_.back()->size += frames;
  return *selections_.back();
}

void Sender::Batch::add(NumberRun shares) { make_room(shares.count()).shares.push_back(shares); }

void Sender::Batch::add(GuestIndex guest, NumberRun pages) {
  Selection& selection = make_room(pages.count());
  sender_.counts_.pages_sent += pages.count();
  for (NumberRun rest = pages; !rest.empty() && !sender_.undone_.empty();) {
    const PageNumber page{rest.take()};
    if (sender_.undone_.erase({guest, page}) == 0) continue;
    selection.undone.emplace_back(guest, page);
    pages.bits &= ~NumberRun::of(raw(page)).bits;
  }
  selection.pages.emplace_back(guest, pages);
}

void Sender::Batch::stamp() {
  for (const auto& selection : selections_) {
    selection->stamp = sender_.stamps_.stamp({.frames = selection});
    if (!selection->shares.empty()) sender_.last_stamp_of_shares_ = selection->stamp;
  }
}

bool Sender::Batch::pack(Message& message) {
  if (selections_.empty()) return false;
  CHECK(selections_.size() == 1);
  stamp();
  sender_.host_.environment().concurrently(
      [&] { has_noise_ = !sender_.packer().pack(*selections_.front(), message); });
  return true;
}

void Sender::Batch::enqueue() {
  stamp();
  sender_.packer().enqueue(std::move(selections_));
}

}  // namespace caravan

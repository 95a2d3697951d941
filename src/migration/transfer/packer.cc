#include "migration/transfer/packer.h"

#include <algorithm>

#include "migration/transfer/page_readers.h"

namespace caravan {

// The pin makes even a share's last user copy it, and not write it while it is being read.
void Packer::list_shares(const Selection& selection, wire::Frames& frames, Pins& pins) const {
  if (selection.shares.empty()) return;
  pins.reserve(selection.size);
  frames.mutable_shares()->Reserve(static_cast<int>(selection.size));
  const FramesLocked locked(store_);
  for (NumberRun word : selection.shares) {
    while (!word.empty()) {
      const uint32_t share = word.take();
      const std::optional<FrameId> frame = shares_.frame(ShareId{share});
      if (!frame) continue;
      pins.add(*frame);
      frames.add_shares(share);
    }
  }
}

// Other pages may come to map these bytes, so they are the share's, whatever the guest does now.
void Packer::list_undone(const Selection& selection, wire::Frames& frames, Pins& pins) const {
  for (const auto& [guest, page] : selection.undone) {
    const FramesLocked locked(store_);
    const FrameId frame = group_[guest]->memory().identify(page);
    const std::optional<ShareId> share = shares_.find(frame);
    if (!share && frame != kZeroFrame) {
      add_page(*frames.mutable_private_pages(), guest, page);
      continue;
    }
    pins.add(frame);
    wire::Frames::Undone& undone = *frames.add_undone();
    undone.set_guest(raw(guest));
    undone.set_page(raw(page));
    if (share) undone.set_share(raw(*share));
  }
}

bool Packer::pack(Selection& selection, Message& message) {
  const bool clean = copy(selection, message);
  differ_.shrink(*message.header.mutable_frames(), message.payload);
  return clean;
}

bool Packer::copy(Selection& selection, Message& message) {
  message.clear();
  wire::Frames& frames = *message.header.mutable_frames();
  frames.set_stamp(selection.stamp);
  for (auto [guest, word] : selection.pages) {
    while (!word.empty()) add_page(*frames.mutable_private_pages(), guest, PageNumber{word.take()});
  }
  Pins shares(store_);
  Pins undone(store_);
  list_shares(selection, frames, shares);
  list_undone(selection, frames, undone);
  shares_packed_ += shares.size() - selection.shares_packed.exchange(shares.size());

  // A guest may write a page during the copy. If so it is marked dirty, and the torn copy goes
  // stale.
  PageReaders pages;
  for (const wire::Pages& list : frames.private_pages())
    pages.add(group_[GuestIndex{list.guest()}]->memory(), to_pages(list.pages()));
  environment_.preemptible([&] {
    message.payload.resize((shares.size() + pages.size() + undone.size()) * kPageBytes);
    const auto copy_from = [&](const Pins& pins, size_t first) {
      store_.arena().visit(pins.frames(), [&](size_t i, PageView bytes) {
        copy_page(bytes, message.payload.pages(first + i, 1).data());
      });
    };
    copy_from(shares, 0);
    pages.copy_to(message.payload.pages(shares.size(), pages.size()));
    copy_from(undone, shares.size() + pages.size());
  });
  return !pages.failed();
}

bool Packer::pack_queued(Message& message) {
  MutexLock lock(mutex_);
  if (queue_.size() <= top_up_at_) {
    top_up_at_ = 0;  // The other streams go on meanwhile.
    return false;
  }
  std::shared_ptr<Selection> selection = std::move(queue_.front());
  queue_.pop_front();
  lock.unlock();
  // To look for differences takes frames_lock. Where there have long been none, few messages do.
  constexpr uint32_t kPatience = 64;
  constexpr uint32_t kSampleEvery = 16;
  const uint32_t misses = unshrunk_++;
  const bool looks = misses < kPatience || misses % kSampleEvery == 0;
  if (looks ? pack(*selection, message) : copy(*selection, message)) {
    if (!message.header.frames().differences().empty()) unshrunk_ = 0;
    return true;
  }
  lock.lock();
  queue_.push_front(std::move(selection));
  return false;
}

void Packer::enqueue(std::vector<std::shared_ptr<Selection>> selections) {
  const MutexLock lock(mutex_);
  std::ranges::move(selections, std::back_inserter(queue_));
  top_up_at_ = queue_.size() / 2;
}

std::shared_ptr<Selection> Packer::take() {
  const MutexLock lock(mutex_);
  if (queue_.empty()) return nullptr;
  std::shared_ptr<Selection> selection = std::move(queue_.front());
  queue_.pop_front();
  return selection;
}

void Packer::hurry(GuestIndex guest, PageNumber page, std::optional<ShareId> share) {
  const auto has_share = [&](NumberRun run) { return share && run.contains(raw(*share)); };
  const auto has_page = [&](const auto& run) {
    return run.first == guest && run.second.contains(raw(page));
  };
  const MutexLock lock(mutex_);
  const auto found = std::ranges::find_if(queue_, [&](const auto& selection) {
    return std::ranges::any_of(selection->shares, has_share) ||
           std::ranges::any_of(selection->pages, has_page) ||
           std::ranges::count(selection->undone, std::pair(guest, page)) > 0;
  });
  if (found != queue_.end()) std::rotate(queue_.begin(), found, std::next(found));
}

size_t Packer::queued() const {
  const MutexLock lock(mutex_);
  return queue_.size();
}

void Packer::clear() {
  const MutexLock lock(mutex_);
  queue_.clear();
}

}  // namespace caravan

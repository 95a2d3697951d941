#include "migration/transfer/sent_pages.h"

#include <algorithm>

#include "migration/transfer/message.h"
#include "migration/transfer/words.h"

namespace caravan {

// Where pages are seldom resent, or are wholly rewritten, it stops after one filling of the slots.
bool SentPages::pays() const {
  constexpr uint64_t kCopiesWorthADifference = 8;
  return kept_ < kSentPageSlots + kCopiesWorthADifference * shrunk_;
}

void SentPages::watch(GuestIndex guest) {
  const MutexLock lock(mutex_);
  has_watched_ = true;
  if (pays()) copies_.try_emplace(guest);
}

void SentPages::forget(GuestIndex guest) {
  const MutexLock lock(mutex_);
  const auto gone = copies_.extract(guest);
  if (!gone) return;
  for (const auto& [page, copy] : gone.mapped()) release(copy);
}

bool SentPages::watches(GuestIndex guest) const {
  if (!has_watched_) return false;
  const MutexLock lock(mutex_);
  return copies_.contains(guest);
}

void SentPages::settle_up_to(uint32_t stamp) {
  const MutexLock lock(mutex_);
  settled_ = std::max(settled_, stamp);
}

void SentPages::distrust_up_to(uint32_t stamp) {
  const MutexLock lock(mutex_);
  distrusted_ = stamp;
}

std::optional<uint32_t> SentPages::take_slot() {
  if (!pays()) return std::nullopt;
  if (!released_.empty() && released_.front().last_named_by <= settled_) {
    const uint32_t slot = released_.front().slot;
    released_.pop_front();
    return slot;
  }
  if (slots_.size() == kSentPageSlots) return std::nullopt;
  slots_.emplace_back();
  return slots_.size() - 1;
}

SentPages::Outcome SentPages::shrink(GuestIndex guest, PageNumber page, uint32_t stamp,
                                     PageView bytes, std::byte* out) {
  const MutexLock lock(mutex_);
  const auto watched = copies_.find(guest);
  if (watched == copies_.end() || stamp <= distrusted_) return {};
  Outcome outcome{.kept_in = take_slot()};
  if (outcome.kept_in) {
    std::ranges::copy(bytes, slots_[*outcome.kept_in].begin());
    ++kept_;
  }

  if (const auto found = watched->second.find(page); found != watched->second.end()) {
    Copy& last = found->second;
    // A message that is packed a second time was never sent as it had been packed before.
    const bool is_void = last.filled_by <= distrusted_ || last.filled_by == stamp;
    const std::optional<size_t> size =
        !is_void && last.filled_by <= settled_ && resembles(bytes, slots_[last.slot])
            ? encode_words(bytes, slots_[last.slot], out)
            : std::nullopt;
    if (size) {
      outcome.base = last.slot;
      outcome.size = *size;
      last.last_named_by = std::max(last.last_named_by, stamp);
      ++shrunk_;
    }
    if (outcome.kept_in || !size) {
      release(last);
      watched->second.erase(found);
    }
  }
  if (outcome.kept_in) watched->second[page] = {*outcome.kept_in, stamp, stamp};
  if (watched->second.empty() && !pays()) copies_.erase(watched);
  return outcome;
}

Status LandedPages::keep(uint32_t slot, uint32_t stamp, PageView page) {
  if (slot >= kSentPageSlots) return protocol_error("there is no slot {} for a page", slot);
  const MutexLock lock(mutex_);
  Slot& kept = slots_[slot];
  if (stamp <= kept.filled_by) return ok();
  kept.filled_by = stamp;
  std::ranges::copy(page, kept.bytes.begin());
  return ok();
}

Status LandedPages::restore(uint32_t slot, uint32_t stamp, std::span<const std::byte>& bytes,
                            MutablePageView page) const {
  const MutexLock lock(mutex_);
  const auto kept = slots_.find(slot);
  if (kept == slots_.end() || kept->second.filled_by >= stamp)
    return protocol_error("a page differs from one that is not in slot {}", slot);
  return decode_words(bytes, kept->second.bytes, page)
             ? ok()
             : protocol_error("frames without their bytes");
}

}  // namespace caravan

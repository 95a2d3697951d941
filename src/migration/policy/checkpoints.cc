#include "migration/policy/checkpoints.h"

#include <algorithm>

#include "migration/policy/tuning.h"

namespace caravan::policy {

bool checkpoint_due(const SinceCheckpoint& guest, Duration max_stall) {
  if (guest.reply_held) return true;
  if (guest.heavy) return guest.out_of_credit && guest.pages_dirtied > 0;
  // A checkpoint costs as much as several pages. So in a crowd, those that no reply waits for are
  // put off, and the longer the less they hold.
  const double guests_per_page = static_cast<double>(guest.guests_lent) /
                                 static_cast<double>(std::max<uint64_t>(guest.pages_dirtied, 1));
  const Duration wait = std::min(
      from_seconds(guests_per_page * guests_per_page * to_seconds(kCrowdWait)), kLongestCrowdWait);
  if (guest.pages_dirtied > 0) {
    return guest.out_of_credit || (guest.time >= max_stall / kMergingPartOfStall &&
                                   (guest.time >= wait || guest.steps >= kMostReadsInCheckpoint));
  }
  return (guest.steps > 0 && guest.time >= std::max(kReadersInterval, wait)) ||
         (guest.steps >= kMostReadsInCheckpoint && guest.acknowledged);
}

bool message_is_full(const Gathered& message, double credit_pages) {
  const auto enough_pages = static_cast<size_t>(
      std::clamp(kMessageShareOfCredit * credit_pages, kLeastMessagePages, kMostMessagePages));
  return message.pages >= enough_pages || message.reads >= kMostReadsInMessage;
}

bool worth_a_pause(const Gathered& message, double credit_pages) {
  return !message_is_full(message, credit_pages) && message.pages < kWorthSendingAtOnce;
}

uint32_t staging_pages(uint32_t free_frames, uint32_t most_pages) {
  const uint32_t pages = std::min(most_pages, static_cast<uint32_t>(kStagingShare * free_frames));
  return pages < kLeastStagingPages ? 0 : pages;
}

Staging staging_of(uint32_t frames_left, uint32_t staging_pages) {
  if (staging_pages == 0 || !allows_loan(frames_left)) return Staging::kNone;
  return frames_left < kDwindlingShare * staging_pages ? Staging::kDwindling : Staging::kAmple;
}

bool allows_loan(uint32_t checkpoint_pages) { return checkpoint_pages > kOvershootPages; }

bool allows_heavy_loan(uint32_t checkpoint_pages) {
  return checkpoint_pages >= 4 * kHeavyCreditPages;
}

// It writes on while it stops, so half of a checkpoint is kept free.
uint64_t allowance_if_heavy(uint64_t allowance, uint32_t checkpoint_pages) {
  return std::min<uint64_t>(std::max<uint64_t>(allowance, kHeavyCreditPages), checkpoint_pages / 2);
}

}  // namespace caravan::policy

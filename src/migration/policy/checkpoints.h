#pragma once

// When a lent guest is checkpointed, how checkpoints are gathered into messages, and how many
// frames the source sets aside for them.

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "migration/policy/situation.h"

namespace caravan::policy {

// What a lent guest has done since its last checkpoint.
struct SinceCheckpoint {
  Duration time{};
  uint64_t pages_dirtied = 0;
  uint64_t steps = 0;  // Each may have read a page.
  bool reply_held = false;
  bool out_of_credit = false;
  bool acknowledged = true;  // That checkpoint, and so all before it.
  bool heavy = false;
  size_t guests_lent = 1;  // Itself included.
};

bool checkpoint_due(const SinceCheckpoint& guest, Duration max_stall);

// What a message of checkpoints holds so far.
struct Gathered {
  size_t pages = 0;
  size_t reads = 0;
};

bool message_is_full(const Gathered& message, double credit_pages);
// Whether so little was waiting that the lane should pause after this message.
bool worth_a_pause(const Gathered& message, double credit_pages);

// The frames to stage checkpoints in, which bound the size of one. Zero means no loan.
uint32_t staging_pages(uint32_t free_frames, uint32_t most_pages);
// What the loans may count on, if this many of those frames are left.
Staging staging_of(uint32_t frames_left, uint32_t staging_pages);
// Whether a guest can be kept within checkpoints of this size.
bool allows_loan(uint32_t checkpoint_pages);
bool allows_heavy_loan(uint32_t checkpoint_pages);
// What a heavy guest may owe, if any other may owe `allowance`.
uint64_t allowance_if_heavy(uint64_t allowance, uint32_t checkpoint_pages);

}  // namespace caravan::policy

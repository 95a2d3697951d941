#include "migration/prepared/feeder.h"

#include <algorithm>

namespace caravan {

void Feeder::fill(wire::Feed& feed) {
  feed.set_copy(copy_);
  tracker_.ask_about_templates(feed);
}

Status Feeder::hear(const wire::Kept& kept) {
  for (const wire::Offer::Template& there : kept.templates())
    RETURN_IF_ERROR(tracker_.hear_of_template(there));
  refusal_ = tidy_text(kept.refusal());
  room_ = kept.room();
  peers_processors_ = std::max(kept.processors(), 1U);
  if (kept.copy() != copy_) {
    gave_way_ |= admitted_ && !refusal_.empty();
    if (admitted_) start_again();
    linked_ = true;
    return ok();
  }
  if (kept.landed() < landed_) {  // It has lost the copy, and taken the same number again.
    start_again();
    return ok();
  }
  if (kept.landed() - landed_ > in_flight_.size())
    return protocol_error("more has landed than was sent");

  uint32_t pages = 0;
  bool timed = linked_;
  for (; landed_ < kept.landed(); ++landed_, in_flight_.pop_front()) {
    pages += in_flight_.front().pages;
    timed &= in_flight_.front().timed;
  }
  if (pages > 0) meter_.landed(pages, Duration(kept.landed_ns()), timed);
  first_pass_left_ -= pages;
  if (!std::exchange(linked_, true)) {
    distrust_unanswered();
    in_flight_.clear();
  }
  consider_room();
  whole_ |= admitted_ && (first_pass_left_ <= 0 || frames_left() == 0);
  return ok();
}

void Feeder::distrust_unanswered() {
  for (Sent& sent : in_flight_) {
    for (const uint32_t slot : std::exchange(sent.slots, {})) tracker_.slots().resend(Slot{slot});
  }
}

void Feeder::start_again() {
  copy_ += 2;
  landed_ = 0;
  in_flight_.clear();
  admitted_ = whole_ = false;
  tracker_.start_again();
}

// A copy that has given way needs some slack, or it would be sent only to give way again.
void Feeder::consider_room() {
  if (admitted_ || !tracker_.complete()) return;
  const uint64_t frames = tracker_.slots().in_use();
  lacks_room_ = frames + (gave_way_ ? frames / 16 : 0) > room_;
  if (lacks_room_ && tracker_.keeps_disks() && tracker_.disk_blocks() > 0) {
    lacks_room_ = false;
    return tracker_.leave_disks_out();
  }
  admitted_ = !lacks_room_;
  first_pass_left_ = static_cast<int64_t>(frames);
}

uint64_t Feeder::frames_left() const {
  const Slots& slots = tracker_.slots();
  uint64_t frames = tracker_.starting_again() ? slots.in_use() : slots.waiting();
  for (const Sent& sent : in_flight_) frames += sent.slots.empty() ? 0 : sent.pages;
  return frames;
}

bool Feeder::produce(Message& message) {
  const bool may_send = linked_ && admitted_ && !held_ && !lent();
  const LinkMeter::Turn turn = meter_.turn(host_.environment().now());
  message.clear();
  wire::Fill& fill = *message.header.mutable_fill();
  Slots& slots = tracker_.slots();
  for (Slot slot{}; may_send && std::cmp_less(fill.freed_size(), 16 * turn.pages) &&
                    (slot = slots.pop_released()) != kNoSlot;)
    fill.add_freed(raw(slot));
  for (Slot slot{}; may_send && std::cmp_less(fill.slots_size(), turn.pages) &&
                    (slot = slots.pop_waiting()) != kNoSlot;) {
    fill.add_slots(raw(slot));
    if (slots.use(slot).owner == Slots::Use::kShared) ++shares_sent_;
  }
  const auto pages = static_cast<uint32_t>(fill.slots_size());
  meter_.sent(pages, slots.waiting(), host_.environment().now());
  if (pages == 0 && fill.freed().empty()) return false;

  frames_sent_ += pages;
  Sent& sent = in_flight_.emplace_back(
      Sent{{fill.slots().begin(), fill.slots().end()}, pages, turn.timed && pages > 0});
  sent.slots.insert(sent.slots.end(), fill.freed().begin(), fill.freed().end());
  fill.set_copy(copy_);
  fill.set_number(landed_ + in_flight_.size());
  tracker_.read({fill.slots().data(), pages}, message.payload);
  return true;
}

}  // namespace caravan

#include "hypervisor/memory/template_index.h"

#include <atomic>
#include <utility>

namespace caravan {
namespace {

constexpr TemplateSlot kNoSlot{0};

}  // namespace

size_t TemplateIndex::ledger_bytes(uint32_t capacity) {
  return (kMaxTemplates + 1) * sizeof(Label) + (capacity + 1UL) * sizeof(Mark);
}

TemplateIndex::TemplateIndex(std::byte* ledger, uint32_t capacity)
    : labels_(reinterpret_cast<Label*>(ledger), kMaxTemplates + 1),
      marks_(reinterpret_cast<Mark*>(ledger + labels_.size_bytes()), capacity + 1UL) {
  // Slots are handed out from 1 up, so the first that was never used is the end.
  for (uint16_t slot = 1; slot <= kMaxTemplates && !labels_[slot].name.empty(); ++slot) {
    const Label& label = labels_[slot];
    entries_.emplace(TemplateSlot{slot},
                     Entry{{label.name.str(), label.digest.str(), label.pages}});
  }
  if (entries_.empty()) return;
  for (uint32_t frame = 1; frame <= capacity; ++frame) {
    const Mark mark = marks_[frame];
    if (mark.slot == kNoSlot) continue;
    Entry& entry = entries_.at(mark.slot);
    ++(mark.only_claimed ? entry.claims : entry.present);
    if (!mark.only_claimed) entry.frames[mark.page] = FrameId{frame};
  }
}

std::optional<TemplateSlot> TemplateIndex::slot_of(const TemplateIdentity& identity) const {
  for (const auto& [slot, entry] : entries_) {
    if (entry.identity == identity) return slot;
  }
  return std::nullopt;
}

const TemplateIndex::Entry* TemplateIndex::find(const TemplateIdentity& identity) const {
  const std::optional<TemplateSlot> slot = slot_of(identity);
  return slot ? &entries_.at(*slot) : nullptr;
}

std::optional<TemplateSlot> TemplateIndex::held_as(std::string_view name) const {
  for (const auto& [slot, entry] : entries_) {
    if (held(slot) && entry.identity.name == name) return slot;
  }
  return std::nullopt;
}

std::optional<TemplateIndex::Origin> TemplateIndex::origin(FrameId frame) const {
  const Mark mark = marks_[raw(frame)];
  if (mark.slot == kNoSlot || mark.only_claimed) return std::nullopt;
  return Origin{mark.slot, mark.page};
}

std::optional<TemplateIndex::Origin> TemplateIndex::origin_or_claim(FrameId frame) const {
  const Mark mark = marks_[raw(frame)];
  if (mark.slot == kNoSlot) return std::nullopt;
  return Origin{mark.slot, mark.page};
}

bool TemplateIndex::has_claims() const {
  for (const auto& [slot, entry] : entries_) {
    if (entry.claims > 0) return true;
  }
  return false;
}

std::optional<TemplateSlot> TemplateIndex::open(const TemplateIdentity& identity) {
  if (const std::optional<TemplateSlot> known = slot_of(identity)) return known;

  auto slot = static_cast<TemplateSlot>(entries_.size() + 1);
  for (const auto& [used, entry] : entries_) {
    if (entry.present + entry.claims == 0 && !held(used)) slot = used;
  }
  if (raw(slot) > kMaxTemplates) return std::nullopt;

  Label& label = labels_[raw(slot)];
  label.name = identity.name;
  label.digest = identity.digest;
  label.pages = identity.pages;
  entries_.insert_or_assign(slot, Entry{identity});
  return slot;
}

void TemplateIndex::claim(Origin origin, FrameId frame) {
  Mark& mark = marks_[raw(frame)];
  if (mark.slot != kNoSlot) return;
  ++entries_.at(origin.slot).claims;
  mark.page = origin.page;
  mark.only_claimed = true;
  // The slot is what makes a mark count, so it goes last in case the agent is killed here.
  std::atomic_signal_fence(std::memory_order_release);
  mark.slot = origin.slot;
}

void TemplateIndex::accept_claim(FrameId frame) {
  Mark& mark = marks_[raw(frame)];
  if (mark.slot == kNoSlot || !mark.only_claimed) return;
  Entry& entry = entries_.at(mark.slot);
  if (entry.frames[mark.page] != kZeroFrame) return;
  if (held(mark.slot)) return erase(frame);
  entry.frames[mark.page] = frame;
  --entry.claims;
  ++entry.present;
  mark.only_claimed = false;
}

void TemplateIndex::insert(Origin origin, FrameId frame) {
  claim(origin, frame);
  accept_claim(frame);
}

void TemplateIndex::erase(FrameId frame) {
  Mark& mark = marks_[raw(frame)];
  if (mark.slot == kNoSlot) return;
  Entry& entry = entries_.at(std::exchange(mark.slot, kNoSlot));
  --(mark.only_claimed ? entry.claims : entry.present);
  if (!mark.only_claimed) entry.frames[mark.page] = kZeroFrame;
}

void TemplateIndex::erase_if(absl::FunctionRef<bool(FrameId)> unused) {
  if (entries_.empty()) return;
  for (uint32_t frame = 1; frame < marks_.size(); ++frame) {
    if (marks_[frame].slot != kNoSlot && unused(FrameId{frame})) erase(FrameId{frame});
  }
}

}  // namespace caravan

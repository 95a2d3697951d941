#include "hypervisor/memory/template_index.h"

#include <atomic>

namespace caravan {

size_t TemplateIndex::ledger_bytes(uint32_t capacity) {
  return (kMaxTemplates + 1) * sizeof(Label) + (capacity + 1UL) * sizeof(Origin);
}

TemplateIndex::TemplateIndex(std::byte* ledger, uint32_t capacity)
    : labels_(reinterpret_cast<Label*>(ledger), kMaxTemplates + 1),
      origins_(reinterpret_cast<Origin*>(ledger + labels_.size_bytes()), capacity + 1UL) {
  // Slots are handed out from 1 up, so the first that was never used is the end.
  for (uint32_t slot = 1; slot <= kMaxTemplates && labels_[slot].pages != 0; ++slot) {
    const Label& label = labels_[slot];
    entries_.emplace(TemplateSlot{slot},
                     Entry{{label.name.str(), label.digest.str(), label.pages}});
  }
  if (entries_.empty()) return;
  for (uint32_t frame = 1; frame <= capacity; ++frame) {
    if (const std::optional<Origin> found = origin(FrameId{frame})) {
      Entry& entry = entries_.at(found->slot);
      entry.frames[found->page] = FrameId{frame};
      ++entry.present;
    }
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
  const Origin origin = origins_[raw(frame)];
  return origin.slot == TemplateSlot{0} ? std::nullopt : std::optional(origin);
}

std::optional<TemplateSlot> TemplateIndex::open(const TemplateIdentity& identity) {
  if (const std::optional<TemplateSlot> known = slot_of(identity)) return known;

  auto slot = static_cast<TemplateSlot>(entries_.size() + 1);
  for (const auto& [used, entry] : entries_) {
    if (entry.present == 0 && !held(used)) slot = used;
  }
  if (raw(slot) > kMaxTemplates) return std::nullopt;

  Label& label = labels_[raw(slot)];
  label.name = identity.name;
  label.digest = identity.digest;
  label.pages = identity.pages;
  entries_.insert_or_assign(slot, Entry{identity});
  return slot;
}

void TemplateIndex::insert(Origin place, FrameId frame) {
  Entry& entry = entries_.at(place.slot);
  FrameId& indexed = entry.frames[place.page];
  if (indexed != kZeroFrame || origin(frame) || held(place.slot)) return;
  indexed = frame;
  ++entry.present;
  // The slot is what makes an origin count, so it goes last in case the agent is killed here.
  origins_[raw(frame)].page = place.page;
  std::atomic_signal_fence(std::memory_order_release);
  origins_[raw(frame)].slot = place.slot;
}

void TemplateIndex::erase(FrameId frame) {
  const std::optional<Origin> found = origin(frame);
  if (!found) return;
  origins_[raw(frame)].slot = TemplateSlot{0};
  Entry& entry = entries_.at(found->slot);
  entry.frames[found->page] = kZeroFrame;
  --entry.present;
}

}  // namespace caravan

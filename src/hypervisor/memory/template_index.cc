#include "hypervisor/memory/template_index.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/insist.h"

namespace caravan {
namespace {

// The ledger has the labels of this many slots, then the marks, and then any further labels.
constexpr uint32_t kFirstLabels = 1025;

bool is_spent(const TemplateIndex::Entry& entry) REQUIRES(frames_lock) {
  return entry.present + entry.claims == 0 && !entry.held;
}

}  // namespace

size_t TemplateIndex::ledger_bytes(uint32_t capacity) {
  return kFirstLabels * sizeof(Label) + (capacity + 1UL) * sizeof(Mark);
}

off_t TemplateIndex::place_of(TemplateSlot slot) const {
  return static_cast<off_t>(Arena::flags_bytes(arena_.capacity()) + raw(slot) * sizeof(Label) +
                            (raw(slot) < kFirstLabels ? 0 : marks_.size_bytes()));
}

void TemplateIndex::write_label(TemplateSlot slot) const {
  const Entry& entry = entries_.at(slot);
  Label label{.pages = entry.identity.pages, .held = entry.held};
  label.name = entry.identity.name;
  label.digest = entry.identity.digest;
  insist("get memory for a template's label", [&] {
    return ::pwrite(arena_.ledger_file().fd(), &label, sizeof(label), place_of(slot)) ==
           sizeof(label);
  });
}

TemplateIndex::TemplateIndex(const Arena& arena)
    : arena_(arena),
      marks_(arena.ledger_file().at<Mark>(Arena::flags_bytes(arena.capacity()) +
                                          kFirstLabels * sizeof(Label)),
             arena.capacity() + 1UL) {
  // Slots are handed out from 1 up, so the first that was never used is the end.
  for (uint16_t number = 1; number <= kMaxTemplates; ++number) {
    const TemplateSlot slot{number};
    Label label{};
    insist("read a template's label", [&] {
      return ::pread(arena.ledger_file().fd(), &label, sizeof(label), place_of(slot)) >= 0;
    });
    if (label.name.empty()) break;
    const TemplateIdentity identity{label.name.str(), label.digest.str(), label.pages};
    entries_.emplace(slot, Entry{.identity = identity, .held = label.held});
    slots_.emplace(identity, slot);
  }
  if (entries_.empty()) return;
  for (uint32_t frame = 1; frame < marks_.size(); ++frame) {
    const Mark mark = marks_[frame];
    if (mark.slot == kNoSlot) continue;
    Entry& entry = entries_.at(mark.slot);
    ++(mark.only_claimed ? entry.claims : entry.present);
    if (!mark.only_claimed) entry.frames[mark.page] = FrameId{frame};
  }
}

std::optional<TemplateSlot> TemplateIndex::slot_of(const TemplateIdentity& identity) const {
  const auto found = slots_.find(identity);
  return found == slots_.end() ? std::nullopt : std::optional(found->second);
}

const TemplateIndex::Entry* TemplateIndex::find(const TemplateIdentity& identity) const {
  const std::optional<TemplateSlot> slot = slot_of(identity);
  return slot ? &entries_.at(*slot) : nullptr;
}

std::optional<TemplateSlot> TemplateIndex::held_as(std::string_view name) const {
  for (const auto& [slot, entry] : entries_) {
    if (entry.held && entry.identity.name == name) return slot;
  }
  return std::nullopt;
}

std::optional<TemplateIndex::Origin> TemplateIndex::origin(FrameId frame) const {
  const Mark mark = marks_[raw(frame)];
  if (mark.slot == kNoSlot || mark.only_claimed) return std::nullopt;
  return Origin{mark.slot, mark.page};
}

bool TemplateIndex::has_claims() const {
  for (const auto& [slot, entry] : entries_) {
    if (entry.claims > 0) return true;
  }
  return false;
}

void TemplateIndex::set_held(TemplateSlot slot, bool held) {
  entries_.at(slot).held = held;
  write_label(slot);
}

size_t TemplateIndex::count_held() const {
  return std::ranges::count_if(entries_, [](const auto& each) { return each.second.held; });
}

uint32_t TemplateIndex::room() const {
  uint32_t room = kMaxTemplates;
  for (const auto& [slot, entry] : entries_) room -= is_spent(entry) ? 0 : 1;
  return room;
}

std::optional<TemplateSlot> TemplateIndex::open(const TemplateIdentity& identity) {
  if (const std::optional<TemplateSlot> known = slot_of(identity)) return known;

  auto slot = static_cast<TemplateSlot>(entries_.size() + 1);
  for (const auto& [used, entry] : entries_) {
    if (is_spent(entry)) slot = used;
  }
  if (raw(slot) > kMaxTemplates) return std::nullopt;

  if (const auto spent = entries_.find(slot); spent != entries_.end())
    slots_.erase(spent->second.identity);
  entries_.insert_or_assign(slot, Entry{identity});
  slots_.emplace(identity, slot);
  write_label(slot);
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
  if (entry.held) return erase(frame);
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

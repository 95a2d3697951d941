#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/fixed_string.h"
#include "base/ids.h"
#include "base/sparse_array.h"
#include "hypervisor/memory/frames_lock.h"

namespace caravan {

// What makes two hosts' templates the same template.
struct TemplateIdentity {
  static constexpr size_t kDigestBytes = 64;

  std::string name;
  std::string digest;  // Of its bytes, in hexadecimal.
  uint32_t pages = 0;

  bool operator==(const TemplateIdentity&) const = default;
};

// A template's place in one host's index.
enum class TemplateSlot : uint32_t {};

// Which frames of this host are which pages of which templates, in both directions.
//
// The index counts no references, and a host may have any part of a template. A frame leaves the
// index when it is freed or about to be written, so an indexed frame always has the template's
// bytes. What cannot be recomputed is kept in the arena's ledger, and outlives the agent.
//
// The set of templates changes only with both the host's lock and frames_lock, so either serves for
// reading it. Which are held needs the host's lock.
class TemplateIndex {
 public:
  static constexpr uint32_t kMaxTemplates = 1024;

  struct Origin {
    TemplateSlot slot;  // 0 for a frame that belongs to no template.
    PageNumber page;
  };

  struct Entry {
    TemplateIdentity identity;
    // The zero frame stands for both zeros and a page not here. This needs frames_lock,
    // unless the template is held.
    SparseArray<PageNumber, FrameId> frames{identity.pages};
    uint32_t present GUARDED_BY(frames_lock) = 0;
  };

  static size_t ledger_bytes(uint32_t capacity);
  TemplateIndex(std::byte* ledger, uint32_t capacity);

  const std::map<TemplateSlot, Entry>& entries() const { return entries_; }
  const Entry* find(const TemplateIdentity& identity) const;
  std::optional<TemplateSlot> slot_of(const TemplateIdentity& identity) const;
  std::optional<Origin> origin(FrameId frame) const REQUIRES(frames_lock);
  std::span<Origin> origins() const { return origins_; }

  // Finds or adds a template. Empty if the index is full. An entry that is not held and has no
  // frames may make way for another, so a slot is not to be kept across a yield.
  std::optional<TemplateSlot> open(const TemplateIdentity& identity) REQUIRES(frames_lock);
  // Does nothing if the page already has a frame here, or the frame another page, or if the
  // template is held: then what it lacks are its pages of zeros.
  void insert(Origin origin, FrameId frame) REQUIRES(frames_lock);
  void erase(FrameId frame) REQUIRES(frames_lock);

  // A held template is whole, and the hold counts as a reference to each of its frames.
  bool held(TemplateSlot slot) const { return labels_[raw(slot)].held; }
  void set_held(TemplateSlot slot, bool held) { labels_[raw(slot)].held = held; }
  std::optional<TemplateSlot> held_as(std::string_view name) const;

 private:
  struct Label {
    FixedString<kMaxNameBytes> name;
    FixedString<TemplateIdentity::kDigestBytes> digest;
    uint32_t pages;  // 0 for a slot that was never used.
    bool held;
  };

  std::span<Label> labels_;
  std::span<Origin> origins_;
  std::map<TemplateSlot, Entry> entries_;
};

}  // namespace caravan

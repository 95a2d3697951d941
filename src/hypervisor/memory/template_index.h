#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/fixed_string.h"
#include "base/ids.h"
#include "base/sparse_array.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/memory/frames_lock.h"

namespace caravan {

// What makes two hosts' templates the same template.
struct TemplateIdentity {
  static constexpr size_t kDigestBytes = 64;

  std::string name;
  std::string digest;  // Of its bytes, in hexadecimal.
  uint32_t pages = 0;

  auto operator<=>(const TemplateIdentity&) const = default;
};

// A template's place in one host's index.
enum class TemplateSlot : uint16_t {};

// Which frames of this host are which pages of which templates, in both directions.
//
// The index counts no references, and a host may have any part of a template. A frame leaves the
// index when it is freed or about to be written, so an indexed frame always has the template's
// bytes. What cannot be recomputed is kept in the arena's ledger, and outlives the agent.
//
// Of a frame that comes from another host, there is at first only that host's *claim* that it is a
// template's page. Nothing is looked up by a claim until it is accepted, once the frame has been
// audited. Claims are in the ledger too, so that is open to any later agent. If the page has come
// to have another frame meanwhile, the claim stays until its VMs have been merged onto that one.
//
// The set of templates changes only with both the host's lock and frames_lock, so either serves for
// reading it. Which are held needs the host's lock.
class TemplateIndex {
 public:
  static constexpr uint32_t kMaxHeld = 1024;
  // With those of which the host has only the frames that its VMs map.
  static constexpr uint32_t kMaxTemplates = 16384;

  struct Origin {
    TemplateSlot slot;
    PageNumber page;
  };

  // What the ledger says of a frame.
  struct Mark {
    TemplateSlot slot;  // 0 for a frame that belongs to no template.
    bool only_claimed;
    PageNumber page;
  };

  struct Entry {
    TemplateIdentity identity;
    // The zero frame stands for both zeros and a page not here. This needs frames_lock,
    // unless the template is held.
    SparseArray<PageNumber, FrameId> frames{identity.pages};
    uint32_t present GUARDED_BY(frames_lock) = 0;
    uint32_t claims GUARDED_BY(frames_lock) = 0;
    bool held = false;
  };

  // At first. The ledger grows when it has more than 1,024 templates.
  static size_t ledger_bytes(uint32_t capacity);
  explicit TemplateIndex(const Arena& arena);

  const std::map<TemplateSlot, Entry>& entries() const { return entries_; }
  const Entry* find(const TemplateIdentity& identity) const;
  std::optional<TemplateSlot> slot_of(const TemplateIdentity& identity) const;
  std::optional<Origin> origin(FrameId frame) const REQUIRES(frames_lock);
  std::optional<Origin> origin_or_claim(FrameId frame) const REQUIRES(frames_lock) {
    const Mark mark = marks_[raw(frame)];
    if (mark.slot == kNoSlot) return std::nullopt;
    return Origin{mark.slot, mark.page};
  }
  bool has_claims() const REQUIRES(frames_lock);
  std::span<Mark> marks() const { return marks_; }

  // How many more templates could be opened.
  uint32_t room() const REQUIRES(frames_lock);
  // Finds or adds a template. Empty if the index is full. An entry that is not held and has no
  // frames or claims may make way for another, so a slot is not to be kept across a yield.
  std::optional<TemplateSlot> open(const TemplateIdentity& identity) REQUIRES(frames_lock);
  // Does nothing if the frame is indexed or claimed already.
  void claim(Origin origin, FrameId frame) REQUIRES(frames_lock);
  // Indexes a claimed frame, unless its page has one here already. A held template lacks only its
  // pages of zeros, so a claim to be one of those is erased.
  void accept_claim(FrameId frame) REQUIRES(frames_lock);
  // Both at once, for a frame whose bytes are known to be the template's.
  void insert(Origin origin, FrameId frame) REQUIRES(frames_lock);
  void erase(FrameId frame) REQUIRES(frames_lock);  // Or its claim.
  // Erases the frames, and the claims on them, that are `unused`.
  void erase_if(absl::FunctionRef<bool(FrameId)> unused) REQUIRES(frames_lock);

  // A held template is whole, and the hold counts as a reference to each of its frames.
  bool held(TemplateSlot slot) const { return entries_.at(slot).held; }
  void set_held(TemplateSlot slot, bool held);
  size_t count_held() const;
  std::optional<TemplateSlot> held_as(std::string_view name) const;

 private:
  static constexpr TemplateSlot kNoSlot{0};

  struct Label {
    FixedString<kMaxNameBytes> name;  // Empty for a slot that was never used.
    FixedString<TemplateIdentity::kDigestBytes> digest;
    uint32_t pages;
    bool held;
  };

  off_t place_of(TemplateSlot slot) const;
  void write_label(TemplateSlot slot) const;

  const Arena& arena_;
  std::span<Mark> marks_;
  std::map<TemplateSlot, Entry> entries_;
  std::map<TemplateIdentity, TemplateSlot> slots_;
};

}  // namespace caravan

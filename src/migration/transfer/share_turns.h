#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bitmap.h"
#include "base/per_guest.h"
#include "migration/policy/order.h"
#include "migration/transfer/message.h"

namespace caravan {

// The shares that one guest maps. Their numbers come in runs, so this takes about two bits a page.
class ShareSet {
 public:
  struct Word {
    uint32_t index = 0;
    uint64_t bits = 0;
  };

  void add(ShareId share) {
    if (words_.empty() || words_.back().index != raw(share) / 64)
      words_.push_back({raw(share) / 64});
    words_.back().bits |= uint64_t{1} << raw(share) % 64;
  }
  // Call it after the last `add`.
  void sort();

 private:
  friend class ShareTurns;
  std::vector<Word> words_;
};

// Lets each share cross in the turn of the first guest that needs it, and no sooner.
class ShareTurns {
 public:
  // Each guest's, in the order of the group.
  void add(ShareSet mapped) { turns_.push_back({std::move(mapped.words_)}); }
  // Who has which of the `unsent` shares in common. It leaves the rest of each guest empty.
  policy::Sharing sharing(const Bitmap& unsent,
                          std::span<const wire::Offer::Template> templates) const;
  // Gives each share to the first guest in `order` that maps it. Call `rewind` next.
  void assign(std::span<const GuestIndex> order, const Bitmap& unsent);

  // Each guest's turn has all of its shares that are `unsent` again.
  void rewind(const Bitmap& unsent);
  uint32_t left(GuestIndex guest) const { return turns_[guest].count; }
  std::optional<ShareId> take(GuestIndex guest);

 private:
  struct Turn {
    std::vector<ShareSet::Word> all;
    std::vector<ShareSet::Word> left;  // The next is at the back.
    uint32_t count = 0;
  };

  PerGuest<Turn> turns_;
};

}  // namespace caravan

#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "base/per_guest.h"
#include "migration/save/save_file.h"
#include "migration/transfer/map_codec.h"

namespace caravan {

// Turns a file into what a source would send for some of its guests: an offer, their maps, and each
// frame that they map, once. Damage to the file is DATA_LOSS.
class SaveReader {
 public:
  // `wanted` are places in the roster, in rising order. The guests are numbered as in that list.
  SaveReader(const SaveFile& file, const saved::Roster& roster, const saved::Index& index,
             std::vector<int> wanted);

  // First these, for each guest and each chapter. They block, and may all run at once.
  Status read_image(GuestIndex guest);
  Status read_chapter(size_t chapter);

  // Then this. Without `templates`, their frames pass for any other shares.
  wire::Offer make_offer(bool templates);
  // The frames that the host has already are not read.
  void note_linked(const wire::Offer& offer, const wire::Accept& accept);

  // Then these, which are thread-safe.
  std::vector<wire::Map> maps(GuestIndex guest) const;
  // Those that have only shares come first. The others follow guest by guest, so that one guest can
  // be audited while the next is read.
  size_t blocks() const { return blocks_.size(); }
  bool has_only_shares(size_t block) const { return !blocks_[block].first_guest; }
  // Leaves the block's frames that are wanted in the message, which may be none.
  Status read_block(size_t block, SaveFile::Buffers& buffers) const;
  const std::string& state(GuestIndex guest) const { return guests_[guest].image.state(); }
  Digest digest(GuestIndex guest) const;

 private:
  struct Guest {
    saved::Image image;  // Its table is decoded only for a moment, since that takes far more room.
    absl::flat_hash_set<uint64_t> superseded;
  };
  struct Block {
    std::optional<uint32_t> first_guest;  // Of those whose private pages it has.
    std::string encoded;
  };
  static constexpr uint32_t kUnwanted = UINT32_MAX;

  Result<std::vector<MapRun>> table(GuestIndex guest) const;
  void number_template(const saved::Index::Template& stored, wire::Offer& offer);
  std::vector<bool> keep_wanted(const saved::Block& block, wire::Frames& kept) const;

  const SaveFile& file_;
  const saved::Roster& roster_;
  const saved::Index& index_;
  const std::vector<int> wanted_;
  PerGuest<Guest> guests_;
  std::vector<std::vector<Block>> chapters_;
  std::vector<Block> blocks_;
  // By their numbers in the file.
  std::vector<std::atomic<bool>> mapped_shares_;
  std::vector<uint32_t> new_numbers_;
  std::vector<bool> linked_;  // By their new numbers.
};

}  // namespace caravan

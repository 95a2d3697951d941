#pragma once

// Between a transfer's page tables and lists of frames, and a file's, which outlive releases.

#include <span>
#include <vector>

#include "migration/transfer/map_codec.h"
#include "proto/save_file.pb.h"

namespace caravan {

// The runs cover all of a guest's pages, in order.
void encode_table(std::span<const MapRun> runs, saved::Image& image);
// DATA_LOSS unless the table has so many pages, and only shares below `share_numbers`.
Result<std::vector<MapRun>> decode_table(const saved::Image& image, uint32_t pages,
                                         uint32_t share_numbers);

void encode_frames(const wire::Frames& frames, saved::Block& block);
wire::Frames decode_frames(const saved::Block& block);

// As in saved::Image::superseded.
inline uint64_t page_in_block(uint32_t block, uint32_t page) {
  return uint64_t{block} << 32 | page;
}

}  // namespace caravan

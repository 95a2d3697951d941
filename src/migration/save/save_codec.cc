#include "migration/save/save_codec.h"

#include <utility>

namespace caravan {
namespace {

using Kind = MapRun::Kind;
using Numbers = google::protobuf::RepeatedField<uint32_t>;
using Differences = google::protobuf::RepeatedField<int32_t>;

enum RunCode : uint64_t { kPrivate, kZeros, kSharesInStep, kSharesAfterJump };

void encode_numbers(const Numbers& numbers, Differences& differences) {
  for (uint32_t last = 0; const uint32_t number : numbers)
    differences.Add(static_cast<int32_t>(number - std::exchange(last, number)));
}

void decode_numbers(const Differences& differences, Numbers& numbers) {
  for (uint32_t last = 0; const int32_t difference : differences)
    numbers.Add(last += static_cast<uint32_t>(difference));
}

}  // namespace

void encode_table(std::span<const MapRun> runs, saved::Image& image) {
  uint32_t offset = 0;  // Share minus page. It wraps round.
  for (const MapRun& run : runs) {
    RunCode code = run.kind == Kind::kPrivate ? kPrivate : kZeros;
    if (run.kind == Kind::kShares) {
      const uint32_t jump = run.first_share - run.first_page - offset;
      code = jump == 0 ? kSharesInStep : kSharesAfterJump;
      if (jump != 0) image.add_jumps(static_cast<int32_t>(jump));
      offset += jump;
    }
    image.add_codes(uint64_t{run.pages} << 2 | code);
  }
}

Result<std::vector<MapRun>> decode_table(const saved::Image& image, uint32_t pages,
                                         uint32_t share_numbers) {
  const Status malformed(Code::kDataLoss, "a page table is malformed");
  std::vector<MapRun> runs;
  runs.reserve(image.codes_size());
  uint32_t page = 0;
  uint32_t offset = 0;
  auto jump = image.jumps().begin();
  for (const uint64_t code : image.codes()) {
    const uint64_t length = code >> 2;
    if (length > pages - page) return malformed;
    if (code % 4 == kSharesAfterJump) {
      if (jump == image.jumps().end()) return malformed;
      offset += static_cast<uint32_t>(*jump++);
    }
    const Kind kind = code % 4 == kPrivate ? Kind::kPrivate
                      : code % 4 == kZeros ? Kind::kZero
                                           : Kind::kShares;
    const uint32_t first_share = kind == Kind::kShares ? page + offset : 0;
    if (kind == Kind::kShares && first_share + length > share_numbers) return malformed;
    runs.push_back({kind, page, static_cast<uint32_t>(length), first_share});
    page += length;
  }
  if (page != pages) return malformed;
  return runs;
}

void encode_frames(const wire::Frames& frames, saved::Block& block) {
  encode_numbers(frames.shares(), *block.mutable_shares());
  for (const wire::Pages& list : frames.private_pages()) {
    saved::Block::Pages& stored = *block.add_private_pages();
    stored.set_guest(list.guest());
    encode_numbers(list.pages(), *stored.mutable_pages());
  }
}

wire::Frames decode_frames(const saved::Block& block) {
  wire::Frames frames;
  decode_numbers(block.shares(), *frames.mutable_shares());
  for (const saved::Block::Pages& stored : block.private_pages()) {
    wire::Pages& list = *frames.add_private_pages();
    list.set_guest(stored.guest());
    decode_numbers(stored.pages(), *list.mutable_pages());
  }
  return frames;
}

}  // namespace caravan
